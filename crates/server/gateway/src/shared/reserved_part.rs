//! A part of a reservation that is given back when it is dropped.

use crate::shared::pool::Reservation;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

pub(crate) struct ReservedPart {
    reservation: Arc<Reservation>,
    bytes: AtomicU64,
}

impl ReservedPart {
    pub(crate) fn on(reservation: Arc<Reservation>) -> ReservedPart {
        ReservedPart { reservation, bytes: 0.into() }
    }

    /// An empty claim on the same reservation.
    pub(crate) fn another(&self) -> ReservedPart {
        ReservedPart::on(self.reservation.clone())
    }

    /// See [`Reservation::try_grow`].
    pub(crate) fn try_grow(&self, bytes: usize) -> bool {
        let has_grown = self.reservation.try_grow(bytes as u64);
        if has_grown {
            self.bytes.fetch_add(bytes as u64, Relaxed);
        }
        has_grown
    }

    /// See [`Reservation::grow`].
    pub(crate) fn set(&self, bytes: usize) {
        let (old, new) = (self.bytes.swap(bytes as u64, Relaxed), bytes as u64);
        if new > old {
            self.reservation.grow(new - old);
        } else if new < old {
            self.reservation.shrink(old - new);
        }
    }
}

impl Drop for ReservedPart {
    fn drop(&mut self) {
        self.set(0);
    }
}
