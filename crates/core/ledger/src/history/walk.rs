//! Goes through the pages of a group's accounts, a bounded part at a time.
//!
//! Copies differ in what they still store of expired pages. So nothing here counts those, or shows them.

use super::{RECORD, cutoff::Cutoff, page, time_of};
use crate::{
    keys::{self, Account},
    overlay::{Overlay, Span},
};
use quillmark_model::section::HISTORY;
use serde::{Deserialize, Serialize};

/// A walk stops after so many, which keeps a turn short.
const MAX_ACCOUNTS: usize = 256;
/// Passing so many records costs about as much as a seek.
const MAX_PASSED: usize = 64;

/// Where a walk goes on. The default is the beginning.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub(super) account: Vec<u8>,
    /// Its changes up to this time are done with,
    pub(super) after: u64,
    /// and so many more.
    pub(super) further: u32,
}

/// A page, as it is stored.
pub(super) struct Met<'a> {
    pub(super) account: Account<'a>,
    pub(super) cutoff: Cutoff,
    pub(super) last_time: u64,
    pub(super) key: &'a [u8],
    pub(super) value: &'a [u8],
}

/// What a visitor wants next.
pub(super) enum Next {
    Page,
    Account,
    Stop(Place),
}

/// The account that a walk has reached.
#[derive(Default)]
struct Current {
    name: Vec<u8>,
    hash: u64,
    cutoff: Cutoff,
    /// Pages that end by this time are passed over.
    after: u64,
}

/// Shows `visit` each account's pages that end after a time, beginning `from` a place. It returns `None`
/// for one that is malformed. `note_cutoff` is shown those of accounts with no page left too.
/// Returns where to go on, unless it has come to the end.
pub(super) fn walk(
    overlay: &Overlay<'_>,
    (from, after): (&Place, u64),
    note_cutoff: &mut dyn FnMut(Account<'_>, Cutoff),
    visit: &mut dyn FnMut(Met<'_>) -> Option<Next>,
) -> Option<Place> {
    let mut start = Some(match &from.account[..] {
        [] => vec![HISTORY],
        name => Account::new(name).key_in(HISTORY, &[]),
    });
    let (mut current, mut accounts, mut stop) = (Current::default(), 0, None);
    while let Some(first) = start.take() {
        let mut passed = 0;
        let mut take = |key: &[u8], value: &[u8]| {
            let (name, rest) = keys::split(key)?;
            if name != current.name {
                accounts += 1;
                if accounts > MAX_ACCOUNTS {
                    stop = Some(Place { account: name.into(), ..Place::default() });
                    return Some(false);
                }
                name.clone_into(&mut current.name);
                (current.hash, current.cutoff, passed) =
                    (Account::new(name).hash, Cutoff::default(), 0);
                current.after = if name == from.account { after.max(from.after) } else { after };
            }
            if rest.is_empty() {
                current.cutoff = Cutoff::decode(value)?;
                current.after = current.after.max(current.cutoff.time);
                note_cutoff(Account { name, hash: current.hash }, current.cutoff);
                return Some(true);
            }
            let (account, last_time) = (Account { name, hash: current.hash }, time_of(rest)?);
            if last_time <= current.after {
                passed += 1;
                // A damaged key could lead backwards, and round for ever.
                let next = || {
                    Some(page::key(account, current.after.saturating_add(1)))
                        .filter(|it| **it > *key)
                };
                start = if passed > MAX_PASSED { Some(next()?) } else { None };
                return Some(start.is_none());
            }
            passed = 0;
            match visit(Met { account, cutoff: current.cutoff, last_time, key, value })? {
                Next::Page => {}
                Next::Account => current.after = u64::MAX,
                Next::Stop(place) => stop = Some(place),
            }
            Some(stop.is_none())
        };
        overlay.scan_once(Span::ascending(&first, &[HISTORY + 1]), &mut |key, value| {
            overlay.demand(RECORD, take(key, value)) == Some(true)
        });
    }
    stop
}
