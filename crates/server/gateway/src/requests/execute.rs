//! `Ledger.Execute`: tries here, then follows hints to the leader.

use crate::{
    Backend,
    calls::header,
    connection::{backlog::Waited, caller::Caller},
    node_calls::Relays,
    peers::{FORWARDED_HEADER, Onward},
    replies::{queue::SMALL_REPLY_BYTES, ticket::Destination},
    requests::{
        deadline::CallDeadline,
        forwarding_queue::Search,
        ingress::{self, expired, invalid},
        outline::Outline,
        redirect_policy::{RedirectPolicy, Step, unknown},
        service::LedgerService,
    },
    shared::reserved_part::ReservedPart,
};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{
    RELAY_HEADER, Refusal, Reply, Request, group_of, refusal::Reason, reply::Outcome,
};
use std::{
    collections::BTreeSet,
    iter, slice,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};
use tokio::{
    sync::oneshot,
    task::yield_now,
    time::{sleep, timeout},
};
use tonic::Status;

/// An attempt may run this far past the deadline, so that its own, more exact answer can arrive.
const GRACE: Duration = Duration::from_millis(100);
/// A failover takes no longer. After this, the leader may be one that only other nodes can reach.
const RELAY_AFTER: Duration = Duration::from_millis(500);
/// More than a group has members, even while it moves.
const MAX_RELAY_ATTEMPTS: usize = 8;

pub(crate) async fn run<B: Backend>(
    ledger: &LedgerService<B>,
    call: tonic::Request<Bytes>,
) -> Result<Reply, Status> {
    let claim: &Arc<ReservedPart> = call.extensions().get().expect("every call is counted");
    let caller = Caller::of(&call);
    let forwarded = header(call.metadata().as_ref(), FORWARDED_HEADER).is_some();
    let is_relay = header(call.metadata().as_ref(), RELAY_HEADER).is_some();
    let relays = Relays::read(call.metadata()).map_err(|why| ledger.shared.refuse(invalid(why)))?;
    let further = is_relay.then(|| relays.unwrap_or_default());
    let deadline = CallDeadline::of(&call);
    let outline =
        Outline::of(call.get_ref()).map_err(|(_, why)| ledger.shared.refuse(invalid(why)))?;
    // Without a timeout, the default runs from the arrival too.
    let deadline = deadline.or_default(caller.arrived_unix_micros);
    let (began, now) = (Instant::now(), ingress::Now::of(&*ledger.backend));
    let request = ingress::check(&outline, caller, deadline, now, ledger.allows_writes_without_id)
        .map_err(|why| ledger.shared.refuse(why))?;

    let allowed = Duration::from_micros(request.deadline_unix_micros - now.unix_micros);
    if call.extensions().get::<Waited>().is_some_and(|waited| waited.is_too_long(allowed)) {
        let message = "this connection's calls come faster than the node can take them".into();
        return Err(ledger.shared.refuse(Refusal { message, ..Refusal::busy(100_000) }));
    }
    // A forwarder's is not, since that node may be cut off from the clocks that would correct its own.
    let is_exact = outline.deadline_unix_micros != 0;
    if outline.writes
        && !is_exact
        && timeout(allowed, caller.cancellation_check.take()).await.is_err()
    {
        return Err(ledger.shared.refuse(expired()));
    }
    // The server drops a call that has been cancelled, but looks only while the call is waiting.
    yield_now().await;

    let call = Call { ledger, caller, outline, request, deadline: began + allowed };
    match if forwarded { call.try_here().await } else { call.find_leader(further).await } {
        // The forwarding node does the redirecting, so it needs the refusal whole, hint and all.
        Reply { outcome: Some(Outcome::Refusal(refusal)), .. } if !forwarded && !is_relay => {
            Err(ledger.shared.refuse(refusal))
        }
        Reply { outcome: Some(Outcome::Refusal(mut refusal)), tag, version, time } => {
            refusal.indirect =
                !caller.cancellation_check.is_direct() && !refusal.holds_for_every_copy();
            Ok(Reply { tag, version, time, ..refusal.into() })
        }
        // Only a read can truthfully be refused after it has run.
        reply if !call.outline.writes && !fits(&reply, claim) => Err(ledger.shared.out_of_memory()),
        reply => Ok(reply),
    }
}

/// It is counted for good as it is encoded.
fn fits(reply: &Reply, claim: &ReservedPart) -> bool {
    let bytes = reply.encoded_len();
    bytes <= SMALL_REPLY_BYTES || claim.another().try_grow(bytes)
}

