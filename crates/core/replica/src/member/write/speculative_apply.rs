//! Speculative apply: nothing is stored or answered until two replicas have computed the same
//! result.
//!
//! The log holds requests, so a replica whose data bad memory has changed would compute other
//! results than the rest. Plain Raft applies an entry after its commit, and never compares. Here
//! every member applies each entry in memory as it appends it, which gives a *draft*, and every
//! message carries its sender's latest state hash. A draft is stored, and its clients are answered,
//! once it is committed and another member has reported the same state hash. Raft's commit, its
//! elections and its membership changes never wait for that.

use super::cross_check::{CrossCheck, Retry, Slot, Source};
use crate::{
    Applier, Beside, Context, DraftOrder, Drafted, Task, Turn,
    apply::{Answer, PREPAID_REPLY_BYTES},
    consensus::memory_of,
    member::Member,
};
use quillmark_ledger::{Command, Pooled};
use quillmark_model::{Body, Entry, EntryKind, Moment, Position, Replicas, ReportedHash, Urgency};
use quillmark_proto::{Refusal, refusal::Reason};
use std::{mem, time::Duration};

/// How many entries may wait at the applier. It reads through all its drafts, so they must stay few.
const OUTSTANDING: usize = 32;
/// How many a follower that is catching up may draft before they are durable, for the same reason.
const AHEAD_OF_DISK: u64 = 64;
const FIRST_RETRY: Duration = Duration::from_millis(250);
const DOUBLINGS: u8 = 4;

impl Retry {
    fn after(earlier: Option<Retry>, now: Moment) -> Retry {
        let count = earlier.map_or(0, |it| it.count.checked_add(1).unwrap_or(DOUBLINGS));
        Retry { at: now + FIRST_RETRY * (1 << count.min(DOUBLINGS)), count }
    }
}

impl<T> Member<T> {
    /// Drafts what is new, and stores and answers what is agreed on.
    #[inline]
    pub(crate) fn work_out(&mut self, turn: &mut Turn<'_, T>) {
        let is_due = self.kept.cross_check.is_some()
            || self.consensus.agreed() < self.consensus.last_index()
            || self.work.readings.are_waiting();
        self.if_due(is_due, turn, Self::tend_drafts);
    }

    fn tend_drafts(&mut self, turn: &mut Turn<'_, T>) {
        let last = self.kept.cross_check.as_ref().and_then(|it| it.last());
        if last.is_some_and(|position| !self.consensus.holds(position)) {
            self.cross_check().superseded = None;
            self.start_over(turn);
        }
        self.if_due(self.ordered() < self.consensus.last_index(), turn, Self::order_drafts);
        // Before the copy is stored beyond them.
        self.if_due(self.work.readings.are_waiting(), turn, Self::order_readings);
        self.if_due(self.consensus.agreed() < self.consensus.handed(), turn, Self::store_agreed);
        let Some(cross_check) = &self.kept.cross_check else { return };
        let may_doubt =
            cross_check.may_be_doubted() || self.consensus.membership().has_sole_voter();
        self.if_due(may_doubt, turn, Self::settle_doubts);
        self.kept.cross_check.take_if(|it| it.is_empty());
    }

    /// The last entry that has gone to the applier.
    pub(crate) fn ordered(&self) -> u64 {
        let last = self.kept.cross_check.as_ref().and_then(|it| it.last());
        last.map_or(self.consensus.agreed(), |position| position.index)
    }

    /// The last entry that has come back from it.
    pub(crate) fn drafted(&self) -> u64 {
        self.ordered() - self.kept.cross_check.as_ref().map_or(0, |it| it.outstanding()) as u64
    }

    /// What goes with this member's messages.
    pub(crate) fn reported_hash(&self) -> Option<ReportedHash> {
        let salvaged = || self.kept.salvaged.as_ref().map(|guesses| guesses[0]);
        match self.kept.cross_check.as_ref().and_then(|it| it.told()).or_else(salvaged) {
            Some(state_hash) => Some(ReportedHash { state_hash, is_agreed: false }),
            None => self
                .consensus
                .state_hash()
                .map(|state_hash| ReportedHash { state_hash, is_agreed: true }),
        }
    }

    pub(crate) fn note_reported_hash(&mut self, source: Source, reported_hash: ReportedHash) {
        if reported_hash.state_hash.position.index > self.consensus.agreed()
            && !self.kept.is_quarantined
        {
            self.cross_check().note(source, reported_hash);
        }
    }

    pub(crate) fn take_draft(&mut self, drafted: Pooled<Drafted>, turn: &Turn<'_, T>) {
        let is_current = (drafted.replica, drafted.generation) == (self.id(), self.kept.generation);
        let Some(cross_check) = self.kept.cross_check.as_mut().filter(|_| is_current) else {
            return;
        };
        self.work.owes_state_hash |= drafted.beside == Beside::Nothing
            && drafted.findings.state_hash.is_some()
            && !cross_check.is_settled_elsewhere(drafted.index);
        let reply_bytes = drafted.answers.bytes;
        cross_check.fill(drafted);
        if reply_bytes > PREPAID_REPLY_BYTES {
            self.kept.rate_limit.spend(reply_bytes, turn);
            self.drop_unwanted_replies();
        }
    }

