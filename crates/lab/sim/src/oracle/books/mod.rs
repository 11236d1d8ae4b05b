//! The four rules of ledger time, as `quillmark.proto` states them, and that money is conserved.
//!
//! They judge what clients sent and were told. The logs only say whether, and when, a write ran that nobody
//! was told of. It shares no code with the ledger.

mod accounts;
mod backups;
mod credits;
mod feeds;
mod legs;
mod order;
mod replay;
mod rules;
mod statements;

pub(crate) use backups::{Audited, Record};

use super::{Oracle, reference};
use crate::Counts;
use bytes::Bytes;
use quillmark_ledger::{Answer, Attempt, Head, LATE_LEGS, Payment, Reconcile, Step};
use quillmark_model::{GroupId, section::TRANSACTIONS};
use quillmark_proto::{
    Leg, Op, Reply, Request, group_of, limits, op::Kind, refusal::Reason, reply::Outcome,
};
use replay::Replay;
use std::collections::{BTreeMap, BTreeSet};

/// Every key that is used, ascending.
pub(crate) const KEYS: [&str; 5] = ["balance", "count", "held", "hold", "note"];
/// Those that sum to zero over all accounts.
pub(crate) const MONEY: [&str; 2] = ["balance", "held"];

/// Each vote that a group has given, after the number of its request and each of its accounts there.
type Votes = BTreeSet<(usize, Bytes, u64)>;

#[derive(Default)]
pub(crate) struct Books {
    orders: Vec<Order>,
    backups: Vec<backups::Backup>,
    /// Counts what clients do and hear.
    instant: u64,
    /// Each time that a client has been told.
    times: Vec<u64>,
    pub(crate) feeds: Vec<feeds::Feed>,
    /// How far any changes may have expired, and how far plain ones may.
    expired: (u64, u64),
    /// Whether `cluster recover` has lost committed entries, after which the rules do not hold.
    pub(super) is_void: bool,
    /// The data groups that have no copy left, once `cluster recover` has said that there are any.
    lost_groups: Vec<GroupId>,
    /// The attempts of which an operator has undone an intent.
    pub(crate) undone: BTreeSet<Attempt>,
}

/// A request, with all its copies.
struct Order {
    request: Request,
    /// Those of its `Transact`, or else the one that it is.
    legs: Vec<Leg>,
    first_sent: Option<u64>,
    /// How many copies may have had an effect.
    unrefused: usize,
    /// When it was first answered, and how.
    answer: Option<(u64, Reply)>,
}

impl Order {
    fn kind(&self) -> &Kind {
        self.request.ops[0].kind.as_ref().expect("it is valid")
    }

    fn is_transact(&self) -> bool {
        matches!(self.kind(), Kind::Transact(_))
    }

    fn outcome(&self) -> Option<(&Outcome, u64)> {
        self.answer.as_ref().and_then(|(_, reply)| Some((reply.outcome.as_ref()?, reply.time)))
    }
}

impl Books {
    pub(crate) fn begin(&mut self, leg: Leg, deadline: u64) -> usize {
        let legs = match &leg.ops[0].kind {
            Some(Kind::Transact(transact)) => transact.legs.clone(),
            _ => vec![leg.clone()],
        };
        let request_id = if leg.writes() { id_of(self.orders.len()) } else { Bytes::new() };
        let Leg { account, ops, .. } = leg;
        let mut request =
            Request { account, ops, request_id, deadline_unix_micros: deadline, ..<_>::default() };
        limits::check(&request, deadline).expect("clients here send only valid requests");
        request.set_caller(["", "till", "ann (admin)"][self.orders.len() % 3].into());
        self.orders.push(Order { request, legs, first_sent: None, unrefused: 0, answer: None });
        self.orders.len() - 1
    }

    pub(crate) fn request(&self, number: usize) -> &Request {
        &self.orders[number].request
    }

    pub(crate) fn reply(&self, number: usize) -> Option<&Reply> {
        self.orders[number].answer.as_ref().map(|(_, reply)| reply)
    }

    /// The time that clients were told this many answers ago, or 0.
    pub(crate) fn some_time(&self, ago: u64) -> u64 {
        self.times.iter().rev().nth(ago as usize - 1).copied().unwrap_or(0)
    }

    /// The account and the id of the hold that was asked for before the last so many.
    pub(crate) fn some_hold(&self, ago: usize) -> Option<(Bytes, Bytes)> {
        let mut holds = self.orders.iter().rev().filter_map(|it| match &it.legs[0].ops[0].kind {
            Some(Kind::Hold(hold)) => Some((it.legs[0].account.clone(), hold.id.clone())),
            _ => None,
        });
        holds.nth(ago)
    }

    /// One more copy reaches a node.
    pub(crate) fn send(&mut self, number: usize) -> Request {
        self.instant += 1;
        let order = &mut self.orders[number];
        order.first_sent.get_or_insert(self.instant);
        order.unrefused += 1;
        order.request.clone()
    }

