//! The figures about the machine under a local cluster, and whether something else disturbed it.

use super::figures::seconds;
use crate::{
    host::{CoreTicks, DiskTotals},
    record::Record,
};
use std::ops::Range;

/// A window counts as disturbed beyond either of these. It is reported and judged all the same.
const MOST_STOLEN_PERCENT: f64 = 1.0;
const MOST_FOREIGN_MB_PER_SECOND: f64 = 5.0;

/// The figures named `host.`. Percentages are of all cores' time, or of the disk's.
pub(super) fn of_host(record: &Record, span: &Range<u64>) -> Vec<(&'static str, Option<f64>)> {
    let samples = &record.host;
    let first = samples.iter().rfind(|it| it.at_ms <= span.start).or(samples.first());
    let last = samples.iter().find(|it| it.at_ms >= span.end).or(samples.last());
    let Some((first, last)) = first.zip(last).filter(|(first, last)| first.at_ms < last.at_ms)
    else {
        return Vec::new();
    };
    let seconds = seconds(&(first.at_ms..last.at_ms));
    let ticks = |of: fn(CoreTicks) -> u64| of(last.cores).saturating_sub(of(first.cores)) as f64;
    let percent = |of| 100.0 * ticks(of) / ticks(CoreTicks::total).max(1.0);
    let disk = |of: fn(DiskTotals) -> u64, unit: f64| {
        Some(of(last.disk?).saturating_sub(of(first.disk?)) as f64 / unit / seconds)
    };
    let stolen = percent(|it| it.stolen);
    let foreign = (last.foreign_written_bytes - first.foreign_written_bytes) as f64 / 1e6 / seconds;
    let is_disturbed = stolen > MOST_STOLEN_PERCENT || foreign > MOST_FOREIGN_MB_PER_SECOND;
    vec![
        ("user_percent", Some(percent(|it| it.user))),
        ("kernel_percent", Some(percent(|it| it.kernel))),
        ("network_percent", Some(percent(|it| it.network))),
        ("idle_percent", Some(percent(|it| it.idle))),
        ("stolen_percent", Some(stolen)),
        ("disk_busy_percent", disk(|it| it.busy_ms, 10.0)),
        ("disk_read_mb_per_second", disk(|it| it.read_bytes, 1e6)),
        ("disk_written_mb_per_second", disk(|it| it.written_bytes, 1e6)),
        ("disk_discarded_mb_per_second", disk(|it| it.discarded_bytes, 1e6)),
        ("foreign_mb_per_second", Some(foreign)),
        ("disturbed", Some(u8::from(is_disturbed).into())),
    ]
}
