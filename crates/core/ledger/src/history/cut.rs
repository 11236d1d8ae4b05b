//! Reads a cut, which is a consistent snapshot: a frozen copy as it was at an earlier ledger time.
//!
//! Its keys, their finalized values, their preimages and its pages all sort by account, and all but
//! the pages then by key. So one pass undoes the later changes, in bounded memory. Each record is
//! added up as it is used, which proves the past values as well as the present ones.
//!
//! A record that no write can have made fails the proof, and is passed over. The rest may be all that is left of its group.

use super::{
    BALANCE,
    backup_record::BackupRecord,
    cutoff::Cutoff,
    page, preimages,
    section::{Found, Section},
    time_of,
};
use crate::{
    ContentChecksum, Head, Scanner,
    keys::{self, Account},
    weight_of,
};
use quillmark_model::section::{ENTRIES, FINALIZED_VALUES, HISTORY, NUMBERS, PREIMAGES};
use quillmark_proto::{Cut, rules::RULES};

/// Is given an account, a key and a value. An empty key marks a [record of
/// history](super::backup_record).
type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8], &[u8]);

/// Why a copy cannot give a cut.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NoCut {
    /// A change with such a time may be yet to come.
    Open,
    /// A later change has expired, which had this time.
    Expired(u64),
}

/// How far the reading of a cut has got.
#[derive(Clone)]
pub struct CutReader {
    head: Head,
    reads_history: bool,
    entries: Section,
    numbers: Section,
    finalized_values: Section,
    pages: Section,
    preimages: Section,
    /// The key that the first preimage is for, as an entry's, or nothing until that has been worked out.
    preimage_key: Vec<u8>,
    /// What the first later page of an account says of its balance.
    balance: Past,
    /// What the first later preimage of a key says.
    replaced: Past,
    found: Found,
    output: Output,
    /// The stored key in hand.
    key: Vec<u8>,
    is_at_end: bool,
    has_met_damage: bool,
    /// An account whose balance has lost a later change, and the time of that.
    lost_balance: Option<(Vec<u8>, u64)>,
}

/// What a key held at the time of the cut.
#[derive(Clone, Default)]
struct Past {
    /// As an entry's. It stays when the value has been taken.
    key: Vec<u8>,
    value: Option<Option<Vec<u8>>>,
}

#[derive(Clone)]
struct Output {
    cut: Cut,
    sum: u64,
    scratch: Vec<u8>,
}

impl CutReader {
    /// Begins on the copy that has this head.
    pub fn new(head: Head, cut: Cut) -> Result<CutReader, NoCut> {
        if head.final_through < cut.time {
            return Err(NoCut::Open);
        }
        // For balances alone, each account's cutoff decides.
        let is_of_balances =
            cut.only_key.as_deref() == Some(BALANCE) && cut.history_after.is_none();
        if head.bounds.kept_after > cut.time && !is_of_balances {
            return Err(NoCut::Expired(head.bounds.kept_after));
        }
        let needs_history = cut.history_after.is_some() || head.has_changed_after(cut.time);
        let reads_history = needs_history && head.sums.history() != 0;
        let [entries, numbers] = [ENTRIES, NUMBERS].map(|it| Section::new(it, true));
        let [finalized_values, pages, preimages] =
            [FINALIZED_VALUES, HISTORY, PREIMAGES].map(|it| Section::new(it, reads_history));
        let (preimage_key, balance, replaced, found, key) = Default::default();
        let output = Output { cut, sum: 0, scratch: Vec::new() };
        Ok(CutReader {
            head,
            reads_history,
            entries,
            numbers,
            finalized_values,
            pages,
            preimages,
            preimage_key,
            balance,
            replaced,
            found,
            output,
            key,
            is_at_end: false,
            has_met_damage: false,
            lost_balance: None,
        })
    }

    /// Whether nothing is left.
    pub fn is_at_end(&self) -> bool {
        self.is_at_end
    }

    /// An account whose balance at the time of the cut is unknown, and the time from which it is known.
    /// If there is one, what has been read is no cut.
    pub fn lost_balance(&self) -> Option<(&[u8], u64)> {
        self.lost_balance.as_ref().map(|(account, time)| (&account[..], *time))
    }

    /// Reads on until it has passed `bytes`, and returns how many it has read. What `visit` gets is no larger.
    /// Accounts come by hash, and their keys ascending.
    pub fn read(&mut self, scan: Scanner<'_>, bytes: usize, visit: Visit<'_>) -> usize {
        let before = self.found.bytes;
        while !self.is_at_end() && self.found.bytes - before < bytes {
            self.has_met_damage |= self.step(scan, visit).is_none();
        }
        self.found.bytes - before
    }

    /// By how much the copy's keys exceed its sums, given the [weights](weight_of) of all that was visited.
    /// That is 0 if the reading is proved. `None` if it is not over, or anything else is wrong.
    pub fn surplus(&self, visited: u64) -> Option<u64> {
        let surplus: ContentChecksum = self.found.sums.minus(self.head.sums);
        let is_sound = self.is_at_end
            && !self.has_met_damage
            && visited == self.output.sum
            && (!self.reads_history || surplus.history() == 0);
        is_sound.then(|| surplus.contents())
    }

