//! Keeps statements within the time that is known.
//!
//! A group's copies compare their answers, and may differ in what they know of the beginning. So it is done out here.

use super::{await_time, current, too_old};
use crate::{Node, path::Waiter};
use quillmark_gateway::Admitted;
use quillmark_model::GroupId;
use quillmark_proto::{Op, Refusal, Reply, Request, Statement, op::Kind, refusal::Reason};
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;

const TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_MICROS: u32 = 100_000;

/// Gives back a request that the beginning has no bearing on. Any other is answered from here.
#[inline]
pub(crate) fn screen(node: &Arc<Node>, admitted: Admitted) -> Option<Admitted> {
    let [Op { kind: Some(Kind::Statement(asked)) }] = &admitted.request.ops[..] else {
        return Some(admitted);
    };
    // A node without a map only redirects.
    if current(node).is_some_and(|it| it.beginning.time() <= asked.after)
        || node.view.load().is_none()
    {
        return Some(admitted);
    }
    let (shared, asked) = (node.clone(), Statement::clone(asked));
    let Admitted { group, request, mut ticket } = admitted;
    ticket.leave_untimed();
    node.feed
        .runtime
        .spawn(async move { ticket.reply(answer(&shared, group, request, asked).await) });
    None
}

async fn answer(node: &Node, group: GroupId, request: Request, asked: Statement) -> Reply {
    let Some(first) = await_time(node, false, TIMEOUT).await else {
        return Refusal::busy(RETRY_MICROS).into();
    };
    // The others may know better, as just after a restore.
    let first = await_time(node, first > 0, TIMEOUT).await.unwrap_or(first);
    if [asked.after, asked.through].iter().any(|it| (1..first).contains(it)) {
        return Refusal::new(Reason::TooOld, too_old(first)).into();
    }
    if asked.after < first {
        let ops = vec![Kind::Statement(Statement { after: first, ..asked }).into()];
        let reply = submit(node, group, Request { ops, ..request.clone() }).await;
        // Otherwise what the account keeps begins later still.
        if reply.refusal().is_none_or(|it| it.reason() != Reason::TooOld) {
            return reply;
        }
    }
    submit(node, group, request).await
}

async fn submit(node: &Node, group: GroupId, request: Request) -> Reply {
    let (sender, reply) = oneshot::channel();
    let waiter = Waiter::Local(Box::new(|reply| _ = sender.send(reply)));
    quillmark_runtime::submit(node, [(group, Request { tag: 0, ..request }, waiter)]);
    reply.await.unwrap_or_else(|_| Refusal::busy(RETRY_MICROS).into())
}
