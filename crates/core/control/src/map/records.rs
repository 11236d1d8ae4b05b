//! The map as named records, on a node's disk and in the metadata group alike.
//!
//! Each edit writes its delta and one piece of the map: the head, or a page. The pieces take turns,
//! so after a *lap* of edits each has been rewritten, and older deltas are needless. No edit writes
//! more than that, however large the map has grown.

use crate::{
    StartError,
    codec::{self, Recovered},
};
use bytes::Bytes;
use quillmark_model::MapVersion;
use quillmark_placement::{Assembly, Delta, Head, Map};
use serde::{Deserialize, Serialize};

pub(crate) const HEAD_KEY: &str = "map";
const PAGE_PREFIX: &str = "page/";

/// A record to set, or without a value to delete.
pub(crate) type Record = (String, Option<Bytes>);

/// The record that sets `key`.
pub(crate) fn record(key: String, value: &impl Serialize) -> Record {
    let value = codec::encode_checked(&key, value);
    (key, Some(value))
}

/// One of two sets of pages, of which the head names the valid one. A map that does not follow from
/// the stored one is written to the other side, so that a crash leaves one of the two whole.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Side(bool);

impl Side {
    pub(crate) fn other(self) -> Side {
        Side(!self.0)
    }

    pub(crate) fn page_key(self, map: &Map, page: u64) -> String {
        format!("{}{:016x}", self.prefix(), map.first_hash_on(page))
    }

    pub(crate) fn page(self, map: &Map, page: u64) -> Record {
        record(self.page_key(map, page), &map.page(page))
    }

    pub(crate) fn head(self, map: &Map) -> Record {
        record(HEAD_KEY.into(), &(self, map.head()))
    }

    /// What to write for `delta`. The `map` must be of its version or later.
    pub(crate) fn edit(self, delta: &Delta, map: &Map) -> impl Iterator<Item = Record> + use<> {
        let version = delta.version();
        let piece =
            page_due(delta, map).map_or_else(|| self.head(map), |page| self.page(map, page));
        let needless = version.checked_sub(lap(map)).map(|old| (delta_key(old), None));
        [record(delta_key(version), delta), piece].into_iter().chain(needless)
    }

    fn prefix(self) -> String {
        format!("{PAGE_PREFIX}{}/", u8::from(self.0))
    }
}

/// The page that is written with `delta`, unless it is the head's turn.
fn page_due(delta: &Delta, map: &Map) -> Option<u64> {
    // The first edit makes version 2. The head goes last: until then it implies the pages.
    Some((delta.version() - 2) % lap(map)).filter(|&turn| turn < map.pages())
}

/// Whether the piece that is written with `delta` adds up. A record's checksum would vouch for damage.
pub(crate) fn is_piece_sound(delta: &Delta, map: &Map) -> bool {
    page_due(delta, map).map_or_else(|| map.is_head_sound(), |page| map.is_page_sound(page))
}

/// How many edits it takes to rewrite every piece.
pub(crate) fn lap(map: &Map) -> u64 {
    map.pages() + 1
}

pub(crate) fn delta_key(version: MapVersion) -> String {
    format!("delta/{version:020}")
}

/// The inverse of [`delta_key`].
pub(crate) fn delta_version(key: &[u8]) -> Option<MapVersion> {
    str::from_utf8(key).ok()?.strip_prefix("delta/")?.parse().ok()
}

/// The version in the head's record, unless that is damaged.
pub(crate) fn head_version(record: &[u8]) -> Option<MapVersion> {
    codec::decode_stored::<(Side, Head)>(HEAD_KEY.as_bytes(), record).map(|it| it.1.version())
}

/// Those of both sides.
pub(crate) fn page_keys(records: &Recovered) -> Vec<String> {
    records.keys().filter(|key| key.starts_with(PAGE_PREFIX)).cloned().collect()
}

/// The map that `records` hold, if any, and which side its pages are on.
pub(crate) fn restore(records: &Recovered) -> Result<Option<(Side, Map)>, StartError> {
    let Some((side, head)) = codec::recover::<(Side, Head)>(records, HEAD_KEY)? else {
        return Ok(None);
    };
    let pages = decode_all(records, &side.prefix())?;
    let map = Assembly::restore(head, pages, decode_all(records, "delta/")?);
    let unreadable = |error| StartError::Unreadable(format!("{HEAD_KEY}: {error}"));
    Ok(Some((side, map.map_err(unreadable)?)))
}

fn decode_all<T: serde::de::DeserializeOwned>(
    records: &Recovered,
    prefix: &str,
) -> Result<Vec<T>, StartError> {
    let keys = records.keys().filter(|key| key.starts_with(prefix));
    keys.filter_map(|key| codec::recover(records, key).transpose()).collect()
}
