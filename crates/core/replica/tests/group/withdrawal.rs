//! Requests whose callers have cancelled them.

use crate::fixture::*;

#[test]
fn a_cancelled_write_is_refused_unless_it_was_proposed_already() {
    let mut group = written_once();
    group.replies.clear();
    group.write(1);
    group.is_withdrawn = |()| true;
    group.write(1);
    group.deliver_all();
    group.is_withdrawn = |()| false;
    group.write(1);
    group.deliver_all();
    assert_eq!(group.versions(), [None, Some(2), Some(3)]);
}
