//! Which of a node's history is due to expire.

use crate::{Io, feed::steady_unix_micros};
use quillmark_ledger::Thresholds;
use std::time::Duration;

/// The times up to which changes should be gone. A short disk may want plain ones gone through `pressed`.
pub fn due_to_expire(io: &impl Io, pressed: u64) -> Option<Thresholds> {
    let view = io.view()?;
    let retention = view.map().retention();
    let aged =
        Duration::from_micros(steady_unix_micros(io, &view)).saturating_sub(retention.keep_for());
    let held = io.budget().holds.earliest(io.now()).unwrap_or(u64::MAX);
    let plain = pressed.max(aged.as_nanos() as u64);
    Some(Thresholds { all: retention.expired_through.min(held), plain: plain.min(held) })
}
