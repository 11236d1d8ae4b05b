//! A client's payment, before it is begun and while its payer's group has it.

use quillmark_ledger::{Attempt, CREDIT_LIMIT, Payee, Payment, PrepareId, Step, Work};
use quillmark_model::GroupId;
use quillmark_proto::{Leg, Op, Request, Transact, group_of, limits::ID_BYTES, op::Kind};
use smallvec::SmallVec;

/// A larger credit would use up too much of a prepare's escrow.
const LARGEST_CREDIT: i64 = CREDIT_LIMIT / 4;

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
    /// Its client's.
    pub ticket: T,
    pub(super) payment: Payment,
}

/// The legs of a request that lie outside its payer's group.
pub(super) struct Credits {
    pub(super) each: SmallVec<[(Payee, i64); 2]>,
    /// A bit for each other leg.
    own: u16,
}

impl<T> Unbegun<T> {
    /// `None` unless it could be made under standing prepares, in a cluster of so many `groups`.
    pub(super) fn credits(&self, groups: u64) -> Option<Credits> {
        let [Op { kind: Some(Kind::Transact(Transact { legs, .. })) }] = &self.request.ops[..]
        else {
            return None;
        };
        let mut credits = Credits { each: SmallVec::new(), own: 1 };
        for (place, leg) in legs.iter().enumerate().skip(1) {
            if group_of(&leg.account, groups) == self.group {
                credits.own |= 1 << place;
            } else {
                credits.each.push(Payee::of(leg).filter(|it| it.1 <= LARGEST_CREDIT)?);
            }
        }
        let has_id = self.request.request_id.len() == ID_BYTES;
        (has_id && !credits.each.is_empty() && legs[0].writes()).then_some(credits)
    }

    pub(super) fn begin(
        self,
        credits: &Credits,
        prepares: SmallVec<[PrepareId; 2]>,
        (born, expiry): (u64, u64),
    ) -> Paying<T> {
        let Unbegun { group, mut request, ticket } = self;
        let Some(Kind::Transact(transact)) = request.ops.pop().and_then(|it| it.kind) else {
            unreachable!("it has credits")
        };
        let id = request.request_id[..].try_into().expect("it has credits");
        let (attempt, deadline) =
            (Attempt { born, id, coordinator: 0 }, request.deadline_unix_micros);
        let accounts = transact.legs.iter().filter(|leg| leg.writes()).count() as u32;
        let work =
            Work { attempt, deadline, transact: transact.into(), own: credits.own, accounts };
        Paying { group, ticket, payment: Payment { work, prepares, expiry } }
    }
}

impl<T> Paying<T> {
    /// Returns it with its step, which must be submitted at most once, and only to this node's own replica.
    pub fn with_step(self) -> (Paying<T>, Request) {
        let Paying { group, ticket, payment } = self;
        let (account, deadline_unix_micros) = (payer_of(&payment), payment.work.deadline);
        let step = Step::Pay(payment);
        let request = Request { deadline_unix_micros, ..step.to_request(account) };
        let Step::Pay(payment) = step else { unreachable!("it has just been made") };
        (Paying { group, ticket, payment }, request)
    }

    /// No entry that is proposed after it was begun has this time, or an earlier one.
    pub(super) fn born(&self) -> u64 {
        self.payment.work.attempt.born
    }

    /// Each with its prepare.
    pub(super) fn credits(&self) -> impl Iterator<Item = (PrepareId, &Leg)> {
        let Payment { work: Work { transact, own, .. }, prepares, .. } = &self.payment;
        let foreign = transact.legs.iter().enumerate().filter(move |it| own >> it.0 & 1 == 0);
        prepares.iter().copied().zip(foreign.map(|(_, leg)| leg))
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
