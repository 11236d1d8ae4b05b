//! What a group's leader does before any copy is read for a cut.

use crate::{
    Io, Waiter,
    clients::{reply, submit_to_replicas},
    time,
};
use quillmark_ledger::{Head, Step};
use quillmark_model::{Applied, GroupId};
use quillmark_proto::{Op, Refusal, Request};

/// Makes a request that only the group's leader answers, with a majority. After that no write gets a time
/// up to `through` there, but for the intents that it has.
///
/// That takes an entry, unless the head of this node's `stored` copy shows that the group's time is there already.
/// It is refused unless this node [accepts](time::accept) that time.
pub fn barrier<I: Io>(
    io: &I,
    (group, stored): (GroupId, Option<&Applied>),
    through: u64,
    deadline_unix_micros: u64,
    waiter: Waiter<I::Ticket>,
) {
    let account = "barrier".into();
    let request = if stored.and_then(Head::of).map_or(0, |head| head.time) < through {
        if !time::accept(io, through) {
            return reply(io, [(waiter, Refusal::busy(0).into())]);
        }
        Step::Forget(Vec::new()).to_request(account)
    } else {
        Request { account, ops: vec![Op::get("barrier")], ..Request::default() }
    };
    submit_to_replicas(io, [(group, Request { deadline_unix_micros, ..request }, waiter)]);
}
