//! Links that lose, delay, repeat and reorder, or are cut in one direction or both.

use crate::{
    event_queue::{MILLISECOND, Micros},
    simulation::Simulation,
    world::{Event, Packet},
};
use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_control::Event as Control;
use quillmark_model::{Body, Envelope, METADATA_GROUP, NodeId, Urgency};
use quillmark_placement::DiskState;
use quillmark_runtime as runtime;

impl Simulation {
    fn address_of(&self, node: NodeId) -> String {
        let machine = self.machines.get(node as usize - 1);
        format!("node{node}:{}", 2 + machine.map_or(0, |machine| machine.relocations))
    }

    /// The node comes back on another address, and nobody edits the other nodes' files.
    pub(crate) fn relocate(&mut self, node: NodeId) {
        // Until a node has joined, the others' files say where it is. And twins share one address.
        if !self.has_joined(node) || self.twin.is_some() {
            return;
        }
        let is_joining = self.nodes().any(|it| !self.has_joined(it));
        self.counts.add("nodes: relocated while one had yet to join", u64::from(is_joining));
        self.counts.note("nodes: relocated");
        self.crash(node);
        self.machine(node).relocations += 1;
        self.machine(node).file = None;
    }

    fn has_joined(&self, node: NodeId) -> bool {
        self.oracle.maps.latest().is_some_and(|map| map.node(node).is_some())
    }

    /// Nobody can call on a node that has yet to join. So if the members in its file have moved, and
    /// not one is left at its address, the operator must correct that file.
    pub(crate) fn correct_useless_files(&mut self) {
        for node in self.nodes() {
            let Some(file) = &self.machines[node as usize - 1].file else { continue };
            let has_moved = |it: &NodeEntry| it.peer != self.address_of(it.id);
            let is_of_use = |it: &NodeEntry| {
                !has_moved(it) && self.has_joined(it.id) && self.running(it.id).is_some()
            };
            if !self.has_joined(node)
                && file.nodes.iter().any(has_moved)
                && !file.nodes.iter().any(is_of_use)
            {
                self.counts.note("rescues: a file corrected");
                self.crash(node);
                self.machine(node).file = None;
            }
        }
    }

    /// A node gets an up-to-date file only when it moves, or starts on an empty disk.
    pub(crate) fn file_at_start(&mut self, node: NodeId) -> ClusterFile {
        let has_moved = self.machine(node).relocations > 0;
        let last = if has_moved { self.machines.len() as NodeId } else { node };
        let mut fresh = self.scenario.file_of(last);
        fresh.nodes.iter_mut().for_each(|entry| entry.peer = self.address_of(entry.id));
        let machine = self.machine(node);
        machine.file.take_if(|_| machine.disk.values.is_empty());
        machine.file.get_or_insert(fresh).clone()
    }

    /// Returns whether the packet will arrive.
    pub(crate) fn transmit(
        &mut self,
        from: NodeId,
        to: NodeId,
        mut packet: Packet,
        wait: Micros,
    ) -> bool {
        let address = self.address_of(to);
        if self.process(from).addresses.get(&to) != Some(&address) || self.is_severed(from, to) {
            return false;
        }
        if self.network.filters.iter().any(|withholds| withholds(from, to, &packet)) {
            self.network.withheld.push((from, to, packet));
            return false;
        }
        self.damage_in_transit(from, &mut packet);
        let now = self.event_queue.now();
        let [first, second] = self.network.journeys((from, to), &packet, now, &mut self.rng);
        if let Some(delay) = second {
            self.event_queue
                .after(wait + delay, Event::Arrival { from, to, packet: packet.clone() });
        }
        if let Some(delay) = first {
            self.event_queue.after(wait + delay, Event::Arrival { from, to, packet });
        }
        first.is_some()
    }

    pub(crate) fn send(&mut self, node: NodeId, envelope: Envelope, urgency: Urgency) {
        let is_for_node = matches!(envelope.body, Body::Announce(_) | Body::Announced { .. });
        if !self.is_ghost(node) && !is_for_node {
            self.oracle.sent(&envelope);
        }
        // A mark, which follows the fence, must be sure to follow every promise to that disk.
        let map = self.process(node).view.as_ref().expect("replicas act only on a map").map();
        let state = map.disk_of(envelope.to).and_then(|disk| map.state_of(disk));
        assert!(!matches!(state, Some(DiskState::Fenced(_))), "node {node} spoke across a fence");
        // The metadata group's members ask once a second whether they lead it.
        let routine = matches!(
            envelope.body,
            Body::AskIfLeading
                | Body::ReadIndex { .. }
                | Body::ReadIndexAck { .. }
                | Body::Read { .. }
                | Body::ReadChecksums { .. }
        );
        if !(routine && envelope.group == METADATA_GROUP) {
            self.last_activity = self.event_queue.now();
        }
        if matches!(envelope.body, Body::Vote { pre_vote: false, .. } | Body::TimeoutNow) {
            self.tempt_fate(node);
        }
        let wait = if urgency == Urgency::Lazy { self.rng.within(0..5 * MILLISECOND) } else { 0 };
        let (to, stamp) = (envelope.to.node(), self.process(node).stamp());
        trace!(self, "node {node} sends {}", describe(&envelope));
        if !self.transmit(node, to, Packet::Message(stamp, envelope), wait) {
            trace!(self, "  which is lost");
        }
    }

    pub(crate) fn arrive(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        match packet {
            Packet::Snapshot(transfer) => self.receive_snapshot(from, to, transfer),
            _ if self.running(to).is_none() => {}
            Packet::ControlMessage(bytes) => {
                self.run_control_plane(to, Control::ControlMessage { from, bytes })
            }
            Packet::Step(..) | Packet::Stepped(..) if self.is_ghost(to) => {}
            Packet::Step(call, group, step) => self.receive_step(from, to, call, group, *step),
            Packet::Stepped(call, reply) => self.receive_reply(to, call, *reply),
            Packet::Question(..) | Packet::Answer(..) if self.is_ghost(to) => {}
            Packet::Question(call, question) => self.receive_question(from, to, call, *question),
            Packet::Answer(call, answer) => self.receive_answer(to, call, *answer),
            Packet::Reset => self.run_control_plane(to, Control::LinkReset(from)),
            Packet::Spooled(stamp, append) => self.receive_entries(from, to, stamp, append),
            Packet::Message(stamp, envelope) => {
                if !self.process(to).frame_filter.admits_stamp(from, stamp) {
                    trace!(self, "node {to} shuts out or holds {}", describe(&envelope));
                }
                self.wire(to, |io| runtime::receive(io, from, stamp, vec![envelope]));
            }
        }
    }
}

/// An envelope without the bytes of its entries.
pub(crate) fn describe(Envelope { group, from, to, term, body, .. }: &Envelope) -> String {
    let body = match body {
        Body::Append { previous, entries, commit, settled } => format!(
            "Append {{ {} after {}/{}, commit: {commit}, settled: {settled} }}",
            entries.len(),
            previous.index,
            previous.term
        ),
        other => format!("{other:?}"),
    };
    format!("group {} {from:?}>{to:?} term {term} {body}", *group as i64)
}
