//! Lends a ledger to the rules of transactions.

use super::{Ledger, requests::USUAL_REPLACED_BYTES};
use crate::{
    Answer, Collection, Credit, EncodedReply, Expiry, HistoryRpc, LookupResult, OutcomeLookup,
    Oversized, Payee, Promotion, STANDING_TERM_NANOS, TimeRange, Work,
    content_checksum::weight,
    dedup::Identity,
    draft::chain,
    entry::OpRef,
    history::{Label, Parties, has_change_after, visit_finalized},
    keys::Account,
    operations::{Context, Ending},
    overlay::Span,
    reply,
    transactions::{self, Commit, Records, TransactionStore},
};
use prost::Message;
use quillmark_model::METADATA_GROUP;
use quillmark_proto::{
    Aborted, Leg, Refusal, Reply, Request, limits::RESTORE_ACCOUNT, reply::Outcome,
};
use std::collections::BTreeSet;

/// For so long after its recovery coordinator has run a request, a deposed leader may still have
/// proposed it under a standing prepare.
const DEPOSED_FOR_NANOS: u64 = 3 * STANDING_TERM_NANOS;

impl Ledger<'_> {
    /// Runs a step of an entry, at a time of its own.
    pub(super) fn run_step(&mut self, step: &[u8], allowance: u32) -> Result<(), Oversized> {
        self.summary.time = self.next_time().max(1);
        (self.allowed_bytes, self.moved_bytes) = (allowance as usize + step.len(), 0);
        let (mut tally, version) = (self.summary.tally, self.summary.version);
        let result = transactions::run(step, &mut tally, self);
        let is_done = matches!(result, Ok(Reply { outcome: Some(Outcome::Done(_)), .. }));
        assert!(is_done || self.summary.version == version, "a step that failed has made a change");
        self.summary.tally = tally;
        result.map(|reply| reply::replace(&mut self.encoded, reply))
    }

    /// Runs an entry that leaves the group one voter, which only a revived group has.
    pub(crate) fn note_forced_recovery(&mut self) {
        if self.overlay.group() != METADATA_GROUP {
            let mut tally = self.summary.tally;
            transactions::note_forced_recovery(
                self.summary.time.max(self.header.time),
                &mut tally,
                self,
            );
            self.summary.tally = tally;
        }
    }

    /// Whether an intent is in the way of the request that has just run. Its reply then says so.
    pub(super) fn is_held(&mut self, request: &Request, id: &[u8]) -> bool {
        let is_held =
            transactions::is_held((&request.account, &request.ops, id), &self.outcome(), self);
        if is_held {
            reply::replace(&mut self.encoded, Refusal::held(false));
        }
        is_held
    }

    /// Has the state hash cover something that was read, and may leave no trace in a reply or in
    /// the sums.
    pub(super) fn note_ground(&self, hash: impl FnOnce() -> u64) {
        if self.header.is_second {
            self.grounds.set(self.grounds.get().wrapping_add(hash()));
        }
    }

    /// Works out a leg's outcome, and changes nothing.
    fn rehearse(&mut self, leg: &Leg) {
        if self.overlay.stays_in_memory() {
            self.measure_leg(leg);
        } else {
            // It may replace much, which is measured only once every leg has passed.
            _ = self.dry_run(self.at_vote(leg), leg.ops.iter().map(OpRef::from));
        }
        self.note_ground(|| chain(0, Ok(EncodedReply(&self.encoded))));
    }

    /// Runs a leg, counts what it would move to history, and undoes it.
    fn measure_leg(&mut self, leg: &Leg) {
        let (start, replaces) = (self.savepoint(), replaces(leg));
        let ops = leg.ops.iter().map(OpRef::from);
        self.run_operations(self.at_vote(leg), ops, replaces.then_some(0));
        let recorder = self.recorder.as_ref().filter(|_| replaces);
        self.moved_bytes += recorder.map_or(0, |it| it.changed_keys.replaced_bytes());
        self.roll_back(start);
    }

    /// A leg's account, and what it is judged by now.
    fn at_vote<'b>(&self, leg: &'b Leg) -> (Account<'b>, Context<'b>) {
        let context =
            Context { currency: &leg.currency, time: self.summary.time, is_decided: false };
        (Account::new(&leg.account), context)
    }

    fn outcome(&self) -> Outcome {
        EncodedReply(&self.encoded).decode().outcome.expect("operations have an outcome")
    }
}

fn decided_at(time: u64) -> Context<'static> {
    Context { currency: "", time, is_decided: true }
}

fn replaces(leg: &Leg) -> bool {
    leg.ops.iter().any(|op| OpRef::from(op).replaces())
}

