//! Gives the coordinator its turns, and carries the steps that it sends and is sent.

use super::{Mail, frames::Asked, links::Links, main_link, outbox::Outbox};
use crate::{Node, path::Waiter};
use prost::Message;
use quillmark_control::{Health, LinkQuality, View};
use quillmark_ledger::{Attempt, Step};
use quillmark_model::{GroupId, Moment, NodeId, World};
use quillmark_priority::Priority;
use quillmark_proto::{Reply, Request, reply::Outcome};
use quillmark_recorder::{Meter, Stage};
use quillmark_runtime::{
    submit,
    transactions::{CoordinatorIo, take_turn},
};
use quillmark_transactions::{
    Calls, Dispatch, Event, LastAgentPolicy, Routes, Token, TransactionCoordinator,
    standing::addressee,
};
use std::{
    pin::pin,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::{task::yield_now, time::sleep};

/// The credits for other nodes' steps. Those that end work may take as much again.
const STEP_CREDITS: u64 = 16 << 20;
/// What a step takes beside its bytes, and what one that reads does.
const STEP_CHARGE: usize = 512;
const READ_CHARGE: usize = 16 << 10;
/// How long this node looks for a leader on another's behalf.
const RELAY_TIMEOUT: Duration = Duration::from_millis(500);
/// With so many tasks, the coordinator begins at most one turn in each [`BEAT`], so that steps
/// share packets and wake-ups.
const BUSY_TASKS: usize = 24;
const BEAT: Duration = Duration::from_micros(400);

/// Must be the main future of a runtime that has no other thread.
pub(crate) async fn run(node: Arc<Node>) -> ! {
    Priority::Prompt.apply();
    let (calls, links, mail, events) = Default::default();
    let coordinator = TransactionCoordinator::new(rand::random(), LastAgentPolicy::default());
    let mut driver = Driver { node: node.clone(), coordinator, calls, links, mail, events };
    let (mut alarm, mut rings_at) = (pin!(sleep(Duration::ZERO)), None);
    let (mut meter, mut ended) = (Meter::new(Stage::Transaction), Instant::now());
    loop {
        tokio::select! {
            biased;
            () = &mut alarm, if rings_at.is_some() => rings_at = None,
            () = node.coordinator.has_mail.notified() => {}
        }
        let began = Instant::now();
        meter.note_waking(node.recorder(), ended..began);
        if let Some(at) = driver.turn().filter(|&at| rings_at.is_none_or(|set| at < set)) {
            alarm.as_mut().reset(node.clock.instant(at).into());
            rings_at = Some(at);
        }
        yield_now().await;
        ended = Instant::now();
        meter.note(node.recorder(), began..ended);
        if driver.coordinator.tasks() >= BUSY_TASKS {
            // Asleep and not polling, it costs those who send it packets or mail no wake-up.
            thread::sleep(BEAT.saturating_sub(ended - began));
            // The first yield has the runtime look for sockets that are ready, and the second runs their tasks.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
        }
    }
}

struct Driver {
    node: Arc<Node>,
    coordinator: TransactionCoordinator<Waiter>,
    calls: Calls<Asker>,
    links: Links,
    mail: Vec<Mail>,
    events: Vec<Event<Waiter>>,
}

/// Who has made a call.
enum Asker {
    TransactionCoordinator(Token),
    /// Another node, for which it is relayed.
    Peer(Box<dyn FnOnce(Reply) + Send>),
}

impl Driver {
    /// Returns when it wants another, if no mail comes first.
    fn turn(&mut self) -> Option<Moment> {
        let Driver { node, coordinator, calls, links, mail, events } = self;
        node.coordinator.take_mail(mail);
        // Without a map there can only be links, which are dialed again.
        let (mail, view, now) = (mail.drain(..), node.view.load_full(), node.clock.now());
        let routes = Known(view.as_deref()?);
        let mut steps = Vec::new();
        for mail in mail {
            match mail {
                Mail::Event(event) => events.push(event),
                Mail::Accepted(from, _) if routes.0.map().node(from).is_none() => {}
                Mail::Accepted(from, stream) => links.accept(node, from, *stream),
                Mail::Step(Asked { group, mut step, is_relayed }, outbox) => {
                    let Some(answer) = admit(node, &mut step, outbox) else { continue };
                    if is_relayed {
                        let terms = (now + RELAY_TIMEOUT, false);
                        calls.begin((group, step, Asker::Peer(answer)), terms, &routes, now);
                    } else {
                        steps.push((group, step, Waiter::Local(answer)));
                    }
                }
                Mail::Reply(from, reply) => calls.hear(from, reply, &routes, now),
                Mail::Lost(to, end) => {
                    links.forget(to, end, now);
                    calls.lose(to, &routes, now);
                }
                Mail::Frame(from, label, frame) if main_link::is_member(node, from) => {
                    links.unpack(node, from, label, frame);
                }
                Mail::MainLinkFailed(to) if links.take_detoured(to) => calls.lose(to, &routes, now),
                Mail::Frame(..) | Mail::MainLinkFailed(_) => {}
            }
        }
        calls.tick(&routes, now);
        for (asker, reply) in calls.replies.drain(..) {
            match asker {
                Asker::TransactionCoordinator(token) => events.push(Event::Reply { token, reply }),
                Asker::Peer(answer) => answer(reply),
            }
        }
        let mut own = Own { node, calls, routes: &routes, now };
        let timer = take_turn(&**node, &mut own, coordinator, events.drain(..));
        for Dispatch { to, group, mut step, is_relayed } in calls.dispatches.drain(..) {
            if to == node.settings.id {
                let (handle, tag) = (node.coordinator.clone(), std::mem::take(&mut step.tag));
                let answer = move |reply| handle.post(Mail::Reply(to, Reply { tag, ..reply }));
                steps.push((group, step, Waiter::Local(Box::new(answer))));
            } else {
                node.metrics.steps_sent.add(1);
                links.send(node, to, &Asked { group, step, is_relayed }, now);
            }
        }
        submit(&**node, steps);
        node.metrics.transactions_open.set(coordinator.tasks() as u64);
        node.metrics.standing_prepares.set(node.payments.holder.prepares() as u64);
        node.metrics.standing_payments.add(node.payments.holder.take_committed());
        node.metrics.standing_recoveries.add(coordinator.take_recoveries());
        node.metrics.stuck_groups.set(coordinator.stuck_groups().len() as u64);
        node.metrics.first_stuck_group.set(coordinator.stuck_groups().next().unwrap_or(0));
        timer.into_iter().chain(calls.timer()).min()
    }
}

/// Takes credits for another node's step, and its tag. Returns how to answer it, unless it is refused.
fn admit(
    node: &Node,
    step: &mut Request,
    outbox: Arc<Outbox>,
) -> Option<Box<dyn FnOnce(Reply) + Send>> {
    let (tag, taken) = (std::mem::take(&mut step.tag), node.metrics.step_bytes.clone());
    if taken.get() >= STEP_CREDITS * (1 + u64::from(step.ends_work())) {
        outbox.refuse(tag);
        return None;
    }
    let charge =
        (step.encoded_len() + if step.writes() { STEP_CHARGE } else { READ_CHARGE }) as i64;
    taken.add(charge);
    let is_look = !step.writes()
        && matches!(Step::of(step), Some(Step::Read { .. } | Step::ReadAgain { .. }));
    let allowance = node.coordinator.findings.clone();
    Some(Box::new(move |reply| {
        taken.add(-charge);
        let reply = Reply { tag, ..reply };
        let has_only_read = is_look || matches!(reply.outcome, Some(Outcome::Aborted(_)));
        match has_only_read && reply.encoded_len() > READ_CHARGE {
            true => outbox.push_finding(&reply, &allowance),
            false => outbox.push(&reply),
        }
    }))
}

struct Own<'a> {
    node: &'a Node,
    calls: &'a mut Calls<Asker>,
    routes: &'a Known<'a>,
    now: Moment,
}

impl CoordinatorIo for Own<'_> {
    fn call(&mut self, group: GroupId, step: Request, token: Token, timeout: Duration) {
        let terms = (self.now + timeout, true);
        self.calls.begin(
            (group, step, Asker::TransactionCoordinator(token)),
            terms,
            self.routes,
            self.now,
        );
    }

    fn set_shut(&mut self, group: GroupId, is_shut: bool) {
        self.node.coordinator.set_shut(group, is_shut);
    }

    fn note_doubt(&mut self, group: GroupId, attempt: Attempt) {
        self.node.coordinator.doubts.lock().insert((group, attempt));
    }
}

struct Known<'a>(&'a View);

impl Routes for Known<'_> {
    fn own_node(&self) -> NodeId {
        self.0.node()
    }

    fn holders(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        addressee(group).into_iter().chain(self.0.likely_leaders(group))
    }

    fn relays(&self) -> impl Iterator<Item = NodeId> {
        self.0.present_nodes().map(|(node, _)| node)
    }

    fn is_down(&self, node: NodeId) -> bool {
        self.0.health(node) == Health::Down
    }

    fn is_late(&self, node: NodeId) -> bool {
        self.0.link_to(node) == LinkQuality::Late
    }

    fn observers(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.observers(node)
    }
}
