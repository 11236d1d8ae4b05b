//! Moves a lane's thread off a core on which it is slow.
//!
//! The kernel looks for a better core when a thread wakes, and a lane that has fallen behind never
//! sleeps. So one that shares its core, with other threads or with interrupts, would stay there at a
//! fraction of its speed for 100 ms or more.

use nix::sched::sched_getcpu;
use std::{thread, time::Duration};

/// Four to ten times a usual round.
const LONG_ROUND: Duration = Duration::from_millis(2);

/// Moves the calling thread off a core on which its rounds are long.
#[derive(Default)]
pub(super) struct CoreMigration {
    long_rounds: u32,
}

impl CoreMigration {
    pub(super) fn note_round(&mut self, length: Duration) {
        if self.is_due(length) && CoreMigration::leave_core().is_ok() {
            // It has been put on any other core. Waking puts it on an idle one.
            thread::sleep(Duration::from_micros(1));
        }
    }

    /// After 1, 4, 16 and so on in a row, since in overload they are long on every core.
    fn is_due(&mut self, length: Duration) -> bool {
        self.long_rounds = if length > LONG_ROUND { self.long_rounds.saturating_add(1) } else { 0 };
        self.long_rounds.is_power_of_two() && self.long_rounds.ilog2().is_multiple_of(2)
    }

    /// Avoids the present core in place of the last. It fails if the thread may run on no other.
    fn leave_core() -> nix::Result<()> {
        quillmark_priority::keep_off_cores(Some(sched_getcpu()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::{
        sched::{CpuSet, sched_getaffinity, sched_setaffinity},
        unistd::Pid,
    };

    #[test]
    fn a_lane_leaves_at_its_first_long_round_and_ever_more_seldom_in_overload() {
        let mut escape = CoreMigration::default();
        for _ in 0..2 {
            assert!(!escape.is_due(LONG_ROUND / 2));
            let moves = (1..=100).filter(|_| escape.is_due(2 * LONG_ROUND));
            assert_eq!(Vec::from_iter(moves), [1, 4, 16, 64]);
        }
    }

    #[test]
    fn a_thread_gives_up_only_the_last_core_that_it_left() {
        let cores = || {
            let cores = sched_getaffinity(Pid::from_raw(0)).unwrap();
            Vec::from_iter((0..CpuSet::count()).filter(|&it| cores.is_set(it).unwrap()))
        };
        let leave_often = move || {
            let all = cores();
            let before = all.len();
            for &core in all.iter().cycle().take(5) {
                // Otherwise the kernel could move it, and the test would not know which core it left.
                let mut only = CpuSet::new();
                only.set(core).unwrap();
                sched_setaffinity(Pid::from_raw(0), &only).unwrap();
                assert_eq!(CoreMigration::leave_core().is_ok(), before > 1);
                assert_eq!(cores().contains(&core), before == 1);
                // It may also keep off the disk's core.
                assert!((before.saturating_sub(2)..before).contains(&cores().len()) || before == 1);
            }
        };
        thread::spawn(leave_often).join().unwrap();
    }
}
