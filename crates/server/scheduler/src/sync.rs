//! The locks that the scheduler is built on. Unit tests swap in loom's, so that the model checker
//! explores the very code that ships.

#[cfg(test)]
pub(crate) use checked::{Condvar, Mutex, MutexGuard};
#[cfg(not(test))]
pub(crate) use parking_lot::{Condvar, Mutex, MutexGuard};

/// Releases the lock until `signal` is notified.
pub(crate) fn wait<'a, T>(signal: &Condvar, guard: MutexGuard<'a, T>) -> MutexGuard<'a, T> {
    #[cfg(test)]
    return signal.wait(guard).expect("no thread panicked");
    #[cfg(not(test))]
    {
        let mut guard = guard;
        signal.wait(&mut guard);
        guard
    }
}

#[cfg(test)]
mod checked {
    pub(crate) use loom::sync::{Condvar, MutexGuard};

    pub(crate) struct Mutex<T>(loom::sync::Mutex<T>);

    impl<T> Mutex<T> {
        pub(crate) fn new(value: T) -> Mutex<T> {
            Mutex(loom::sync::Mutex::new(value))
        }

        pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
            self.0.lock().expect("no thread panicked")
        }

        pub(crate) fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
            self.0.try_lock().ok()
        }
    }
}
