//! Makes what a restore loads out of other things than a backup's records as they are.
//!
//! An [`Import`] adds changes as the feed gives them, and [`rewind`] undoes the later ones.

use super::{
    Added, BALANCE, ChangedKeys, CutReader, KeyChange, Label, NoCut, Parties,
    backup_record::BackupRecord, page, parties::ListedLeg, preimages,
};
use crate::{Head, keys::Account, numbers};
use bytes::Bytes;
use quillmark_model::section::{HISTORY, PREIMAGES};
use quillmark_proto::{Change, Cut, shown};
use std::collections::BTreeMap;

/// History expires by the page. One that a group has made holds the changes of one entry, so these span about as long.
const PAGE_NANOS: u64 = 10_000_000;

/// One account, as changes are added to it in the order of their times and ids.
pub struct Import<'a> {
    account: Account<'a>,
    keys: BTreeMap<Bytes, Bytes>,
    /// The keys that have changed at the last time, and whether they have only been added to.
    tied: BTreeMap<Bytes, bool>,
    /// The one that is open, and the times of its first change and its last.
    page: Vec<u8>,
    times: [u64; 2],
    pages: Vec<Vec<u8>>,
    /// Under their stored keys.
    preimages: Vec<(Vec<u8>, Vec<u8>)>,
    changed_keys: ChangedKeys,
}

impl<'a> Import<'a> {
    /// Whether it must be given this key and value of a backup's. It needs no page, since its own all come later.
    /// But its preimages lie among the earlier ones, and a load must hold all that is stored in its range.
    pub fn needs(key: &[u8], value: &[u8]) -> bool {
        !key.is_empty() || BackupRecord::decode(value).is_some_and(|it| it.section == PREIMAGES)
    }

