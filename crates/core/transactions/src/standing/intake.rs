//! Which payments are begun under a holder's prepares, and which accounts get one.

use super::{
    Context, Holder, Output, Paying, Unbegun,
    held_prepare::{LARGEST_CREDIT, Readiness},
    holder::{MOST_PREPARES, State},
    paying::ForeignLegs,
};
use quillmark_ledger::{Answer, Payee};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::Leg;
use smallvec::SmallVec;

/// A payment waits for a prepare that is being renewed this many times as long as for anything else.
const RENEWAL_PATIENCES: u32 = 4;

/// A request that may be a payment, and since when it has waited for a prepare.
pub(super) type Candidate<T> = (Unbegun<T>, ForeignLegs, Moment);

impl<T> Holder<T> {
    /// Takes valid transactions whose first groups are led here, and begins those that it can.
    ///
    /// While payments are paced, one whose ticket `is_surging` gives way to the others.
    pub fn take(
        &self,
        requests: Vec<Unbegun<T>>,
        is_surging: &dyn Fn(&T) -> bool,
        context: &Context<'_>,
    ) -> Output<T> {
        let (mut output, mut payments) = (Output::default(), Vec::with_capacity(requests.len()));
        for request in requests {
            match ForeignLegs::of(request.legs(), request.group, context.groups) {
                Some(foreign) => payments.push((request, foreign, context.now)),
                None => output.declined.push(request),
            }
        }
        if !payments.is_empty() {
            let mut state = self.lock();
            state.pace(&mut payments, is_surging, context, &mut output);
            state.begin_all(payments, context, &mut output);
        }
        output
    }

    /// A bit for each of a transaction's `legs` that could now be made under a prepare, if it is paid in that group.
    pub fn covered(&self, payer: GroupId, legs: &[Leg], context: &Context<'_>) -> u16 {
        let foreign = ForeignLegs::of(legs, payer, context.groups);
        foreign.map_or(0, |it| self.lock().sort(it, legs, payer, context).0)
    }

    /// Takes payments whose other legs have been voted for. One that cannot be begun now gets [`Answer::Absent`].
    pub fn conclude(&self, payments: Vec<Paying<T>>, context: &Context<'_>) -> Output<T> {
        let (mut output, state) = (Output::default(), &mut *self.lock());
        let mut begun = Vec::with_capacity(payments.len());
        for paying in payments {
            let is_ready = |leg| state.readiness(leg, paying.group, context) == Readiness::Ready;
            let is_ready = paying.payment.credits().all(is_ready);
            match is_ready {
                true => begun.push(state.begin(paying, context)),
                false => output.decline(paying),
            }
        }
        state.announce(begun, context, &mut output);
        output
    }
}

impl<T> Output<T> {
    /// Hands back a payment that has had no effect.
    pub(super) fn decline(&mut self, paying: Paying<T>) {
        match paying.payment.conclusion {
            Some(_) => self.replies.push((paying.ticket, Answer::Absent.at(0))),
            None => self.declined.push(paying.into_unbegun()),
        }
    }
}

impl<T> State<T> {
    pub(super) fn begin_all(
        &mut self,
        candidates: Vec<Candidate<T>>,
        context: &Context<'_>,
        output: &mut Output<T>,
    ) {
        self.begin_period_if_due(context, output);
        let mut begun = Vec::with_capacity(candidates.len());
        for (request, foreign, since) in candidates {
            let (ready, is_any_soon) = self.sort(foreign, request.legs(), request.group, context);
            if ready == foreign.all {
                let mut paying = self.begin(request.into_payment(foreign), context);
                paying.payment.work.attempt.born = paying.born;
                begun.push(paying);
            } else if is_any_soon && self.may_wait(&request, since, context) {
                self.waiting.push((request, foreign, since));
            } else {
                output.needs_upkeep |= self.note_demand(&request, foreign, context);
                output.declined.push(request);
            }
        }
        self.announce(begun, context, output);
    }

    /// An ordinary vote would wait at the same latch as the new prepare does. Under overload it
    /// would also cost three times as much, and so prolong the overload.
    fn may_wait(&self, request: &Unbegun<T>, since: Moment, context: &Context<'_>) -> bool {
        context.now - since < RENEWAL_PATIENCES * self.policy.patience
            && context.unix_micros < request.request.deadline_unix_micros
    }

    fn announce(&mut self, begun: Vec<Paying<T>>, context: &Context<'_>, output: &mut Output<T>) {
        match self.announcer.neighbour {
            Some(to) if !begun.is_empty() => {
                output.announcement = Some((to.0, self.announcer.announce(to, begun, context.now)));
            }
            _ => self.propose(begun, output),
        }
    }

    /// A bit for each credit whose prepare is ready, and whether any other's soon will be.
    fn sort(
        &self,
        foreign: ForeignLegs,
        legs: &[Leg],
        payer: GroupId,
        context: &Context<'_>,
    ) -> (u16, bool) {
        foreign.credits_in(legs).fold((0, false), |(ready, is_any_soon), (place, leg)| {
            let it = self.readiness(leg, payer, context);
            (
                ready | u16::from(it == Readiness::Ready) << place,
                is_any_soon || it == Readiness::Soon,
            )
        })
    }

    fn readiness(&self, leg: &Leg, payer: GroupId, context: &Context<'_>) -> Readiness {
        let held = self.current.get(&leg.account).map(|id| &self.prepares[id]);
        held.map_or(Readiness::No, |it| it.readiness(leg, (payer, context.groups), context.now))
    }

    /// All its credits must be ready.
    fn begin(&mut self, mut paying: Paying<T>, context: &Context<'_>) -> Paying<T> {
        let (born, mut expiry, mut prepares) = ((context.next_time)(), u64::MAX, SmallVec::new());
        for leg in paying.payment.credits() {
            let held = self.prepares.get_mut(&self.current[&leg.account]).expect("it is ready");
            held.begin_payment(born, Payee::credit_in(leg).expect("it is ready").1);
            expiry = expiry.min(held.expiry);
            prepares.push(held.id);
        }
        (paying.born, paying.payment.prepares, paying.payment.expiry) = (born, prepares, expiry);
        paying
    }

    /// Counts the credits that have no prepare, and asks for one where the payee is busy. Returns whether it has.
    fn note_demand(
        &mut self,
        request: &Unbegun<T>,
        foreign: ForeignLegs,
        context: &Context<'_>,
    ) -> bool {
        let mut has_asked = false;
        for (_, leg) in foreign.credits_in(request.legs()) {
            let is_held = self.current.contains_key(&leg.account);
            let is_wanted = !is_held
                && Payee::credit_in(leg).is_some_and(|it| it.1 <= LARGEST_CREDIT)
                && self.busy.count(&leg.account) >= self.policy.busy_credits
                && self.prepares.len() < MOST_PREPARES;
            if is_held || is_wanted {
                self.payers.add(request.group, context.groups);
            }
            if is_wanted {
                if self.current.is_empty() {
                    self.choose_neighbour(context.process.0, context);
                }
                self.ask_for(Payee::of(leg).expect("it is a credit"), false, context);
                has_asked = true;
            }
        }
        has_asked
    }
}
