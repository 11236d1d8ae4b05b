//! Samples the machine under a local cluster: where its cores' time goes, how busy the disk is, and
//! what disturbs the run from outside.

use crate::timeline::Timeline;
use nix::sys::stat::{major, minor};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process,
    sync::Arc,
    time::Duration,
};

const SECTOR_BYTES: u64 = 512;

/// The kernel's totals at one moment.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct HostSample {
    pub at_ms: u64,
    pub cores: CoreTicks,
    /// Absent if the data is not on a block device.
    pub disk: Option<DiskTotals>,
    /// What programs other than the benchmark and its nodes have written to any disk. Only root can
    /// see other users' programs.
    pub foreign_written_bytes: u64,
}

/// How the time of all cores together has been spent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CoreTicks {
    pub user: u64,
    pub kernel: u64,
    /// In interrupts, which on one machine is nearly all the delivery of packets.
    pub network: u64,
    pub idle: u64,
    /// By the host of a virtual machine.
    pub stolen: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskTotals {
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub discarded_bytes: u64,
    /// For how long a request was in flight.
    pub busy_ms: u64,
}

/// Adds a sample of the machine and of the disk of `data` to `samples` in every `period`, for ever.
pub(crate) async fn watch(
    data: PathBuf,
    (timeline, period): (Timeline, Duration),
    samples: Arc<Mutex<Vec<HostSample>>>,
) {
    let mut foreign = ForeignWrites::default();
    loop {
        let sample = HostSample {
            at_ms: timeline.now_ms(),
            cores: read("/proc/stat").and_then(|it| CoreTicks::parse(&it)).unwrap_or_default(),
            disk: DiskTotals::under(&data),
            foreign_written_bytes: foreign.total(),
        };
        samples.lock().push(sample);
        tokio::time::sleep(period).await;
    }
}

impl CoreTicks {
    fn parse(stat: &str) -> Option<CoreTicks> {
        let [user, nice, kernel, idle, iowait, hard, soft, stolen] =
            numbers(stat.lines().next()?.strip_prefix("cpu")?)?;
        let (user, network, idle) = (user + nice, hard + soft, idle + iowait);
        Some(CoreTicks { user, kernel, network, idle, stolen })
    }

    pub(crate) fn total(self) -> u64 {
        self.user + self.kernel + self.network + self.idle + self.stolen
    }
}

impl DiskTotals {
    fn under(directory: &Path) -> Option<DiskTotals> {
        let device = fs::metadata(directory).ok()?.dev();
        DiskTotals::parse(&read(format!(
            "/sys/dev/block/{}:{}/stat",
            major(device),
            minor(device)
        ))?)
    }

    fn parse(stat: &str) -> Option<DiskTotals> {
        let [_, _, read, _, _, _, written, _, _, busy_ms, _, _, _, discarded] = numbers(stat)?;
        let [read_bytes, written_bytes, discarded_bytes] =
            [read, written, discarded].map(|sectors| sectors * SECTOR_BYTES);
        Some(DiskTotals { read_bytes, written_bytes, discarded_bytes, busy_ms })
    }
}

/// Follows every process but this one and its children.
#[derive(Default)]
struct ForeignWrites {
    by_process: BTreeMap<u32, u64>,
    total: u64,
}

impl ForeignWrites {
    fn total(&mut self) -> u64 {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let now: BTreeMap<u32, u64> =
            ids.filter_map(|id| Some((id, written_by_stranger(id)?))).collect();
        let before = |id| self.by_process.get(id).copied().unwrap_or(0);
        self.total += now.iter().map(|(id, bytes)| bytes.saturating_sub(before(id))).sum::<u64>();
        self.by_process = now;
        self.total
    }
}

fn written_by_stranger(id: u32) -> Option<u64> {
    let field = |file: &str, name: &str| -> Option<u64> {
        let text = read(format!("/proc/{id}/{file}"))?;
        text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
    };
    let is_ours = id == process::id() || field("status", "PPid:")? == u64::from(process::id());
    if is_ours { None } else { field("io", "write_bytes:") }
}

fn read(path: impl AsRef<Path>) -> Option<String> {
    fs::read_to_string(path).ok()
}

fn numbers<const N: usize>(line: &str) -> Option<[u64; N]> {
    let numbers = line.split_whitespace().take(N).map(|it| it.parse().ok());
    numbers.collect::<Option<Vec<u64>>>()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_columns_are_told_apart() {
        let cores = CoreTicks::parse("cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 9 9 9").unwrap();
        assert_eq!(cores, CoreTicks { user: 3, kernel: 4, network: 96, idle: 24, stolen: 128 });
        let disk = DiskTotals::parse("1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17").unwrap();
        let sectors =
            [disk.read_bytes, disk.written_bytes, disk.discarded_bytes].map(|it| it / 512);
        assert_eq!((sectors, disk.busy_ms), ([3, 7, 14], 10));
    }
}
