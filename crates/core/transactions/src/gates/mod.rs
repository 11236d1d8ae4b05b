//! Where requests wait for intents to end.
//!
//! A request that conflicts with an intent has no effect. It is *held* here, and tried again once its group has
//! ended an intent. A hot account always has posts pending, so the group's *gate* meanwhile keeps later
//! transactions from the accounts that are waited for. All this is only scheduling.

mod duplicates;
mod gate;
mod looks;
mod passage;

pub(crate) use gate::LONGEST_NOTICE;
pub(crate) use passage::{Asker, Passage};

use crate::{
    interface::{Action, LONGEST_STEP, Token, Turn},
    timers::Timers,
};
use bytes::Bytes;
use duplicates::Duplicates;
use gate::Gate;
use looks::Looks;
use quillmark_ledger::{Answer, Attempt, Demand};
use quillmark_model::GroupId;
use quillmark_proto::{Refusal, Reply, refusal::Reason};
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, time::Duration};

/// How long a transaction waits for one that outranks it. That breaks deadlocks.
const DEFERENCE: Duration = Duration::from_millis(10);
/// With more requests than this at its replica, a Prepare that has queued for [`FRESHNESS`] is dropped. However many
/// nodes overload a group, it then spends itself only on votes that are still wanted.
const BACKLOG: u32 = 128;
const FRESHNESS: Duration = Duration::from_millis(200);
/// With fewer requests than this at its replica and no gate, a group's steps are not worth comparing.
const COMPARED_FROM: u32 = 16;

/// The requests that one group's replica has.
#[derive(Default)]
struct Running {
    count: u32,
    /// The least that a write has taken since it last had none. So much of a wait is its disks', and no backlog's.
    fastest_commit: Option<Duration>,
}

pub(crate) struct Gates<T> {
    /// With the replicas, by their tokens' owners.
    running: FxHashMap<u64, Passage<T>>,
    running_in: FxHashMap<GroupId, Running>,
    duplicates: Duplicates<T>,
    /// Only groups with a recent conflict have one.
    gates: BTreeMap<GroupId, Gate<T>>,
    /// Those in which a [round of strict reads](crate::standing) is under way.
    bars: BTreeMap<GroupId, Bar<T>>,
    pub(crate) timers: Timers,
    pub(crate) looks: Looks<T>,
}

/// Keeps the transactions that were born after a time from one account.
struct Bar<T> {
    account: Bytes,
    since: u64,
    behind: Vec<Passage<T>>,
}

impl<T> Default for Gates<T> {
    fn default() -> Self {
        Gates {
            running: FxHashMap::default(),
            running_in: FxHashMap::default(),
            duplicates: Duplicates::default(),
            gates: BTreeMap::new(),
            bars: BTreeMap::new(),
            timers: Timers::default(),
            looks: Looks::default(),
        }
    }
}

