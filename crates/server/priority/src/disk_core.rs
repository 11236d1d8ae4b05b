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

/// Keeps the calling thread off it, and off `other`, but lets it use any other core that the process may.
///
/// Since Linux 6.2 a thread's mask outlasts a change of its cpuset. So unless the process was given a narrower
/// mask, as by `taskset`, this one includes the cores that the cpuset does not have yet.
pub fn keep_off_cores(other: Option<usize>) -> nix::Result<()> {
    let (this_thread, of_process) = (Pid::from_raw(0), sched_getaffinity(Pid::this())?);
    let count = (0..CpuSet::count()).filter(|&it| of_process.is_set(it) == Ok(true)).count();
    let disk_core = DISK_CORE.filter(|_| count >= LEAST_CORES);
    if disk_core.or(other).is_none() {
        return Ok(());
    }
    if other.is_some() && count == 1 {
        return Err(nix::Error::EINVAL);
    }
    let mut all = CpuSet::new();
    (0..CpuSet::count()).try_for_each(|it| all.set(it))?;
    // The kernel narrows this to the cpuset.
    sched_setaffinity(this_thread, &all)?;
    let mut cores = if sched_getaffinity(this_thread)? == of_process { all } else { of_process };
    disk_core.into_iter().chain(other).try_for_each(|it| cores.unset(it))?;
    sched_setaffinity(this_thread, &cores)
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

    #[test]
    fn a_threads_cores_come_from_the_process_and_not_from_its_own_last_mask() {
        let cores = |of| {
            let mask = sched_getaffinity(of).unwrap();
            Vec::from_iter((0..CpuSet::count()).filter(|&it| mask.is_set(it).unwrap()))
        };
        let narrow_then_widen = move || {
            let (mut wanted, mut narrow) = (cores(Pid::this()), CpuSet::new());
            narrow.set(wanted[0]).unwrap();
            sched_setaffinity(Pid::from_raw(0), &narrow).unwrap();
            assert_eq!(keep_off_cores(Some(wanted[0])).is_ok(), wanted.len() > 1);
            let (first, count) = (wanted[0], wanted.len());
            wanted.retain(|&it| {
                count == 1 || it != first && (count < LEAST_CORES || Some(it) != *DISK_CORE)
            });
            assert_eq!(cores(Pid::from_raw(0)), wanted);
        };
        std::thread::spawn(narrow_then_widen).join().unwrap();
    }
}
