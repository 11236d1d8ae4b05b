//! What the whole cluster spent on each write, move and removal.
//!
//! A move is charged what the threads for snapshots used, a removal those for cleanup, and the
//! requests that were served share all the rest.

use super::{
    figures::{Figures, seconds},
    nodes::samples_around,
};
use crate::{
    monitor::STEPS,
    record::{NodeSample, Record, WindowRecord, rise},
    scenario::Event,
    threads::{QUEUED, RUNNING, Use, Work},
};
use std::{collections::BTreeSet, ops::Range};

const MIB: f64 = (1 << 20) as f64;

/// The figures named `write.`, for each request that was served.
pub(super) fn of_writes(record: &Record, span: &Range<u64>) -> Figures {
    let served = record.sum(&[""], span).served.count() as f64 / seconds(span);
    let each = |name: &str| Some(counted(record, span, name)?.per_second / served);
    let used = |works: &[Work], of| {
        works.iter().filter_map(|work| each(&work.count(of))).reduce(|a, b| a + b)
    };
    let storing = [Work::Applying, Work::Other];
    let usage = [
        ("cpu_micros", used(&[Work::Logging, Work::Applying, Work::Other], Use::CpuMicros)),
        ("disk_reads", used(&[Work::Applying], Use::ReadCalls)),
        ("read_bytes", used(&storing, Use::ReadBytes)),
        ("written_bytes", used(&storing, Use::WrittenBytes)),
        ("logged_bytes", used(&[Work::Logging], Use::WrittenBytes)),
    ];
    let all = STEPS.map(|(figure, counter)| (figure, each(counter))).into_iter().chain(usage);
    let known = all.filter(|_| served > 0.0);
    known.filter_map(|(name, value)| Some((format!("write.{name}"), value?))).collect()
}

/// For the threads of each name, `running/NAME.cores` and `queued/NAME.cores`: how many of them ran
/// on average over all nodes, and how many waited for a core.
pub(super) fn of_threads(record: &Record, span: &Range<u64>) -> Figures {
    let names = record.nodes.values().filter_map(|it| it.last()).flat_map(|it| it.counts.keys());
    let names = names.filter(|name| name.starts_with(RUNNING) || name.starts_with(QUEUED));
    let cores =
        |name| Some((format!("{name}.cores"), counted(record, span, name)?.per_second / 1e6));
    names.map(String::as_str).collect::<BTreeSet<_>>().into_iter().filter_map(cores).collect()
}

/// The figures named `move.` and `removal.`, if the window at `position` has a wave. Removals are
/// followed until the next wave, and only those that were finished by then share the cost.
pub(super) fn of_wave(record: &Record, position: usize) -> Figures {
    let WindowRecord { span, transfer, .. } = &record.windows[position];
    if transfer.groups == 0 {
        return Figures::new();
    }
    let mut later = record.windows[position + 1..].iter().take_while(|it| it.transfer.groups == 0);
    let aftermath = span.start..later.clone().last().map_or(span.end, |it| it.span.end);
    // The last sample may be from before the last of them.
    let are_finished = later.any(|it| {
        let event = record.scenario.windows[it.index].event;
        matches!(event, Some(Event::AwaitCleanup | Event::AwaitSpace)) && it.event_over_ms.is_some()
    });
    let pending_at = |ms: u64| {
        let latest = |samples: &Vec<NodeSample>| {
            samples.iter().rfind(|it| it.at_ms <= ms).map(|it| it.cleanups_pending)
        };
        record.nodes.values().filter_map(latest).sum::<u64>()
    };
    let left = if are_finished { 0 } else { pending_at(aftermath.end) };
    let removed = (transfer.groups + pending_at(span.start)).saturating_sub(left);
    let size = transfer.entry_bytes as f64 / transfer.groups as f64;

    let mut figures = Figures::from([("removal.finished".into(), removed as f64)]);
    let kinds = [
        ("move", Work::Moving, span, transfer.groups),
        ("removal", Work::Removing, &aftermath, removed),
    ];
    for (who, work, span, count) in kinds.into_iter().filter(|&(.., count)| count > 0) {
        let units = [
            ("cpu_ms", Use::CpuMicros, 1e3),
            ("read_mib", Use::ReadBytes, MIB),
            ("written_mib", Use::WrittenBytes, MIB),
            ("read_over_size", Use::ReadBytes, size),
            ("written_over_size", Use::WrittenBytes, size),
        ];
        figures.extend(units.into_iter().filter_map(|(what, of, unit)| {
            let total = counted(record, span, &work.count(of))?.total;
            Some((format!("{who}.{what}"), total / count as f64 / unit))
        }));
    }
    figures
}

/// How a count rose, over all the nodes that have it.
pub(super) struct Counted {
    pub total: f64,
    per_second: f64,
}

pub(super) fn counted(record: &Record, span: &Range<u64>, name: &str) -> Option<Counted> {
    let of_node = |samples: &Vec<NodeSample>| {
        let samples = samples_around(samples, span)?;
        samples.last()?.counts.get(name)?;
        let count = |sample: &NodeSample| sample.counts.get(name).copied().unwrap_or(0);
        let total: u64 = samples.windows(2).map(|it| rise(count(&it[0]), count(&it[1]))).sum();
        let sampled = seconds(&(samples.first()?.at_ms..samples.last()?.at_ms));
        Some(Counted { total: total as f64, per_second: total as f64 / sampled })
    };
    let add = |a: Counted, b: Counted| Counted {
        total: a.total + b.total,
        per_second: a.per_second + b.per_second,
    };
    record.nodes.values().filter_map(of_node).reduce(add)
}
