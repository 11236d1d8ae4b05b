//! Begins and ends payments under a node's standing prepares.
//!
//! Whichever thread has a request or its reply does that itself, under one lock. All else is [upkeep](super::upkeep).

use super::{
    Paying, Policy, Process, Unbegun,
    announcer::Announcer,
    busy_accounts::BusyAccounts,
    held_prepare::{HeldPrepare, Phase},
    intake::Candidate,
    pacing::Pacing,
    upkeep::Upkeep,
};
use crate::Token;
use bytes::Bytes;
use quillmark_ledger::{Answer, Credit, Payee, PayerGroups, Payment, PrepareId, Work};
use quillmark_model::{Announcement, GroupId, Moment, NodeId};
use quillmark_proto::{Reply, Request, group_of, refusal::Reason};
use quillmark_time::LedgerClock;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::{
    hash::BuildHasher,
    sync::{Mutex, MutexGuard},
};

/// The most that a node holds. Each costs up to a hundred entries a second.
pub(super) const MOST_PREPARES: usize = 256;

/// One node's standing prepares. `T` is whatever it takes to answer a client.
pub struct Holder<T>(Mutex<State<T>>);

/// What a holder needs to know of its node, for the length of one call.
#[allow(missing_docs)]
pub struct Context<'a> {
    pub now: Moment,
    pub unix_micros: u64,
    pub process: Process,
    /// How many the cluster has.
    pub groups: u64,
    pub clock: &'a LedgerClock,
    /// Returns a new ledger time.
    pub next_time: &'a dyn Fn() -> u64,
    /// The first process after this node, going round, that is fit to be a neighbour.
    pub neighbour_after: &'a dyn Fn(NodeId) -> Option<Process>,
}

/// What a holder asks for.
pub struct Output<T> {
    /// Submit [their steps](Paying::with_step), and give each reply to [`Holder::end`].
    pub proposals: Vec<Paying<T>>,
    /// Give these to the coordinator, as any other transactions.
    pub declined: Vec<Unbegun<T>>,
    /// Answer these clients, or coordinators.
    pub replies: Vec<(T, Reply)>,
    /// Send this to a node's [`Neighbour`](super::Neighbour), and give its answer to [`Holder::hear_neighbour`].
    pub announcement: Option<(NodeId, Announcement)>,
    /// Each is like an [`Action::Call`](crate::Action::Call). Only [`Holder::tend`] makes any, and takes their replies.
    pub calls: Vec<(GroupId, Request, Token)>,
    /// The replies to [`Holder::ask`].
    pub answers: Vec<(u64, Reply)>,
    /// Whether [`Holder::tend`] is due now.
    pub needs_upkeep: bool,
}

pub(super) struct State<T> {
    pub(super) policy: Policy,
    /// Its ids are made of this, and of how many it has asked for.
    name: u64,
    asked: u64,
    /// How many payments have committed, since that was last taken.
    committed: u64,
    pub(super) prepares: FxHashMap<PrepareId, HeldPrepare>,
    /// Each account's that is not ending.
    pub(super) current: FxHashMap<Bytes, PrepareId>,
    pub(super) busy: BusyAccounts,
    /// The groups in which this node has had payments to busy accounts.
    pub(super) payers: PayerGroups,
    /// The payments that wait for a prepare.
    pub(super) waiting: Vec<Candidate<T>>,
    pub(super) pacing: Pacing<T>,
    pub(super) announcer: Announcer<T>,
    /// The payments that have been begun and announced, and wait for a pause to end.
    pub(super) kept: Vec<Paying<T>>,
    pub(super) upkeep: Upkeep,
}

impl<T> Default for Output<T> {
    fn default() -> Self {
        let (proposals, declined, replies, announcement, calls) = Default::default();
        let (answers, needs_upkeep) = Default::default();
        Output { proposals, declined, replies, announcement, calls, answers, needs_upkeep }
    }
}

impl<T> Holder<T> {
    /// `name` must differ from that of every other process, so draw it at random.
    pub fn new(name: u64, policy: Policy) -> Holder<T> {
        let (prepares, current, busy, payers, waiting, announcer, upkeep) = Default::default();
        let (asked, committed) = (0, 0);
        let state = State {
            policy,
            name,
            asked,
            committed,
            prepares,
            current,
            busy,
            payers,
            waiting,
            announcer,
            kept: Vec::new(),
            pacing: Pacing::default(),
            upkeep,
        };
        Holder(Mutex::new(state))
    }

    /// Takes a neighbour's answer to the announcement with this `serial` number.
    pub fn hear_neighbour(
        &self,
        from: Process,
        serial: u64,
        time: u64,
        clock: &LedgerClock,
    ) -> Output<T> {
        clock.observe(time);
        let (mut output, mut state) = (Output::default(), self.lock());
        let announced = state.announcer.hear(from, serial);
        state.propose(announced, &mut output);
        output
    }

