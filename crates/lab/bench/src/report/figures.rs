//! The named figures of a stretch of a run, which thresholds refer to.
//!
//! Figures about requests are named `WHO.WHAT`. WHO is a load, `all`, or part of the quiet load:
//! `stressed` (the groups that the stressed node led at the start), `staying` (those of them that
//! no wave moves), `followed`, or `others`.

use crate::{
    load::{FOLLOWED, STAYING, STRANGE, STRESSED},
    record::{NodeSample, Record, Slot, WindowRecord, rise},
    scenario::{Event, QUIET},
};
use std::{collections::BTreeMap, ops::Range};

const GIB: f64 = (1 << 30) as f64;

/// A figure with nothing behind it is absent. One that misses push past any limit is infinite.
pub(super) type Figures = BTreeMap<String, f64>;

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

pub(super) fn of_span(record: &Record, span: &Range<u64>) -> Figures {
    let mut figures = Figures::new();
    let mut add = |who: &str, found: Vec<(&str, Option<f64>)>| {
        figures
            .extend(found.into_iter().filter_map(|(what, v)| Some((format!("{who}.{what}"), v?))));
    };
    for load in record.scenario.loads.keys() {
        add(load, of_requests(record, &[&format!("{load}/")], span));
        add(load, of_least_group(record, load, span));
        add(load, vec![("longest_gap_ms", longest_unserved_ms(record, load, span))]);
    }
    add("all", of_requests(record, &[""], span));
    add("stressed", of_requests(record, &[STRESSED], span));
    add("staying", of_requests(record, &[STAYING], span));
    add("followed", of_requests(record, &[FOLLOWED], span));
    add("others", of_requests(record, &[FOLLOWED, STRANGE], span));

    let gap = |leaders: &dyn Fn(u32) -> bool| {
        let gaps = longest_gaps(record, span).into_iter().filter(|&(leader, _)| leaders(leader));
        vec![("longest_gap_ms", gaps.map(|(_, gap)| gap).max().map(|gap| gap as f64))]
    };
    add(QUIET, gap(&|_| true));
    add("stressed", gap(&|leader| leader == record.stressed));
    add("others", gap(&|leader| leader != record.stressed));
    add("nodes", of_cluster(record, span));
    figures
}

/// `event.seconds` and its kin, for the window at `position` in the run.
pub(super) fn of_event(record: &Record, position: usize) -> Figures {
    let WindowRecord { index, span, event_over_ms, transfer, .. } = &record.windows[position];
    let Some(event) = record.scenario.windows[*index].event else { return Figures::new() };
    let over_ms = event_over_ms.unwrap_or(span.end);
    let taken = seconds(&(span.start..over_ms));
    let mut figures = Figures::from([("event.seconds".into(), taken)]);
    for earlier in &record.windows[..position] {
        let name = &record.scenario.windows[earlier.index].name;
        figures
            .insert(format!("event.seconds_since_{name}"), seconds(&(earlier.span.start..over_ms)));
    }
    if let (Event::Wave | Event::UndoWave, Some(wave), Some(_)) =
        (event, &record.scenario.wave, event_over_ms)
    {
        figures.insert("event.groups_per_second".into(), wave.groups as f64 / taken);
    }
    if transfer.entry_bytes > 0 {
        let rate = transfer.entry_bytes as f64 / 1e6 / taken;
        figures.insert("event.mb_per_second".into(), rate);
        if event == Event::Backup {
            let nodes = f64::from(record.scenario.cluster.nodes);
            figures.insert("event.mb_per_second_per_node".into(), rate / nodes);
        }
    }
    if let Some(received) = transfer.received_bytes {
        let ratio = received as f64 / transfer.request_bytes as f64;
        figures.insert("event.received_over_missed".into(), ratio);
    }
    figures
}