impl Records for Ledger<'_> {
    fn time(&self) -> u64 {
        self.summary.time
    }

    fn version(&self) -> u64 {
        self.summary.version
    }

    fn try_leg(&mut self, leg: &Leg) -> Outcome {
        self.rehearse(leg);
        self.outcome()
    }

    fn failure_of(&mut self, leg: &Leg) -> Option<Aborted> {
        self.rehearse(leg);
        match (!EncodedReply(&self.encoded).is_done()).then(|| self.outcome())? {
            Outcome::Aborted(aborted) => Some(aborted),
            _ => None,
        }
    }

    fn read_without<'a>(
        &mut self,
        request: &Request,
        later: impl Iterator<Item = (&'a [u8], i64)>,
        time: u64,
    ) -> Reply {
        let (start, account) = (self.savepoint(), Account::new(&request.account));
        for (key, sum) in later.filter(|it| it.1 != 0) {
            let debit = OpRef::Add { key, delta: sum.saturating_neg(), floor: None };
            let ending =
                self.run_operations((account, decided_at(time)), [debit].into_iter(), None);
            self.demand((ending == Ending::Changed).then_some(()));
        }
        let tally = std::mem::take(&mut self.summary.tally);
        let present = std::mem::replace(&mut self.summary.time, time);
        let reply = self.read(request);
        (self.summary.tally, self.summary.time) = (tally, present);
        self.roll_back(start);
        reply
    }

    fn read_changes(&mut self, time_range: &TimeRange) -> Reply {
        let times = (self.summary.final_through(), self.summary.bounds.last_change);
        let excerpt = time_range.read(times, &self.overlay);
        excerpt.map_or_else(Reply::from, |it| HistoryRpc::reply(&it, self.summary.time))
    }

    fn lookup(&self, lookup: OutcomeLookup) -> LookupResult {
        lookup.follow(&self.overlay)
    }

    fn is_unchanged(&self, account: &[u8], time: u64) -> bool {
        let has_history = time != 0 && account != RESTORE_ACCOUNT.as_bytes();
        has_history && !has_change_after(Account::new(account), time, &self.summary, &self.overlay)
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.overlay.get(key).inspect(|value| self.note_ground(|| weight(key, value)))
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.overlay.scan(Span::ascending(start, end), visit);
    }

    fn demand<T>(&self, found: Option<T>) -> Option<T> {
        self.overlay.demand("a record of a transaction", found)
    }

    fn insist(&self, holds: bool, what: &'static str) {
        self.overlay.demand(what, holds.then_some(()));
    }
}

