//! What stands still holds up nothing else.

use crate::{fixture::written_once, room::pass};

#[test]
fn a_follower_keeps_an_order_only_while_copies_leave_for_the_receiver() {
    let mut group = written_once();
    group.move_away(1);
    pass(&mut group, 1);
    let sender = group.orders[0].from.node();
    assert_ne!(sender, 1);
    for _ in 0..20 {
        let now = group.now;
        group.node(sender).budget.stalls.note_copy_sent(4, now);
        pass(&mut group, 5);
    }
    assert_eq!(group.orders.len(), 1);
    pass(&mut group, 50);
    let senders: Vec<_> = group.orders.iter().map(|it| it.from.node()).collect();
    assert_eq!(senders, [sender, 5 - sender, 1]);
}
