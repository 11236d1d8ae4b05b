//! The nodes that a stream polls, and how far each has closed.

use crate::{Poll, Report};
use quillmark_model::{GroupId, IncarnationId, Moment, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

const INTERVAL: Duration = Duration::from_millis(200);
/// A node's first closed timestamp waits for a sync, so the second poll comes sooner.
const FIRST_INTERVAL: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_millis(500);
/// Bounds the memory of the reports that are on their way.
const IN_FLIGHT: usize = 32;
/// A node whose recent changes are always ahead is waited for through no more polls than this.
const MAX_HASTY_POLLS: u32 = 64;
/// A node that fails a read is passed over for so many times as long as it kept the stream waiting.
const PASSED_OVER: u32 = 20;

#[derive(Default)]
pub(crate) struct Sources {
    nodes: BTreeMap<NodeId, Source>,
    /// Those that have no poll in flight.
    due: BTreeSet<(Moment, NodeId)>,
    in_flight: usize,
}

#[derive(Default)]
struct Source {
    incarnation: Option<IncarnationId>,
    /// Its roles, as the stream has them, are no older than this.
    whole: ClosedTimestamp,
    /// That of the first page of a report that goes on, and where it does.
    begun: Option<(ClosedTimestamp, GroupId)>,
    recent: u64,
    /// How many reports in a row have had more recent changes.
    hasty_polls: u32,
    has_failed: bool,
    /// It may answer polls, which need only its memory, while its disk hangs.
    passed_over_until: Option<Moment>,
    is_wanted: bool,
}

#[derive(Default)]
struct ClosedTimestamp {
    time: u64,
    generation: u64,
    peers: Vec<(NodeId, IncarnationId)>,
}

impl Sources {
    /// From now on these are polled. Others still are until one of their polls fails.
    pub(crate) fn want(&mut self, nodes: &BTreeSet<NodeId>, now: Moment) {
        self.due
            .extend(nodes.iter().filter(|it| !self.nodes.contains_key(it)).map(|&it| (now, it)));
        self.nodes.values_mut().for_each(|source| source.is_wanted = false);
        nodes.iter().for_each(|&node| self.nodes.entry(node).or_default().is_wanted = true);
    }

    /// The time that two nodes have both closed, while each took the other's process for its latest.
    ///
    /// If either later loses its timestamp bound with its disk, it hears that time again in the
    /// other's peer log position.
    pub(crate) fn closed_by(&self, one: NodeId, other: NodeId) -> u64 {
        let closed = |node, peer| {
            let (whole, incarnation) =
                (&self.nodes.get(&node)?.whole, self.nodes.get(&peer)?.incarnation?);
            whole.peers.binary_search(&(peer, incarnation)).ok().map(|_| whole.time)
        };
        closed(one, other).min(closed(other, one)).unwrap_or(0)
    }

    /// Whether every node has told of all its groups, or has failed to.
    pub(crate) fn are_heard(&self) -> bool {
        self.nodes.values().all(|it| it.has_failed || it.whole.generation > 0)
    }

    pub(crate) fn are_most_silent(&self) -> bool {
        2 * self.nodes.values().filter(|it| it.has_failed).count() > self.nodes.len()
    }

    /// Whether the recent changes that `node` has are known to go further.
    pub(crate) fn has_more_recent(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.hasty_polls % MAX_HASTY_POLLS > 0)
    }

    pub(crate) fn answers(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| !it.has_failed)
    }

    pub(crate) fn reads(&self, node: NodeId, now: Moment) -> bool {
        self.nodes.get(&node).is_none_or(|it| it.passed_over_until <= Some(now))
    }

    pub(crate) fn note_failed_read(&mut self, node: NodeId, asked_at: Moment, now: Moment) {
        if let Some(Source { passed_over_until: until, .. }) = self.nodes.get_mut(&node) {
            *until = Some(now + (now - asked_at) * PASSED_OVER).max(*until);
        }
    }

    pub(crate) fn next_due(&self) -> Option<Moment> {
        self.due.first().filter(|_| self.in_flight < IN_FLIGHT).map(|it| it.0)
    }

    pub(crate) fn next_poll(
        &mut self,
        groups: Range<GroupId>,
        heard: u64,
        now: Moment,
    ) -> Option<(NodeId, Poll)> {
        self.next_due().filter(|&at| at <= now)?;
        let (_, node) = self.due.pop_first()?;
        let &Source { incarnation, ref whole, ref begun, recent, .. } = &self.nodes[&node];
        let from = begun.as_ref().map_or(groups.start, |it| it.1);
        self.in_flight += 1;
        Some((
            node,
            Poll { groups, from, heard, incarnation, generation: whole.generation, recent },
        ))
    }

    /// Ends a poll that has failed. Returns whether the node has been given up.
    pub(crate) fn note_failure(&mut self, node: NodeId, now: Moment) -> bool {
        self.in_flight -= 1;
        let source = self.source(node);
        (source.has_failed, source.hasty_polls) = (true, 0);
        if !source.is_wanted {
            return self.nodes.remove(&node).is_some();
        }
        self.due.insert((now + RETRY, node));
        false
    }

    /// Returns whether the node has restarted, which voids all that it has told.
    pub(crate) fn note_incarnation(&mut self, node: NodeId, incarnation: IncarnationId) -> bool {
        let source = self.source(node);
        let has_restarted =
            source.incarnation.replace(incarnation).is_some_and(|it| it != incarnation);
        if has_restarted {
            (source.whole, source.begun) = Default::default();
        }
        has_restarted
    }

    /// Ends a poll, once its roles have been taken in.
    pub(crate) fn note_report(&mut self, node: NodeId, report: Report, now: Moment) {
        let Report {
            closed_timestamp: time,
            generation,
            mut peers,
            rest,
            recent_through,
            has_more_recent,
            ..
        } = report;
        peers.sort_unstable();
        let source = self.source(node);
        let pause = match source.whole.generation {
            _ if rest.is_some() || has_more_recent => Duration::ZERO,
            0 => FIRST_INTERVAL,
            _ => INTERVAL,
        };
        let closed_timestamp =
            source.begun.take().map_or(ClosedTimestamp { time, generation, peers }, |it| it.0);
        match rest {
            Some(rest) => source.begun = Some((closed_timestamp, rest)),
            None => source.whole = closed_timestamp,
        }
        source.hasty_polls = if has_more_recent { source.hasty_polls + 1 } else { 0 };
        (source.recent, source.has_failed) = (recent_through, false);
        self.in_flight -= 1;
        self.due.insert((now + pause, node));
    }

    fn source(&mut self, node: NodeId) -> &mut Source {
        self.nodes.get_mut(&node).expect("a node is kept while it is being polled")
    }
}
