//! Where payments under standing prepares are begun and ended: on whichever thread has their requests or their replies.

use crate::{
    Io, Waiter,
    clients::{reply, submit_to_replicas},
    peers::send,
    time,
};
use quillmark_control::View;
use quillmark_ledger::{Answer, Step, Terms};
use quillmark_model::{Body, Envelope, GroupId, Moment, NodeId, ReplicaId, Urgency, World};
use quillmark_proto::{Leg, Reply, Request};
use quillmark_transactions::{
    Event, Token,
    standing::{
        Context, Holder, Neighbour, Output, Paying, Policy, Process, Unbegun, address_of, addressee,
    },
};
use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

/// A node's two parts in standing prepares that its threads share. `T` is whatever it takes to answer a client.
#[allow(missing_docs)]
pub struct Payments<T> {
    pub holder: Holder<Waiter<T>>,
    neighbour: Neighbour,
    askers: Mutex<Askers<T>>,
}

/// Whoever waits for the holder's answer, by a number of its own.
struct Askers<T> {
    last: u64,
    waiting: BTreeMap<u64, Waiter<T>>,
}

impl<T> Payments<T> {
    /// `name` must differ from that of every other process, so draw it at random.
    pub fn new(name: u64, policy: Policy) -> Payments<T> {
        let askers = Mutex::new(Askers { last: 0, waiting: BTreeMap::new() });
        Payments { holder: Holder::new(name, policy), neighbour: Neighbour::default(), askers }
    }

    fn askers(&self) -> MutexGuard<'_, Askers<T>> {
        self.askers.lock().expect("a panic ends the process")
    }
}

type Pending<I> = Paying<Waiter<<I as Io>::Ticket>>;

/// A payment that would wait for an election, or for a reader, must not keep a busy account's deposits waiting too.
pub(crate) fn may_pay_in(io: &impl Io, group: GroupId) -> bool {
    io.payments().is_some() && !io.is_shut(group) && io.budget().led_groups.contains(group)
}

/// See [`Holder::covered`].
pub(crate) fn covered(io: &impl Io, payer: GroupId, legs: &[Leg]) -> u16 {
    let payments = io.payments().filter(|_| may_pay_in(io, payer));
    payments.map_or(0, |it| with_context(io, |context| it.holder.covered(payer, legs, context)))
}

/// Takes coordinators' payments whose other legs have been voted for.
pub(crate) fn conclude<I: Io>(io: &I, mut all: Vec<Pending<I>>) {
    let payments = io.payments().expect("only then is any leg covered");
    let unfit = Vec::from_iter(all.extract_if(.., |it| !may_pay_in(io, it.group)));
    reply(io, unfit.into_iter().map(|it| (it.ticket, Answer::Absent.at(0))));
    carry_out(io, with_context(io, |context| payments.holder.conclude(all, context)));
}

/// Takes clients' transactions whose first groups are led here.
pub(crate) fn take<I: Io>(io: &I, requests: Vec<Unbegun<Waiter<I::Ticket>>>) {
    let payments = io.payments().expect("only then is any request taken for a payment");
    let is_surging = |it: &Waiter<_>| matches!(it, Waiter::Client(it) if I::is_surging(it));
    carry_out(io, with_context(io, |it| payments.holder.take(requests, &is_surging, it)));
}

/// Takes what their payers' groups have made of some payments.
pub(crate) fn end<I: Io>(io: &I, ended: Vec<(Box<Pending<I>>, Reply)>) {
    let payments = io.payments().expect("it has begun them");
    carry_out(io, payments.holder.end(ended, &io.budget().clock));
}

/// The holder's share of a transaction coordinator's turn. Returns its calls, and when it wants the
/// next.
pub(crate) fn tend<I: Io>(
    io: &I,
    replies: Vec<(Token, Reply)>,
) -> (Vec<(GroupId, Request, Token)>, Option<Moment>) {
    let Some(payments) = io.payments() else { return Default::default() };
    let (mut output, timer) = with_context(io, |context| payments.holder.tend(replies, context));
    let calls = std::mem::take(&mut output.calls);
    carry_out(io, output);
    (calls, timer)
}

/// Takes an announcement, or the answer to one.
pub(crate) fn receive(io: &impl Io, from: Process, body: Body) {
    let (Some(payments), clock) = (io.payments(), &io.budget().clock) else { return };
    match body {
        Body::Announce(announcement) if announcement.neighbour == io.incarnation() => {
            let serial = announcement.serial;
            let time = payments.neighbour.note(from, *announcement, clock);
            send_to_node(io, from.0, Body::Announced { holder: from.1, serial, time });
        }
        Body::Announced { holder, serial, time } if holder == io.incarnation() => {
            carry_out(io, payments.holder.hear_neighbour(from, serial, time, clock));
        }
        _ => {}
    }
}

