//! Sums one key over a group's accounts, or finds their names, while the group goes on.
//!
//! This is an optimistic read. Nothing is frozen, and the sums in the copy's head validate what was found: if the
//! records add up to those, they are just what two copies have agreed on, whatever was written meanwhile.
//!
//! A group that has changed since the cut has those changes undone instead. A value that is replaced goes from its key
//! to a finalized value, and from there to history, so looking in that order finds it. No sum
//! covers such a reading.

use super::{
    BALANCE,
    finalizing::FinalizedValue,
    page, preimages,
    walk::{Met, Next, Place, walk},
};
use crate::{
    ContentChecksum, Head, Totals,
    keys::{self, Account},
    overlay::{Overlay, Span},
    summary::Summary,
};
use bytes::Bytes;
use quillmark_model::{
    Applied, Data, GroupId,
    section::{ENTRIES, FINALIZED_VALUES, NUMBERS},
};
use quillmark_proto::{Cut, Finding, rules::RULES};
use std::collections::{BTreeMap, BTreeSet};

/// A larger group is left to a cut, which reads in steps.
const MAX_SUMMED_BYTES: usize = 4 << 20;
/// A larger one is left to a listing that skips most of each account.
const MAX_LISTED_BYTES: usize = 64 << 10;
/// What the start of a scan counts as.
const SEEK_BYTES: usize = 1 << 10;

/// The survey of one group's copy.
pub struct GroupSurvey<'a> {
    data: &'a dyn Data,
    group: GroupId,
    cut: &'a Cut,
    bytes: usize,
}

/// By account, what it holds under the key and as its rules.
type Values = BTreeMap<Vec<u8>, [Option<Vec<u8>>; 2]>;