fn of_requests(
    record: &Record,
    series: &[&str],
    span: &Range<u64>,
) -> Vec<(&'static str, Option<f64>)> {
    let sum = record.sum(series, span);
    let (served, offered) = (sum.served.count() as f64, (sum.served.count() + sum.missed()) as f64);
    if offered == 0.0 {
        return Vec::new();
    }
    let worst = |length_ms| {
        let p99s =
            pieces(span, length_ms).filter_map(|it| record.sum(series, &it).quantile_ms(0.99));
        p99s.reduce(f64::max)
    };
    vec![
        ("p50_ms", sum.quantile_ms(0.5)),
        ("p99_ms", sum.quantile_ms(0.99)),
        ("p999_ms", sum.quantile_ms(0.999)),
        ("worst_second_p99_ms", worst(1_000)),
        ("worst_minute_p99_ms", worst(60_000)),
        ("offered_per_second", Some(offered / seconds(span))),
        ("served_per_second", Some(served / seconds(span))),
        ("busy_per_second", Some(sum.busy as f64 / seconds(span))),
        ("served_share", Some(served / offered)),
        ("missed", Some(sum.missed() as f64)),
        ("neither_served_nor_busy", Some(sum.failed as f64)),
    ]
}

fn of_least_group(
    record: &Record,
    load: &str,
    span: &Range<u64>,
) -> Vec<(&'static str, Option<f64>)> {
    let groups = by_group(record, load, span);
    let least =
        |count: fn(&Slot) -> u64| Some(groups.iter().map(count).min()? as f64 / seconds(span));
    vec![
        ("least_group_served_per_second", least(|group| group.served.count())),
        ("least_group_busy_per_second", least(|group| group.busy)),
    ]
}

/// The longest that a load of few groups was offered to one of them, with nothing served.
fn longest_unserved_ms(record: &Record, load: &str, span: &Range<u64>) -> Option<f64> {
    let runs = group_series(record, load, span).map(|slots| {
        let runs = slots.split(|slot| slot.served.count() > 0 || slot.missed() == 0);
        runs.map(<[Slot]>::len).max().unwrap_or(0)
    });
    Some((runs.max()? as u64 * record.slot_ms) as f64)
}

/// The sums for each group of a load, if it has few enough to be counted apart.
pub(super) fn by_group(record: &Record, load: &str, span: &Range<u64>) -> Vec<Slot> {
    group_series(record, load, span).map(Slot::sum).collect()
}

fn group_series<'a>(
    record: &'a Record,
    load: &str,
    span: &'a Range<u64>,
) -> impl Iterator<Item = &'a [Slot]> {
    let prefix = format!("{load}/group-");
    let groups = record.series.iter().filter(move |(name, _)| name.starts_with(&prefix));
    groups.map(|(_, slots)| record.within(slots, span))
}

/// For each leader, the longest time without a successful quiet write that touches `span`.
/// Only a leader's longest few are recorded, so 0 means shorter than those.
pub(super) fn longest_gaps(record: &Record, span: &Range<u64>) -> Vec<(u32, u64)> {
    let longest = |gaps: &[Range<u64>]| {
        let touching = gaps.iter().filter(|gap| gap.start < span.end && span.start < gap.end);
        touching.map(|gap| gap.end - gap.start).max().unwrap_or(0)
    };
    record.gaps.iter().map(|(&leader, gaps)| (leader, longest(gaps))).collect()
}

fn of_cluster(record: &Record, span: &Range<u64>) -> Vec<(&'static str, Option<f64>)> {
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
        // From the last sample before the span to the first after it, so that nothing is missed.
        let first = samples.partition_point(|it| it.at_ms <= span.start).saturating_sub(1);
        let last = samples.partition_point(|it| it.at_ms < span.end).min(samples.len() - 1);
        let samples = samples.get(first..=last).filter(|samples| samples.len() > 1)?;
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

/// Cuts `span` into pieces of `length_ms`. The last also takes what is left over.
pub(super) fn pieces(span: &Range<u64>, length_ms: u64) -> impl Iterator<Item = Range<u64>> {
    let count = ((span.end - span.start) / length_ms).max(1);
    (0..count).map(move |piece| {
        let start = span.start + piece * length_ms;
        start..if piece + 1 == count { span.end } else { start + length_ms }
    })
}

pub(super) fn seconds(span: &Range<u64>) -> f64 {
    (span.end - span.start) as f64 / 1e3
}

pub(super) fn number(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(value) if value.fract() == 0.0 || value >= 1_000.0 => format!("{value:.0}"),
        Some(value) if value < 1.0 => format!("{value:.3}"),
        Some(value) => format!("{value:.2}"),
    }
}
