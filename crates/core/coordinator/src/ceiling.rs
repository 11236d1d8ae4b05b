//! The ledger time below which no later boot on this disk begins. The node closes no time above it.

use crate::{
    StartError,
    codec::{self, Recovered},
};
use bytes::Bytes;
use quillmark_model::Horizon;

const KEY: &str = "ceiling";

/// The value of the node's own that stores it.
pub fn ceiling_value(time: u64) -> (String, Option<Bytes>) {
    (KEY.into(), Some(codec::encode_checked(KEY, &time)))
}

pub(crate) fn recover(recovered: &Recovered) -> Result<Option<Horizon>, StartError> {
    Ok(codec::recover(recovered, KEY)?.map(|time| Horizon { time, ..Horizon::default() }))
}