impl<T> Gates<T> {
    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_empty() && self.gates.is_empty()
    }

    /// Whether `passage` is a look, and too many of those wait their turns.
    pub(crate) fn has_no_room_for(&self, passage: &Passage<T>, turn: &Turn<'_, T>) -> bool {
        let bytes = passage.most_result_bytes;
        bytes > 0 && self.looks.is_crowded(bytes, turn.outside.now)
    }

    pub(crate) fn enter(&mut self, passage: Passage<T>, turn: &mut Turn<'_, T>) {
        let (group, may_shut) = (passage.group, passage.reader.is_some());
        let is_backed_up = self.gates.contains_key(&group)
            || self.running_in.get(&group).is_some_and(|it| it.count >= COMPARED_FROM);
        let first = if is_backed_up {
            self.duplicates.join(passage, turn.outside.now)
        } else {
            Some(passage)
        };
        let Some(passage) = first else { return };
        if let Some(bar) = self.bars.get_mut(&group)
            && passage.born > Some(bar.since)
            && passage.accounts.contains(&bar.account)
        {
            return bar.behind.push(Passage { is_perishable: false, ..passage });
        }
        if !may_shut && !self.gates.contains_key(&group) {
            return self.submit(passage, turn);
        }
        if let Some(passage) = self.gates.entry(group).or_default().admit(passage, turn.outside.now)
        {
            self.submit(passage, turn);
        }
        if may_shut {
            self.timers.set(group, turn.outside.now);
        }
    }

    /// Lets in the transactions that have been kept from some account of `group`, and keeps later ones from this `account`.
    pub(crate) fn bar(&mut self, group: GroupId, account: Option<Bytes>, turn: &mut Turn<'_, T>) {
        for passage in self.bars.remove(&group).into_iter().flat_map(|it| it.behind) {
            self.enter(passage, turn);
        }
        let new = account.map(|account| Bar { account, since: turn.ledger_time(), behind: vec![] });
        self.bars.extend(new.map(|it| (group, it)));
    }

    /// Whether some request in `group` waits for standing prepares to end.
    pub(crate) fn needs_end(&self, group: GroupId) -> bool {
        self.gates.get(&group).is_some_and(Gate::needs_end)
    }

    /// The request that `token` was given to, if it is one of these.
    pub(crate) fn take(&mut self, token: Token) -> Option<Passage<T>> {
        let passage = self.running.remove(&token.owner)?;
        if passage.most_result_bytes > 0 {
            self.looks.end(token.owner, passage.most_result_bytes);
        }
        let running = self.running_in.get_mut(&passage.group).expect("it was counted");
        running.count -= 1;
        if running.count == 0 {
            self.running_in.remove(&passage.group);
        }
        Some(passage)
    }

    /// Takes what a replica has made of a request. Returns who is to be told, unless it waits on.
    pub(crate) fn hear(
        &mut self,
        mut passage: Passage<T>,
        reply: &Reply,
        blocked_for: Duration,
        turn: &mut Turn<'_, T>,
    ) -> Option<Asker<T>> {
        let (group, now) = (passage.group, turn.outside.now);
        let reason = reply.refusal().map(Refusal::reason);
        // It was proposed while it was fresh, so it is the commit that takes long.
        if reason == Some(Reason::OutcomeUnknown) && std::mem::take(&mut passage.is_perishable) {
            self.submit(passage, turn);
            return None;
        }
        if let Some(Running { fastest_commit, .. }) = self.running_in.get_mut(&group)
            && reason.is_none()
            && passage.request.writes()
        {
            let commit = now - passage.submitted_at;
            *fastest_commit = Some(fastest_commit.map_or(commit, |it| it.min(commit)));
        }
        let mut gate = self.gates.get_mut(&group);
        if let Some(gate) = &mut gate
            && passage.request.writes()
            && (reason.is_none() || reply.is_held())
        {
            gate.commit = now - passage.submitted_at;
        }
        let is_outranked = reply.refusal().is_some_and(Refusal::is_outranked);
        let (commit, is_crowded) = gate.map(|it| (it.commit, it.is_crowded())).unwrap_or_default();
        let patience =
            if is_outranked { DEFERENCE } else { gate::patience(commit, blocked_for, is_crowded) };
        let until = passage.since.unwrap_or(now) + patience;
        if reply.is_held() && now < until {
            let gate = self.gates.entry(group).or_default();
            // A write's reply comes before the news of any later entry. A read's may come after it.
            if passage.request.writes() {
                passage.tried_at = Some(gate.progress);
            }
            passage.is_outranked = is_outranked;
            gate.hold(passage, until, now);
            self.timers.set(group, now);
            return None;
        }
        if (passage.since.is_some() || passage.reader.is_some())
            && let Some(gate) = self.gates.get_mut(&group)
        {
            gate.dismiss(&passage, now);
            self.timers.set(group, now);
        }
        self.duplicates.end(&passage, reply, turn).into_iter().for_each(|it| self.enter(it, turn));
        Some(passage.asker)
    }

    /// Adds to the answer to a deposit what is wanted of its standing prepare.
    pub(crate) fn add_demand(
        &self,
        passage: &Passage<T>,
        reply: Reply,
        blocked_for: Duration,
        turn: &Turn<'_, T>,
    ) -> Reply {
        let Some(Answer::Standing(terms, _)) =
            passage.is_deposit.then(|| Answer::of(&reply)).flatten()
        else {
            return reply;
        };
        let (group, account) = (passage.group, &passage.request.account);
        let demand = match self.gates.get(&group) {
            _ if (turn.outside.lacks_room)(group, account) => Demand::End,
            Some(gate) => gate.demand(account, blocked_for, turn.outside.now),
            None => Demand::None,
        };
        Answer::Standing(terms, demand).at(reply.time)
    }

    pub(crate) fn is_shut(&self, group: GroupId) -> bool {
        self.gates.get(&group).is_some_and(|it| it.shut.is_some())
    }

    /// Whether the gate of `group` is shut for a reader.
    pub(crate) fn has_reader(&self, group: GroupId) -> bool {
        self.gates.get(&group).is_some_and(|it| !it.readers.is_empty())
    }

    /// Whether a step of `attempt` waits at the gate of `group`.
    pub(crate) fn detains(&self, group: GroupId, attempt: Attempt) -> bool {
        self.gates.get(&group).is_some_and(|it| it.detains(attempt))
    }

    pub(crate) fn note_progress(&mut self, group: GroupId, turn: &Turn<'_, T>) {
        if let Some(gate) = self.gates.get_mut(&group) {
            gate.progress += 1;
            self.timers.set(group, turn.outside.now);
        }
    }

    pub(crate) fn release(&mut self, group: GroupId, reader: Attempt, turn: &Turn<'_, T>) {
        if self.gates.get_mut(&group).is_some_and(|gate| gate.readers.remove(&reader).is_some()) {
            self.timers.set(group, turn.outside.now);
        }
    }

    /// Tends a gate whose timer is due. Returns the requests that give way, since another try would be in vain.
    pub(crate) fn tend(
        &mut self,
        group: GroupId,
        blocked_for: Duration,
        turn: &mut Turn<'_, T>,
    ) -> Vec<Passage<T>> {
        let Some(gate) = self.gates.get_mut(&group) else { return Vec::new() };
        let (now, progress) = (turn.outside.now, Some(gate.progress));
        let (yielding, due): (_, Vec<_>) =
            gate.tend(blocked_for, turn).into_iter().partition(|it| {
                it.is_outranked
                    && it.tried_at == progress
                    && now - it.since.unwrap_or(now) >= DEFERENCE
            });
        if gate.is_announced == gate.readers.is_empty() {
            gate.is_announced = !gate.is_announced;
            turn.actions.push(Action::Shut(group, gate.is_announced));
        }
        match gate.timer(turn.outside.now) {
            Some(at) => self.timers.set(group, at),
            None if gate.has_waiters() => {}
            None => _ = self.gates.remove(&group),
        }
        due.into_iter().for_each(|passage| self.submit(passage, turn));
        yielding
    }

    fn submit(&mut self, mut passage: Passage<T>, turn: &mut Turn<'_, T>) {
        let (group, token) = (passage.group, Token { owner: turn.new_owner(), part: 0 });
        passage.tried_at = self.gates.get(&group).map(|gate| gate.progress);
        let running = self.running_in.entry(group).or_default();
        running.count += 1;
        let mut request = passage.request.clone();
        passage.submitted_at = turn.outside.now;
        if passage.lacks_deadline {
            request.deadline_unix_micros =
                turn.outside.unix_micros + LONGEST_STEP.as_micros() as u64;
        }
        if running.count > BACKLOG && passage.is_perishable {
            let commit = self.gates.get(&group).map_or(Duration::ZERO, |it| it.calm_commit);
            let commit = commit.max(running.fastest_commit.unwrap_or_default());
            let latest = turn.outside.unix_micros + FRESHNESS.max(2 * commit).as_micros() as u64;
            request.deadline_unix_micros = request.deadline_unix_micros.min(latest);
        }
        let (Asker::Outside(caller) | Asker::Task(_, caller)) = &passage.asker;
        let submit = Action::Submit { group, request, token, caller: caller.clone() };
        // A look at a stopped group would use up its whole turn.
        if passage.most_result_bytes > 0 && !(turn.outside.is_stopped)(group) {
            self.looks.queue(token.owner, passage.most_result_bytes, submit, turn.outside.now);
        } else {
            turn.actions.push(submit);
        }
        self.running.insert(token.owner, passage);
    }
}
