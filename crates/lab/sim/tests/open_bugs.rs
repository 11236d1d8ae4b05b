//! Seeds that fail, for bugs that are still open. A change to what nodes send can shift a seed: then
//! find another that fails in the same way, or stage the case.

#[test]
#[should_panic(expected = "has a connected majority, and does not serve")]
fn a_fenced_member_that_holds_the_last_entry_is_let_in_behind_a_cut() {
    quillmark_sim::run(23_296).unwrap();
}

#[test]
#[should_panic(expected = "needs a majority of the metadata group")]
fn a_restarted_newcomer_votes_in_a_metadata_group_that_has_a_majority() {
    quillmark_sim::run(90_668).unwrap();
}
