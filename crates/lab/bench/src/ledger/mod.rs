//! The workload's accounts: what is sent to them, and the check of every answer.

mod account;
mod audit;
mod contents;
mod group;
mod import;
mod overwrites;
mod payments;
mod preload;
mod requests;
mod tally;

pub(crate) use account::{Account, Stub};
pub(crate) use audit::audit;
pub(crate) use contents::{BALANCE, Layout};
pub(crate) use group::Group;
pub(crate) use import::import;
pub(crate) use payments::Payments;
pub(crate) use preload::{fill, preload, write_to_all};

use crate::{answer::Answer, plan::Seat, record::Checks};
use contents::Name;
use parking_lot::Mutex;
use std::{ops::RangeInclusive, sync::atomic::Ordering::Relaxed};

/// The groups that this load machine writes to, in the order of the plan's seats.
pub(crate) struct Books {
    pub groups: Vec<Group>,
    pub payments: Payments,
    checks: Mutex<Checks>,
}

/// How much has been written and acknowledged.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Volume {
    /// Keys and values, as a store must hold them.
    pub entry_bytes: u64,
    /// Whole requests, as a replica must be sent them.
    pub request_bytes: u64,
}

impl Books {
    pub(crate) fn open(seats: &[Seat], groups: u64) -> Books {
        let wanted: Vec<_> = seats.iter().map(|seat| (seat.group, seat.accounts)).collect();
        let groups = seats
            .iter()
            .zip(Name::find(&wanted, groups))
            .map(|(&seat, names)| Group::new(seat, names));
        Books { groups: groups.collect(), payments: Payments::default(), checks: Mutex::default() }
    }

    /// Checks an answer, and says whether the request was carried out correctly.
    pub(crate) fn settle(&self, group: &Group, stub: Stub, answer: &Answer) -> bool {
        let account = group.account(stub.account);
        account.settle(stub, answer).unwrap_or_else(|reason| {
            self.note_reading(account, Err(reason.into()));
            false
        })
    }

    /// The total over the groups that pass `wanted`.
    pub(crate) fn volume(&self, wanted: impl Fn(&Seat) -> bool) -> Volume {
        let mut volume = Volume::default();
        for group in self.groups.iter().filter(|group| wanted(&group.seat)) {
            volume.entry_bytes += group.entry_bytes.load(Relaxed);
            volume.request_bytes += group.request_bytes.load(Relaxed);
        }
        volume
    }

    /// The sum of all balances, from what has been acknowledged to what may have happened.
    pub(crate) fn total_balance(&self) -> RangeInclusive<i128> {
        let (mut least, mut most) = (self.payments.funds(), self.payments.funds());
        for group in &self.groups {
            for (_, tally) in group.tally.lock().used() {
                least += i128::from(tally.acknowledged);
                most += i128::from(tally.issued);
            }
        }
        least..=most
    }

    pub(crate) fn note_wrong(&self, description: String) {
        self.checks.lock().note_wrong(description);
    }

    /// What has been checked so far.
    pub(crate) fn checks(&self) -> Checks {
        let mut checks = self.checks.lock().clone();
        for group in &self.groups {
            let tally = group.tally.lock();
            checks.answers += u64::from(tally.other_answers);
            for (_, tally) in tally.used() {
                checks.answers += u64::from(tally.acknowledged);
                checks.unknown_outcomes += u64::from(tally.doubts);
            }
        }
        checks
    }
}
