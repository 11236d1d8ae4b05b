//! Works out the accounts that differ from the backup, a bucket at a time, and matches up the legs of transactions. All of this blocks.

use super::{Place, name, reserved::Reserved};
use crate::{
    block::Record,
    restore::{
        contents::Contents,
        spill::{BUCKETS, Spill, bucket_of},
    },
};
use anyhow::{Result, bail};
use parking_lot::Mutex;
use prost::Message;
use quillmark_ledger::{Import, NoCut, rewind};
use quillmark_proto::{Change, shown};
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};
use xxhash_rust::xxh3::xxh3_64;

/// Each holds a bucket in memory.
const THREADS: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Input<'a> {
    /// The backup's records that are to be replaced.
    pub(super) old: &'a Spill,
    pub(super) changes: &'a Spill,
    pub(super) files: &'a [String],
    /// If that is before the backup's own time.
    pub(super) rewound_to: Option<u64>,
}

pub(super) struct Output {
    pub(super) records: Spill,
    pub(super) contents: Contents,
    /// Of the changes, without repeats.
    pub(super) count: u64,
}

struct Rebuild<'a> {
    input: Input<'a>,
    output: Mutex<Output>,
    /// For each change of a write to several accounts: its time and id, and then its place and how many it says there are.
    legs: Mutex<Spill>,
    /// The earliest, since all before that can still be restored. It has its time, its place, and what is wrong.
    fault: Mutex<Option<(u64, Place, String)>>,
}

pub(super) fn all(input: Input<'_>) -> Result<Output> {
    let output = Output { records: Spill::new()?, contents: Contents::default(), count: 0 };
    let rebuild =
        Rebuild { input, output: output.into(), legs: Spill::new()?.into(), fault: None.into() };
    for_each_bucket(|bucket| rebuild.accounts(bucket))?;
    let mut legs = rebuild.legs.lock();
    legs.flush()?;
    for_each_bucket(|bucket| legs.sorted(bucket).map(|it| rebuild.match_up(&it)))?;
    drop(legs);
    if let Some((time, place, why)) = rebuild.fault.into_inner() {
        let place = name(input.files, place);
        bail!(
            "{place}: {why}. No earlier change has a fault, so those can be restored with --through {}",
            time - 1
        );
    }
    let mut output = rebuild.output.into_inner();
    output.records.flush().map(|()| output)
}

fn for_each_bucket(work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let next = AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, Relaxed)).filter(|&it| it < BUCKETS);
    thread::scope(|scope| {
        let threads =
            [(); THREADS].map(|()| scope.spawn(|| std::iter::from_fn(take).try_for_each(&work)));
        threads.into_iter().try_for_each(|it| it.join().expect("a panic ends the process"))
    })
}

impl Rebuild<'_> {
    fn accounts(&self, bucket: usize) -> Result<()> {
        let (old, changes) = (self.input.old.sorted(bucket)?, self.input.changes.sorted(bucket)?);
        let mut accounts = BTreeMap::<_, [&[Record]; 2]>::new();
        for (place, records) in [&old, &changes].into_iter().enumerate() {
            for own in records.chunk_by(|one, next| one.account == next.account) {
                accounts.entry(&own[0].account).or_default()[place] = own;
            }
        }
        for (account, [old, changes]) in accounts {
            let mut records = Vec::new();
            let mut add = |key: &[u8], value: &[u8]| {
                let [key, value] = [key, value].map(bytes::Bytes::copy_from_slice);
                records.push(Record { account: account.clone(), key, value });
            };
            let count = match self.input.rewound_to {
                Some(time) => rewound(account, old, time, add).map(|()| 0)?,
                None => self.import(account, old, changes, &mut add)?,
            };
            let contents = Contents::of(&records);
            let output = &mut *self.output.lock();
            (output.contents, output.count) = (output.contents.and(contents), output.count + count);
            records
                .iter()
                .try_for_each(|it| output.records.add(bucket, [account, &it.key, &it.value]))?;
        }
        Ok(())
    }

    /// Returns how many changes it has taken. After a fault it goes on, so that no other account seems to lack a leg.
    fn import(
        &self,
        account: &[u8],
        old: &[Record],
        changes: &[Record],
        add: impl FnMut(&[u8], &[u8]),
    ) -> Result<u64> {
        let keys = old.iter().map(|it| (it.key.clone(), it.value.clone()));
        let (mut import, mut count) = (Import::new(account, keys), 0);
        let mut reserved = Reserved::default();
        old.iter().for_each(|it| reserved.set(&it.key, Some(&it.value)));
        let note = |time, record: &Record, why: String| {
            self.note(time, record, format!("in the account `{}`, {why}", shown(account)));
        };
        for copies in changes.chunk_by(|one, next| one.key == next.key) {
            let (first, encoded) = (&copies[0], copies[0].value.slice(Place::BYTES..));
            let change = Change::decode(encoded.clone())?;
            if let Some(other) = copies.iter().find(|it| it.value[Place::BYTES..] != encoded) {
                let first = name(self.input.files, Place::of(&first.value));
                note(
                    change.time,
                    other,
                    format!("{first} has the same time and request id, but is another change"),
                );
            }
            if let Err(why) = import.add(&change).and(reserved.apply(&change)) {
                note(change.time, first, why);
            }
            if change.accounts > 1 {
                let value = [&first.value[..Place::BYTES], &[change.accounts as u8]].concat();
                self.legs.lock().add(bucket_of(xxh3_64(&first.key)), [&[], &first.key, &value])?;
            }
            count += 1;
        }
        import.finish(add);
        Ok(count)
    }

    fn match_up(&self, legs: &[Record]) {
        for legs in legs.chunk_by(|one, next| one.key == next.key) {
            let time =
                u64::from_be_bytes(*legs[0].key.first_chunk().expect("it begins with its time"));
            for leg in legs {
                let (found, due) = (legs.len(), usize::from(leg.value[Place::BYTES]));
                if found != due {
                    self.note(time, leg, format!("its write changed {due} accounts, but the files have the lines of {found}"));
                }
            }
        }
    }

    fn note(&self, time: u64, record: &Record, why: String) {
        let (fault, found) = (&mut *self.fault.lock(), (time, Place::of(&record.value), why));
        if fault.as_ref().is_none_or(|earlier| found < *earlier) {
            *fault = Some(found);
        }
    }
}

fn rewound(
    account: &[u8],
    old: &[Record],
    time: u64,
    mut add: impl FnMut(&[u8], &[u8]),
) -> Result<()> {
    match rewind(account, old.iter().map(|it| (&it.key, &it.value)), time) {
        Ok(Some(records)) => records.iter().for_each(|[_, key, value]| add(key, value)),
        Err(NoCut::Expired(kept_after)) => bail!(
            "that time is too old: the backup has the changes of the account `{}` only after {kept_after}. \
             Name an earlier backup with --id",
            shown(account)
        ),
        _ => bail!("the backup's history of the account `{}` is damaged", shown(account)),
    }
    Ok(())
}
