//! Finds orphans: the intents and decisions that no coordinator has ended, in the groups that this
//! node leads or has led.
//!
//! A group is scanned once it has had an intent, or has not been free of decisions, for a while.
//! That goes on until a scan finds nothing old, whoever leads by then.

use crate::{
    interface::{Token, Turn},
    timers::Timers,
};
use quillmark_ledger::{Answer, Attempt, Orphan, OutcomeLookup, Step, Unfinished};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::Reply;
use rustc_hash::FxHashMap;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// Far longer than an intent lasts while all goes well.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);
/// Each status query is an entry. So after this many scans in a row have found something, they come
/// less often.
const PROMPT_SCANS: u32 = 4;
const DOUBLINGS: u32 = 3;
/// How long a decision that may be forgotten waits for a Prepare to go with. It holds up nothing.
const FORGET_AFTER: Duration = Duration::from_secs(10);
const FORGOTTEN_AT_ONCE: usize = 256;

/// An orphan, with its outcome lookups if it is [inherited](Answer::Inherited).
pub(crate) type Found = (Orphan, Option<Vec<OutcomeLookup>>);

#[derive(Default)]
pub(crate) struct OrphanDetector {
    groups: FxHashMap<GroupId, Watch>,
    /// Those in which the prompt scans are over, and the last two have found the same intent.
    pub(crate) stuck: BTreeSet<GroupId>,
    /// The group of each scan that is under way, and its time, by its owner.
    scans: BTreeMap<u64, (GroupId, u64)>,
    pub(crate) timers: Timers,
}

#[derive(Default)]
struct Watch {
    /// What the group had at `time`, which is the last that is known here.
    left: Unfinished,
    time: u64,
    /// When the next scan is due, and the time that it covers.
    planned: Option<(Moment, u64)>,
    is_scanning: bool,
    /// How many in a row have failed, or found something.
    fruitful: u32,
    /// The first intent that the present scan has found, and that the last one did, unless that is
    /// known to be under way.
    first_intents: [Option<Attempt>; 2],
    /// Since when those have been the same.
    blocked_since: Option<Moment>,
    /// Decisions that every group has followed, and when they are to be forgotten at the latest.
    followed: Vec<Attempt>,
    forget_at: Moment,
}

impl OrphanDetector {
    pub(crate) fn is_idle(&self) -> bool {
        self.groups.is_empty()
    }

    pub(crate) fn note(&mut self, group: GroupId, left: Unfinished, time: u64, now: Moment) {
        let watch = self.groups.entry(group).or_default();
        (watch.left, watch.time) = (left, time);
        self.plan(group, now);
    }

    /// For how long the group has had an intent that nobody is known to be ending.
    pub(crate) fn blocked_for(&self, group: GroupId, now: Moment) -> Duration {
        now - self.groups.get(&group).and_then(|it| it.blocked_since).unwrap_or(now)
    }

    /// Notes that the original coordinator of an attempt which a scan has found is still at work on
    /// it.
    pub(crate) fn note_under_way(&mut self, group: GroupId, attempt: Attempt) {
        if let Some(watch) = self.groups.get_mut(&group)
            && watch.first_intents.contains(&Some(attempt))
        {
            (watch.first_intents, watch.fruitful, watch.blocked_since) = ([None; 2], 0, None);
        }
    }

    pub(crate) fn note_followed(&mut self, group: GroupId, attempt: Attempt, now: Moment) {
        let watch = self.groups.entry(group).or_default();
        watch.followed.push(attempt);
        if let count @ (1 | FORGOTTEN_AT_ONCE) = watch.followed.len() {
            let at = if count == 1 { now + FORGET_AFTER } else { now };
            // A busy home keeps the timer that it has, and does not set one for each payment.
            if watch.forget_at <= now || at < watch.forget_at {
                watch.forget_at = at;
                self.timers.set(group, at);
            }
        }
        self.plan(group, now);
    }

    /// The decisions that the group's next step should have it forget. If that is lost, a scan
    /// finds them.
    pub(crate) fn take_followed(&mut self, group: GroupId, now: Moment) -> Vec<Attempt> {
        let Some(watch) = self.groups.get_mut(&group) else { return Vec::new() };
        let followed = mem::take(&mut watch.followed);
        self.plan(group, now);
        followed
    }