    /// Begins with those of the account's `records` before the first change that it [needs](Import::needs).
    pub fn new(account: &'a [u8], records: impl Iterator<Item = (Bytes, Bytes)>) -> Import<'a> {
        let (account, mut keys, mut preimages) =
            (Account::new(account), BTreeMap::new(), Vec::new());
        for (key, value) in records {
            match BackupRecord::decode(&value).filter(|_| key.is_empty()) {
                Some(it) => preimages.push((account.key_in(PREIMAGES, it.suffix), it.value.into())),
                None => _ = keys.insert(key, value),
            }
        }
        let (tied, page, times, pages, changed_keys) = Default::default();
        Import { account, keys, tied, page, times, pages, preimages, changed_keys }
    }

    /// The change must keep the limits of a request, and its keys must ascend. The error says why it cannot follow the earlier ones.
    pub fn add(&mut self, change: &Change) -> Result<(), String> {
        let time = change.time;
        if time != self.times[1] {
            self.tied.clear();
            if self.page.len() > page::PAGE_BYTES || time - self.times[0] > PAGE_NANOS {
                self.end_page();
            }
        }
        if self.page.is_empty() {
            page::begin(&mut self.page, self.keys.get(BALANCE).map(|it| &it[..]));
            self.times = [time; 2];
        }
        self.changed_keys.begin(usize::MAX);
        let mut surplus = 0_u64;
        for key in &change.keys {
            surplus = surplus.wrapping_add(self.change_key(key, time)?);
        }
        let mut legs = Vec::new();
        let listed = change.legs.iter().map(|it| {
            (
                ListedLeg {
                    account: &it.account,
                    currency: it.currency.as_bytes(),
                    delta: it.delta,
                },
                false,
            )
        });
        Parties::list_given(listed, &mut legs);
        let first_account = if legs.is_empty() { &change.first_account[..] } else { &[] };
        let label = Label {
            time,
            id: &change.request_id,
            accounts: change.accounts,
            memo: &change.memo,
            is_transaction: change.accounts > 1
                || !change.first_account.is_empty()
                || !change.memo.is_empty(),
            outbox: &[],
            parties: Parties { caller: change.caller.as_bytes(), first_account, legs: &legs },
        };
        page::append(&mut self.page, (time - self.times[1], surplus), label, &self.changed_keys);
        self.times[1] = time;
        Ok(())
    }

    /// Shows its keys and its history, as a [`CutReader`] would.
    pub fn finish(mut self, mut visit: impl FnMut(&[u8], &[u8])) {
        self.end_page();
        self.keys.iter().for_each(|(key, value)| visit(key, value));
        self.pages.iter().for_each(|record| visit(&[], record));
        self.preimages.sort_unstable();
        let mut record = Vec::new();
        for (stored, value) in &self.preimages {
            record.clear();
            BackupRecord { section: PREIMAGES, suffix: self.account.strip(stored), value }
                .encode(&mut record);
            visit(&[], &record);
        }
    }

    /// Returns the surplus of its preimage.
    fn change_key(
        &mut self,
        change: &quillmark_proto::KeyChange,
        time: u64,
    ) -> Result<u64, String> {
        let (key, after, delta) = (&change.key, change.value.as_deref(), change.added());
        let old = match &change.value {
            Some(value) => self.keys.insert(key.clone(), value.clone()),
            None => self.keys.remove(key),
        };
        let before = old.as_deref();
        let sum = delta.map(|delta| Some(numbers::parse(before)?.checked_add(delta)?.to_string()));
        if let Some((delta, sum)) = delta.zip(sum)
            && (sum.is_none() || sum.as_ref().map(String::as_bytes) != after)
        {
            let [before, after] =
                [before, after].map(|it| it.map_or("nothing".into(), |it| shown(it).to_string()));
            return Err(format!(
                "the key `{}` held {before}, so adding {delta} cannot leave {after}. An earlier change may be missing",
                shown(key)
            ));
        }
        let earlier = self.tied.insert(key.clone(), delta.is_some());
        if earlier.is_some_and(|was_added| !was_added || delta.is_none()) {
            return Err(format!(
                "another change of the key `{}` has the same time, which only adds may",
                shown(key)
            ));
        }
        self.changed_keys.note(KeyChange {
            key,
            before,
            after,
            added: delta.map_or(Added::Unknown, Added::One),
        });
        if key == BALANCE && !page::is_long(before) {
            return Ok(0);
        }
        let (mut stored, value) = (Vec::new(), preimages::value_of(before));
        preimages::write_key(self.account, key, time, &mut stored);
        let surplus = preimages::surplus(&stored, key, earlier.is_none().then_some(&value));
        self.preimages.extend(earlier.is_none().then_some((stored, value)));
        Ok(surplus)
    }

    fn end_page(&mut self) {
        if !self.page.is_empty() {
            let (suffix, mut record) = (&self.times[1].to_be_bytes(), Vec::new());
            BackupRecord { section: HISTORY, suffix, value: &self.page }.encode(&mut record);
            self.pages.push(record);
            self.page.clear();
        }
    }
}

/// The time of the last change that a backup's record of history tells of. `None` if it is malformed.
pub fn time_of_record(record: &[u8]) -> Option<u64> {
    Some(BackupRecord::decode(record)?.meaning()?.time())
}

/// Takes all of an account's keys and values in a backup back to an earlier `time`. That is `None` if they are damaged.
pub fn rewind<'a>(
    account: &[u8],
    records: impl Iterator<Item = (&'a Bytes, &'a Bytes)>,
    time: u64,
) -> Result<Option<Vec<[Bytes; 3]>>, NoCut> {
    let (account, mut copy) = (Account::new(account), BTreeMap::new());
    let mut head = Head { final_through: time, ..Head::default() };
    for (key, value) in records {
        let (stored, value) = match BackupRecord::decode(value) {
            _ if !key.is_empty() => (account.key(key), value.clone()),
            Some(it) => (account.key_in(it.section, it.suffix), value.slice_ref(it.value)),
            None => return Ok(None),
        };
        head.sums.add(&stored, &value);
        if key.is_empty() {
            head.bounds.note_record(&stored, &value);
        }
        copy.insert(stored, value);
    }
    let reader = CutReader::new(head, Cut { time, history_after: Some(0), ..Cut::default() })?;
    Ok(reader.read_whole(&copy))
}
