//! How the map is laid out in the metadata group's one account.
//!
//! `version` guards every write, and is missing at version 1, which every node has without asking.
//! The other keys are those of [`records`](crate::map::records). Every value has a checksum, unless an
//! earlier release wrote it.

use crate::{
    codec::{self, Recovered},
    map::batch::batch_of,
    map::records::{
        HEAD_KEY, Record, Side, delta_key, delta_version, head_version, is_piece_sound, lap,
        record, restore,
    },
};
use bytes::Bytes;
use quillmark_model::MapVersion;
use quillmark_placement::{Delta, Map};
use quillmark_proto::{Aborted, Done, Op, Request};
use std::{ops::ControlFlow, sync::Arc};

/// An application may have an account of the same name, in an ordinary group.
pub const METADATA_ACCOUNT: &str = "map";
const VERSION_KEY: &str = "version";
const RECORDS_PER_READ: u32 = 64;
const DEADLINE_MICROS: u64 = 3_000_000;

/// What was read from this node's copy of the metadata group cannot be what was written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Damaged;

/// The version that the metadata group is at.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Found {
    Checked(MapVersion),
    /// As an earlier release wrote it. It fails every [`expect`] until it has had an [`upgrade`].
    Plain(MapVersion),
}

pub(crate) fn request(ops: Vec<Op>, unix_micros: u64) -> Request {
    Request {
        account: Bytes::from_static(METADATA_ACCOUNT.as_bytes()),
        ops,
        deadline_unix_micros: unix_micros + DEADLINE_MICROS,
        ..Request::default()
    }
}

/// Succeeds only if the metadata group is at `version`.
pub(crate) fn expect(version: MapVersion) -> Op {
    match version {
        1 => Op::expect_missing(VERSION_KEY),
        _ => Op::expect(VERSION_KEY, codec::encode_checked(VERSION_KEY, &version)),
    }
}

fn put_version(version: MapVersion) -> Op {
    write(record(VERSION_KEY.into(), &version))
}

/// Gives a plain `version` its checksum.
pub(crate) fn upgrade(version: MapVersion) -> Vec<Op> {
    vec![Op::expect(VERSION_KEY, version.to_string()), put_version(version)]
}

/// Reads what [`mend`] needs, if the version's record is still as it was when a request `aborted`.
pub(crate) fn read_last_edit(aborted: &Aborted) -> Vec<Op> {
    let damaged = Op::expect(VERSION_KEY, aborted.current.clone().unwrap_or_default());
    vec![damaged, Op::get(HEAD_KEY), Op::scan_reverse(delta_key(0), delta_key(MapVersion::MAX), 1)]
}

/// What the damaged record said, as far as the others show. A [`Rewrite`] leaves only the head.
fn last_edit_in(done: &Done) -> MapVersion {
    let heads = done.results.iter().filter_map(|result| head_version(result.value.as_ref()?));
    let entries = done.results.iter().flat_map(|result| &result.entries);
    heads.chain(entries.filter_map(|entry| delta_version(&entry.key))).max().unwrap_or(1)
}

/// Puts a damaged copy just behind `map`, which has leapt, given what [`read_last_edit`] has `read`.
///
/// Each copy judges a condition for itself, so a learner's sound one may have taken one write that this
/// one aborted. Hence this has no condition, and deletes every delta that such a write touches. Its
/// epoch sets each copy's count of `writes` to this one's next, which is also where an earlier release
/// gets by counting on. The [`Rewrite`] that follows sees to the pages and the head.
pub(crate) fn mend(map: &Map, read: &Done, writes: u64, unix_micros: u64) -> Request {
    let last = last_edit_in(read);
    let deltas = (last.saturating_sub(lap(map))..=last.saturating_add(1)).map(delta_key);
    let ops = deltas.map(Op::delete).chain([put_version(map.version() - 1)]).collect();
    Request { restore_epoch: writes + 1, ..request(ops, unix_micros) }
}

/// Appends `delta`, if the metadata group is still at `map`. `None` if what it rests on is damaged.
pub(crate) fn append(map: &Map, delta: Delta) -> Option<(Arc<Delta>, Vec<Op>)> {
    if !map.is_sound_beneath(&delta) {
        return None;
    }
    let version = delta.version();
    let mut next = map.clone();
    next.apply(&delta).expect("no node could follow the metadata group past an invalid delta");
    let delta = Arc::new(delta.leading_to(&next));
    let records = Side::default().edit(&delta, &next).map(write);
    let ops = [expect(map.version()), put_version(version)].into_iter().chain(records);
    is_piece_sound(&delta, &next).then(|| (delta, ops.collect()))
}

