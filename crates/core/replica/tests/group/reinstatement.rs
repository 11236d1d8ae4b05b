//! A copy that is put back in service while it lags behind one that stays quarantined.

use crate::{
    fixture::{Group, id, written_once},
    scrubbing::settle,
};
use quillmark_model::{CopyId, Data, Ending, NodeId};
use quillmark_replica::{Input, Role};

/// Node 2 is quarantined, and misses three acknowledged writes. Then node 1 is too, and node 3 is
/// lost. Neither verdict is stored yet, so a restart does what reinstating would.
fn with_two_condemned_copies() -> Group {
    let mut group = written_once();
    group.turn(2, Some(Input::Quarantine(id(2))));
    for _ in 0..3 {
        group.write(1);
        group.deliver_all();
    }
    assert_eq!(group.versions(), [2, 3, 4].map(Some));
    group.incarnations[3] = None;
    group.orders.clear();
    group.turn(1, Some(Input::Quarantine(id(1))));
    group.turn(1, Some(Input::SnapshotEnded(id(2), Ending::Final)));
    group
}

/// Starts `node` again, after a checkpoint.
fn restart(group: &mut Group, node: NodeId) {
    let own = group.node(node);
    own.record.as_mut().unwrap().prune(&own.data.applied(0).unwrap());
    own.data.set_unreadable(0, false);
    group.restart(node);
    group.review();
}

/// The version that a read finds, if the group comes to serve.
fn served_version(group: &mut Group) -> Option<u64> {
    (0..12).for_each(|_| _ = settle(group, |node| node != 3));
    let leader = (1..=2).find(|&node| group.status(node).role == Role::Leader)?;
    group.replies.clear();
    group.read(leader);
    settle(group, |node| node != 3);
    group.versions()[0]
}

#[test]
fn a_reinstated_copy_gets_the_writes_that_it_lacks_from_a_condemned_members_log() {
    let mut group = with_two_condemned_copies();
    restart(&mut group, 2);
    assert_eq!(served_version(&mut group), Some(4));
}

#[test]
fn a_reinstated_copy_does_not_serve_without_writes_that_only_a_condemned_copy_holds() {
    let mut group = with_two_condemned_copies();
    let unjudged = group.node(1).data.clone();
    group.node(1).data.quarantine(0, CopyId::BOOTSTRAP);
    restart(&mut group, 1);
    restart(&mut group, 2);
    assert_eq!(served_version(&mut group), None);

    group.node(1).data = unjudged;
    restart(&mut group, 1);
    assert_eq!(served_version(&mut group), Some(4));
}
