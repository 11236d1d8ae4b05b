//! Which control messages and heartbeats are accepted, and how a superseded incarnation stops.

use super::{ControlPlane, Phase};
use crate::Action;
use crate::joining::incarnation_tables::IncarnationTable;
use crate::message::Body;
use crate::outbox::Storing;
use crate::pacing;
use quillmark_liveness::Heartbeat;
use quillmark_model::{IncarnationId, NodeId};
use std::time::Duration;

/// Between two rounds of heartbeats that tell of incarnations. It comes to 19 ms among 1,000 nodes.
const PAUSE_PER_NODE: Duration = Duration::from_micros(20);

impl ControlPlane {
    /// Takes in a complete incarnation table of a node of this cluster. Returns whether its control
    /// message may be acted on.
    pub(super) fn read_table(&mut self, from: NodeId, table: &IncarnationTable) -> bool {
        let news = self.incarnations.news_in(table);
        news.into_iter()
            .for_each(|(node, incarnation)| self.hear_of_incarnation(node, incarnation));
        if self.phase != Phase::Running {
            return false;
        }
        if self.outbox.tables.note_read(from, table.stamp) {
            self.incarnations.await_store(from, table.stamp);
        }
        self.tell_incarnations();
        self.admit_what_is_stored();
        true
    }

    /// Takes in a neighbour's heartbeat, if it comes from its latest incarnation.
    pub(super) fn hear(&mut self, from: NodeId, heartbeat: Heartbeat) {
        let latest = self.incarnations.learn(from, heartbeat.incarnation());
        if latest > heartbeat.incarnation() {
            self.outbox.send(from, Body::Superseded(latest));
        } else if let Some(heartbeat) = self.incarnations.admit(from, heartbeat) {
            self.responder.meet(from, heartbeat.incarnation());
            self.monitor.receive(from, heartbeat);
            if let Some(disk) = self.monitor.linked_disk(from) {
                self.rejoin.ask(disk, &[], self.now, &mut self.outbox);
                self.ask_positions_through(from);
            }
        }
    }

    /// Shuts out every earlier incarnation of `node`. If this is one of them, it stops, but first
    /// stores what it has heard, so that the next start comes later.
    pub(super) fn hear_of_incarnation(&mut self, node: NodeId, incarnation: IncarnationId) {
        if node != self.disk.node {
            self.monitor.shut_out_before(node, self.incarnations.learn(node, incarnation));
        } else if incarnation > self.settings.incarnation && self.phase != Phase::Over {
            self.incarnations.learn(node, incarnation);
            self.fall_silent();
            self.outbox.store(Storing::Successor, self.incarnations.values());
        }
    }

    pub(super) fn incarnations_stored(&mut self) {
        let held = self.incarnations.finish_store();
        self.admit_what_is_stored();
        held.into_iter().for_each(|(from, heartbeat)| self.hear(from, heartbeat));
    }

    /// Stores what is new, and has it go with all that is sent from now on.
    fn tell_incarnations(&mut self) {
        if self.incarnations.begin_store(&mut self.outbox) {
            self.monitor.frame_filter().set_table_version(self.outbox.tables.table_version());
            self.has_untold_incarnations = true;
        }
    }

    /// Neighbours hold this node's frames until they have its table, so that goes out at once. But
    /// while much of a large cluster starts, one round of heartbeats tells of many incarnations.
    pub(super) fn beat_for_incarnations(&mut self) {
        if self.has_untold_incarnations && self.now >= self.next_telling {
            let pause = self.map_store.latest().map(|it| pacing::for_each_node(it, PAUSE_PER_NODE));
            self.next_telling = self.now + pause.unwrap_or_default();
            self.has_untold_incarnations = false;
            self.monitor.beat_now();
        }
    }

    fn admit_what_is_stored(&mut self) {
        for (from, level) in self.incarnations.take_stored_stamps() {
            for (stamp, messages) in self.monitor.frame_filter().level(from, level) {
                self.outbox.push(Action::Receive { from, stamp, messages });
            }
        }
    }
}
