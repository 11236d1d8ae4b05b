//! The log's group commit, and the state store's flushes.

use crate::{
    disk::is_mark,
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Job, RECENT_SYNCS, Step},
};
use quillmark_control::DiskReport;
use quillmark_model::{Backpressure, EntryKind, LogRecord, NodeId, Urgency};
use quillmark_runtime::{self as runtime, AfterSync, Write};
use std::{mem, time::Duration};

impl Simulation {
    pub(super) fn write(&mut self, node: NodeId, job: runtime::Job) {
        let runtime::Job { write, urgency, then } = job;
        let submitted = self.event_queue.now();
        if let Write::Record(group, record) = &write
            && !self.is_ghost(node)
        {
            self.oracle.writes(*group, record);
            self.last_activity = submitted;
            self.counts.add("replicas: paced writes", u64::from(urgency == Urgency::Hot));
            if is_delicate(record) {
                self.tempt_fate(node);
            }
        }
        let log = &mut self.process(node).log;
        log.waiting.push(Job { write, urgency, then, submitted });
        if log.waiting.len() == 1 && log.syncing.is_empty() {
            self.soon(node, Step::BeginSync);
        }
    }

    /// Quiet jobs all go. Others may be held back, along with all that their owner wrote later.
    pub(super) fn begin_sync(&mut self, node: NodeId) {
        let (now, mut room) = (self.event_queue.now(), self.rng.pick(&[1, usize::MAX, usize::MAX]));
        let process = self.process(node);
        let mut held_back = Vec::new();
        let goes = |job: &mut Job| {
            let is_quiet = job.urgency == Urgency::Quiet;
            if held_back.contains(&job.owner()) || (!is_quiet && room == 0) {
                held_back.push(job.owner());
                return false;
            }
            room -= usize::from(!is_quiet);
            true
        };
        process.log.syncing = process.log.waiting.extract_if(.., goes).collect();
        process.log.began = now;

        let machine = self.machine(node);
        let ((slow_sync, slow_until), stalled_until) = (machine.slowness, machine.stalled_until);
        let usual = self.rng.duration(100..self.scenario.sync);
        let duration = if now < slow_until { slow_sync } else { usual };
        self.later(node, duration + stalled_until.saturating_sub(now), Step::EndSync);
    }

    pub(super) fn end_sync(&mut self, node: NodeId) {
        let now = self.event_queue.now();
        let log = &mut self.process(node).log;
        log.recent.rotate_left(1);
        (log.recent[0], log.ended) = (now - log.began, now);
        if log.syncing.iter().any(|job| job.owner().is_some()) {
            self.meet_doom(node);
        }
        let done = self.make_durable(node);
        self.wire(node, |io| runtime::synced(io, &mut { done }));
        if !self.process(node).log.waiting.is_empty() {
            self.soon(node, Step::BeginSync);
        }
    }

    /// Loses the sync under way, or all but a prefix of it.
    pub(super) fn tear_log(&mut self, node: NodeId) {
        let unsynced = self.process(node).log.syncing.len();
        let kept = self.rng.within(0..unsynced as u64 + 1) as usize;
        let lost = unsynced - kept + self.process(node).log.waiting.len();
        self.counts.add("faults: unsynced writes lost", lost as u64);
        if kept > 0 {
            self.process(node).log.syncing.truncate(kept);
            self.make_durable(node);
        }
    }

    pub(super) fn disk_report(&mut self, node: NodeId) -> DiskReport {
        let now = self.event_queue.now();
        let is_catching_up = mem::take(&mut self.process(node).is_catching_up);
        let backpressure = self.gauge_store(node);
        let has_given_way = self.process(node).budget.stalls.take_giving_way();
        let log = &self.process(node).log;
        let oldest = log.syncing.first().or(log.waiting.first()).map_or(now, |job| job.submitted);
        let (waiting_since, mut recent) = (oldest.max(log.ended), log.recent);
        DiskReport {
            is_full: self.space_of(node).is_full,
            is_catching_up,
            is_store_strained: backpressure != Backpressure::None,
            is_store_stalled: backpressure == Backpressure::Stalled,
            has_given_way,
            // Its appliers share no queue.
            backlog: Duration::ZERO,
            reads: self.process(node).gauge.read_times(),
            oldest_unsynced: Duration::from_micros(now - waiting_since),
            recent_sync: Duration::from_micros(*recent.select_nth_unstable(RECENT_SYNCS / 2).1),
        }
    }

    pub(super) fn flush_now_and_then(&mut self, node: NodeId) {
        let data = self.process(node).data.clone();
        match self.rng.percent(50) {
            true => self.machine(node).disk.checkpoint(&data),
            false => self.machine(node).disk.flushed = data,
        }
        if !self.is_over {
            self.back_up(node);
            let delay = self.rng.duration(100 * MILLISECOND..10 * SECOND);
            self.later(node, delay, Step::Flush);
        }
    }

    fn make_durable(&mut self, node: NodeId) -> Vec<AfterSync> {
        let log = &mut self.process(node).log;
        let jobs = mem::take(&mut log.syncing);
        let marked_at = jobs.iter().rfind(|job| is_mark(&job.write)).map(|job| job.submitted);
        let is_overtaken = |job: &Job| job.owner().is_some() && Some(job.submitted) < marked_at;
        assert!(!log.waiting.iter().any(is_overtaken), "a mark overtook a write on node {node}");
        let (writes, done): (Vec<_>, _) = jobs.into_iter().map(|job| (job.write, job.then)).unzip();
        for write in &writes {
            if let Write::Record(group, record) = write
                && !self.is_ghost(node)
            {
                self.oracle.synced(*group, record);
            }
        }
        self.machine(node).disk.commit(writes);
        if marked_at.is_some() {
            self.counts.note("nodes: marks written");
            self.back_up(node);
        }
        done
    }
}

/// Whether the record is a step of a move.
fn is_delicate(record: &LogRecord) -> bool {
    let LogRecord::Tail(tail) = record else { return true };
    tail.restore.is_some() || tail.entries.iter().any(|entry| entry.kind == EntryKind::Membership)
}
