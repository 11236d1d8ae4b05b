//! Work that is charged after it is done leaves no debt for later requests to wait out.

use crate::{
    fixture::{A_WHILE, Group},
    reads::read_together,
};
use quillmark_proto::{Op, refusal::Reason};
use quillmark_replica::Limits;
use std::time::Duration;

/// A group that has turned hot, and then been charged for replies that take a lone hot group `seconds`.
fn charged(seconds: usize) -> Group {
    let mut group = Group::with_limits(Limits { hot_bytes_per_second: 25_000, ..<_>::default() });
    group.write_bytes(1, 50_000);
    group.deliver_all();
    group.wait(A_WHILE);
    for count in [4, seconds] {
        read_together(&mut group, vec![(vec![Op::get("key")], 60_000_000); count]);
        group.deliver_all();
    }
    assert_eq!(reasons(&group), vec![None; 1 + 4 + seconds]);
    group.replies.clear();
    group
}

fn reasons(group: &Group) -> Vec<Option<Reason>> {
    group.replies.iter().map(|reply| reply.refusal().map(|it| it.reason())).collect()
}

#[test]
fn a_debt_is_owed_by_its_own_group_and_holds_up_the_node_only_briefly() {
    let mut group = charged(100);
    group.wait(Duration::from_secs(4));
    let now = group.now;
    assert!(!group.node(1).budget.has_hot_work(now));
    group.write(1);
    assert_eq!(reasons(&group), [Some(Reason::Busy)], "it could not start by its deadline");
}

#[test]
fn a_hot_group_refuses_reads_before_writes_while_the_node_is_overbooked() {
    let mut group = charged(1);
    group.read(1);
    group.write(1);
    group.wait(Duration::from_secs(2));
    group.read(1);
    group.deliver_all();
    assert_eq!(reasons(&group), [Some(Reason::Busy), None, None]);
}

/// A group that turns hot or quiet changes connections.
#[test]
fn an_append_that_overtakes_another_waits_for_no_timer_in_whatever_order_the_answers_come() {
    use quillmark_model::Body;
    for is_rejection_late in [false, true] {
        let mut group = crate::fixture::written_once();
        group.write(1);
        let overtaken = group.deliver(|_| false);
        group.write(1);
        group.in_flight.extend(overtaken);
        let late = group
            .deliver(|it| !(is_rejection_late && matches!(it.body, Body::AppendRejected { .. })));
        assert_eq!(late.is_empty(), !is_rejection_late);
        group.in_flight.extend(late);
        group.deliver_all();
        assert_eq!(group.versions().pop(), Some(Some(3)));
    }
}

#[test]
fn a_heavy_write_during_a_catch_up_holds_up_no_read_and_no_write_for_long() {
    use crate::{fixture::id, room::pass};
    use quillmark_model::Ending;
    use quillmark_replica::Input;
    for is_cause_over in [false, true] {
        let mut group = Group::with_limits(Limits { group_log_bytes: 50_000, ..<_>::default() });
        group.move_away(3);
        group.deliver_all();
        let snapshot = group.take_snapshot();
        for _ in 0..5 {
            group.write_bytes(1, 20_000);
            pass(&mut group, 1);
        }
        group.deliver_snapshot(snapshot);
        group.deliver_all();
        group.turn(1, Some(Input::SnapshotEnded(id(4), Ending::Final)));
        pass(&mut group, 1);
        group.replies.clear();

        let heavy = vec![Op::put("key", vec![0; 60_000]); 3];
        read_together(&mut group, vec![(heavy, 60_000_000)]);
        pass(&mut group, 1);
        group.write_bytes(1, 1);
        group.read(1);
        group.deliver_all();
        assert_eq!(group.versions(), [Some(6), Some(6)], "the second write waits");
        if is_cause_over {
            group.incarnations[4] = None;
            group.review();
            group.wait(Duration::from_millis(200));
            group.deliver_all();
        } else {
            pass(&mut group, 2);
        }
        assert_eq!(group.versions(), [Some(6), Some(6), Some(7)]);
    }
}
