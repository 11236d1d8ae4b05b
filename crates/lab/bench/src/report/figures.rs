//! The named figures of a stretch of a run, which thresholds refer to.
//!
//! Figures about requests are named `WHO.WHAT`. WHO is a load, `all`, or part of the quiet load:
//! `stressed` (the groups that the stressed node led at the start), `staying` (those of them that
//! no wave moves), `followed`, or `others`. What requests and waves cost is in [`costs`].

use super::{causes, costs, host::of_host, nodes::of_cluster};
use crate::{
    load::{FOLLOWED, STAYING, STRANGE, STRESSED},
    record::{Record, Slot, WindowRecord},
    scenario::{Event, QUIET},
};
use std::{collections::BTreeMap, ops::Range};

/// A figure with nothing behind it is absent. One that misses push past any limit is infinite.
pub(super) type Figures = BTreeMap<String, f64>;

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
    add("host", of_host(record, span));
    add("nodes", of_cluster(record, span));
    figures.extend(costs::of_writes(record, span));
    figures.extend(costs::of_threads(record, span));
    figures.extend(causes::of_span(record, span));
    for load in record.scenario.loads.keys().filter(|&load| load != QUIET) {
        for quantile in ["p50", "p99"] {
            let [own, quiet] =
                [load, QUIET].map(|who| figures.get(&format!("{who}.{quantile}_ms")));
            let beyond = own.zip(quiet).map(|(own, quiet)| own - quiet);
            figures.extend(beyond.map(|ms| (format!("{load}.{quantile}_beyond_quiet_ms"), ms)));
        }
    }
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
    if transfer.groups > 0 {
        figures.insert("event.groups_per_second".into(), transfer.groups as f64 / taken);
    }
    figures.extend(costs::of_wave(record, position));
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
        ("served_p50_ms", sum.served.quantile_ms(0.5, 0)),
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
