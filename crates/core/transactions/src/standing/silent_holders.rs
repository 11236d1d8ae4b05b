//! Finds the standing prepares whose holders have fallen silent, in the groups that this node leads.
//!
//! While all is well, the earliest time that a group's prepares keep open moves on with each round of deposits.
//! Only when that stalls are they listed.

use super::{TERM, reconciliation::Reconciliation, recovery::Recovery};
use crate::{
    interface::{Token, Turn},
    timers::Timers,
};
use quillmark_ledger::{Answer, PrepareId, Step, Terms};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::Reply;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Far longer than a round of deposits takes while all goes well. They are listed this often from then on.
const STALLED_AFTER: Duration = Duration::from_millis(100);
/// A seal only makes a holder that is still at work take a new prepare, so it need not wait for the expiry.
const SILENT_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SilentHolders {
    groups: BTreeMap<GroupId, Watch>,
    /// All three by their tokens' owners.
    listings: BTreeMap<u64, GroupId>,
    recoveries: BTreeMap<u64, Recovery>,
    reconciliations: BTreeMap<u64, Reconciliation>,
    /// Those that have stalled for far longer than a recovery should take.
    pub(crate) stuck: BTreeSet<GroupId>,
    /// How many recoveries it has begun.
    pub(crate) begun: u64,
    pub(crate) timers: Timers,
}

struct Watch {
    /// See [`Unfinished::standing_from`](quillmark_ledger::Unfinished::standing_from).
    open_from: u64,
    moved_at: Moment,
    /// When it is next looked at.
    due: Moment,
    is_listing: bool,
    /// Each one's expiry in the last listing, and since when it has had that.
    listed: BTreeMap<PrepareId, (u64, Moment)>,
}

impl SilentHolders {
    pub(crate) fn is_idle(&self) -> bool {
        self.groups.is_empty() && self.listings.is_empty()
    }

    /// Whether the group is known to have standing prepares.
    pub(crate) fn has_prepares(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group)
    }

    pub(crate) fn recoveries(&self) -> usize {
        self.recoveries.len()
    }

    pub(crate) fn note(&mut self, group: GroupId, open_from: u64, now: Moment) {
        match self.groups.get_mut(&group) {
            Some(_) if open_from == 0 => self.end(group),
            Some(watch) if watch.open_from != open_from => {
                (watch.open_from, watch.moved_at) = (open_from, now);
            }
            None if open_from != 0 => {
                let (due, listed) = (now + STALLED_AFTER, BTreeMap::new());
                let watch = Watch { open_from, moved_at: now, due, is_listing: false, listed };
                self.groups.insert(group, watch);
                self.timers.set(group, due);
            }
            _ => {}
        }
    }

    /// For how long the group has had a prepare that makes no headway.
    pub(crate) fn blocked_for(&self, group: GroupId, now: Moment) -> Duration {
        let stalled_for = self.groups.get(&group).map(|it| now - it.moved_at);
        stalled_for.unwrap_or_default().saturating_sub(STALLED_AFTER)
    }

    pub(crate) fn ring<T>(&mut self, turn: &mut Turn<'_, T>) {
        let now = turn.outside.now;
        while let Some(group) = self.timers.take_due(now) {
            let Some(watch) = self.groups.get_mut(&group).filter(|it| it.due <= now) else {
                continue;
            };
            // The next leader hears of them as its term begins.
            if !(turn.outside.is_led)(group) {
                self.end(group);
                continue;
            }
            if now - watch.moved_at >= STALLED_AFTER
                && !std::mem::replace(&mut watch.is_listing, true)
            {
                let token = Token { owner: turn.new_owner(), part: 0 };
                self.listings.insert(token.owner, group);
                turn.call(group, &Step::ListStanding, token);
            }
            match now - watch.moved_at > 3 * TERM {
                true => self.stuck.insert(group),
                false => self.stuck.remove(&group),
            };
            watch.due = now + STALLED_AFTER;
            self.timers.set(group, watch.due);
            let recoveries = self.recoveries.values_mut().filter(|it| it.is_for().0 == group);
            recoveries.for_each(|it| it.retry(turn));
            let reconciliations = self.reconciliations.values_mut().filter(|it| it.group == group);
            reconciliations.for_each(|it| it.retry(turn));
        }
    }

    /// Returns whether `reply` was for it.
    pub(crate) fn hear<T>(&mut self, token: Token, reply: &Reply, turn: &mut Turn<'_, T>) -> bool {
        if let Some(recovery) = self.recoveries.get_mut(&token.owner) {
            if !recovery.hear(token, reply, turn) {
                self.recoveries.remove(&token.owner);
            }
            return true;
        }
        if let Some(reconciliation) = self.reconciliations.get_mut(&token.owner) {
            if !reconciliation.hear(reply, turn) {
                self.reconciliations.remove(&token.owner);
            }
            return true;
        }
        let Some(group) = self.listings.remove(&token.owner) else { return false };
        self.groups.entry(group).and_modify(|it| it.is_listing = false);
        if let Some(Answer::AllStanding(all)) = Answer::of(reply) {
            self.review(group, &all, turn);
        }
        true
    }

    fn review<T>(&mut self, group: GroupId, all: &[Terms], turn: &mut Turn<'_, T>) {
        let Some(watch) = self.groups.get_mut(&group) else { return };
        let now = turn.outside.now;
        let earlier = std::mem::take(&mut watch.listed);
        let is_over = |(of, id)| of == group && all.iter().all(|it| it.id != id);
        self.recoveries.retain(|_, it| !is_over(it.is_for()));
        for &Terms { id, through, expiry, is_sealed, .. } in all {
            if id == PrepareId::RECONCILIATION {
                if self.reconciliations.values().all(|it| it.group != group) {
                    let owner = turn.new_owner();
                    self.reconciliations
                        .insert(owner, Reconciliation::begin((group, through), owner, turn));
                }
                continue;
            }
            let since = earlier.get(&id).filter(|it| it.0 == expiry).map_or(now, |it| it.1);
            watch.listed.insert(id, (expiry, since));
            let is_silent = is_sealed || now - since >= SILENT_AFTER;
            if is_silent && self.recoveries.values().all(|it| it.is_for() != (group, id)) {
                let owner = turn.new_owner();
                self.begun += 1;
                self.recoveries
                    .insert(owner, Recovery::begin((group, id), (expiry, since), owner, turn));
            }
        }
    }

    fn end(&mut self, group: GroupId) {
        self.groups.remove(&group);
        self.stuck.remove(&group);
        self.recoveries.retain(|_, it| it.is_for().0 != group);
        self.reconciliations.retain(|_, it| it.group != group);
    }
}
