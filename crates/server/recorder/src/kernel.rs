//! What the kernel knows about a thread and the machine. A figure that it will not give reads as 0.

use crate::time::Micros;
use rustix::time::{ClockId, clock_gettime};
use std::{fs::File, os::unix::fs::FileExt};

/// A thread's time so far, in microseconds.
#[derive(Debug, Clone, Copy, Default)]
pub struct ThreadTimes {
    /// On a core. What the hypervisor says that it stole is left out.
    pub running: Micros,
    /// Ready, and waiting for one.
    pub queued: Micros,
}

/// Reads the times of the thread that made it, for two system calls.
pub struct ThreadClock(Option<File>);

impl ThreadClock {
    /// For the calling thread.
    pub fn open() -> ThreadClock {
        ThreadClock(File::open("/proc/thread-self/schedstat").ok())
    }

    /// Only that thread may call it.
    pub fn read(&self) -> ThreadTimes {
        // The file has this too, but only as of the last tick.
        let running = clock_gettime(ClockId::ThreadCPUTime);
        let queued = first_numbers::<2>(self.0.as_ref()).map_or(0, |[_, nanos]| nanos / 1_000);
        ThreadTimes { running: running.tv_sec * 1_000_000 + running.tv_nsec / 1_000, queued }
    }
}

/// The time of all the machine's cores so far, in the kernel's ticks.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct MachineTicks {
    pub(crate) stolen: i64,
    pub(crate) all: i64,
}

pub(crate) struct MachineClock(Option<File>);

impl MachineClock {
    pub(crate) fn open() -> MachineClock {
        MachineClock(File::open("/proc/stat").ok())
    }

    pub(crate) fn read(&self) -> MachineTicks {
        let ticks = first_numbers::<8>(self.0.as_ref()).unwrap_or_default();
        MachineTicks { stolen: ticks[7], all: ticks.iter().sum() }
    }
}

fn first_numbers<const N: usize>(file: Option<&File>) -> Option<[i64; N]> {
    let mut bytes = [0; 192];
    let length = file?.read_at(&mut bytes, 0).ok()?;
    let words = str::from_utf8(&bytes[..length]).ok()?.split_ascii_whitespace();
    let (mut numbers, mut all) = (words.filter_map(|word| word.parse().ok()), [0; N]);
    for number in &mut all {
        *number = numbers.next()?;
    }
    Some(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_gives_both_files_in_the_expected_form() {
        let (thread, machine) = (ThreadClock::open(), MachineClock::open());
        assert!(first_numbers::<3>(thread.0.as_ref()).is_some());
        let MachineTicks { stolen, all } = machine.read();
        assert!((0..all).contains(&stolen));
    }
}
