//! What has become worse between two censuses of one node.
//!
//! A change of leader is no regression, though a look may catch it half done.

use crate::census::decode;
use quillmark_proto::Census;
use roaring::{MultiOps, RoaringTreemap};

/// The groups whose replica on this node takes part no longer, and those that it still leads, short of
/// a copy. `now` is `None` if the node has stopped answering.
pub(crate) fn regressions(before: &Census, now: Option<&Census>) -> RoaringTreemap {
    let Some(now) = now else { return taking_part(before) };
    let still_led = led(before) & led(now);
    (taking_part(before) - taking_part(now)) | (still_led - decode(&now.caught_up))
}

/// The groups whose replica on this node could lead or elect, however slowly, and can no longer.
pub(crate) fn silenced(before: &Census, now: Option<&Census>) -> RoaringTreemap {
    voting(before) - now.map(voting).unwrap_or_default()
}

fn voting(census: &Census) -> RoaringTreemap {
    let sets = [&census.leading, &census.following, &census.leaderless];
    sets.into_iter().flat_map(|it| it.values()).map(|set| decode(set)).union()
}

fn led(census: &Census) -> RoaringTreemap {
    census.leading.values().map(|set| decode(set)).union()
}

/// The groups in which this node has a sound voter that is free to act.
pub(crate) fn taking_part(census: &Census) -> RoaringTreemap {
    if census.is_strained {
        RoaringTreemap::new()
    } else {
        voting(census) - decode(&census.damaged)
    }
}