/// The version that the metadata group was at when it failed an [`expect`].
pub(crate) fn version_in(aborted: &Aborted) -> Result<Found, Damaged> {
    aborted.current.as_deref().map_or(Ok(Found::Checked(1)), decode_version)
}

/// Whether these `records`, which are all that a copy of the metadata group has, hold just `map`. A record's own
/// checksum cannot show that another is lost, or that it is an older one.
pub fn holds_map(records: &Recovered, map: &Map) -> bool {
    let version = records.get(VERSION_KEY).map_or(Ok(Found::Checked(1)), |it| decode_version(it));
    let is_whole = |(key, bytes): (&String, &Bytes)| !codec::is_damaged(key.as_bytes(), bytes);
    version == Ok(Found::Checked(map.version()))
        && records.iter().all(is_whole)
        && restore(records).ok().flatten().is_some_and(|(_, held)| held == *map)
}

fn decode_version(bytes: &[u8]) -> Result<Found, Damaged> {
    let plain = || str::from_utf8(bytes).ok()?.parse().ok().map(Found::Plain);
    let checked = codec::decode_stored(VERSION_KEY.as_bytes(), bytes).map(Found::Checked);
    checked.or_else(plain).ok_or(Damaged)
}

/// Writes a whole map over a directory that is behind it, a page at a time. Only a directory that was
/// revived from a lagging survivor can be.
#[derive(Debug)]
pub(crate) struct Rewrite {
    map: Arc<Map>,
    /// Where the metadata group stays until the last write, so that an interrupted rewrite starts again.
    behind: MapVersion,
    next_page: u64,
}

impl Rewrite {
    pub(crate) fn new(map: Arc<Map>, behind: MapVersion) -> Rewrite {
        Rewrite { map, behind, next_page: 0 }
    }

    /// The next write, if one is left.
    pub(crate) fn next_write(&mut self) -> Option<Vec<Op>> {
        let (Rewrite { map, behind, next_page: page }, side) = (&*self, Side::default());
        let mut ops = vec![expect(*behind)];
        if *page < map.pages() {
            ops.push(write(side.page(map, *page)));
        } else if *page == map.pages() {
            let deltas = behind.saturating_sub(lap(map))..=*behind;
            ops.extend(deltas.map(|version| Op::delete(delta_key(version))));
            ops.extend([write(side.head(map)), put_version(map.version())]);
        } else {
            return None;
        }
        self.next_page += 1;
        Some(ops)
    }
}

fn write((key, value): Record) -> Op {
    match value {
        Some(value) => Op::put(key, value),
        None => Op::delete(key),
    }
}

pub(crate) fn read_deltas_after(version: MapVersion) -> Vec<Op> {
    vec![Op::scan(delta_key(version + 1), delta_key(MapVersion::MAX), RECORDS_PER_READ)]
}

/// Those before the first that is damaged, since no later edit could follow one that was skipped.
pub(crate) fn deltas_in(done: &Done) -> Result<Vec<Arc<Delta>>, Damaged> {
    let entries = || done.results.iter().flat_map(|result| &result.entries);
    let sound = entries().map_while(|entry| codec::decode_stored(&entry.key, &entry.value));
    let deltas: Vec<_> = batch_of(sound).collect();
    if deltas.is_empty() && entries().next().is_some() { Err(Damaged) } else { Ok(deltas) }
}

/// All the records, read a few at a time.
#[derive(Debug, Default)]
pub(crate) struct Reading {
    version: Option<Bytes>,
    records: Recovered,
}

impl Reading {
    pub(crate) fn read_next(&self) -> Vec<Op> {
        let start = self.records.keys().next_back().map_or(String::new(), |key| format!("{key}\0"));
        vec![Op::get(VERSION_KEY), Op::scan(start, VERSION_KEY, RECORDS_PER_READ)]
    }

    /// Takes in what was read. Ends with the records, or with none if they were edited meanwhile.
    pub(crate) fn add(mut self, done: &Done) -> ControlFlow<Recovered, Reading> {
        let [version, found] = &done.results[..] else {
            return ControlFlow::Break(Recovered::new());
        };
        if self.version.is_some() && self.version != version.value {
            return ControlFlow::Break(Recovered::new());
        }
        if found.entries.is_empty() {
            return ControlFlow::Break(self.records);
        }
        self.version = version.value.clone();
        for entry in &found.entries {
            self.records.insert(String::from_utf8_lossy(&entry.key).into(), entry.value.clone());
        }
        ControlFlow::Continue(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checked_record_of_format_2_is_still_understood() {
        let current = Some(Bytes::from_static(include_bytes!("../../tests/samples/version-2")));
        let found = version_in(&Aborted { current, ..Aborted::default() });
        assert_eq!(found, Ok(Found::Checked(300)));
    }
}
