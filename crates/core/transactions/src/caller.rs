//! Whoever waits for a request that a coordinator has taken.

use std::sync::{Arc, Mutex};

/// A ticket, until it is answered. The coordinator answers it, and a clone goes along with whatever
/// would start the request. So the replica sees a cancellation up to the moment at which it
/// proposes.
#[derive(Debug)]
pub struct Caller<T>(Option<Arc<Mutex<Option<T>>>>);

impl<T> Caller<T> {
    pub(crate) const NOBODY: Caller<T> = Caller(None);

    pub(crate) fn new(ticket: T) -> Caller<T> {
        Caller(Some(Arc::new(Mutex::new(Some(ticket)))))
    }

    pub(crate) fn take(&self) -> Option<T> {
        self.0.as_ref()?.lock().expect("nothing panics").take()
    }

    /// Whether the request must not be started: its ticket `is_withdrawn`, or has been answered already.
    pub fn has_left(&self, is_withdrawn: impl FnOnce(&T) -> bool) -> bool {
        let ticket = self.0.as_ref().map(|it| it.lock().expect("nothing panics"));
        ticket.is_some_and(|it| it.as_ref().is_none_or(is_withdrawn))
    }
}

impl<T> Clone for Caller<T> {
    fn clone(&self) -> Self {
        Caller(self.0.clone())
    }
}