    pub(crate) fn may_lack_state_hashes(&self) -> bool {
        let is_waiting =
            self.consensus.is_leader() && self.consensus.agreed() < self.consensus.handed();
        self.kept.cross_check.as_ref().is_some_and(|it| is_waiting || it.ask.is_some())
    }

    /// Has a leader ask for the state hashes that its committed entries lack. Returns when to look
    /// again.
    pub(crate) fn ask_for_state_hashes(&mut self, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let (id, consensus) = (self.id(), &self.consensus);
        let others = consensus.membership().members().filter(|&it| it != id && turn.is_present(it));
        let others: Replicas = match consensus.agreed() < consensus.handed() {
            true if consensus.is_leader() => others.collect(),
            _ => Replicas::new(),
        };
        let cross_check = self.kept.cross_check.as_mut()?;
        let earlier = cross_check.ask.take();
        if others.is_empty() {
            return None;
        }
        // The others learn that they differ only from this copy's state hash, which it has just
        // made again.
        let has_redrafted = self.work.owes_state_hash && cross_check.redraft.is_some();
        let is_due = has_redrafted || earlier.is_some_and(|it| it.at <= turn.now);
        for &other in others.iter().filter(|_| is_due) {
            for body in [consensus.notice(other, self.kept.retention.settled), Body::AskStateHash] {
                turn.send(id, other, consensus.term(), body, Urgency::Quiet);
            }
        }
        let next = earlier.filter(|_| !is_due).unwrap_or_else(|| Retry::after(earlier, turn.now));
        Some(cross_check.ask.insert(next).at)
    }

    /// Stores the committed entries of version 0.2 in a copy that is about to be removed or replaced. It is then
    /// shelved, as it may be the only right one, and all its values may still have been in the log.
    /// No other copy agrees first, since nothing is ever served from it.
    pub(crate) fn store_for_shelving(&mut self, turn: &mut Turn<'_, T>) {
        let unstored = self.consensus.agreed() + 1..=self.consensus.committed();
        let entries = || {
            let entries = unstored.clone().map_while(|it| Some((it, self.consensus.entry(it)?)));
            entries.take_while(|(_, entry)| Command::is_unsigned(entry))
        };
        let has_writes = |it: &Entry| it.kind == EntryKind::Requests && !Command::is_bare(it);
        if self.consensus.state_hash().is_some() || !entries().any(|it| has_writes(&it.1)) {
            return;
        }
        turn.hand_to_applier(Task::Discard);
        let (generation, beside) = (self.kept.generation, Beside::Nothing);
        for (index, entry) in entries() {
            let (is_careful, is_awaited) = (false, false);
            let order = DraftOrder { index, entry, generation, is_careful, is_awaited, beside };
            turn.hand_to_applier(Task::Draft(order));
            turn.hand_to_applier(Task::Store { index, bytes: 0 });
        }
    }

    fn cross_check(&mut self) -> &mut CrossCheck {
        self.kept.cross_check.get_or_insert_default()
    }

    #[cold]
    fn start_over(&mut self, turn: &mut Turn<'_, T>) {
        self.kept.generation = self.kept.generation.wrapping_add(1);
        self.cross_check().start_over();
        turn.hand_to_applier(Task::Discard);
    }

    /// Whether an entry is one of many that are committed, and wait only for the log here. That frees them
    /// by itself, which cannot be said of the few that are not committed.
    fn is_far_ahead_of_disk(&self, index: u64) -> bool {
        index > self.consensus.handed() + AHEAD_OF_DISK && index <= self.consensus.committed()
    }

    fn order_drafts(&mut self, turn: &mut Turn<'_, T>) {
        while !self.kept.is_quarantined
            && self.ordered() - self.drafted() < OUTSTANDING as u64
            && let index = self.ordered() + 1
            && !self.is_far_ahead_of_disk(index)
            && let Some(entry) = self.consensus.entry(index)
        {
            let (position, bytes) = (Position { index, term: entry.term }, memory_of(&entry));
            if let Some(state_hash) = Command::agreed_in(&entry) {
                self.note_reported_hash(
                    Source::Entry,
                    ReportedHash { state_hash, is_agreed: true },
                );
            }
            let is_careful = self.cross_check().careful_through > self.consensus.agreed();
            self.cross_check().push(Slot { position, bytes, is_careful, drafted: None });
            let (generation, is_awaited) =
                (self.kept.generation, self.work.requests.awaits(position));
            let beside = match self.consensus.is_fresh(index) && !is_careful {
                true if self.consensus.is_leader() => Beside::Replication,
                true => Beside::Sync,
                false => Beside::Nothing,
            };
            let order = DraftOrder { index, entry, generation, is_careful, is_awaited, beside };
            self.draft(order, bytes, turn);
        }
    }

