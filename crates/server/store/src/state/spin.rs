//! Locking for the poller, which must not wait for a holder that has lost its core.

use parking_lot::{Mutex, MutexGuard};
use std::hint;

/// A few microseconds, which is longer than a small write holds a lock.
const TRIES: usize = 200;

/// `None` if the lock stays taken. It never sleeps, nor gives up the core.
pub(super) fn lock_soon<T>(mutex: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    for _ in 0..TRIES {
        if let guard @ Some(_) = mutex.try_lock() {
            return guard;
        }
        hint::spin_loop();
    }
    None
}
