//! Seeds that fail, for bugs that are still open. A change to what nodes send can shift a seed: then
//! find another that fails in the same way, or stage the case.

#[test]
#[should_panic(expected = "recover does not end")]
fn recover_ends_though_its_groups_were_moving() {
    quillmark_sim::run(9_000_003_165).unwrap();
}

#[test]
#[should_panic(expected = "is said to have caught up")]
fn a_group_is_not_said_to_have_caught_up_while_a_member_lacks_an_entry() {
    quillmark_sim::run(27_351).unwrap();
}

#[test]
#[should_panic(expected = "was owed a mark, and waits all the same")]
fn a_restarted_node_that_was_owed_a_mark_does_not_wait() {
    quillmark_sim::run(198_519).unwrap();
}
