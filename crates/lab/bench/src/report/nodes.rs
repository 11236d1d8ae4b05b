//! The figures about the nodes, from their samples.

use super::figures::seconds;
use crate::{
    record::{NodeSample, Record, rise},
    scenario::Event,
};
use std::{collections::BTreeMap, ops::Range};

const GIB: f64 = (1 << 30) as f64;

/// What one node did over a stretch of time.
#[derive(Debug, Clone, Copy, serde::Serialize)]
pub(super) struct NodeFigures {
    pub cores: f64,
    pub peak_gib: f64,
    pub peak_disk_gb: f64,
    pub elections: u64,
    pub handovers: u64,
    /// Those that no leader asked for, and that no outage explains.
    pub needless_elections: u64,
    pub leaders_at_end: u64,
    pub leaders_gained: u64,
}

pub(super) fn of_cluster(record: &Record, span: &Range<u64>) -> Vec<(&'static str, Option<f64>)> {
    let nodes = of_nodes(record, span);
    let most = |of: fn(&NodeFigures) -> f64| nodes.values().map(of).reduce(f64::max);
    let total = |of: fn(&NodeFigures) -> f64| nodes.values().map(of).reduce(|a, b| a + b);
    let served = record.sum(&[""], span).served.count() as f64 / seconds(span);
    let cores = total(|node| node.cores);
    let stressed = nodes.get(&record.stressed);
    vec![
        ("most_cores", most(|node| node.cores)),
        ("peak_gib", most(|node| node.peak_gib)),
        ("peak_disk_gb", most(|node| node.peak_disk_gb)),
        ("total_disk_gb", total(|node| node.peak_disk_gb)),
        ("elections", total(|node| node.elections as f64)),
        ("needless_elections", total(|node| node.needless_elections as f64)),
        ("cpu_micros_per_write", cores.filter(|_| served > 0.0).map(|cores| cores * 1e6 / served)),
        ("stressed_leaders_at_end", stressed.map(|node| node.leaders_at_end as f64)),
        ("stressed_leaders_gained", stressed.map(|node| node.leaders_gained as f64)),
        ("memory_growth", memory_growth(record, span)),
    ]
}

/// The largest ratio of a node's peak in the last third of `span` to that in the middle third.
/// Caches fill during the first.
fn memory_growth(record: &Record, span: &Range<u64>) -> Option<f64> {
    let third = (span.end - span.start) / 3;
    let middle = of_nodes(record, &(span.start + third..span.end - third));
    let last = of_nodes(record, &(span.end - third..span.end));
    let growth =
        last.iter().filter_map(|(id, node)| Some(node.peak_gib / middle.get(id)?.peak_gib));
    growth.reduce(f64::max)
}

pub(super) fn of_nodes(record: &Record, span: &Range<u64>) -> BTreeMap<u32, NodeFigures> {
    let outages = outages(record);
    let is_calm = |pair: &&[NodeSample]| {
        !outages.iter().any(|outage| outage.start < pair[1].at_ms && pair[0].at_ms < outage.end)
    };
    let of_node = |samples: &[NodeSample]| {
        let samples = samples_around(samples, span)?;
        let steps = |step: fn(&NodeSample, &NodeSample) -> u64| {
            samples.windows(2).map(|pair| step(&pair[0], &pair[1])).sum::<u64>()
        };
        let rise_while_calm = |count: fn(&NodeSample) -> u64| {
            let pairs = samples.windows(2).filter(is_calm);
            pairs.map(|pair| rise(count(&pair[0]), count(&pair[1]))).sum::<u64>()
        };
        let micros = 1_000 * steps(|a, b| b.at_ms - a.at_ms);
        Some(NodeFigures {
            cores: steps(|a, b| rise(a.cpu_micros, b.cpu_micros)) as f64 / micros as f64,
            peak_gib: samples.iter().map(|it| it.resident_bytes).max()? as f64 / GIB,
            peak_disk_gb: samples.iter().map(|it| it.disk_bytes).max()? as f64 / 1e9,
            elections: steps(|a, b| rise(a.elections, b.elections)),
            handovers: steps(|a, b| rise(a.handovers, b.handovers)),
            needless_elections: rise_while_calm(|it| it.elections)
                .saturating_sub(rise_while_calm(|it| it.handovers)),
            leaders_at_end: samples.last()?.leaders,
            leaders_gained: steps(|a, b| b.leaders.saturating_sub(a.leaders)),
        })
    };
    record.nodes.iter().filter_map(|(&id, samples)| Some((id, of_node(samples)?))).collect()
}

/// From the last sample before `span` to the first after it, so that nothing is missed.
pub(super) fn samples_around<'a>(
    samples: &'a [NodeSample],
    span: &Range<u64>,
) -> Option<&'a [NodeSample]> {
    let first = samples.partition_point(|it| it.at_ms <= span.start).saturating_sub(1);
    let last = samples.partition_point(|it| it.at_ms < span.end).min(samples.len() - 1);
    samples.get(first..=last).filter(|samples| samples.len() > 1)
}

/// From each time that the scenario fails a node, to the end of the window that brings it back.
fn outages(record: &Record) -> Vec<Range<u64>> {
    let mut outages = Vec::new();
    for window in &record.windows {
        match (record.scenario.windows[window.index].event, outages.last_mut()) {
            (
                Some(
                    Event::Kill
                    | Event::Wipe
                    | Event::KillNode(_)
                    | Event::KillZoneOf(_)
                    | Event::KillAll
                    | Event::StopNode(_)
                    | Event::Pause
                    | Event::CutOff,
                ),
                _,
            ) => {
                outages.push(window.span.start..u64::MAX);
            }
            (
                Some(
                    Event::Restart
                    | Event::CatchUp
                    | Event::StartNode(_)
                    | Event::RestartZoneOf(_)
                    | Event::RestartAll
                    | Event::Resume
                    | Event::Heal,
                ),
                Some(outage),
            ) => {
                outage.end = outage.end.min(window.span.end);
            }
            _ => {}
        }
    }
    outages
}
