//! Whether the nodes whose copies `keep-copy` replaces have room for a second one.
//!
//! A condemned copy stays until its replacement is whole, and its replica takes no entries meanwhile.
//! So unless a majority can be replaced, the group commits nothing, not even a delete or a move.

use anyhow::{Result, ensure};
use quillmark_model::{GroupId, ReplicaId};
use quillmark_proto::Digest;

/// Fails if condemning the `others` would stop the group until a disk is enlarged. Otherwise returns
/// what the operator should be told. `kept` must have been read.
pub(super) fn check_room(group: GroupId, kept: &Digest, others: &[Digest]) -> Result<String> {
    // Both figures are rough, and compaction takes room and gives it back meanwhile.
    let needed = kept.stored_bytes + kept.stored_bytes / 4;
    let (cramped, roomy): (Vec<_>, Vec<_>) =
        others.iter().partition(|it| it.room_bytes.is_some_and(|room| room < needed));
    if cramped.is_empty() {
        return Ok(String::new());
    }
    let describe = |it: &&Digest| {
        format!("node {} has {} MiB", ReplicaId(it.replica).node(), it.room_bytes() >> 20)
    };
    let shortage = format!(
        "no room for a second copy of group {group}, which needs about {} MiB: {}",
        needed.div_ceil(1 << 20),
        Vec::from_iter(cramped.iter().map(describe)).join(", and ")
    );
    let advice = "delete data, move other groups away, or enlarge the disks";
    let voters = 1 + roomy.iter().filter(|it| kept.voters.contains(&it.replica)).count();
    ensure!(
        voters > kept.voters.len() / 2 || cramped.iter().all(|it| it.is_condemned),
        "there is {shortage}. The group would stop, so nothing was changed. First {advice}"
    );
    Ok(format!("\nThere is {shortage}. This command may not end until you {advice}."))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For two other voters with these `rooms`, beside a copy of 100 bytes.
    fn check(rooms: [Option<u64>; 2], is_condemned: bool) -> Option<bool> {
        let kept = Digest { stored_bytes: 100, voters: vec![1, 2, 3], ..Digest::default() };
        let other =
            |(replica, room_bytes)| Digest { replica, room_bytes, is_condemned, ..<_>::default() };
        let others = Vec::from_iter((2..).zip(rooms).map(other));
        check_room(7, &kept, &others).ok().map(|warning| !warning.is_empty())
    }

    #[test]
    fn only_a_lack_of_room_that_would_stop_the_group_is_refused() {
        assert_eq!(check([Some(200), None], false), Some(false));
        assert_eq!(check([Some(200), Some(50)], false), Some(true));
        assert_eq!(check([Some(100), Some(50)], false), None);
        assert_eq!(check([Some(100), Some(50)], true), Some(true));
    }
}
