//! The core that takes the disk's interrupts, where one takes most of them.
//!
//! Under many syncs that work fills most of a core. Most kernels count it as nobody's, so they take that
//! core for idle and put threads on it, which then run at a fraction of their speed.

use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use std::{fs, sync::LazyLock};

/// With fewer, no core can be spared.
const LEAST_CORES: usize = 8;

static DISK_CORE: LazyLock<Option<usize>> =
    LazyLock::new(|| find(&fs::read_to_string("/proc/softirqs").ok()?));

/// Keeps the calling thread off it.
pub(crate) fn avoid() -> nix::Result<()> {
    let Some(disk_core) = *DISK_CORE else { return Ok(()) };
    let mut cores = sched_getaffinity(Pid::from_raw(0))?;
    if (0..CpuSet::count()).filter(|&it| cores.is_set(it) == Ok(true)).count() < LEAST_CORES {
        return Ok(());
    }
    cores.unset(disk_core)?;
    sched_setaffinity(Pid::from_raw(0), &cores)
}

fn find(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map_while(|it| it.parse().ok()).collect();
    let all: u64 = counts.iter().sum();
    counts.iter().position(|count| count * 2 > all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_with_most_of_the_disks_interrupts_is_found() {
        assert_eq!(find("  NET_RX: 900 1 1\n   BLOCK: 8 9 840\n"), Some(2));
        assert_eq!(find("   BLOCK: 40 35 25\n"), None);
        assert_eq!(find("   BLOCK: 0 0 0\n"), None);
    }
}