/// The group whose replica here is to answer a step that has this node's `address`.
pub(crate) fn checked_for_vacancy(
    io: &impl Io,
    address: GroupId,
    step: &Request,
) -> Option<GroupId> {
    let (node, view) = (addressee(address)?, io.view()?);
    let Step::CheckVacancy(group) = Step::of(step)? else { return None };
    (node == view.node() && view.own_replica(group).is_some()).then_some(group)
}

/// Takes any other step that has a node's `address`.
pub(crate) fn take_addressed<I: Io>(
    io: &I,
    address: GroupId,
    step: &Request,
    waiter: Waiter<I::Ticket>,
) {
    let is_here = io.view().is_some_and(|it| address_of(it.node()) == address);
    let answer = match (Step::of(step), io.payments().filter(|_| is_here)) {
        (Some(Step::ListPayers { holder, neighbour, terms }), Some(payments))
            if neighbour == io.incarnation() =>
        {
            let payers = payments.neighbour.list(holder, terms, &io.budget().clock);
            payers.map_or(Answer::Absent, Answer::Payers)
        }
        (Some(Step::AskHolder { holder, id, pause }), Some(payments))
            if holder == io.incarnation() =>
        {
            let mut askers = payments.askers();
            askers.last += 1;
            let asker = askers.last;
            askers.waiting.insert(asker, waiter);
            drop(askers);
            return carry_out(
                io,
                with_context(io, |it| payments.holder.ask(asker, (id, pause), it)),
            );
        }
        (Some(Step::Resume { id, pause, mark }), Some(payments)) => {
            carry_out(io, with_context(io, |it| payments.holder.resume((id, pause), mark, it)));
            Answer::Ended
        }
        (Some(Step::FilterGroups(terms, groups)), _) => sift(io, terms, groups),
        _ => Answer::Absent,
    };
    reply(io, [(waiter, answer.at(0))]);
}

/// Leaves out the groups whose copies here show that they owe nothing. It gives none a turn, and reads no disk.
fn sift(io: &impl Io, terms: Terms, mut groups: Vec<GroupId>) -> Answer {
    let (view, asked) = (io.view(), groups.len());
    groups.retain(|&group| {
        let (mut head, mut downtime) = (None, None);
        if view.as_deref().is_some_and(|it| it.own_replica(group).is_some()) {
            io.with_idle_applier(group, |applier, _| {
                (head, downtime) = (applier.stored_head(), applier.downtime());
            });
        }
        !head.is_some_and(|it| terms.is_owed_nothing_by(&it))
            && !downtime.is_some_and(|it| it.covers(terms.through, terms.expiry))
    });
    // The elections that wait here will clear them far more cheaply than collections would.
    let is_too_early = 2 * groups.len() > asked && io.budget().owes_elections();
    if is_too_early { Answer::Absent } else { Answer::Payers(groups) }
}

fn with_context<R>(io: &impl Io, call: impl FnOnce(&Context<'_>) -> R) -> R {
    let view = io.view().expect("no request is taken before there is a map");
    let (now, clock) = (io.now(), &io.budget().clock);
    let write_time = time::write_time(io);
    call(&Context {
        now,
        unix_micros: io.unix_micros(),
        process: (view.node(), io.incarnation()),
        groups: view.map().groups(),
        clock,
        next_time: &|| clock.next(write_time).0,
        neighbour_after: &|last| neighbour_after(&view, last),
    })
}

/// Every payment waits for its answer, so the best links come first. Among those other zones do, since one that
/// fails together with this node leaves a sweep to be done.
fn neighbour_after(view: &View, last: NodeId) -> Option<Process> {
    let is_fit = |&(node, _): &Process| node != view.node() && !view.unwilling().contains(&node);
    view.present_nodes().filter(is_fit).min_by_key(|&(node, _)| {
        (view.link_to(node), view.shares_zone_with(node), node <= last, node)
    })
}

fn carry_out<I: Io>(io: &I, output: Output<Waiter<I::Ticket>>) {
    let Output { proposals, declined, replies, announcement, answers, needs_upkeep, .. } = output;
    for (asker, answer) in answers {
        let waiter = io.payments().and_then(|it| it.askers().waiting.remove(&asker));
        reply(io, waiter.map(|it| (it, answer)));
    }
    if !replies.is_empty() {
        reply(io, replies);
    }
    if let Some((node, announcement)) = announcement {
        send_to_node(io, node, Body::Announce(announcement.into()));
    }
    if !proposals.is_empty() {
        let steps = proposals.into_iter().map(Paying::with_step);
        submit_to_replicas(
            io,
            steps.map(|(it, step)| (it.group, step, Waiter::Payment(it.into()))),
        );
    }
    for Unbegun { group, request, ticket } in declined {
        io.coordinate(Event::Request { group, request, ticket });
    }
    if needs_upkeep {
        io.coordinate(Event::Wake);
    }
}

fn send_to_node(io: &impl Io, node: NodeId, body: Body) {
    let Some(view) = io.view() else { return };
    let [from, to] = [view.node(), node].map(|it| ReplicaId::new(it, view.map().version()));
    send(io, [(Envelope::new(0, from, to, 0, body), Urgency::Quiet)]);
}
