//! Work that is charged after it is done leaves no debt for later requests to wait out.

use crate::fixture::{Group, written_once};
use quillmark_proto::refusal::Reason;
use quillmark_replica::Input;
use std::time::Duration;

/// Has the group turn hot, and then be charged for replies that take a lone hot group `seconds`.
fn charge(group: &mut Group, seconds: usize) {
    for bytes in [200_000, seconds * 50_000_000] {
        group.turn(1, Some(Input::Charge(bytes)));
    }
}

fn reasons(group: &Group) -> Vec<Option<Reason>> {
    group.replies.iter().map(|reply| reply.refusal().map(|it| it.reason())).collect()
}

#[test]
fn a_debt_is_owed_by_its_own_group_and_holds_up_the_node_only_briefly() {
    let mut group = written_once();
    charge(&mut group, 100);
    group.wait(Duration::from_secs(4));
    let now = group.now;
    assert!(!group.node(1).budget.has_hot_work(now));
    group.write(1);
    assert_eq!(reasons(&group), [Some(Reason::Busy)], "it could not start by its deadline");
}

#[test]
fn a_hot_group_refuses_reads_before_writes_while_the_node_is_overbooked() {
    let mut group = written_once();
    charge(&mut group, 1);
    group.read(1);
    group.write(1);
    group.wait(Duration::from_secs(2));
    group.read(1);
    group.deliver_all();
    assert_eq!(reasons(&group), [Some(Reason::Busy), None, None]);
}
