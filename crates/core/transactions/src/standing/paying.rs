//! A client's payment, before it is begun and while its payer's group has it.

use quillmark_ledger::{Answer, Attempt, Payee, Payment, PrepareId, Step, Work};
use quillmark_model::GroupId;
use quillmark_proto::{
    Leg, Op, Reply, Request, Transact, group_of,
    limits::{ID_BYTES, are_balanced},
    op::Kind,
};

/// A client's request, which has had no effect.
#[allow(missing_docs)]
pub struct Unbegun<T> {
    pub group: GroupId,
    pub request: Request,
    pub ticket: T,
}

/// One that counts against its standing prepares until it has ended.
pub struct Paying<T> {
    /// Its payer's.
    pub group: GroupId,
    /// Its client's, or its coordinator's if it has a [conclusion](Payment::conclusion).
    pub ticket: T,
    pub(super) payment: Payment,
    /// No entry that is proposed after it was begun has this time, or an earlier one.
    pub(super) born: u64,
}

/// The legs of a transaction that lie outside its payer's group, with a bit for each place.
#[derive(Clone, Copy)]
pub(super) struct ForeignLegs {
    pub(super) all: u16,
    pub(super) credits: u16,
}

impl ForeignLegs {
    /// `None` unless some of them could be made under standing prepares, in a cluster of so many `groups`.
    pub(super) fn of(legs: &[Leg], payer: GroupId, groups: u64) -> Option<ForeignLegs> {
        let mut it = ForeignLegs { all: 0, credits: 0 };
        for (place, leg) in legs.iter().enumerate().skip(1) {
            if group_of(&leg.account, groups) != payer {
                it.all |= 1 << place;
                it.credits |= u16::from(Payee::credit_in(leg).is_some()) << place;
            }
        }
        (it.credits != 0 && legs[0].writes()).then_some(it)
    }

    /// The credits among `legs`, with their places.
    pub(super) fn credits_in(self, legs: &[Leg]) -> impl Iterator<Item = (usize, &Leg)> {
        legs.iter().enumerate().filter(move |(place, _)| self.credits >> place & 1 == 1)
    }
}

impl<T> Unbegun<T> {
    /// There are none unless it is a transaction with an id.
    pub(super) fn legs(&self) -> &[Leg] {
        match &self.request.ops[..] {
            [Op { kind: Some(Kind::Transact(Transact { legs, .. })) }]
                if self.request.request_id.len() == ID_BYTES =>
            {
                legs
            }
            _ => &[],
        }
    }

    /// It has yet to get its prepares, and its birth.
    pub(super) fn into_payment(self, foreign: ForeignLegs) -> Paying<T> {
        let Unbegun { group, mut request, ticket } = self;
        let Some(Kind::Transact(transact)) = request.ops.pop().and_then(|it| it.kind) else {
            unreachable!("it has legs")
        };
        let id = request.request_id[..].try_into().expect("it has legs");
        let (attempt, deadline) =
            (Attempt { id, ..Attempt::default() }, request.deadline_unix_micros);
        assert!(are_balanced(&transact.legs), "a currency does not sum to zero");
        let accounts = transact.legs.iter().filter(|leg| leg.writes()).count() as u32;
        let own = !foreign.all & u16::MAX >> (u16::BITS as usize - transact.legs.len());
        let work = Work { attempt, deadline, transact: transact.into(), own, accounts };
        let payment = Payment { work, prepares: <_>::default(), expiry: 0, conclusion: None };
        Paying::new(group, payment, ticket)
    }
}

impl<T> Paying<T> {
    /// One that has yet to get its prepares.
    pub fn new(group: GroupId, payment: Payment, ticket: T) -> Paying<T> {
        Paying { group, ticket, payment, born: 0 }
    }

    /// Returns it with its step, which must be submitted at most once, and only to this node's own replica.
    pub fn with_step(self) -> (Paying<T>, Request) {
        let Paying { group, ticket, payment, born } = self;
        let (account, deadline_unix_micros) = (payer_of(&payment), payment.work.deadline);
        let step = Step::Pay(payment);
        let request = Request { deadline_unix_micros, ..step.to_request(account) };
        let Step::Pay(payment) = step else { unreachable!("it has just been made") };
        (Paying { group, ticket, payment, born }, request)
    }

    /// Each with its prepare.
    pub(super) fn credits(&self) -> impl Iterator<Item = (PrepareId, &Leg)> {
        self.payment.prepares.iter().copied().zip(self.payment.credits())
    }

    /// What its ticket is told, given the `reply` of its payer's group.
    pub(super) fn into_reply(self, reply: Reply) -> (T, Reply) {
        match self.payment.conclusion.filter(|_| Payment::has_committed(&reply)) {
            Some(it) => (self.ticket, Answer::Committed(it.votes_at(reply.time)).at(reply.time)),
            None => (self.ticket, Reply { version: 0, ..reply }),
        }
    }

    /// The request that it was made of.
    pub(super) fn into_unbegun(self) -> Unbegun<T> {
        let account = payer_of(&self.payment);
        let Work { attempt, deadline, transact, .. } = self.payment.work;
        let request = Request {
            account,
            ops: vec![Kind::Transact(transact.into_inner()).into()],
            deadline_unix_micros: deadline,
            request_id: attempt.id.to_vec().into(),
            ..Request::default()
        };
        Unbegun { group: self.group, request, ticket: self.ticket }
    }
}

fn payer_of(payment: &Payment) -> bytes::Bytes {
    payment.work.transact.legs[0].account.clone()
}
