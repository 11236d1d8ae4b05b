//! What a monitor is told of the clocks, and what it says of them.

use super::Monitor;
use crate::{ClockTrouble, Excused, Probation, Reading, TimeOfDay, clocks::PeerClock, peer::Peer};
use quillmark_model::{Moment, NodeId};

impl Monitor {
    /// What this node takes the time to be.
    pub fn time_of_day(&self) -> TimeOfDay {
        self.clocks.verdict
    }

    /// What the neighbours should be told with each heartbeat, if anything.
    pub fn probation(&self) -> Option<Probation> {
        self.clocks.probation()
    }

    /// Takes that in.
    pub fn hear_of_probation(&mut self, from: NodeId, probation: Probation) {
        self.clocks.join(from, probation);
    }

    /// Takes in a ledger time that was given out before this boot had compared its clock.
    pub fn hear_of_ledger_time(&mut self, time: u64) {
        self.clocks.hear_of_ledger_time(time);
    }

    /// Asks which of the unheard clocks do not count, but only now and then, and while that matters.
    pub fn excuse_clocks(&mut self, excused: impl FnOnce() -> Excused) {
        self.clocks.excuse(excused);
    }

    /// Says whether the disks of all its neighbours are destroyed.
    pub fn set_bereft(&mut self, is_bereft: bool) {
        let is_sample_silent = self.clocks.is_present_overdue() && self.sample.clocks().len() == 0;
        self.clocks.set_alone(is_bereft && (self.sample.size == 0 || is_sample_silent));
    }

    /// Says that so many clocks beyond the neighbours' count.
    pub fn count_further_clocks(&mut self, count: usize) {
        self.sample.size = count;
    }

    /// What their nodes should now be asked with, if anything.
    pub fn take_clock_question(&mut self) -> Option<u64> {
        self.sample.take_question(&self.clocks)
    }

    /// The answer to such a question.
    pub fn read_clock(&self, question: u64) -> Reading {
        self.clocks.answer(question)
    }

    /// Takes in the answer to a question of this boot.
    pub fn hear_clock(&mut self, from: NodeId, reading: Reading) {
        self.sample.hear(from, reading, &self.clocks);
    }

    /// When the lease from each neighbour ends, ascending by node.
    pub fn leases(&self) -> impl Iterator<Item = (NodeId, Moment)> {
        self.peers.iter().map(|(&node, peer)| {
            (node, peer.clock().and_then(PeerClock::lease).unwrap_or_default())
        })
    }

    pub(super) fn judge_clocks(&mut self) {
        self.sample.prune(&self.clocks, |node| self.peers.contains_key(&node));
        let linked = self.peers.values().filter(|peer| peer.linked().is_some());
        self.clocks.judge(linked.filter_map(Peer::clock), self.peers.len(), &self.sample);
        self.condition.is_clock_wrong =
            self.time_of_day().trouble().is_some_and(|it| it != ClockTrouble::Disputed);
        self.condition.lacks_present = self.clocks.is_present_overdue()
            && !self.condition.is_clock_wrong
            && self.peers.values().any(Peer::knows_the_time);
    }
}
