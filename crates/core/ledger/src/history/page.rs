//! Consecutive changes of one account, under that account and the time of the last.
//!
//! A page begins with the balance brought forward. Each change then has its distance in time from the one
//! before, its id, a varint, its memo and its number of keys, and for each of those the key and its value.
//! The varint is four times its number of accounts, plus 2 for a transaction, plus 1 if a word follows with the
//! [surplus](super::preimages::add) of its preimages. The balance's key is written as an empty one.
//! If the varint has [`HAS_OUTBOX`] too, the memo is followed by an [outbox](super::outbox).
//! If it has [`HAS_PARTIES`], the [parties](super::parties) come next.
//!
//! A value begins with a varint. Its lowest bit says whether a delta comes after the value. The rest is
//! 0 for a missing value, 1 for a long one that is left out, and otherwise 2 more than its length.
//! If the delta is the sum of several adds, the byte 1 comes first, which no value begins with.
//!
//! Changes of equal time are in one page.

use super::{Added, BALANCE, ChangedKeys, Label, Parties};
use crate::{
    encoding::{Reader, Writer, unzigzag, zigzag},
    keys::Account,
    overlay::Overlay,
};
use quillmark_model::section::HISTORY;

/// Any number is shorter.
const MAX_SHORT_BYTES: usize = 24;
/// A page ends once it has passed this, so that finding one change stays cheap.
pub(super) const PAGE_BYTES: usize = 4 << 10;

/// It is above any number of accounts.
const HAS_OUTBOX: u32 = 1 << 12;
const HAS_PARTIES: u32 = 1 << 13;
/// As a value's varint it would mean a missing one with a delta.
const SEVERAL_ADDS: u8 = 1;

/// What a page says of a value.
#[derive(Clone, Copy)]
pub(super) enum Value<'a> {
    Known(Option<&'a [u8]>),
    Long,
}

pub(super) struct Page<'a> {
    pub(super) brought_forward: Value<'a>,
    pub(super) changes: Vec<Line<'a>>,
}

/// One change.
pub(super) struct Line<'a> {
    pub(super) label: Label<'a>,
    /// Of its preimages.
    pub(super) surplus: u64,
    /// The length of the page up to here.
    pub(super) end: usize,
    /// Each with its value and its delta.
    pub(super) keys: Vec<(&'a [u8], Value<'a>, Added)>,
}

/// The last page of each account that the present entry has changed.
#[derive(Default)]
pub(super) struct OpenPages {
    /// Those beyond the count are spare.
    pages: Vec<OpenPage>,
    count: usize,
}

#[derive(Default)]
struct OpenPage {
    name: Vec<u8>,
    hash: u64,
    last_time: u64,
    bytes: Vec<u8>,
}

impl<'a> Page<'a> {
    /// The balance at a time since the page before it ended. `None` if it is long.
    pub(super) fn balance_at(&self, time: u64) -> Option<Option<&'a [u8]>> {
        let earlier = self.changes.iter().filter(|it| it.label.time <= time);
        let last = earlier.flat_map(|it| &it.keys).rfind(|it| it.0 == BALANCE);
        match last.map_or(self.brought_forward, |it| it.1) {
            Value::Known(value) => Some(value),
            Value::Long => None,
        }
    }
}

impl OpenPages {
    /// The page that an account's next change goes to. It is empty if it is new.
    /// Also the distance from its last change.
    pub(super) fn page_for(
        &mut self,
        account: Account<'_>,
        time: u64,
        overlay: &mut Overlay<'_>,
    ) -> (&mut Vec<u8>, u64) {
        let is_its = |it: &OpenPage| it.hash == account.hash && it.name == account.name;
        let place = self.pages[..self.count].iter().position(is_its).unwrap_or(self.count);
        if place == self.pages.len() {
            self.pages.push(OpenPage::default());
        }
        let page = &mut self.pages[place];
        if place == self.count {
            account.name.clone_into(&mut page.name);
            page.bytes.clear();
            (page.hash, self.count) = (account.hash, place + 1);
        } else if page.bytes.len() > PAGE_BYTES && time != page.last_time {
            page.store(overlay);
        }
        let gap = if page.bytes.is_empty() { 0 } else { time.wrapping_sub(page.last_time) };
        page.last_time = time;
        (&mut page.bytes, gap)
    }

    pub(super) fn store(&mut self, overlay: &mut Overlay<'_>) {
        self.pages[..std::mem::take(&mut self.count)].iter_mut().for_each(|it| it.store(overlay));
    }

    /// Returns roughly the memory that it holds.
    #[inline]
    pub(super) fn clear(&mut self) -> usize {
        self.count = 0;
        self.pages.truncate(4);
        self.pages.iter().map(|it| it.bytes.capacity()).sum()
    }
}