    /// Takes what their payers' groups have made of some payments.
    pub fn end(&self, ended: Vec<(Box<Paying<T>>, Reply)>, clock: &LedgerClock) -> Output<T> {
        let (mut output, mut state) = (Output::default(), self.lock());
        for (paying, reply) in &ended {
            clock.observe(reply.time);
            output.needs_upkeep |= state.end(paying, reply);
        }
        drop(state);
        output.replies.reserve(ended.len());
        for (paying, reply) in ended {
            match reply.is_held() || Answer::of(&reply).is_some() {
                true => output.decline(*paying),
                false => output.replies.push(paying.into_reply(reply)),
            }
        }
        output
    }

    /// How many standing prepares it holds, or has asked for.
    pub fn prepares(&self) -> usize {
        self.lock().prepares.len()
    }

    /// The node that its payments are now announced to.
    pub fn neighbour(&self) -> Option<NodeId> {
        self.lock().announcer.neighbour.map(|it| it.0)
    }

    /// How many payments it has seen commit since the last call.
    pub fn take_committed(&self) -> u64 {
        std::mem::take(&mut self.lock().committed)
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl<T> State<T> {
    /// No prepare may be current.
    pub(super) fn choose_neighbour(&mut self, after: NodeId, context: &Context<'_>) {
        let wanted = self.policy.has_neighbour;
        self.announcer.neighbour = wanted.then(|| (context.neighbour_after)(after)).flatten();
    }

    pub(super) fn ask_for(&mut self, payee: Payee, is_awaited: bool, context: &Context<'_>) {
        self.asked += 1;
        let id = PrepareId(FxBuildHasher.hash_one(self.name).wrapping_add(self.asked));
        let (group, times) =
            (group_of(&payee.account, context.groups), ((context.next_time)(), context.now));
        self.current.insert(payee.account.clone(), id);
        let mut held =
            HeldPrepare::new((id, payee, group), self.announcer.neighbour, is_awaited, times);
        // Part of its first period is gone.
        held.uses = self.policy.busy_credits;
        self.prepares.insert(id, held);
    }

    /// Returns whether upkeep is due.
    fn end(&mut self, paying: &Paying<T>, reply: &Reply) -> bool {
        if reply.refusal().is_some_and(|it| it.reason() == Reason::OutcomeUnknown) {
            paying
                .credits()
                .for_each(|(id, _)| self.upkeep.query_outcome(id, paying.group, paying.born));
            return true;
        }
        self.committed += u64::from(Payment::has_committed(reply));
        let mut is_due = false;
        for (id, _) in paying.credits() {
            self.prepares.entry(id).and_modify(|it| is_due |= it.end_proposal());
        }
        self.end_at(paying, Payment::has_committed(reply).then_some(reply.time)) || is_due
    }

    /// The same for one that has committed at this `time`, or never will.
    pub(super) fn end_at(&mut self, paying: &Paying<T>, time: Option<u64>) -> bool {
        let (Work { attempt, accounts, transact, .. }, mut is_due) = (&paying.payment.work, false);
        assert!(
            time <= Some(paying.payment.expiry),
            "a payment has outlasted its standing prepare"
        );
        for (id, leg) in paying.credits() {
            // A recovery may have ended it, and has then seen to this credit.
            let Some(held) = self.prepares.get_mut(&id) else { continue };
            if let Some((time, (_, amount))) = time.zip(Payee::credit_in(leg)) {
                let (id, accounts, memo) = (&attempt.id, *accounts, &transact.memo);
                let (payer, caller) = (&transact.legs[0].account, transact.caller.as_bytes());
                held.owed.add(Credit {
                    time,
                    id,
                    amount,
                    accounts,
                    memo,
                    payer,
                    caller,
                    is_unconfirmed: false,
                });
            }
            is_due |= held.end_payment(paying.born);
        }
        is_due
    }

    /// Has a prepare take no more payments. If it `is_replaced`, they wait for a new one.
    pub(super) fn retire(&mut self, id: PrepareId, is_replaced: bool, context: &Context<'_>) {
        let held = self.prepares.get_mut(&id).expect("it is held");
        if std::mem::replace(&mut held.phase, Phase::Ending) == Phase::Ending {
            return;
        }
        held.due = held.due.map(|_| context.now);
        let (payee, uses) = (held.payee.clone(), held.uses);
        self.current.remove(&payee.account);
        if is_replaced && self.prepares.len() < MOST_PREPARES {
            self.ask_for(payee.clone(), true, context);
            let new = self.prepares.get_mut(&self.current[&payee.account]);
            new.expect("it has just been asked for").uses = uses;
        }
    }
}