    pub(crate) fn answered(&mut self, number: usize, reply: Reply) {
        self.instant += 1;
        if let (Some(Reason::TooOld), Kind::Statement(asked)) =
            (reply.refusal().map(|it| it.reason()), self.orders[number].kind())
        {
            self.check_expired(if asked.after == 0 { asked.through } else { asked.after });
        }
        let order = &mut self.orders[number];
        if let Some(refusal) = reply.refusal() {
            assert!(reply.time == 0, "a refusal of request {number} has a time");
            return order.unrefused -= usize::from(refusal.reason() != Reason::OutcomeUnknown);
        }
        assert!(
            limits::check_time(reply.time).is_ok(),
            "request {number} was told {}, which is no time in nanoseconds",
            reply.time
        );
        self.times.push(reply.time);
        let (_, first) = order.answer.get_or_insert((self.instant, reply.clone()));
        assert!(
            *first == reply || self.is_void,
            "request {number} has two outcomes: {first:?} and {reply:?}"
        );
    }

    /// A write may be later only if its time `is_lost` to the group of one of its accounts.
    pub(crate) fn check_cut(&self, time: u64, is_lost: impl Fn(&[u8], u64) -> bool) {
        let is_missed = |it: &Order| match it.outcome() {
            Some((Outcome::Done(_), at)) if it.request.writes() && at > time => {
                !it.legs.iter().any(|leg| is_lost(&leg.account, at))
            }
            _ => false,
        };
        assert!(
            !self.orders.iter().any(is_missed) || self.is_void,
            "the time for a cut is before a write that was answered"
        );
    }

    /// The time of each write that ran, by its number, given each request in the logs and its reply there.
    fn writes<'a>(
        &self,
        logs: impl Iterator<Item = &'a (Request, Reply)>,
        counts: &mut Counts,
    ) -> BTreeMap<usize, u64> {
        let is_done = |reply: &Reply| matches!(reply.outcome, Some(Outcome::Done(_)));
        let logged = logs.filter_map(|(request, reply)| {
            let (step, answer) = (Step::of(request), Answer::of(reply));
            counts.note(describe(step.as_ref(), answer.as_ref(), reply));
            match (step, answer) {
                (None, _) if is_done(reply) => Some((number_of(&request.request_id)?, reply.time)),
                (Some(Step::Run(work)), _) if is_done(reply) => {
                    Some((number_of(&work.attempt.id)?, reply.time))
                }
                (Some(Step::Pay(it)), None) if is_done(reply) => {
                    Some((number_of(&it.work.attempt.id)?, reply.time))
                }
                (Some(Step::Conclude(it, ..)), Some(Answer::Committed(votes))) => {
                    number_of(&it.work.attempt.id).zip(votes.into_iter().max())
                }
                (Some(Step::Decide(attempt, _)), Some(Answer::Committed(votes))) => {
                    number_of(&attempt.id).zip(votes.into_iter().max())
                }
                _ => None,
            }
        });
        let told = self.orders.iter().enumerate().filter_map(|(number, order)| {
            let (_, reply) = order.answer.as_ref()?;
            (order.request.writes() && is_done(reply)).then_some((number, reply.time))
        });
        let mut writes = BTreeMap::new();
        for (number, time) in logged.chain(told) {
            assert!(
                self.orders[number].unrefused > 0,
                "request {number} ran, though every copy was refused"
            );
            assert!(
                *writes.entry(number).or_insert(time) == time,
                "request {number} ran twice, or at another time than was told"
            );
        }
        writes
    }
}

impl Oracle {
    /// Checks all that clients have been told so far, and each of `accounts` whose group has nothing unfinished.
    pub(crate) fn check_books(&mut self, accounts: &[Bytes], groups: u64) -> Counts {
        let mut counts = Counts::default();
        if self.books.is_void || self.maps.latest().is_none() {
            return counts;
        }
        let unfinished: Vec<_> = (0..groups).map(|group| self.has_unfinished(group)).collect();
        let logs = self.copies.references.range(..groups).flat_map(|(_, it)| &it.replies);
        let (orders, writes) = (&self.books.orders, self.books.writes(logs.clone(), &mut counts));
        let replay = Replay::of(orders, &writes, &votes_in(logs), self.books.expired);
        replay.check_reads(&mut counts);
        self.books.backups.iter().for_each(|it| it.check(&replay, accounts, &mut counts));
        order::check(orders, &writes);
        let mut money = Some(0);
        for account in accounts {
            self.books.feeds.iter().for_each(|feed| replay.check_feed(feed, account));
            let group = group_of(account, groups);
            if unfinished[group as usize] {
                money = None;
                continue;
            }
            let ask = |op: Op| {
                let request = Request { account: account.clone(), ops: vec![op], ..<_>::default() };
                reference::read(group, &self.copies.references[&group].data, &request)
            };
            let held = replay.check_account(account, ask);
            money = money.map(|sum| sum + held);
        }
        assert!(money.is_none_or(|sum| sum == 0), "money is not conserved: it sums to {money:?}");
        counts.add("payments: books balanced", money.is_some().into());
        counts
    }

