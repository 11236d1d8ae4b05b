//! Shares out the slots for `ReadGroups` calls and for listings, and the memory for frozen copies.

use crate::{
    Options, Pieces, Room,
    connection::caller::Caller,
    shared::{
        eviction::until_evicted,
        pool::{Pool, Reservation},
        reserved_part::ReservedPart,
    },
};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;
use tonic::Status;

/// What a client holds counts so many times, so that it always gives way to a backup.
const CLIENT_WEIGHT: u64 = 8;
const LISTINGS: u64 = 8;

pub(crate) struct GroupReads {
    places: Arc<Pool>,
    frozen: Arc<Pool>,
    listings: Arc<Pool>,
}

/// One call's share.
pub(crate) struct Slot {
    _place: Reservation,
    frozen: Arc<Reservation>,
    /// No copy counts as more. So any can be sent, with small ones beside it, but not two such.
    largest_copy: usize,
    evicted: CancellationToken,
}

impl GroupReads {
    pub(crate) fn new(options: &Options) -> GroupReads {
        let [places, frozen] = [options.group_reads as u64, options.frozen_bytes].map(Pool::new);
        GroupReads { places, frozen, listings: Pool::new(LISTINGS) }
    }

    /// Runs a listing, unless it finds no slot, or loses it.
    pub(crate) async fn list<F: Future>(&self, caller: &Caller, listing: F) -> Option<F::Output> {
        let evicted = CancellationToken::new();
        let place = self.listings.reserve(caller.owner(), &evicted);
        if place.try_grow(1) { evicted.run_until_cancelled(listing).await } else { None }
    }

    pub(crate) fn enter(&self, caller: &Caller) -> Option<Slot> {
        let (weight, evicted) =
            (if caller.is_admin() { 1 } else { CLIENT_WEIGHT }, CancellationToken::new());
        let [place, frozen] = [&self.places, &self.frozen]
            .map(|it| it.weighted_reservation(caller.owner(), weight, &evicted));
        let largest_copy = (self.frozen.limit() / 8 * 5) as usize;
        let has_place = place.try_grow(1);
        has_place.then(|| Slot { _place: place, frozen: Arc::new(frozen), largest_copy, evicted })
    }
}

impl Slot {
    pub(crate) fn room(&self) -> Room {
        let (frozen, largest_copy) = (self.frozen.clone(), self.largest_copy);
        Arc::new(move |bytes| {
            let claim = ReservedPart::on(frozen.clone());
            claim.try_grow(bytes.min(largest_copy)).then(|| Box::new(claim) as _)
        })
    }

    /// Passes `pieces` on. An eviction drops them at once, even if the caller is not reading.
    pub(crate) fn relay(self, pieces: Pieces) -> Pieces {
        let status = Status::resource_exhausted("this read had to give way to another caller's");
        let evicted = self.evicted.clone();
        until_evicted(pieces, self, evicted, status)
    }
}
