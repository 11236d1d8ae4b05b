//! A transaction's legs, by group.

use crate::interface::Turn;
use quillmark_ledger::{SCAN_BYTES, Work};
use quillmark_model::GroupId;
use quillmark_proto::{
    Leg, Transact,
    limits::{BATCH_BYTES, VALUE_BYTES},
    op::Kind,
};
use smallvec::{SmallVec, smallvec};

/// A scan ends with the entry that takes it past its bound.
const LONGEST_SCAN: usize = SCAN_BYTES + VALUE_BYTES;

/// The legs that one group has.
#[derive(Clone)]
pub(crate) struct Part {
    pub(crate) group: GroupId,
    /// Their places in the transaction, ascending.
    pub(crate) legs: SmallVec<[usize; 2]>,
}

impl Part {
    /// The home's comes first.
    pub(crate) fn all<T>(transact: &Transact, turn: &Turn<'_, T>) -> Vec<Part> {
        let mut parts = Vec::<Part>::new();
        for (place, leg) in transact.legs.iter().enumerate() {
            let group = turn.group_of(&leg.account);
            match parts.iter_mut().find(|part| part.group == group) {
                Some(part) => part.legs.push(place),
                None => parts.push(Part { group, legs: smallvec![place] }),
            }
        }
        parts
    }

    /// Its legs, the memo and the caller.
    pub(crate) fn cut_from(&self, whole: &Transact) -> Transact {
        let legs = self.legs.iter().map(|&place| whole.legs[place].clone()).collect();
        Transact { legs, memo: whole.memo.clone(), caller: whole.caller.clone() }
    }

    /// Its share of the home's `work`, which has `all` these parts, with its [lookup
    /// accounts](Work::lookup_accounts).
    pub(crate) fn share_of(&self, work: &Work, all: &[Part]) -> Work {
        let mut share =
            Work { transact: self.cut_from(&work.transact).into(), own: u16::MAX, ..*work };
        let (legs, others) = (&work.transact.legs, all.iter().filter(|it| it.group != self.group));
        let lookup_accounts =
            others.filter_map(|it| it.legs.iter().copied().find(|&place| legs[place].writes()));
        if !lookup_accounts.clone().eq([0]) {
            share.own = (1 << self.legs.len()) - 1;
            share
                .transact
                .legs
                .extend(lookup_accounts.map(|it| Leg::new(legs[it].account.clone(), [])));
        }
        share
    }

    /// About the most that a read of its legs can find.
    pub(crate) fn most_result_bytes(&self, whole: &Transact) -> usize {
        most_result_bytes(self.legs.iter().map(|&place| &whole.legs[place]))
    }

    /// A bit for each of its legs.
    pub(crate) fn mask(&self) -> u16 {
        self.legs.iter().map(|place| 1 << place).sum()
    }
}

/// About the most that a read of these legs, all in one group, can find.
pub(crate) fn most_result_bytes<'a>(legs: impl IntoIterator<Item = &'a Leg>) -> usize {
    let ops = legs.into_iter().flat_map(|leg| &leg.ops);
    let bytes = ops.map(|op| match &op.kind {
        Some(Kind::Scan(scan)) if scan.limit == 0 => LONGEST_SCAN,
        Some(Kind::Scan(scan)) => LONGEST_SCAN.min(scan.limit as usize * VALUE_BYTES),
        _ => VALUE_BYTES,
    });
    bytes.sum::<usize>().min(BATCH_BYTES)
}
