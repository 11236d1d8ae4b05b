//! How the map is laid out in the directory's one account.
//!
//! `version` guards every write, and is missing at version 1, which every node has without asking.
//! `delta/N` holds the recent edits, and `map` a whole map that those edits reach back to.

use crate::codec;
use bytes::Bytes;
use quillmark_model::MapVersion;
use quillmark_placement::{Delta, Map};
use quillmark_proto::{Done, Op, Request};
use std::sync::Arc;

const ACCOUNT: &str = "map";
const VERSION_KEY: &str = "version";
const MAP_KEY: &str = "map";
const WHOLE_MAP_EVERY: u64 = 256;
const DELTAS_PER_READ: u32 = 64;
const DEADLINE_MICROS: u64 = 3_000_000;

fn delta_key(version: MapVersion) -> String {
    format!("delta/{version:020}")
}

pub(crate) fn request(ops: Vec<Op>, unix_micros: u64) -> Request {
    Request {
        account: Bytes::from_static(ACCOUNT.as_bytes()),
        ops,
        deadline_unix_micros: unix_micros + DEADLINE_MICROS,
        ..Request::default()
    }
}

/// Succeeds only if the directory is at `version`.
pub(crate) fn expect(version: MapVersion) -> Op {
    match version {
        1 => Op::expect_missing(VERSION_KEY),
        _ => Op::expect(VERSION_KEY, version.to_string()),
    }
}

/// Appends `delta`, if the directory is still at `map`.
pub(crate) fn append(map: &Map, delta: &Delta) -> Vec<Op> {
    let version = delta.version();
    let mut next = map.clone();
    next.apply(delta).expect("no node could follow the directory past an invalid delta");
    let mut ops = vec![
        expect(map.version()),
        Op::put(VERSION_KEY, version.to_string()),
        Op::put(delta_key(version), codec::encode(delta)),
    ];
    ops.extend(version.checked_sub(WHOLE_MAP_EVERY).map(|old| Op::delete(delta_key(old))));
    if version.is_multiple_of(WHOLE_MAP_EVERY) {
        ops.push(Op::put(MAP_KEY, codec::encode(&next)));
    }
    ops
}

pub(crate) fn read_deltas_after(version: MapVersion) -> Vec<Op> {
    vec![Op::scan(delta_key(version + 1), delta_key(MapVersion::MAX), DELTAS_PER_READ)]
}

pub(crate) fn deltas_in(done: &Done) -> impl Iterator<Item = Arc<Delta>> {
    let entries = done.results.iter().flat_map(|result| &result.entries);
    entries.map_while(|entry| codec::decode(&entry.value))
}

pub(crate) fn read_map() -> Vec<Op> {
    vec![Op::get(MAP_KEY)]
}

pub(crate) fn map_in(done: &Done) -> Option<Arc<Map>> {
    codec::decode(done.results.first()?.value.as_ref()?)
}