    /// A time through which the committed logs of so many `groups` are all final.
    pub(crate) fn watermark(&mut self, groups: u64) -> u64 {
        if self.maps.latest().is_none() {
            return 0;
        }
        let final_through = |group| {
            self.follow_log(group);
            Head::of(&self.copies.references[&group].applied).map_or(0, |it| it.final_through)
        };
        (0..groups).map(final_through).min().unwrap_or(0)
    }

    /// Whether the committed log of `group` leaves any record of a transaction.
    pub(crate) fn has_unfinished(&mut self, group: GroupId) -> bool {
        self.follow_log(group);
        let reference = &self.copies.references[&group];
        reference
            .data
            .contents(group, reference.applied.copy)
            .keys()
            .any(|key| key[0] == TRANSACTIONS && !key.starts_with(&LATE_LEGS))
    }
}

fn votes_in<'a>(logs: impl Iterator<Item = &'a (Request, Reply)>) -> Votes {
    let mut votes = Votes::new();
    for (request, reply) in logs {
        let (work, vote) = match (Answer::of(reply), Step::of(request)) {
            (Some(Answer::Vote(vote)), Some(Step::Prepare(it, _))) => (it.work, vote),
            (Some(Answer::Committed(all)), Some(Step::Conclude(it, ..))) => (it.work, all[0]),
            _ => continue,
        };
        let Some(number) = number_of(&work.attempt.id) else { continue };
        votes.extend(work.legs().map(|(_, leg)| (number, leg.account.clone(), vote)));
    }
    votes
}

/// Ids sort in no useful order, and none is a deposit's.
fn id_of(number: usize) -> Bytes {
    [(number as u64).reverse_bits().to_be_bytes(), *b"payments"].concat().into()
}

fn number_of(id: &[u8]) -> Option<usize> {
    Some(u64::from_be_bytes(id.strip_suffix(b"payments")?.try_into().ok()?).reverse_bits() as usize)
}

fn describe(step: Option<&Step>, answer: Option<&Answer>, reply: &Reply) -> &'static str {
    match (step, answer) {
        _ if reply.refusal().is_some_and(|it| it.is_outranked()) => "steps: outranked",
        _ if reply.is_held() => "steps: held",
        (Some(Step::Pay(it)), _) if it.conclusion.is_some() => {
            match Payment::has_committed(reply) {
                true => "standing: payments with intents",
                false => "standing: payments with intents that had no effect",
            }
        }
        (Some(Step::Pay(_)), Some(_)) => "standing: payments after the expiry",
        (Some(Step::Pay(it)), _) if Payment::has_committed(reply) => {
            let has_rules = !it.work.transact.legs[0].currency.is_empty();
            if has_rules { "standing: payments with rules" } else { "standing: payments" }
        }
        (Some(Step::Pay(_)), _) => "standing: payments resent or aborted",
        (Some(Step::Open(..)), Some(Answer::Standing(..))) => "standing: prepares",
        (Some(Step::Open(..)), _) => "standing: prepares refused",
        (Some(Step::Deposit(_)), _) => "standing: deposits",
        (Some(Step::Seal(_)), Some(Answer::Sealed(terms, _))) if terms.is_inherited => {
            "standing: recoveries after a revival"
        }
        (Some(Step::Seal(_)), Some(Answer::Sealed(..))) => "standing: recoveries",
        (Some(Step::Reconcile(Reconcile::Begin { .. })), _) => "standing: reconciliations",
        (Some(Step::Run(_)), _) => "steps: whole in one group",
        (Some(Step::Prepare(it, _)), _) if it.work.legs().count() > 1 => {
            "steps: prepares of several legs"
        }
        (Some(Step::Prepare(..)), Some(Answer::Absent)) => "steps: prepares barred",
        (Some(Step::Conclude(..)), Some(Answer::Absent)) => "steps: conclusions barred",
        (Some(Step::Conclude(..)), Some(_)) => "steps: conclusions",
        (Some(Step::QueryStatus(_)), Some(Answer::Vote(_))) => {
            "steps: inquiries that found an intent"
        }
        (Some(Step::QueryStatus(_)), Some(Answer::Absent)) => "steps: inquiries that found nothing",
        (Some(Step::QueryStatus(_)), _) => "steps: inquiries that found a decision",
        (Some(Step::Decide(..)), Some(Answer::Committed(_))) => "steps: commits",
        (Some(Step::Decide(..)), Some(Answer::Ended)) => "steps: aborts",
        _ => "steps: others, and plain writes",
    }
}