    /// Takes one record of history, or one key. `None` if that is damaged.
    fn step(&mut self, scan: Scanner<'_>, visit: Visit<'_>) -> Option<()> {
        let CutReader { entries, numbers, finalized_values, pages, preimages, .. } = self;
        [entries, numbers, finalized_values, pages, preimages]
            .into_iter()
            .for_each(|it| it.fill(scan));
        if let Some(name) = self.preimages.name().filter(|_| self.preimage_key.is_empty())
            && preimages::write_entry_key(name, &mut self.preimage_key).is_none()
        {
            self.preimage_key.clear();
            self.preimages.take(&mut self.found);
            return None;
        }
        let preimage = self.preimage_key.get(1..);
        let stored = [&self.entries, &self.numbers, &self.finalized_values].map(Section::name);
        let past = [preimage, self.balance.name(), self.replaced.name()];
        match (self.pages.name(), stored.into_iter().chain(past).flatten().min()) {
            (None, None) => self.is_at_end = true,
            (Some(page), first) if first.is_none() || keys::prefix_of(page) <= first => {
                self.take_page(visit)?;
            }
            (_, first) if first == preimage => {
                let taken = self.take_preimage(visit);
                self.preimage_key.clear();
                taken?;
            }
            (_, first) => {
                self.key.clear();
                self.key.push(ENTRIES);
                self.key.extend_from_slice(first?);
                self.take_key(visit)?;
            }
        }
        Some(())
    }

    fn take_page(&mut self, visit: Visit<'_>) -> Option<()> {
        let (key, value) = self.pages.take(&mut self.found)?;
        let ((account, suffix), time) = (keys::split(key)?, self.output.cut.time);
        let record = BackupRecord { section: HISTORY, suffix, value };
        if suffix.is_empty()
            && let Some(cutoff) = Cutoff::decode(value).filter(|it| it.balance_after > time)
            && self.head.bounds.kept_after > time
            && account.starts_with(&self.output.cut.account_prefix)
        {
            self.lost_balance.get_or_insert_with(|| (account.into(), cutoff.balance_after));
        }
        let Some(last_time) = time_of(suffix).filter(|&it| it > time) else {
            self.output.show_history(account, record, visit);
            return Some(());
        };
        if keys::account_of(&self.balance.key) == Some(account) {
            return Some(());
        }
        let page = page::decode(last_time, value)?;
        let balance = page.balance_at(time).map(|it| it.map(Into::into));
        self.balance = Past { key: Account::new(account).key(BALANCE), value: balance };
        if let Some(last) = page.changes.iter().rfind(|it| it.label.time <= time) {
            let (suffix, value) = (&last.label.time.to_be_bytes(), &value[..last.end]);
            self.output.show_history(account, BackupRecord { suffix, value, ..record }, visit);
        }
        // The balance may be shown though it is no longer stored.
        self.found.bytes += self.balance.key.len();
        Some(())
    }

    fn take_preimage(&mut self, visit: Visit<'_>) -> Option<()> {
        let (key, value) = self.preimages.take(&mut self.found)?;
        let (account, suffix) = keys::split(key)?;
        if time_of(suffix).is_none_or(|time| time <= self.output.cut.time) {
            self.output.show_history(
                account,
                BackupRecord { section: PREIMAGES, suffix, value },
                visit,
            );
        } else if self.replaced.value.is_none() {
            self.replaced.key.clone_from(&self.preimage_key);
            self.replaced.value = Some(preimages::replaced(value));
        }
        Some(())
    }

    fn take_key(&mut self, visit: Visit<'_>) -> Option<()> {
        let (name, found) = (&self.key[1..], &mut self.found);
        let present = self.entries.take_named(name, found);
        let present = present.or_else(|| self.numbers.take_named(name, found));
        let finalized = match self.finalized_values.take_named(name, found) {
            Some(finalized_value) => {
                super::finalizing::FinalizedValue::decode(finalized_value).map(|it| it.value)
            }
            None => Some(present),
        };
        let past = self.balance.take(name).or(self.replaced.take(name));
        let (account, key) = keys::split(&self.key).filter(|it| !it.1.is_empty())?;
        if let Some(value) = past.as_ref().map_or(finalized.unwrap_or(present), Option::as_deref)
            && self.output.is_wanted(key)
            && account.starts_with(&self.output.cut.account_prefix)
        {
            self.output.sum = self.output.sum.wrapping_add(weight_of(account, key, value));
            visit(account, key, value);
        }
        finalized.map(drop)
    }
}

impl Past {
    fn name(&self) -> Option<&[u8]> {
        self.value.as_ref().map(|_| &self.key[1..])
    }

    fn take(&mut self, name: &[u8]) -> Option<Option<Vec<u8>>> {
        self.value.take_if(|_| self.key[1..] == *name)
    }
}

impl Output {
    fn is_wanted(&self, key: &[u8]) -> bool {
        self.cut.only_key.as_ref().is_none_or(|only| only == key)
            || self.cut.with_rules && key == RULES
    }

    fn show_history(&mut self, account: &[u8], record: BackupRecord<'_>, visit: Visit<'_>) {
        let Some(after) = self.cut.history_after else { return };
        if time_of(record.suffix).is_none_or(|time| time > after) {
            self.scratch.clear();
            record.encode(&mut self.scratch);
            self.sum = self.sum.wrapping_add(weight_of(account, &[], &self.scratch));
            visit(account, &[], &self.scratch);
        }
    }
}