    pub(crate) fn ring<T>(&mut self, turn: &mut Turn<'_, T>) {
        let now = turn.outside.now;
        while let Some(group) = self.timers.take_due(now) {
            let Some(watch) = self.groups.get_mut(&group) else { continue };
            let due = watch.planned.take_if(|(at, _)| *at <= now).map(|it| it.1);
            if due.is_some_and(|through| watch.has_only_later_intents(through)) {
                (watch.first_intents, watch.fruitful, watch.blocked_since) = ([None; 2], 0, None);
                watch.planned = Some((now + OVERDUE_AFTER, watch.time));
                self.timers.set(group, now + OVERDUE_AFTER);
                self.stuck.remove(&group);
            } else if let Some(through) = due {
                let token = Token { owner: turn.new_owner(), part: 0 };
                watch.is_scanning = true;
                self.scans.insert(token.owner, (group, through));
                turn.call(group, &Step::ScanOrphans { through, from: Attempt::default() }, token);
            }
            if watch.forget_at <= now && !watch.followed.is_empty() {
                let token = Token { owner: turn.new_owner(), part: 0 };
                turn.call(group, &Step::Forget(self.take_followed(group, now)), token);
            }
        }
    }

    /// If `reply` is to a scan, returns what that has found. Its token's part is 1 if an earlier
    /// page found any.
    pub(crate) fn hear<T>(
        &mut self,
        token: Token,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) -> Option<(GroupId, Vec<Found>)> {
        let &(group, through) = self.scans.get(&token.owner)?;
        let watch = self.groups.get_mut(&group).expect("a watch outlasts its search");
        let page = page_in(reply);
        let is_answered = page.is_some();
        let (mut orphans, next) = page.unwrap_or_default();
        let is_clear = is_answered && orphans.is_empty() && token.part == 0;
        let first_intent = orphans.iter().find(|it| it.0.votes.len() <= 1).map(|it| it.0.attempt);
        watch.first_intents[0] = watch.first_intents[0].or(first_intent);
        orphans.retain(|it| !watch.followed.contains(&it.0.attempt));
        if let Some(from) = next {
            let token = Token { part: u8::from(!is_clear), ..token };
            turn.call(group, &Step::ScanOrphans { through, from }, token);
        } else {
            self.scans.remove(&token.owner);
            watch.is_scanning = false;
            watch.fruitful = if is_clear { 0 } else { watch.fruitful.saturating_add(1) };
            let [first, earlier] = watch.first_intents;
            watch.first_intents = [None, first];
            let is_blocked = first.is_some() && first == earlier;
            watch.blocked_since =
                is_blocked.then(|| watch.blocked_since.unwrap_or(turn.outside.now));
            match is_blocked && watch.fruitful >= PROMPT_SCANS {
                true => self.stuck.insert(group),
                false => self.stuck.remove(&group),
            };
            if is_clear && watch.time == through {
                watch.left = Unfinished::default();
            }
            self.plan(group, turn.outside.now);
        }
        Some((group, orphans))
    }

    fn plan(&mut self, group: GroupId, now: Moment) {
        let watch = self.groups.get_mut(&group).expect("it has just been used");
        watch.blocked_since.take_if(|_| watch.left.intents == 0);
        if watch.left.intents == 0 && watch.left.decisions as usize <= watch.followed.len() {
            (watch.planned, watch.fruitful) = (None, 0);
            self.stuck.remove(&group);
            if watch.followed.is_empty() && !watch.is_scanning {
                self.groups.remove(&group);
            }
        } else if watch.planned.is_none() && !watch.is_scanning {
            let doublings = watch.fruitful.saturating_sub(PROMPT_SCANS).min(DOUBLINGS);
            let at = now + OVERDUE_AFTER * (1 << doublings);
            watch.planned = Some((at, watch.time));
            self.timers.set(group, at);
        }
    }
}

impl Watch {
    /// Whether the group's head shows that a scan `through` some time would find nothing.
    fn has_only_later_intents(&self, through: u64) -> bool {
        self.left.oldest_vote > through && self.left.decisions as usize <= self.followed.len()
    }
}

/// What a scan has found, and where its next page begins.
pub(crate) fn page_in(reply: &Reply) -> Option<(Vec<Found>, Option<Attempt>)> {
    match Answer::of(reply)? {
        Answer::Orphans(all, next) => Some((all.into_iter().map(|it| (it, None)).collect(), next)),
        Answer::Inherited(all, next) => Some((all, next)),
        _ => None,
    }
}
