//! Consumers that follow the feed, stall and reconnect, while history expires behind them.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{CallId, Caller, Consumer, Event, Process, Running},
};
use quillmark_feed::{Answer, Refused, Stream};
use quillmark_ledger::{Expiry, HistoryRpc, Thresholds};
use quillmark_model::{GroupId, NodeId, ReplicaId, World};
use quillmark_placement::Change;
use quillmark_proto::{FollowRequest, follow_request::Start, group_of_hash};
use quillmark_runtime::feed::admit;
use std::collections::BTreeSet;

const RETRY: Micros = 300 * MILLISECOND;

impl Simulation {
    pub(crate) fn start_consumers(&mut self) {
        let count = self.scenario.consumers;
        (0..count)
            .for_each(|place| self.add_consumer(FollowRequest::for_share(place, count), None));
    }

    pub(crate) fn add_consumer(&mut self, request: FollowRequest, only_node: Option<NodeId>) {
        self.consumers.push(Consumer {
            request,
            watermark: 0,
            stream: None,
            busy_until: 0,
            timer: 0,
            only_node,
        });
        self.event_queue.after(0, Event::Consume(self.consumers.len() - 1));
    }

    /// Nothing is promised of a feed across `cluster recover`.
    pub(crate) fn dismiss_consumers(&mut self) {
        self.consumers.clear();
        self.oracle.books.feeds.clear();
    }

    pub(crate) fn disturb_consumers(&mut self) {
        if self.consumers.is_empty() {
            return;
        }
        let number = self.rng.within(0..self.consumers.len() as u64) as usize;
        let earlier = self.oracle.books.some_time(self.rng.duration(1..256));
        let consumer = &mut self.consumers[number];
        match self.rng.within(0..100) {
            0..3 => consumer.stream = None,
            3..5 => consumer.busy_until = self.event_queue.now() + self.rng.within(0..5 * SECOND),
            5..7 => (consumer.stream, consumer.request.start) = (None, Some(Start::After(earlier))),
            _ => {}
        }
        if self.rng.percent(self.scenario.expiries) {
            self.expire_history();
        }
    }

    /// The server first waits for the feed's watermark, since the payers' history is the outbox of their credits.
    pub(crate) fn may_expire_through(&mut self, wanted: u64) -> u64 {
        match self.scenario.trade.as_ref().and_then(|it| it.standing) {
            Some(_) => wanted.min(self.oracle.watermark(self.scenario.groups)),
            None => wanted,
        }
    }

    fn expire_history(&mut self) {
        let [all, plain] =
            [256, 32].map(|ago| self.oracle.books.some_time(self.rng.duration(1..ago)));
        let all = self.may_expire_through(all);
        self.oracle.books.allow_expiry(all, plain);
        if self.rng.percent(30) {
            self.command("commands: expire", Change::ExpireHistory(all).into());
        }
        self.machines
            .iter()
            .flat_map(|it| &it.process)
            .filter(|_| self.rng.percent(30))
            .for_each(|it| it.data.merge());
        for group in 0..self.scenario.groups {
            let node = self.guess_leader(group);
            if self.is_awake(node) && !self.is_ghost(node) {
                let history_rpc = HistoryRpc::Expire(Expiry::through(Thresholds { all, plain }));
                self.run_history_rpc(node, (group, history_rpc, 0), Caller::Expiry(group));
            }
        }
    }

    pub(crate) fn go_on_expiring(&mut self, node: NodeId, group: GroupId, answer: Answer) {
        if let Some(Some(next)) = answer.result() {
            self.run_history_rpc(node, (group, HistoryRpc::Expire(next), 0), Caller::Expiry(group));
        }
    }

    pub(crate) fn ring_consumer(&mut self, number: usize) {
        if self.consumers.get(number).is_some_and(|it| it.timer <= self.event_queue.now()) {
            self.consume(number, None);
        }
    }

    pub(crate) fn receive_answer(&mut self, node: NodeId, call: CallId, answer: Answer) {
        let awaits = |it: &Consumer| {
            it.stream.as_ref().is_some_and(|it| it.node == node && it.calls.contains_key(&call))
        };
        if let Some(number) = self.consumers.iter().position(awaits) {
            self.consume(number, Some((call, answer)));
        }
    }

    fn consume(&mut self, number: usize, answer: Option<(CallId, Answer)>) {
        let (now, old) = (self.event_queue.now(), self.consumers[number].stream.take());
        let is_alive = |it: &Running| {
            self.running(it.node).is_some_and(|process| process.incarnation == it.incarnation)
        };
        let old =
            old.filter(|it| is_alive(it) && self.is_awake(it.node) && !self.is_ghost(it.node));
        let outcome = old.map_or_else(|| self.connect(number), Ok).and_then(|mut running| {
            let timer = self.pump(number, &mut running, answer)?;
            self.consumers[number].stream = Some(running);
            Ok(timer)
        });
        match outcome {
            Ok(_) | Err(Refused::NotReady | Refused::CutOff) => {}
            Err(Refused::Expired(after)) => {
                self.counts.note("feed: consumers that fell behind expiry");
                let kept_after = self.oracle.books.check_expired(after);
                self.consumers[number].request.start = Some(Start::After(kept_after));
            }
            Err(refused) => panic!("a stream was refused: {refused}"),
        }
        let at = outcome.ok().flatten().unwrap_or(Micros::MAX).clamp(now + 1, now + RETRY);
        let timer = &mut self.consumers[number].timer;
        if *timer <= now || at < *timer {
            *timer = at;
            self.event_queue.at(at, Event::Consume(number));
        }
    }