impl TransactionStore for Ledger<'_> {
    fn replace(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        self.overlay.overwrite(key, old.map_or(0, |old| weight(key, old)), new);
    }

    fn commit(&mut self, commit: Commit<'_>) {
        // Only after a recovery that has lost votes could it be earlier. Finalized history never
        // changes.
        let Commit { accounts, transact, first_account, ref id, outbox, owed, .. } = commit;
        let (memo, caller) = (&transact.memo, transact.caller.as_bytes());
        let (mut parties, mut listed) = (Parties::default(), Vec::new());
        if self.header.is_third {
            parties = Parties { caller, first_account, legs: &[] };
            if commit.legs.first().is_some_and(|it| it.account == first_account) {
                listed = std::mem::take(&mut self.history().0.listed_legs);
                Parties::list(&transact.legs, owed, &mut listed);
            }
        }
        let time = commit.time.max(self.open_from);
        let mut label = Label { time, id, accounts, memo, is_transaction: true, outbox, parties };
        if !listed.is_empty() {
            label.parties = Parties { caller, first_account: &[], legs: &listed };
        }
        // A payment has the time of its own step, as a plain write does.
        let is_deferred = outbox.is_empty() || self.must_defer();
        self.summary.time = self.summary.time.max(label.time);
        self.summary.version += u64::from(!commit.legs.is_empty());
        for leg in &commit.legs {
            let ops = leg.ops.iter().filter(|op| op.writes()).map(|op| match op.into() {
                OpRef::Add { key, delta, .. } => OpRef::Add { key, delta, floor: None },
                other => other,
            });
            let account = Account::new(&leg.account);
            let ending = self.run_operations((account, decided_at(time)), ops, Some(usize::MAX));
            // Its vote and its locks have made sure of that. An earlier release's entry keeps the effect that it had.
            self.insist(
                ending == Ending::Changed || !self.header.is_third,
                "the account of a decided leg",
            );
            if ending == Ending::Changed {
                self.record(account, label, is_deferred);
                label.outbox = &[];
            }
            label.parties = parties;
        }
        if !listed.is_empty() {
            listed.clear();
            self.history().0.listed_legs = listed;
        }
    }

    fn credit(&mut self, Payee { account, key, .. }: &Payee, credits: &[Credit<'_>]) {
        if credits.is_empty() {
            return;
        }
        let delta = credits.iter().fold(0_i64, |sum, it| sum.saturating_add(it.amount));
        let (account, add) = (Account::new(account), OpRef::Add { key, delta, floor: None });
        self.summary.version += credits.len() as u64;
        let context = decided_at(self.summary.time);
        let ending = self.run_operations((account, context), [add].into_iter(), Some(usize::MAX));
        // Its lock and its escrow leave only damage as a cause.
        if self.demand((ending == Ending::Changed).then_some(())).is_some() {
            let changes = credits.iter().map(
                |&Credit { time, id, amount, accounts, memo, payer, caller, .. }| {
                    let parties = Parties { caller, first_account: payer, legs: &[] };
                    (
                        Label {
                            time,
                            id,
                            accounts,
                            memo,
                            is_transaction: true,
                            outbox: &[],
                            parties,
                        },
                        amount,
                    )
                },
            );
            let (recorder, mut group) = self.history();
            recorder.defer_credits(account, changes, &mut group);
        }
    }

    fn raise_time(&mut self, time: u64) {
        self.summary.time = self.summary.time.max(time);
    }

    fn collect(&mut self, collection: &Collection) -> Answer {
        self.end_pages();
        let (credits, next) =
            collection.run(self.recorder.as_deref(), &self.summary, &self.overlay);
        Answer::Credits(credits, next)
    }

    fn has_unfinalized(&mut self, id: &[u8], time: u64) -> bool {
        let (recorder, group) = self.history();
        let mut is_found = false;
        recorder.visit_unfinalized(time, &group, &mut |_, it| {
            is_found |= (it.time, it.id) == (time, id)
        });
        is_found
    }

    fn drop_those_made(&mut self, account: &[u8], credits: &mut Vec<Credit<'_>>) {
        let Some(last) = credits.last() else { return };
        let ((recorder, group), mut made) = (self.history(), BTreeSet::new());
        let mut note = |it: Label<'_>| made.extend(it.id.try_into().ok().map(|id| (id, it.time)));
        let unconfirmed = credits.iter().find(|it| it.is_unconfirmed);
        let through = if unconfirmed.is_some() { u64::MAX } else { last.time };
        recorder.visit_unfinalized(through, &group, &mut |name, it| {
            if name == account {
                note(it);
            }
        });
        if let Some(after) = unconfirmed.map(|it| it.time.saturating_sub(DEPOSED_FOR_NANOS)) {
            visit_finalized(Account::new(account), after, group.overlay, &mut note);
        }
        credits.retain(|&Credit { id, time, is_unconfirmed, .. }| {
            let (first, last) = match is_unconfirmed {
                true => (time.saturating_sub(DEPOSED_FOR_NANOS), u64::MAX),
                false => (time, time),
            };
            made.range((*id, first)..=(*id, last)).next().is_none()
        });
    }

    fn expire(&mut self, expiry: &Expiry) -> Reply {
        self.end_pages();
        let (mut sums, is_third) = (self.summary.sums, self.header.is_third);
        let next = expiry.run(&mut self.history().1, &mut sums, is_third);
        self.summary.sums = sums;
        HistoryRpc::reply(&next, self.summary.time)
    }

    fn promote(&mut self, promotion: &Promotion) -> Reply {
        promotion.run(&mut self.summary.numbers, &mut self.overlay);
        HistoryRpc::reply(&(), self.summary.time)
    }

    fn recall(&mut self, work: &Work) -> Option<Reply> {
        let is_strong = self.header.is_second;
        let other = &|| Some(Identity::of_work(work, !is_strong));
        self.has_run(&Identity::of_work(work, is_strong), other)
            .then(|| EncodedReply(&self.encoded).decode())
    }

    fn allow(&self, reply: &Reply) -> Result<(), Oversized> {
        let reply_bytes = reply.encoded_len();
        if reply_bytes > self.allowed_bytes {
            Err(Oversized { reply_bytes, only_moves: false })
        } else {
            Ok(())
        }
    }

    fn allow_moves(&mut self, work: &Work) -> Result<u32, Oversized> {
        if !self.overlay.stays_in_memory() {
            work.legs().filter(|it| replaces(it.1)).for_each(|(_, leg)| self.measure_leg(leg));
        }
        let reply_bytes = self.moved_bytes.saturating_sub(USUAL_REPLACED_BYTES);
        match reply_bytes > self.allowed_bytes {
            true => Err(Oversized { reply_bytes, only_moves: true }),
            false => Ok(reply_bytes as u32),
        }
    }

    fn remember(&mut self, work: &Work, reply: &Reply) {
        reply::encode(reply, &mut self.encoded);
        self.keep_outcome(&Identity::of_work(work, self.header.is_second));
    }
}
