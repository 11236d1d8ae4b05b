//! Which acknowledgements a leader must read at once.

use crate::fixture::written_once;

#[test]
fn the_first_acknowledgement_of_a_write_waits_for_the_second() {
    for order in [[1, 2, 3], [2, 1, 3], [2, 3, 1]] {
        let mut group = written_once();
        order.into_iter().for_each(|node| group.node(node).stalled = true);
        group.write(1);
        group.deliver_all();
        for (node, lacking) in order.into_iter().zip([2, 1, 0]) {
            assert_eq!(group.answers_needed(1), lacking);
            assert_eq!(group.versions().is_empty(), lacking > 0);
            group.node(node).stalled = false;
            group.turn(node, None);
            group.deliver_all();
        }
    }
}

#[test]
fn every_answer_is_awaited_while_a_read_waits_or_the_members_change() {
    let mut group = written_once();
    group.node(1).stalled = true;
    group.write(1);
    group.read(1);
    assert_eq!(group.answers_needed(1), 1);

    let mut group = written_once();
    group.move_away(3);
    group.deliver_all();
    assert_eq!(group.answers_needed(1), 1);
}

#[test]
fn a_voter_that_answers_after_a_review_is_still_told_what_is_committed() {
    let mut group = written_once();
    group.node(2).stalled = true;
    // Node 4 lacks its snapshot from now on, so that what is settled does not change.
    group.move_away(3);
    group.deliver_all();
    group.review();
    group.deliver_all();
    assert!(group.status(2).applied < group.status(1).applied);

    group.node(2).stalled = false;
    group.turn(2, None);
    group.deliver_all();
    assert_eq!(group.status(2).applied, group.status(1).applied);
}
