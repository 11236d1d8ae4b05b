//! Tells the kernel which threads a quiet request waits for.
//!
//! When cores are short, a thread that wakes may wait for milliseconds behind one that has just begun
//! its time slice. And the poller, which needs most of a core, would get only an even share beside
//! dozens of threads that can wait. These hints decide who goes first and who gets more. They stop
//! short of the idle class, in which a thread starves while it holds a lock, and need no privileges.

#[cfg(target_os = "linux")]
mod disk_core;

#[cfg(target_os = "linux")]
pub use disk_core::keep_off_cores;

/// How a thread competes for a core.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// It runs briefly, and displaces others when it wakes. That needs Linux 6.12.
    /// It also keeps off a core that takes most of the disk's interrupts.
    Prompt,
    /// It never displaces another thread when it wakes, but on a shared core it gets an even share.
    Batch,
    /// It never displaces another thread when it wakes, and on a shared core it gets a sixth as much.
    Bulk,
}

impl Priority {
    /// Applies to the calling thread, and to those that it starts. A kernel may ignore it.
    ///
    /// Only root can leave [`Bulk`](Priority::Bulk), so a bulk thread must start no thread of another kind.
    /// The first refusal is logged.
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "no library wraps `sched_setattr`")]
    pub fn apply(self) {
        const SHORTEST_SLICE_NANOS: u64 = 100_000;
        const BULK_NICENESS: i32 = 8;
        let (policy, niceness, slice_nanos) = match self {
            Priority::Prompt => (libc::SCHED_OTHER, 0, SHORTEST_SLICE_NANOS),
            Priority::Batch => (libc::SCHED_BATCH, 0, 0),
            Priority::Bulk => (libc::SCHED_BATCH, BULK_NICENESS, 0),
        };
        if self == Priority::Prompt {
            _ = keep_off_cores(None);
        }
        // SAFETY: the kernel only reads `attributes`, which is as large as it says.
        let outcome = unsafe {
            let of_process = libc::getpriority(libc::PRIO_PROCESS, std::process::id());
            let attributes = libc::sched_attr {
                size: size_of::<libc::sched_attr>() as u32,
                sched_policy: policy as u32,
                sched_flags: 0,
                sched_nice: (of_process + niceness).min(19),
                sched_priority: 0,
                sched_runtime: slice_nanos,
                sched_deadline: 0,
                sched_period: 0,
            };
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0)
        };
        if outcome != 0 {
            static WARNED: std::sync::Once = std::sync::Once::new();
            let (error, thread) = (std::io::Error::last_os_error(), std::thread::current());
            WARNED.call_once(|| {
                tracing::warn!(%error, thread = thread.name(), priority = ?self, "the kernel refused a thread's priority, so quiet requests may wait longer for a core");
            });
        }
    }

    /// Only Linux takes such hints.
    #[cfg(not(target_os = "linux"))]
    pub fn apply(self) {}
}