impl<'a> GroupSurvey<'a> {
    /// It sums the cut's only key, or if that has none, finds names.
    pub fn new(data: &'a dyn Data, group: GroupId, cut: &'a Cut) -> GroupSurvey<'a> {
        GroupSurvey { data, group, cut, bytes: 0 }
    }

    /// What its reading so far counts as, in pacing.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reads the copy whose head has just been found to be `applied`. If the group `is_closed`, that copy is a
    /// member's, and is final through the cut whatever its head says.
    ///
    /// `None` if the group must be read in another way, which also says what may be wrong with it.
    pub fn run(&mut self, applied: &Applied, is_closed: bool) -> Option<Finding> {
        let (head, time) = (Head::of(applied).filter(Head::is_whole)?, self.cut.time);
        if head.final_through < time && !is_closed {
            return None;
        }
        let mut overlay = Overlay::new(self.data, (self.group, applied.copy), &[], false);
        overlay.step_aside();
        let mut finding = Finding { group: self.group, is_proved: is_closed, ..Finding::default() };
        let Some(key) = self.cut.only_key.as_deref() else {
            finding.names = self.names(head, &overlay)?;
            return Some(finding);
        };
        let keys = [key, if key == BALANCE { RULES } else { &[] }];
        let (mut values, adds_up) = self.present(keys, (applied, head), &overlay)?;
        if head.has_changed_after(time) || !adds_up {
            self.undo(keys, &mut values, &overlay)?;
            let latest = self.data.applied(self.group).filter(|it| it.copy == applied.copy)?;
            // Merges may drop what has expired at any moment.
            let is_kept = Head::of(&latest)?.bounds.kept_after <= time;
            let is_damaged = !adds_up && latest.position == applied.position;
            finding.is_proved = (is_kept && !is_damaged).then_some(false)?;
        }
        let mut totals = Totals::default();
        for [value, rules] in values.values() {
            value.as_ref().map_or(Some(()), |value| totals.count(value, rules.as_deref()))?;
        }
        Some(Finding { sums: totals.to_sums(), ..finding })
    }

    fn names(&mut self, head: Head, overlay: &Overlay<'_>) -> Option<Vec<Bytes>> {
        let (mut names, mut found) = (BTreeSet::new(), ContentChecksum::default());
        for (section, sum) in [(NUMBERS, head.sums.numbers()), (ENTRIES, head.sums.entries())] {
            if sum != 0 {
                self.scan((section, MAX_LISTED_BYTES), &mut found, overlay, |account, _, _| {
                    if !names.contains(account) {
                        names.insert(Bytes::copy_from_slice(account));
                    }
                    Some(())
                })?;
            }
        }
        (found.contents() == head.sums.contents()).then(|| names.into_iter().collect())
    }

    /// Also returns whether all that was read adds up to the head's sums.
    fn present(
        &mut self,
        keys: [&[u8]; 2],
        (applied, head): (&Applied, Head),
        overlay: &Overlay<'_>,
    ) -> Option<(Values, bool)> {
        let has_all_balances = Summary::decode(&applied.summary)?.numbers.has_all_balances;
        let entries = if keys[0] == BALANCE && has_all_balances { 0 } else { head.sums.entries() };
        let (mut values, mut found) = (Values::new(), ContentChecksum::default());
        // A promotion leaves no history, and moves a key in this direction.
        let sections =
            [(ENTRIES, entries != 0), (NUMBERS, entries != 0 || head.sums.numbers() != 0)];
        for (section, _) in sections.into_iter().filter(|it| it.1) {
            self.scan((section, MAX_SUMMED_BYTES), &mut found, overlay, |account, key, value| {
                if let Some(place) = keys.iter().position(|it| *it == key) {
                    values.entry(account.into()).or_default()[place] = Some(value.into());
                }
                Some(())
            })?;
        }
        Some((values, (found.entries(), found.numbers()) == (entries, head.sums.numbers())))
    }

    /// Takes `values` back to the time of the cut.
    fn undo(&mut self, keys: [&[u8]; 2], values: &mut Values, overlay: &Overlay<'_>) -> Option<()> {
        let (&Cut { time, ref account_prefix, .. }, unused) =
            (self.cut, &mut ContentChecksum::default());
        self.scan(
            (FINALIZED_VALUES, MAX_SUMMED_BYTES),
            unused,
            overlay,
            |account, key, finalized_value| {
                if let Some(place) = keys.iter().position(|it| *it == key) {
                    let finalized = FinalizedValue::decode(finalized_value)?.value;
                    values.entry(account.into()).or_default()[place] = finalized.map(Into::into);
                }
                Some(())
            },
        )?;
        // Each account that has changed, and its balance if the first later page has that.
        let (mut changed, mut next) = (Vec::new(), Some(Place::default()));
        while let Some(from) = next {
            self.bytes += 4 * SEEK_BYTES;
            next = walk(overlay, (&from, time), &mut |_, _| (), &mut |met| {
                let Met { account, last_time, value, .. } = met;
                if account.name.starts_with(account_prefix) {
                    let balance = page::decode(last_time, value)?.balance_at(time);
                    changed.push((account.name.to_vec(), balance.map(|it| it.map(Vec::from))));
                    self.bytes += value.len();
                }
                Some(Next::Account)
            });
        }
        for (name, balance) in changed {
            let [value, rules] = values.entry(name.clone()).or_default();
            let mut replaced = |key| {
                self.bytes += SEEK_BYTES;
                preimages::first_after(Account::new(&name), key, time, overlay)
            };
            if let Some(past) = balance.filter(|_| keys[0] == BALANCE).or_else(|| replaced(keys[0]))
            {
                *value = past;
            }
            // Rules are never deleted, and their currency never changes.
            if rules.is_some() && replaced(RULES) == Some(None) {
                *rules = None;
            }
        }
        Some(())
    }

    /// Adds a section up in `found`, and shows the account, key and value of each record that has the cut's prefix.
    /// `None` if one is malformed, or once the survey has read the `most` bytes that it may.
    fn scan(
        &mut self,
        (section, most): (u8, usize),
        found: &mut ContentChecksum,
        overlay: &Overlay<'_>,
        mut visit: impl FnMut(&[u8], &[u8], &[u8]) -> Option<()>,
    ) -> Option<()> {
        let mut read = Some(());
        self.bytes += SEEK_BYTES;
        overlay.scan_once(Span::ascending(&[section], &[section + 1]), &mut |stored, value| {
            found.add(stored, value);
            self.bytes += stored.len() + value.len();
            let parts = keys::split(stored).filter(|it| !it.1.is_empty() && self.bytes <= most);
            read = parts.and_then(|(account, key)| {
                match account.starts_with(&self.cut.account_prefix) {
                    true => visit(account, key, value),
                    false => Some(()),
                }
            });
            read.is_some()
        });
        read
    }
}
