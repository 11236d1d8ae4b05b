//! A part of a lease that is given back when it is dropped.

use crate::shared::pool::Lease;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

pub(crate) struct Claim {
    lease: Arc<Lease>,
    bytes: AtomicU64,
}

impl Claim {
    pub(crate) fn on(lease: Arc<Lease>) -> Claim {
        Claim { lease, bytes: 0.into() }
    }

    /// An empty claim on the same lease.
    pub(crate) fn another(&self) -> Claim {
        Claim::on(self.lease.clone())
    }

    /// See [`Lease::try_grow`].
    pub(crate) fn try_grow(&self, bytes: usize) -> bool {
        let has_grown = self.lease.try_grow(bytes as u64);
        if has_grown {
            self.bytes.fetch_add(bytes as u64, Relaxed);
        }
        has_grown
    }

    /// See [`Lease::grow`].
    pub(crate) fn set(&self, bytes: usize) {
        let (old, new) = (self.bytes.swap(bytes as u64, Relaxed), bytes as u64);
        if new > old {
            self.lease.grow(new - old);
        } else if new < old {
            self.lease.shrink(old - new);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0);
    }
}