    fn draft(&mut self, order: DraftOrder, bytes: usize, turn: &mut Turn<'_, T>) {
        // It must not overtake one whose result is still in the mailbox.
        let is_next = self.drafted() + 1 == order.index;
        let draft =
            |applier: &mut Applier, context: Context<'_>| applier.draft_in_memory(context, &order);
        let may_try = is_next && !order.is_careful;
        let drafted = may_try.then(|| self.in_place(bytes, draft, turn)).flatten();
        // One that is only queued behind a read may well need no disk itself.
        if drafted.is_some() || !self.work.readings.is_running() {
            self.kept.pool_use.note_draft(drafted.is_none());
        }
        match drafted {
            Some(drafted) => self.take_draft(drafted, turn),
            None => turn.hand_to_applier(Task::Draft(order)),
        }
    }

    fn store_agreed(&mut self, turn: &mut Turn<'_, T>) {
        let Some(cross_check) = &mut self.kept.cross_check else { return };
        let index = cross_check.matched().min(self.consensus.handed());
        if index <= self.consensus.agreed() {
            return;
        }
        let (mut bytes, mut state_hash) = (0, None);
        cross_check.settle_through(index);
        while let Some(slot) = self.cross_check().take_first(index) {
            let mut drafted = slot.drafted.expect("only a draft that has come back is matched");
            (bytes, state_hash) = (bytes + slot.bytes, drafted.findings.state_hash);
            self.plan_prune(&drafted.findings, turn);
            turn.budget.clock.observe_expiry(drafted.findings.kept_after);
            if let Some(left) = drafted.findings.unfinished {
                bytes += self.kept.retention.reserve(left.room, left.intents > 0, turn);
                let news = (turn.group, left, drafted.findings.time);
                turn.effects.unfinished.extend(self.consensus.is_leader().then_some(news));
            }
            if self.work.requests.has_proposals() {
                self.answer(slot.position, &mut drafted.answers.each, turn);
            }
        }
        self.consensus.agree(index, state_hash);
        let store = |applier: &mut Applier, context: Context<'_>| {
            applier.store_in_memory(context, index, bytes).then_some(())
        };
        if self.in_place(bytes, store, turn).is_none() {
            turn.budget.begin_applying(bytes);
            turn.hand_to_applier(Task::Store { index, bytes });
        }
    }

    #[inline(never)]
    fn answer(&mut self, position: Position, answers: &mut [Answer], turn: &mut Turn<'_, T>) {
        if let Some(privilege) = self.work.requests.take_privilege(position, answers) {
            self.kept.retention.keep(privilege);
        }
        let Some(mut clients) = self.work.requests.finish(position) else { return };
        for (client, answer) in clients.iter_mut().zip(answers) {
            match (client.ticket.take(), mem::take(answer)) {
                (None, _) => {}
                (Some(ticket), Answer::Reply(reply)) => turn.effects.replies.push((ticket, reply)),
                (Some(ticket), Answer::Oversized(request, by)) => {
                    self.enqueue(*request, Some(by), ticket, turn)
                }
                (Some(ticket), Answer::Held(held)) => turn.hold(*held, ticket),
                (Some(ticket), Answer::Dropped | Answer::Expired) => {
                    let why = "the leader had no memory for the reply";
                    turn.refuse(ticket, Refusal::new(Reason::OutcomeUnknown, why))
                }
            }
        }
    }

    /// Drafts again, past the store's caches, if another copy differs or there is no other to ask.
    fn settle_doubts(&mut self, turn: &mut Turn<'_, T>) {
        let (id, handed) = (self.id(), self.consensus.handed());
        let Some(cross_check) = &mut self.kept.cross_check else { return };
        let contradiction = cross_check.contradiction();
        if contradiction.is_some_and(|it| it.is_outvoted) {
            return self.quarantine(turn);
        }
        let membership = self.consensus.membership();
        let alone_through = match membership.has_sole_voter() && membership.votes(id) {
            true => Some(handed),
            false => cross_check.trusted_through(id, handed),
        };
        if let Some(state_hash) = alone_through.and_then(|index| cross_check.state_hash_at(index)) {
            cross_check.note(Source::EarlierDraft, ReportedHash { state_hash, is_agreed: false });
            cross_check.careful_through = state_hash.position.index;
        } else if let Some(contradiction) = contradiction
            && cross_check.redraft.is_none_or(|it| it.at <= turn.now)
        {
            cross_check.careful_through = cross_check.careful_through.max(contradiction.index);
            cross_check.redraft = Some(Retry::after(cross_check.redraft, turn.now));
            cross_check.superseded = cross_check.told();
            turn.effects.contradicted.push(turn.group);
        } else {
            return;
        }
        self.start_over(turn);
        self.order_drafts(turn);
    }
}