impl OpenPage {
    fn store(&mut self, overlay: &mut Overlay<'_>) {
        let (account, time) = (Account { name: &self.name, hash: self.hash }, self.last_time);
        let slot = overlay.edits.slot(|out| account.write_key(HISTORY, &time.to_be_bytes(), out));
        overlay.edits.overwrite(slot, 0, Some(&self.bytes));
        self.bytes.clear();
    }
}

pub(super) fn key(account: Account<'_>, last_time: u64) -> Vec<u8> {
    account.key_in(HISTORY, &last_time.to_be_bytes())
}

#[inline]
pub(super) fn is_long(value: Option<&[u8]>) -> bool {
    value.is_some_and(|value| value.len() > MAX_SHORT_BYTES)
}

#[inline]
pub(super) fn begin(page: &mut Vec<u8>, balance: Option<&[u8]>) {
    write_value(page, balance, Added::Unknown);
}

pub(super) fn append(
    page: &mut Vec<u8>,
    (gap, surplus): (u64, u64),
    label: Label<'_>,
    changed_keys: &ChangedKeys,
) {
    page.varint(gap);
    page.string(label.id);
    let flags = u64::from(label.is_transaction) << 1 | u64::from(surplus != 0);
    let outbox = if label.outbox.is_empty() { 0 } else { HAS_OUTBOX };
    let parties = if label.parties.is_empty() { 0 } else { HAS_PARTIES };
    page.varint(u64::from(label.accounts << 2 | outbox | parties) | flags);
    if surplus != 0 {
        page.word(surplus);
    }
    page.string(label.memo);
    if outbox != 0 {
        page.string(label.outbox);
    }
    if parties != 0 {
        label.parties.encode(page);
    }
    page.varint(changed_keys.keys().len() as u64);
    for change in changed_keys.keys() {
        page.string(if change.key == BALANCE { &[] } else { change.key });
        write_value(page, change.after, change.added);
    }
}

/// Reads the page that is kept under `last_time`. `None` if it is malformed.
pub(super) fn decode(last_time: u64, page: &[u8]) -> Option<Page<'_>> {
    let (from, mut changes, mut time) = (&mut Reader(page), Vec::new(), 0_u64);
    let (brought_forward, _) = read_value(from)?;
    while !from.0.is_empty() {
        time = time.checked_add(from.varint()?)?;
        let (id, front) = (from.string()?, from.varint32()?);
        let surplus = if front & 1 == 1 { from.word()? } else { 0 };
        let (accounts, is_transaction) =
            ((front & !(HAS_OUTBOX | HAS_PARTIES)) >> 2, front & 2 != 0);
        let memo = from.string()?;
        let outbox = if front & HAS_OUTBOX == 0 { &[] } else { from.string()? };
        let parties = if front & HAS_PARTIES == 0 { <_>::default() } else { Parties::read(from)? };
        let label = Label { time, id, accounts, memo, is_transaction, outbox, parties };
        label.visit_legs(&[], drop)?;
        let keys = (0..from.varint()?).map(|_| {
            let (key, (value, delta)) = (from.string()?, read_value(from)?);
            Some((if key.is_empty() { BALANCE } else { key }, value, delta))
        });
        let keys = keys.collect::<Option<_>>()?;
        changes.push(Line { label, surplus, keys, end: page.len() - from.0.len() });
    }
    let first_time = last_time.checked_sub(time)?;
    changes.iter_mut().for_each(|line| line.label.time += first_time);
    Some(Page { brought_forward, changes })
}

fn write_value(page: &mut Vec<u8>, value: Option<&[u8]>, added: Added) {
    if added.several().is_some() {
        page.push(SEVERAL_ADDS);
    }
    let delta = added.one().or(added.several());
    let short = value.filter(|_| !is_long(value));
    let kind = short.map_or(value.is_some().into(), |value| value.len() as u64 + 2);
    page.varint(kind << 1 | u64::from(delta.is_some()));
    page.extend_from_slice(short.unwrap_or_default());
    delta.inspect(|&delta| page.varint(zigzag(delta)));
}

fn read_value<'a>(from: &mut Reader<'a>) -> Option<(Value<'a>, Added)> {
    let are_several = from.0.first() == Some(&SEVERAL_ADDS);
    from.0 = &from.0[usize::from(are_several)..];
    let added = if are_several { Added::Several } else { Added::One };
    let front = from.varint32()? as usize;
    let value = match front >> 1 {
        0 => Value::Known(None),
        1 => Value::Long,
        kind => Value::Known(Some(from.0.split_off(..kind - 2)?)),
    };
    Some((value, if front & 1 == 1 { added(unzigzag(from.varint()?)) } else { Added::Unknown }))
}
