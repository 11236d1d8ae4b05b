//! One request, from its first copy to the last reply.

use super::{pipeline::Delivery, wire};
use crate::account::{Account, Action};
use crate::history::{Attempt, Call, Micros, Outcome, Record, Refused};
use crate::run::Run;
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_proto::{Request, ledger_client::LedgerClient, unix_micros};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

/// How long a copy goes unanswered before the next is sent alongside it.
const TIMEOUT: Duration = Duration::from_millis(400);
/// How long after the deadline a reply is still awaited.
const GRACE: Micros = 2_000_000;
const MAX_BACKOFF: Duration = Duration::from_millis(400);

/// A request, and how to go about sending it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Plan {
    pub(crate) account: Account,
    pub(crate) action: Action,
    /// From now to the deadline. It may be negative.
    pub(crate) lifetime: Micros,
    /// Whether a write carries a request id. Without one, it is resent only after a refusal.
    pub(crate) identified: bool,
    /// Where the first copy goes, by Pipeline, if not to the leader.
    pub(crate) aim: Option<u32>,
    /// Whether to send a second copy at once.
    pub(crate) twin: bool,
    /// How long after the matter is closed to send one more copy.
    pub(crate) echo: Option<Duration>,
}

impl Plan {
    /// As a sensible client would send it.
    pub(crate) fn plain(account: Account, action: Action, lifetime: Micros) -> Plan {
        Plan { account, action, lifetime, identified: true, aim: None, twin: false, echo: None }
    }

    fn repeatable(&self) -> bool {
        self.identified || !self.action.writes()
    }
}

/// Sends copies until one is answered or the deadline passes, and records them all.
pub(crate) async fn converse(run: &Run, plan: Plan) -> Record {
    let (number, Plan { account, action, .. }) = (run.next_number(), plan);
    let id = [run.names.run.to_be_bytes(), number.to_be_bytes()].concat();
    let request = Request {
        tag: 0,
        account: run.names.of(account),
        ops: wire::operations(number, action),
        deadline_unix_micros: unix_micros().saturating_add_signed(plan.lifetime),
        request_id: if plan.identified && action.writes() { id.into() } else { Default::default() },
        ..<_>::default()
    };
    // Read after the wall clock, so that the recorded deadline is never earlier than the real one.
    let deadline = run.now() + plan.lifetime;
    let conversation = Conversation { run, plan, request, deadline };
    let attempts = conversation.hold(SmallRng::seed_from_u64(run.seed ^ number)).await;
    let record = Record { number, account, action, deadline, attempts };
    run.record(&record);
    record
}

struct Conversation<'run> {
    run: &'run Run,
    plan: Plan,
    request: Request,
    deadline: Micros,
}

impl Conversation<'_> {
    async fn hold(&self, mut random: SmallRng) -> Vec<Attempt> {
        let (mut attempts, mut flying) = (Vec::<Attempt>::new(), FuturesUnordered::new());
        let mut backoff = Duration::from_millis(1);
        flying.push(self.attempt(self.first_route(&mut random)));
        if self.plan.twin && self.plan.repeatable() {
            flying.push(self.attempt(self.later_route(None, &mut random)));
        }
        loop {
            let ended = tokio::time::timeout(TIMEOUT, flying.next()).await.ok().flatten();
            let answered = ended.as_ref().is_some_and(|attempt| attempt.answer().is_some());
            let refused = ended.as_ref().is_some_and(Attempt::refused);
            let route = self.later_route(ended.as_ref(), &mut random);
            attempts.extend(ended);
            if answered || !(refused || self.plan.repeatable()) {
                break;
            }
            if flying.is_empty() {
                tokio::time::sleep(backoff).await;
                backoff = MAX_BACKOFF.min(backoff * 3);
            }
            if self.run.now() >= self.deadline {
                break;
            }
            if flying.is_empty() || !refused {
                flying.push(self.attempt(route));
            }
        }
        attempts.extend(flying.collect::<Vec<_>>().await);
        if let Some(delay) = self.plan.echo.filter(|_| self.plan.repeatable()) {
            tokio::time::sleep(delay).await;
            attempts.push(self.attempt((self.leader(), Call::Pipeline)).await);
        }
        attempts
    }

    fn leader(&self) -> u32 {
        self.run.routing.leader(self.plan.account.group)
    }

    fn first_route(&self, random: &mut SmallRng) -> (u32, Call) {
        match self.plan.aim {
            Some(node) => (node, Call::Pipeline),
            None if random.random_ratio(1, 10) => {
                (self.run.routing.any_node(random), Call::Execute)
            }
            None => (self.leader(), Call::Pipeline),
        }
    }

    fn later_route(&self, previous: Option<&Attempt>, random: &mut SmallRng) -> (u32, Call) {
        let routing = &self.run.routing;
        match previous.map(|attempt| &attempt.outcome) {
            Some(&Outcome::Refused(Refused::NotLeader(hint @ 1..))) => (hint, Call::Pipeline),
            Some(Outcome::Refused(Refused::Busy)) => (self.leader(), Call::Pipeline),
            _ if random.random_ratio(1, 10) => (routing.any_node(random), Call::Execute),
            _ => (routing.any_holder(self.plan.account.group, random), Call::Pipeline),
        }
    }

    async fn attempt(&self, (node, call): (u32, Call)) -> Attempt {
        let sent = self.run.now();
        let limit = Duration::from_micros(((self.deadline - sent).max(0) + GRACE) as u64);
        let outcome = tokio::time::timeout(limit, self.exchange(node, call)).await;
        let outcome = outcome.unwrap_or(Outcome::Unknown);
        if call == Call::Pipeline && matches!(outcome, Outcome::Answered(_)) {
            self.run.routing.answered_by(self.plan.account.group, node);
        }
        Attempt { node, call, sent, ended: self.run.now(), outcome }
    }

    async fn exchange(&self, node: u32, call: Call) -> Outcome {
        let Some(node) = self.run.nodes.get(node) else { return Outcome::Refused(Refused::Unsent) };
        let request = self.request.clone();
        let reply = match call {
            Call::Pipeline => match node.pipeline.send(request).await {
                Delivery::Replied(reply) => reply,
                Delivery::Unsent => return Outcome::Refused(Refused::Unsent),
                Delivery::Lost => return Outcome::Unknown,
            },
            Call::Execute => {
                let mut client = LedgerClient::new(node.channel.clone());
                match Box::pin(client.execute(request)).await {
                    Ok(response) => response.into_inner(),
                    Err(status) => return wire::status_outcome(&status),
                }
            }
        };
        wire::outcome(self.plan.action, self.request.ops.len(), reply)
    }
}
