//! What the placement driver knows of the nodes' hot groups.
//!
//! A node reports unasked only while it leads some. The others are asked while one could use their help,
//! so that silence is never taken for spare bandwidth.

use crate::{message::Body, metadata::absences::REPORT_LIFE, outbox::Actions};
use quillmark_model::{Moment, NodeId};
use quillmark_placement::{LoadReport, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const ASK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct LoadReports {
    /// Each node's last report, and when it came.
    reports: BTreeMap<NodeId, (LoadReport, Moment)>,
    next_ask: Moment,
}

impl LoadReports {
    pub(crate) fn record(&mut self, node: NodeId, heat: LoadReport, now: Moment) {
        self.reports.insert(node, (heat, now));
    }

    /// Asks the nodes that could take a hot group for their reports, if that is due. Returns the recent ones.
    pub(crate) fn gather(
        &mut self,
        map: &Map,
        now: Moment,
        outbox: &mut Actions,
    ) -> BTreeMap<NodeId, LoadReport> {
        self.reports.retain(|_, (_, at)| now - *at <= REPORT_LIFE);
        if now >= self.next_ask && !map.is_paused() {
            self.next_ask = now + ASK_INTERVAL;
            let contended = self.reports.values().filter(|(heat, _)| heat.is_contended());
            let groups = contended.flat_map(|(heat, _)| heat.lasting());
            let replicas =
                groups.filter_map(|it| map.assignment(it.group)).flat_map(|it| &it.wanted);
            let nodes: BTreeSet<NodeId> = replicas.map(|id| id.node()).collect();
            nodes.into_iter().for_each(|node| _ = outbox.send(node, Body::AskHeat));
        }
        self.reports.iter().map(|(&node, (heat, _))| (node, heat.clone())).collect()
    }
}
