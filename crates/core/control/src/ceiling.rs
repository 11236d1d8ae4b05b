//! The ledger time below which no later boot on this disk begins. The node closes no time above it.

use crate::{
    StartError,
    codec::{self, Recovered},
};
use bytes::Bytes;
use quillmark_model::{CEILING_LEAD, Horizon};
use std::time::Duration;

const KEY: &str = "ceiling";

/// The value of the node's own that stores it.
pub fn ceiling_value(time: u64) -> (String, Option<Bytes>) {
    (KEY.into(), Some(codec::encode_checked(KEY, &time)))
}

pub(crate) fn recover(recovered: &Recovered) -> Result<Option<Horizon>, StartError> {
    Ok(codec::recover(recovered, KEY)?.map(|time| Horizon { time, ..Horizon::default() }))
}

/// How long a boot keeps silent, so that its clock passes the `ceiling` first. Or the groups that hear of
/// that would be ahead of the rest, and a later write there could get an earlier time.
///
/// A ceiling that is further off than its lead shows that ledger time was ahead already.
pub(crate) fn wait_for(ceiling: Option<Horizon>, unix_micros: u64) -> Duration {
    let ceiling = Duration::from_micros(ceiling.map_or(0, |it| it.time.div_ceil(1_000)));
    ceiling.saturating_sub(Duration::from_micros(unix_micros)).min(CEILING_LEAD)
}