    fn connect(&mut self, number: usize) -> Result<Running, Refused> {
        let node = self.consumers[number].only_node.unwrap_or_else(|| self.any_node());
        if !self.is_awake(node) || self.is_ghost(node) {
            return Err(Refused::NotReady);
        }
        let request = self.consumers[number].request.clone();
        let (cursor, groups) = self.wire(node, |io| admit(io, &request))?;
        trace!(self, "consumer {number} follows at node {node} after {}", cursor.watermark);
        self.counts.note("feed: streams");
        self.consumers[number].watermark = cursor.watermark;
        let stream = Stream::new(groups, cursor.hashes.clone(), (cursor.watermark, u64::MAX));
        let number = self.oracle.books.begin_feed(cursor.hashes.clone(), cursor.watermark);
        Ok(Running {
            node,
            incarnation: self.process(node).incarnation,
            stream,
            cursor,
            calls: <_>::default(),
            number,
        })
    }

    fn pump(
        &mut self,
        number: usize,
        running: &mut Running,
        answer: Option<(CallId, Answer)>,
    ) -> Result<Option<Micros>, Refused> {
        if let Some((call, answer)) = answer
            && let Some(token) = running.calls.remove(&call)
        {
            if let Answer::Report(_) = answer
                && let Some(view) = self.running(token.node).and_then(|it| it.view.as_ref())
            {
                running.stream.hear_of_map(view.map().version());
            }
            running.stream.hear(token, answer, self.clocks(running.node).0)?;
        }
        while self.consumers[number].busy_until <= self.event_queue.now()
            && let Some(batch) = running.stream.next_batch(self.clocks(running.node).0)
        {
            trace!(self, "consumer {number} gets {batch:?}");
            self.counts.add("feed: changes", batch.changes.len() as u64);
            self.counts.add("feed: batches in storms", self.is_raging().into());
            let consumer = &mut self.consumers[number];
            (consumer.watermark, running.cursor.watermark) = (batch.watermark, batch.watermark);
            consumer.request.start = Some(Start::Cursor(running.cursor.encode()));
            self.oracle.books.feeds[running.number].batches.push((batch.changes, batch.watermark));
        }
        self.make_calls(running)
    }

    /// Whether every watermark is past all that was written, and rises though no replica says a word.
    pub(crate) fn feeds_its_consumers(&mut self) -> Result<(), String> {
        if self.consumers.is_empty() {
            return Ok(());
        }
        let processes = || self.nodes().filter_map(|node| self.running(node));
        let time = |it: &Process| it.budget.clock.latest_observed().time;
        // Only `Now` asks a node that holds no group, and it tells the others what it has heard.
        let holds = |it: &Process, group| {
            it.view.as_ref().is_some_and(|view| view.own_replica(group).is_some())
        };
        for empty in
            processes().filter(|it| !(0..self.scenario.groups).any(|group| holds(it, group)))
        {
            processes().for_each(|other| other.budget.clock.observe(time(empty)));
        }
        let latest_among = |nodes: &BTreeSet<NodeId>| {
            nodes.iter().filter_map(|&node| self.running(node)).map(time).max().unwrap_or(0)
        };
        let latest = Vec::from_iter(self.nodes_linked_by_polls().iter().map(latest_among));
        let have_passed = |it: &Simulation| {
            it.consumers.iter().zip(&latest).all(|(it, &latest)| it.watermark > latest)
        };
        let began = self.event_queue.now();
        if !self.run_until(3 * SECOND, have_passed) {
            return Err("a watermark stands still".into());
        }
        (self.last_activity < began).then_some(()).ok_or_else(|| "idle groups are woken".into())
    }

    /// For each consumer, the nodes whose ledger time must reach it. That is all that hold a group or run a
    /// stream, unless two shares have no node in common.
    fn nodes_linked_by_polls(&self) -> Vec<BTreeSet<NodeId>> {
        let nodes_of = |consumer: &Consumer| {
            let Some(Running { node, cursor, .. }) = &consumer.stream else {
                return BTreeSet::from_iter(self.nodes());
            };
            let [first, last] = [cursor.hashes.start(), cursor.hashes.end()]
                .map(|&it| group_of_hash(it, self.scenario.groups));
            let members = (first..=last).flat_map(|group| self.members(group));
            members.map(ReplicaId::node).chain([*node]).collect()
        };
        let shares = Vec::from_iter(self.consumers.iter().map(nodes_of));
        let join = |linked: BTreeSet<_>, other: &BTreeSet<_>| {
            if linked.is_disjoint(other) { linked } else { &linked | other }
        };
        let rounds = || shares.iter().cycle().take(shares.len().pow(2));
        shares.iter().map(|own| rounds().fold(own.clone(), join)).collect()
    }
}
