//! A member fails while another has yet to catch up.

use crate::fixture::{A_WHILE, Group};
use quillmark_model::IncarnationId;

#[test]
fn a_group_that_waits_for_spooled_entries_goes_first_only_once_a_client_waits_too() {
    let mut group = Group::new();
    (group.incarnations[3], group.spool_orders) = (None, Some(Vec::new()));
    group.write(1);
    group.deliver(|it| it.to.node() != 3);
    (group.incarnations[2], group.incarnations[3]) = (None, Some(IncarnationId(0)));
    group.review();
    group.wait(A_WHILE);
    assert_eq!(group.spool_orders, Some(vec![false]));
    group.write(1);
    assert_eq!(group.spool_orders, Some(vec![false, true]));
}
