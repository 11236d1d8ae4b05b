//! What the placement driver knows of the nodes' disks.
//!
//! A node reports unasked only while its disk is filling up. The others are asked while there may be
//! replicas to move, so a cluster at rest says nothing, and a new leader soon knows all that it needs.

use crate::{
    message::Body,
    metadata::{absences::REPORT_LIFE, client::SPACE_INTERVAL},
    outbox::Actions,
};
use quillmark_model::{Moment, NodeId};
use quillmark_placement::{Conditions, Map, Space, needs_spaces};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(crate) struct SpaceReports {
    /// Each node's last report, and when it came.
    reports: BTreeMap<NodeId, (Space, Moment)>,
    /// Since when each node without a report has been asked for one.
    asked: BTreeMap<NodeId, Moment>,
    last_ask: Option<Moment>,
}

impl SpaceReports {
    pub(crate) fn record(&mut self, node: NodeId, space: Space, now: Moment) {
        self.reports.insert(node, (space, now));
        self.asked.remove(&node);
    }

    /// Asks the nodes for their reports, if that is due. Returns the conditions that concern the disks.
    pub(crate) fn gather(&mut self, map: &Map, now: Moment, outbox: &mut Actions) -> Conditions {
        let is_recent = |at: Moment| now - at <= REPORT_LIFE;
        self.reports.retain(|_, (_, at)| is_recent(*at));
        let known = || self.reports.iter().map(|(&node, (space, _))| (node, space));
        let takers = map.nodes().iter().filter(|(_, it)| it.stays() && !it.is_missing());
        let takers: BTreeSet<NodeId> = takers.map(|(&node, _)| node).collect();
        // A node that has been silent for that long is no longer waited for, until it has been away.
        let is_asking = self.last_ask.is_some_and(is_recent);
        self.asked.retain(|node, _| is_asking && takers.contains(node));
        let silent = || takers.iter().copied().filter(|node| !self.reports.contains_key(node));
        let is_due = self.last_ask.is_none_or(|at| now - at >= SPACE_INTERVAL)
            || silent().any(|node| !self.asked.contains_key(&node));
        if is_due && needs_spaces(map, known().map(|(_, space)| space)) {
            self.last_ask = Some(now);
            takers.iter().for_each(|&node| _ = outbox.send(node, Body::AskSpace));
            silent().for_each(|node| _ = self.asked.entry(node).or_insert(now));
        }
        Conditions {
            full: known().filter(|(_, space)| space.is_full).map(|(node, _)| node).collect(),
            spaces: known().map(|(node, space)| (node, space.clone())).collect(),
            unheard: silent()
                .filter(|it| self.asked.get(it).is_none_or(|&at| is_recent(at)))
                .collect(),
            ..Conditions::default()
        }
    }
}
