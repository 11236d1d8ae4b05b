//! How much of the map's history is taken at a time.

use quillmark_placement::{Delta, PAGE_GROUPS};
use std::sync::Arc;

/// As many of `deltas` as may be applied at one go, and at least one.
pub(crate) fn batch_of(
    deltas: impl Iterator<Item = Arc<Delta>>,
) -> impl Iterator<Item = Arc<Delta>> {
    let mut runs = 0;
    deltas.take_while(move |delta| {
        let has_room = runs < PAGE_GROUPS / 2;
        runs += delta.run_count();
        has_room
    })
}
