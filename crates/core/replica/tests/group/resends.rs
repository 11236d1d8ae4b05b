//! A leader waits longer for a follower whose node is late, and still makes good what was lost.

use crate::fixture::{id, written_once};
use quillmark_model::Body;
use std::time::Duration;

/// When a write that never reaches one follower is first sent to it again, in milliseconds.
fn first_resend(delay_millis: u64) -> Option<u32> {
    let mut group = written_once();
    let delays = [(3, Duration::from_millis(delay_millis))];
    group.node(1).budget.stalls.set_link_delays(delays.into());
    group.write(1);
    group.deliver(|it| it.to != id(3));
    (1..200).map(|step| step * 50).find(|_| {
        group.wait(Duration::from_millis(50));
        group.deliver(|it| it.to != id(3)).iter().any(|it| matches!(it.body, Body::Append { .. }))
    })
}

#[test]
fn the_timeout_follows_the_delay_of_the_link_up_to_a_bound() {
    assert_eq!([1, 100, 200, 60_000].map(first_resend), [250, 500, 1_000, 2_000].map(Some));
}
