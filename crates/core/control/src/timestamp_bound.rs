//! The persisted timestamp bound: a ledger time below which no later run of the node on this disk
//! begins.
//!
//! As with a timestamp oracle's stored high-water mark, it is kept a little ahead of the clock. The
//! node publishes no closed timestamp above it, so a restart cannot break that promise.

use crate::{
    StartError,
    codec::{self, Recovered},
};
use bytes::Bytes;
use quillmark_model::{LatestObserved, TIMESTAMP_BOUND_LEAD};
use std::time::Duration;

const KEY: &str = "ceiling";

/// The value of the node's own that stores it.
pub fn timestamp_bound_value(time: u64) -> (String, Option<Bytes>) {
    (KEY.into(), Some(codec::encode_checked(KEY, &time)))
}

pub(crate) fn recover(recovered: &Recovered) -> Result<Option<LatestObserved>, StartError> {
    Ok(codec::recover(recovered, KEY)?
        .map(|time| LatestObserved { time, ..LatestObserved::default() }))
}

/// How long an incarnation keeps silent, so that its clock passes the `timestamp_bound` first. Or
/// the groups that hear of that would be ahead of the rest, and a later write there could get an
/// earlier time.
///
/// A timestamp bound that is further off than its lead shows that ledger time was ahead already.
pub(crate) fn wait_for(timestamp_bound: Option<LatestObserved>, unix_micros: u64) -> Duration {
    let timestamp_bound =
        Duration::from_micros(timestamp_bound.map_or(0, |it| it.time.div_ceil(1_000)));
    timestamp_bound.saturating_sub(Duration::from_micros(unix_micros)).min(TIMESTAMP_BOUND_LEAD)
}