struct Call<'a, B> {
    ledger: &'a LedgerService<B>,
    caller: &'a Caller,
    outline: Outline<'a>,
    request: Request,
    deadline: Instant,
}

impl<B: Backend> Call<'_, B> {
    /// If this node is a relay, `further` has those that come after it.
    async fn find_leader(&self, further: Option<Relays>) -> Reply {
        let began = Instant::now();
        // It needs no room among the searches, so calls stuck on other groups cannot keep it from a leader that is right here.
        let reply = self.try_here().await;
        match reply.refusal() {
            None => reply,
            // Its state takes kilobytes, which every call would otherwise allocate and copy.
            Some(_) => Box::pin(self.search(reply, began, further)).await,
        }
    }

    /// Goes on from this node's `reply`, to an attempt that `began` then.
    async fn search(&self, reply: Reply, began: Instant, further: Option<Relays>) -> Reply {
        let (charge, placed) = (self.outline.weight().charge, || (self.group(), self.holders()));
        let Some(place) = self.ledger.forwarding_queue.enter(self.caller.owner(), charge, placed)
        else {
            return cut_short(reply);
        };
        if let Some(further) = further {
            return self.relay(reply, began, further).await;
        }
        let policy = match place.search {
            Search::UntilDeadline => RedirectPolicy::new(&self.request),
            Search::Brief => RedirectPolicy::brief(&self.request),
        };
        let reply = self.persist(reply, began, policy).await;
        if place.search == Search::Brief { cut_short(reply) } else { reply }
    }

    /// Asks no node twice, and stops at the first that may have run the request.
    async fn relay(&self, mut reply: Reply, began: Instant, further: Relays) -> Reply {
        // Its sender tries again, but cannot say how long earlier copies went unanswered.
        let time_limit = RedirectPolicy::new(&self.request).time_limit();
        let time_limit = time_limit.map(|least| least.max((self.deadline - began) / 2));
        let mut tried = vec![0];
        while let Some(refusal) = reply.refusal() {
            if refusal.reason() == Reason::OutcomeUnknown {
                return Refusal::unanswered(self.outline.writes, &refusal.message).into();
            }
            let may_go_on = refusal.reason() == Reason::NotLeader
                && tried.len() <= MAX_RELAY_ATTEMPTS
                && !self.time_left().is_zero();
            let (nodes, onward) = match further.split_first() {
                Some((next, rest)) => (vec![next], Onward::Through(rest)),
                None => {
                    (iter::once(refusal.leader).chain(self.guesses()).collect(), Onward::Nowhere)
                }
            };
            let Some(node) = nodes.into_iter().find(|node| may_go_on && !tried.contains(node))
            else {
                break;
            };
            tried.push(node);
            reply = match self.ledger.backend.client_address(node) {
                Some(address) => self.try_at(node, address, time_limit, onward).await,
                None => Refusal::not_leader(0).into(),
            };
        }
        reply
    }

    /// Goes on until there is an answer, or the policy allows no further attempt.
    async fn persist(
        &self,
        mut reply: Reply,
        began: Instant,
        mut redirect_policy: RedirectPolicy,
    ) -> Reply {
        let relay_at = began + RELAY_AFTER;
        let (mut last, mut guesses, mut relays, mut is_relayed) = (0, 0, 0, false);
        let quota =
            LazyLock::new(|| self.ledger.forwarding_queue.queue(self.group(), self.holders()));
        let (mut turn, mut gone_round) = (None, BTreeSet::new());
        loop {
            let (node, after) = match redirect_policy.next(reply, self.time_left()) {
                Step::Answer(reply) => return reply,
                Step::Try { node, after } => (node, after),
            };
            if !after.is_zero() {
                sleep(after).await;
            }
            // A turn lasts through the pause that follows it, which bounds the rate of attempts too.
            drop(turn.take());
            if let Some(time) = redirect_policy.time_to_queue(self.time_left()) {
                turn = timeout(time, quota.turn()).await.ok();
                if turn.is_none() {
                    reply = Refusal::not_leader(node).into();
                    continue;
                }
            }
            // Every other attempt that has no hint to go by.
            is_relayed = node == 0 && !is_relayed && Instant::now() >= relay_at;
            let (node, onward) = match node {
                _ if is_relayed => (
                    next_of(&self.holders(), last, &mut relays),
                    Onward::Through(Relays::default()),
                ),
                0 => (next_of(&self.guesses(), last, &mut guesses), Onward::Nowhere),
                hinted => (hinted, Onward::Nowhere),
            };
            let way_round = self.way_round(node, &mut gone_round);
            let (node, onward) = way_round
                .map_or((node, onward), |(relay, further)| (relay, Onward::Through(further)));
            last = node;
            let address = if node == 0 { None } else { self.ledger.backend.client_address(node) };
            let (began, time_limit) = (Instant::now(), redirect_policy.time_limit());
            reply = match address {
                Some(address) => self.try_at(node, address, time_limit, onward).await,
                None => self.try_here().await,
            };
            redirect_policy.took(began.elapsed());
        }
    }

    /// Who is to relay at once, if earlier calls have found `node` out of reach. This one may not live
    /// to find that out for itself.
    ///
    /// That relay may be cut off from `node` too. So every other attempt follows a route that probes have found.
    fn way_round(&self, node: u32, gone_round: &mut BTreeSet<u32>) -> Option<(u32, Relays)> {
        let LedgerService { peers, calls, backend, .. } = self.ledger;
        if !peers.is_out_of_reach(node) {
            return None;
        }
        let follows_route = !gone_round.insert(node) && gone_round.remove(&node);
        let routed = follows_route.then(|| calls.last_relays_to(node)?.split_first()).flatten();
        let in_turn = || Some((peers.next_relay(self.holders(), &**backend)?, Relays::default()));
        let way = routed.or_else(in_turn)?;
        peers.complain_of(node, backend);
        Some(way)
    }

    fn group(&self) -> u64 {
        group_of(self.outline.account, self.ledger.backend.groups())
    }

    fn holders(&self) -> Vec<u32> {
        self.ledger.backend.holders_elsewhere(self.group())
    }

    /// Where to go without a hint. A node that holds the group knows best itself. Any other has only
    /// its map to go by, so each holder gets its turn.
    fn guesses(&self) -> Vec<u32> {
        if self.ledger.backend.holds(self.group()) { Vec::new() } else { self.holders() }
    }

    async fn try_here(&self) -> Reply {
        let grant = match self
            .ledger
            .admit(self.caller, slice::from_ref(&self.outline), Instant::now())
            .remove(0)
        {
            Ok(grant) => grant,
            Err(refused) => return Refusal::busy(refused.limit.retry_after_micros()).into(),
        };
        let (sender, answer) = oneshot::channel();
        let mut sender = Some(sender);
        let destination = || {
            Destination::Call(
                self.ledger.shared.clone(),
                sender.take().expect("a call has one request"),
            )
        };
        self.ledger.submit([(grant, self.request.clone())], Instant::now(), destination);
        match timeout(self.time_left() + GRACE, answer).await {
            Ok(Ok(mut answer)) => {
                let (telemetry, now) = (&self.ledger.shared.telemetry, Instant::now());
                answer.depart(1, telemetry, now);
                answer.note_if_slow(&telemetry.recorder, now);
                answer.reply
            }
            _ => Refusal::unanswered(self.outline.writes, "the node did not answer in time").into(),
        }
    }

    async fn try_at(
        &self,
        node: u32,
        address: String,
        time_limit: Option<Duration>,
        onward: Onward,
    ) -> Reply {
        let LedgerService { peers, backend, .. } = self.ledger;
        let Some(peer) = peers.reach_or_complain((node, address), self.time_left(), backend).await
        else {
            return Refusal::not_leader(0).into();
        };
        let time = self.time_left() + GRACE;
        let deadline = (self.request.deadline_unix_micros, time);
        let time = time_limit.map_or(time, |time_limit| time.min(time_limit));
        self.ledger.shared.counters.forwarded.add(1);
        let deadline_unix_micros = self.outline.deadline_unix_micros;
        let as_it_came = Request { deadline_unix_micros, ..self.request.clone() };
        let reply = timeout(time, peer.forward(as_it_came, deadline, onward)).await;
        reply.unwrap_or_else(|_| unknown("the leader did not answer in time"))
    }

    fn time_left(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }
}

/// The answer of a call that had no room to look further. Only one that has not run becomes busy.
fn cut_short(reply: Reply) -> Reply {
    let elsewhere = reply.refusal().is_some_and(|why| why.reason() == Reason::NotLeader);
    if elsewhere { Refusal::busy(10_000).into() } else { reply }
}

/// The one of `nodes` whose turn it is, passing over `last`, which was no help. 0 is this node.
fn next_of(nodes: &[u32], last: u32, turns: &mut usize) -> u32 {
    let in_turn = nodes.iter().cycle().skip(*turns).take(nodes.len());
    in_turn.inspect(|_| *turns += 1).find(|&&node| node != last).copied().unwrap_or(0)
}
