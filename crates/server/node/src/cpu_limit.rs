//! A control group's quota of CPU time, such as a container's CPU limit.
//!
//! Once the quota of a period is spent, the kernel stops every thread until the next, whatever its priority.
//! The more threads do heavy work at once, the sooner that is. So the pools for such work are sized by the quota.

use crate::cgroups;
use quillmark_telemetry::Telemetry;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// The lowest quota on the process.
#[derive(Debug, Clone, PartialEq, Eq)]
struct CpuLimit {
    millicores: u64,
    group: PathBuf,
}

impl CpuLimit {
    fn find() -> Option<CpuLimit> {
        CpuLimit::under(Path::new("/"))
    }

    fn under(root: &Path) -> Option<CpuLimit> {
        let of_group = |group: PathBuf| {
            // The first file is of version 2, and has both numbers. No quota is `max` there, and else -1.
            let files = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"];
            let text =
                String::from_iter(files.iter().flat_map(|it| fs::read_to_string(group.join(it))));
            let mut numbers = text.split_whitespace().map(|it| it.parse::<u64>().ok());
            let (quota, period) = (numbers.next()??, numbers.next()??);
            Some(CpuLimit { millicores: quota.saturating_mul(1000).checked_div(period)?, group })
        };
        cgroups::directories(root, "cpu")
            .into_iter()
            .filter_map(of_group)
            .min_by_key(|it| it.millicores)
    }

    /// How many threads of one pool may do heavy work. The other half of the quota is for quiet requests.
    fn heavy_threads(&self) -> usize {
        self.millicores.div_ceil(2000).max(1) as usize
    }

    /// In how many periods the kernel has stopped the group.
    fn throttled_periods(&self) -> Option<u64> {
        let counts = fs::read_to_string(self.group.join("cpu.stat")).ok()?;
        counts.lines().find_map(|line| line.strip_prefix("nr_throttled "))?.parse().ok()
    }
}

/// How many threads one pool may have for heavy work: `usual`, or fewer under a limit.
pub(crate) fn heavy_threads(usual: usize) -> usize {
    CpuLimit::find().map_or(usual, |it| it.heavy_threads().min(usual))
}

/// Names any limit in the log, and registers its metrics. Those follow a limit that changes.
pub(crate) fn report(telemetry: &Telemetry) {
    if let Some(CpuLimit { millicores, .. }) = CpuLimit::find() {
        tracing::warn!(
            millicores,
            "a CPU limit applies: whenever it is reached, the kernel throttles quiet requests too; \
             give the node a CPU request or cores of its own instead"
        );
    }
    telemetry.gauge_with(
        "cpu_limit_millicores",
        "The cgroup's CPU limit, or 0 if it has none",
        || CpuLimit::find().map_or(0, |it| it.millicores),
    );
    telemetry.gauge_with(
        "cpu_throttled_periods_total",
        "Periods, usually of 100 ms, in which the CPU limit stopped every thread",
        || CpuLimit::find().and_then(|it| it.throttled_periods()).unwrap_or(0),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(files: &[(&str, &str)]) -> Option<(u64, usize, Option<u64>)> {
        let root = cgroups::root_with(files);
        CpuLimit::under(root.path())
            .map(|it| (it.millicores, it.heavy_threads(), it.throttled_periods()))
    }

    #[test]
    fn the_lowest_quota_and_its_throttling_are_found_in_either_version_of_control_groups() {
        let v2 = ("proc/self/cgroup", "0::/pod/node\n");
        assert_eq!(found(&[v2, ("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n")]), None);
        let own = ("sys/fs/cgroup/pod/node/cpu.max", "800000 100000\n");
        assert_eq!(found(&[v2, own]), Some((8000, 4, None)));
        let above = ("sys/fs/cgroup/pod/cpu.max", "125000 50000\n");
        let counts = ("sys/fs/cgroup/pod/cpu.stat", "nr_periods 9\nnr_throttled 7\n");
        assert_eq!(found(&[v2, own, above, counts]), Some((2500, 2, Some(7))));

        let v1 = ("proc/self/cgroup", "5:cpu,cpuacct:/pod\n4:cpuset:/other\n");
        let period = ("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
        let quota = |text| ("sys/fs/cgroup/cpu/cpu.cfs_quota_us", text);
        assert_eq!(found(&[v1, period, quota("-1\n")]), None);
        assert_eq!(found(&[v1, period, quota("50000\n")]), Some((500, 1, None)));
    }
}
