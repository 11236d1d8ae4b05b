//! Where an admitted request enters its group's mailbox, and where its reply leaves.

use crate::{Handling, Io, Mail, Waiter, payments};
use quillmark_control::Event;
use quillmark_ledger::{Load, refuse_if_restored};
use quillmark_model::{GroupId, METADATA_GROUP, World};
use quillmark_proto::{Op, Refusal, Reply, Request, op::Kind, refusal::Reason};
use quillmark_replica::{Input, redirect};
use quillmark_transactions::{
    Event as Managed, is_for_coordinator,
    standing::{Unbegun, addressee},
};

/// Queueing a request is cheap whatever its size. The work is paced when it is proposed.
const REQUEST_COST: u32 = 256;
const NO_RESTORE: &str = "no restore is under way, so no write may have a restore_epoch; \
                          restore with the `quillmark` command of the nodes' own release";

/// Takes requests, each of which gets exactly one reply. The caller bounds how many are unanswered.
pub fn submit<I: Io>(
    io: &I,
    requests: impl IntoIterator<Item = (GroupId, Request, Waiter<I::Ticket>)>,
) {
    let view = io.view();
    let is_here = |group| view.as_deref().is_some_and(|view| view.own_replica(group).is_some());
    let (mut refused, mut candidates, mut addressed) = (Vec::new(), Vec::new(), Vec::new());
    let for_replicas = requests.into_iter().filter_map(|(group, request, ticket)| {
        if request.restore_epoch != 0 {
            if !may_restore(io, group) {
                let refusal = Refusal::new(Reason::Invalid, NO_RESTORE);
                refused.push((ticket, refusal.into()));
                return None;
            }
            io.budget().clock.observe(Load::time_in(&request).unwrap_or(0));
        } else if let (Some(map), Waiter::Client(_)) = (view.as_deref().map(|it| it.map()), &ticket)
            && let Some(refusal) =
                refuse_if_restored(&request, map.resendable_until_unix_micros(), map.cluster())
        {
            refused.push((ticket, refusal.into()));
            return None;
        }
        if !(is_for_coordinator(&request) || io.is_shut(group) && request.writes()) {
            return Some((group, request, ticket));
        }
        if let Some(group) = payments::checked_for_vacancy(io, group, &request) {
            return Some((group, request, ticket));
        }
        match ticket {
            _ if addressee(group).is_some() => addressed.push((group, request, ticket)),
            _ if !is_here(group) => return Some((group, request, ticket)),
            Waiter::Client(mut ticket) if may_be_payment(io, group, &request) => {
                I::leave_untimed(&mut ticket);
                candidates.push(Unbegun { group, request, ticket: Waiter::Client(ticket) });
            }
            _ => io.coordinate(Managed::Request { group, request, ticket }),
        }
        None
    });
    submit_to_replicas(io, for_replicas);
    for (address, step, waiter) in addressed {
        payments::take_addressed(io, address, &step, waiter);
    }
    if !candidates.is_empty() {
        payments::take(io, candidates);
    }
    if !refused.is_empty() {
        reply(io, refused);
    }
}

fn may_be_payment(io: &impl Io, group: GroupId, request: &Request) -> bool {
    matches!(request.ops[..], [Op { kind: Some(Kind::Transact(_)) }])
        && payments::may_pay_in(io, group)
}

/// A write with a restore epoch can alter the past. No client reaches the metadata group, which has none.
#[cold]
fn may_restore(io: &impl Io, group: GroupId) -> bool {
    group == METADATA_GROUP || io.view().is_some_and(|view| view.map().is_restoring())
}

pub(crate) fn submit_to_replicas<I: Io>(
    io: &I,
    requests: impl IntoIterator<Item = (GroupId, Request, Waiter<I::Ticket>)>,
) {
    let (view, mut refused) = (io.view(), Vec::new());
    io.post(requests.into_iter().filter_map(|(group, request, waiter)| {
        let refusal = match view.as_deref() {
            Some(view) if view.own_replica(group).is_some() => {
                return Some(mail::<I>(group, request, waiter));
            }
            Some(view) => redirect(view, group, io.guess()),
            None => Refusal::not_leader(0),
        };
        refused.push((waiter, refusal.into()));
        None
    }));
    reply(io, refused);
}

pub(crate) fn is_withdrawn<I: Io>(waiter: &Waiter<I::Ticket>) -> bool {
    match waiter {
        Waiter::Client(ticket) => I::is_withdrawn(ticket),
        Waiter::Payment(it) => is_withdrawn::<I>(&it.ticket),
        Waiter::TransactionCoordinator(_, caller) => caller.has_left(is_withdrawn::<I>),
        Waiter::ControlPlane(_) | Waiter::Local(_) => false,
    }
}

fn mail<I: Io>(
    group: GroupId,
    request: Request,
    waiter: Waiter<I::Ticket>,
) -> Mail<Input<Waiter<I::Ticket>>> {
    let handling = match &waiter {
        // A hot group is paced anyway, so its requests need not each wake a worker.
        Waiter::Client(ticket) if I::is_hot(ticket) => Handling::Unhurried,
        _ => Handling::Prompt,
    };
    let message = Input::Request(Box::new(request), waiter);
    Mail { cost: REQUEST_COST, handling, ..Mail::signal(group, message) }
}

pub(crate) fn reply<I: Io>(io: &I, replies: impl IntoIterator<Item = (Waiter<I::Ticket>, Reply)>) {
    let mut ended = Vec::new();
    io.reply(replies.into_iter().filter_map(|(waiter, reply)| match waiter {
        Waiter::Payment(paying) => {
            ended.push((paying, reply));
            None
        }
        Waiter::Client(ticket) => Some((ticket, reply)),
        Waiter::ControlPlane(token) => {
            io.tell(Event::MetadataReply { token, reply });
            None
        }
        Waiter::TransactionCoordinator(token, _) => {
            io.coordinate(Managed::Reply { token, reply });
            None
        }
        Waiter::Local(take) => {
            take(reply);
            None
        }
    }));
    if !ended.is_empty() {
        payments::end(io, ended);
    }
}
