//! How a witness that catches up from the log can still be compared with a [caveat](super::caveats).
//!
//! It may be away again before it has been compared directly, and would then be shelved beyond the
//! caveat's checksums. But it cannot get beyond them without a message from a copy that bears the caveat.
//! So each such message is preceded by the caveat's *landmarks*, the indexes of those checksums, and the
//! store freezes the witness as it passes one. Nothing waits for that reading.

use super::{
    caveats::{Testimony, strike, weigh},
    digest::{Pace, checksum},
};
use crate::Node;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use quillmark_model::{Body, CopyId, Data, Envelope, GroupId, NodeId, ProtocolVersion, World};
use quillmark_store::{Caveat, Passage, SnapshotReader};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    task::block_in_place,
    time::{Instant, sleep},
};

/// A node of an earlier one would close its link at a herald.
const FIRST_PROTOCOL: ProtocolVersion = 7;
/// One failure can call for a reading in each of many groups at once.
const MAX_FROZEN: usize = 4096;
const READINGS_AT_ONCE: usize = 16;
/// How long a snapshot waits for a reading of its group that is under way.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(10);

/// The group of each copy that has been frozen, and has yet to be read.
#[derive(Default)]
pub(super) struct Unread(Mutex<Vec<GroupId>>);

/// What must go just ahead of `envelope`, if anything. It never waits.
pub(crate) fn herald(node: &Node, envelope: &Envelope) -> Option<Envelope> {
    let may_commit = matches!(
        envelope.body,
        Body::Append { .. }
            | Body::AppendAccepted { .. }
            | Body::Notice { .. }
            | Body::RequestVote { .. }
            | Body::Vote { .. }
    );
    let landmarks = may_commit.then(|| node.state.landmarks(envelope.group, envelope.to))?;
    let is_understood = || node.transport.speaks(envelope.to.node(), FIRST_PROTOCOL);
    (!landmarks.is_empty() && is_understood())
        .then(|| Envelope { body: Body::Landmarks(landmarks), ..*envelope })
}

/// Acts on `envelope` if it is a herald, and says whether it is. It never waits.
pub(crate) fn heed(node: &Node, peer: NodeId, envelope: &Envelope) -> bool {
    let &Envelope { group, from, to, body: Body::Landmarks(ref landmarks), .. } = envelope else {
        return false;
    };
    let is_own = node.view.load().as_ref().is_some_and(|it| it.own_replica(group) == Some(to));
    if is_own && from.node() == peer {
        let unknown = landmarks.iter().filter(|it| !node.state.is_known_to_bear(group, it.caveat));
        unknown.for_each(|&it| node.state.order_reading(group, it));
    }
    true
}

/// Reads the copies that pass landmarks. It must be called before any replica has a turn.
pub(crate) fn start(node: &Arc<Node>) {
    let (sender, mut frozen) = mpsc::channel(MAX_FROZEN);
    let unread = node.scrubber.unread.clone();
    node.state.read_landmarks_with(move |group, passage, copy| {
        if let Ok(place) = sender.try_reserve() {
            unread.0.lock().push(group);
            place.send((group, passage, copy));
        }
    });
    let shared = node.clone();
    node.snapshots.runtime().spawn(async move {
        let frozen = stream::poll_fn(|context| frozen.poll_recv(context));
        let node = &*shared;
        let read = |(group, passage, copy)| async move {
            read(node, group, passage, copy).await;
            let mut unread = node.scrubber.unread.0.lock();
            if let Some(at) = unread.iter().position(|&it| it == group) {
                unread.swap_remove(at);
            }
        };
        frozen.for_each_concurrent(READINGS_AT_ONCE, read).await;
    });
}

/// For the sender of a snapshot, which would otherwise pass its caveats on without a later checksum.
pub(super) async fn await_readings(node: &Node, group: GroupId) {
    let until = Instant::now() + PATIENCE;
    while node.scrubber.unread.0.lock().contains(&group) && Instant::now() < until {
        sleep(POLL).await;
    }
}

async fn read(node: &Node, group: GroupId, passage: Passage, mut copy: SnapshotReader) {
    let Ok(sum) = checksum(node, &mut copy, Some(Pace::Awaited), &|| ()).await else { return };
    node.state.note_reading(group, passage, sum);
    add_later_checksums(node, group, copy.applied().copy);
    if let Some(own) = block_in_place(|| node.state.applied(group)) {
        strike_cleared(node, group, own.copy);
    }
}

/// Gives the caveats that `copy` bears a checksum at their later index, if it has been read there, or an
/// earlier copy that bore them too.
pub(super) fn add_later_checksums(node: &Node, group: GroupId, copy: CopyId) {
    let found = node.state.readings(group).into_iter().filter_map(|it| it.found);
    for (Passage { position, copy: read, borne, .. }, sum) in found {
        let lacks = |it: &Caveat| {
            (read == copy || borne.contains(&it.id))
                && it.later_index == position.index
                && matches!(it.checksums[..], [(first, _)] if first.index < position.index)
        };
        let add = |all: &mut Vec<Caveat>| {
            all.iter_mut().filter(|it| lacks(it)).for_each(|it| it.checksums.push((position, sum)));
        };
        if node.state.caveats(group, copy).iter().any(lacks) {
            node.state.amend_caveats(group, copy, add, || ());
        }
    }
}

/// Strikes those caveats from `copy` that an earlier copy of this node was found to equal.
pub(super) fn strike_cleared(node: &Node, group: GroupId, copy: CopyId) {
    let caveats = node.state.caveats(group, copy);
    for found in node.state.readings(group).iter().filter_map(|it| it.found.as_ref()) {
        if let Testimony::Equal(ids) = testify(found, &caveats) {
            strike(node, group, copy, |it| ids.contains(&it.id));
        }
    }
}

/// What `copy` had to say of `caveats`, at the last of their landmarks that it passed.
pub(super) fn recall(node: &Node, group: GroupId, copy: CopyId, caveats: &[Caveat]) -> Testimony {
    let found = node.state.readings(group).into_iter().filter_map(|it| it.found);
    let own = found.filter(|it| it.0.copy == copy);
    let heard = own.map(|it| (it.0.position.index, testify(&it, caveats)));
    let last = heard.filter(|it| it.1 != Testimony::None).max_by_key(|it| it.0);
    last.map_or(Testimony::None, |it| it.1)
}

fn testify((passage, sum): &(Passage, u128), caveats: &[Caveat]) -> Testimony {
    let is_witnessed = |it: &&Caveat| it.from != passage.replica && !passage.borne.contains(&it.id);
    weigh((passage.position, *sum), &Vec::from_iter(caveats.iter().filter(is_witnessed).cloned()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::{Position, ReplicaId};

    #[test]
    fn a_reading_clears_no_caveat_that_its_copy_bore_or_was_the_source_of() {
        let (position, to) = (Position { index: 7, term: 2 }, ReplicaId(9));
        let caveats = [1, 2, 3].map(|id| Caveat {
            id,
            from: ReplicaId(id),
            to,
            checksums: vec![(position, 5)],
            later_index: 0,
        });
        let passage = Passage { replica: ReplicaId(1), copy: CopyId(4), position, borne: vec![2] };
        assert_eq!(testify(&(passage.clone(), 5), &caveats), Testimony::Equal(vec![3]));
        assert_eq!(testify(&(passage.clone(), 6), &caveats), Testimony::Different);
        assert_eq!(testify(&(passage, 6), &caveats[..2]), Testimony::None);
    }
}
