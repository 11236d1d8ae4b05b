//! Which notes and heartbeats count, and what becomes of a boot that a later one has superseded.

use super::{ControlPlane, Phase};
use crate::{Action, joining::rolls::Roll, message::Body, outbox::Storing};
use quillmark_liveness::Heartbeat;
use quillmark_model::{BootId, NodeId};

impl ControlPlane {
    /// Takes in a complete roll of a node of this cluster. Returns whether its note may be acted on.
    pub(super) fn read_roll(&mut self, from: NodeId, roll: &Roll) -> bool {
        let news = self.boots.news_in(roll);
        news.into_iter().for_each(|(node, boot)| self.hear_of_boot(node, boot));
        if self.phase != Phase::Running {
            return false;
        }
        if self.outbox.rolls.note_read(from, roll.stamp) {
            self.boots.await_store(from, roll.stamp);
        }
        self.tell_boots();
        self.admit_what_is_stored();
        true
    }

    /// Takes in a neighbour's heartbeat, if it comes from its latest boot.
    pub(super) fn hear(&mut self, from: NodeId, heartbeat: Heartbeat) {
        let latest = self.boots.learn(from, heartbeat.boot());
        if latest > heartbeat.boot() {
            self.outbox.send(from, Body::Superseded(latest));
        } else if let Some(heartbeat) = self.boots.admit(from, heartbeat) {
            self.responder.meet(from, heartbeat.boot());
            self.monitor.receive(from, heartbeat);
            if let Some(disk) = self.monitor.linked_disk(from) {
                self.recovery.ask(disk, &[], self.now, &mut self.outbox);
                self.ask_floors_through(from);
            }
        }
    }

    /// Shuts out every earlier boot of `node`. If this is one of them, it stops, but first stores
    /// what it has heard, so that the next start comes later.
    pub(super) fn hear_of_boot(&mut self, node: NodeId, boot: BootId) {
        if node != self.disk.node {
            self.monitor.shut_out_before(node, self.boots.learn(node, boot));
        } else if boot > self.settings.boot && self.phase != Phase::Over {
            self.boots.learn(node, boot);
            self.fall_silent();
            self.outbox.store(Storing::Successor, vec![self.boots.value()]);
        }
    }

    pub(super) fn boots_stored(&mut self) {
        let held = self.boots.finish_store();
        self.admit_what_is_stored();
        held.into_iter().for_each(|(from, heartbeat)| self.hear(from, heartbeat));
    }

    /// Stores what is new, and has it go with all that is sent from now on.
    fn tell_boots(&mut self) {
        if self.boots.begin_store(&mut self.outbox) {
            self.monitor.frame_filter().set_edition(self.outbox.rolls.edition());
            self.monitor.beat_now();
        }
    }

    fn admit_what_is_stored(&mut self) {
        for (from, level) in self.boots.take_stored_stamps() {
            for (stamp, messages) in self.monitor.frame_filter().level(from, level) {
                self.outbox.push(Action::Receive { from, stamp, messages });
            }
        }
    }
}
