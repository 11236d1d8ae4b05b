//! Whether this node's wall clock agrees with the others', and what time it is if it does not.
//!
//! Every wall clock is described by its *origin*: what it showed when this node's monotonic clock
//! began. So what is known of the others holds whatever this node's own wall clock does.

mod present;
mod probation;
mod quorum;
mod sample;
mod time_of_day;

pub use probation::Probation;
pub use quorum::Excused;
pub(crate) use sample::Sample;
pub use time_of_day::{ClockTrouble, TimeOfDay};

use present::{Heard, Present};
use probation::Unconfirmed;
use quillmark_model::{LEASE, Moment, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// Clocks that are no further apart agree.
const TOLERANCE_MICROS: u64 = 1_000_000;
/// How far apart the times can be that two nodes go by, since each agrees with most clocks.
pub const MAX_SKEW: Duration = Duration::from_micros(2 * TOLERANCE_MICROS);
/// A clock that is known less exactly gets the benefit of the doubt, so that no delay can look like a wrong clock.
const MAX_DOUBT_MICROS: u64 = 400_000;
/// A clock that is known only roughly is not taken to be further beyond what it is known to have reached.
const MAX_DELAY_MICROS: u64 = 3_000_000;
/// A step ahead by more may be a machine that wakes, whose monotonic clock has stood still.
const STEP_MICROS: i64 = 250_000;
/// Smaller changes of the agreed time are not worth a new view.
const JITTER_MICROS: u64 = 20_000;
/// Two sound clocks drift apart by less than one part in so many, even while one is slewed.
const DRIFT_PARTS: u64 = 1_000;
/// Clocks that are all set anew disagree for a moment, which is no reason to hand anything over.
const WRONG_FOR: Duration = Duration::from_secs(2);
/// How long they must agree again.
const RIGHT_FOR: Duration = Duration::from_secs(3);

/// What a heartbeat says of the time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The sender's own wall clock, right or wrong.
    unix_micros: u64,
    /// Its monotonic clock.
    pub(crate) moment: u64,
    /// Whether its wall clock keeps to its present, which others have agreed with.
    is_borne_out: bool,
    /// The `moment` of the latest heartbeat that it has heard from the receiver, and how long ago that was.
    answers: Option<(u64, u64)>,
}

/// What is known of the clock of one boot of a neighbour.
#[derive(Debug, Default)]
pub(crate) struct PeerClock {
    /// The `moment` of its latest heartbeat, and when that was heard.
    heard: Option<(u64, Moment)>,
    /// When this node sent the latest heartbeat that it has answered.
    answered: Option<Moment>,
    /// The least and the most that its origin can be.
    bounds: Option<(i64, i64)>,
    /// Its origin by its own monotonic clock, when those were first drawn. A step shows in that.
    bounded_origin: i64,
    pub(crate) is_borne_out: bool,
}

impl PeerClock {
    /// `reading` was taken after what it answers was sent and held, and before now.
    /// Returns the first of those moments, if it answers this boot.
    pub(crate) fn hear(
        &mut self,
        reading: Reading,
        is_for_this_boot: bool,
        own: &Clocks,
    ) -> Option<Moment> {
        self.heard = Some((reading.moment, own.now));
        let answers = reading.answers.filter(|it| is_for_this_boot && it.0 >= own.stepped_at.0);
        let (asked, held) = answers?;
        self.answered = self.answered.max(Some(Moment(asked).min(own.now)));
        let earliest = Moment(asked.saturating_add(held)).min(own.now);
        let [least, most] = [own.now, earliest].map(|at| origin(reading.unix_micros, at));
        let narrowed = self.bounds.map(|old| (old.0.max(least), old.1.min(most)));
        // Bounds from before a step are those of another time, even if they overlap the new ones.
        let stated = origin(reading.unix_micros, Moment(reading.moment));
        let has_stepped = stated.abs_diff(self.bounded_origin) > STEP_MICROS as u64;
        self.bounds = narrowed.filter(|it| it.0 <= it.1 && !has_stepped);
        if self.bounds.is_none() {
            (self.bounds, self.bounded_origin) = (Some((least, most)), stated);
        }
        self.is_borne_out = reading.is_borne_out;
        Some(earliest)
    }

    pub(crate) fn forget(&mut self) {
        (self.bounds, self.answered) = (None, None);
    }

    /// When the lease ends that this node holds from it.
    pub(crate) fn lease(&self) -> Option<Moment> {
        Some(self.answered? + LEASE)
    }

    /// The latest that its origin is taken to be.
    fn reach(&self) -> Option<i64> {
        self.bounds.map(|(least, most)| most.min(least.saturating_add_unsigned(MAX_DELAY_MICROS)))
    }

    /// Whether it has been measured, and nothing but a delay sets it apart from `origin`.
    fn may_agree(&self, origin: i64) -> bool {
        let nearest = self.bounds.zip(self.reach()).map(|(it, reach)| origin.max(it.0).min(reach));
        nearest.is_some_and(|it| agree(it, origin))
    }

    /// The origin that it may have which is nearest to `origin`, unless it is known too roughly to count.
    fn nearest(&self, origin: i64) -> Option<i64> {
        let (least, most) = self.bounds?;
        (least.abs_diff(most) <= MAX_DELAY_MICROS).then(|| origin.max(least).min(most))
    }

    /// Wide bounds bear nothing out, but may still show that the origin is far from `own`.
    fn origin(&self, own: i64) -> Option<i64> {
        let (least, most) = self.bounds?;
        match least.abs_diff(most) <= MAX_DOUBT_MICROS {
            true => Some(least.midpoint(most)),
            false => Some(own.max(least).min(most)).filter(|&nearest| !agree(nearest, own)),
        }
    }
}

/// This node's clocks, and its verdict on the wall clock.
#[derive(Debug, Default)]
pub(crate) struct Clocks {
    now: Moment,
    unix_micros: u64,
    /// Only what answers a heartbeat that was sent since then counts.
    stepped_at: Moment,
    last_agreed: Option<i64>,
    /// Since when the allowance for drift has grown. It does so only while a neighbour's clock is followed.
    last_agreed_at: Moment,
    /// How far from that the nearest neighbour's clock was, when a majority last agreed.
    witness_offset: i64,
    /// Since when the clocks have said otherwise than `verdict.trouble`.
    changed_at: Option<Moment>,
    present: Present,
    unconfirmed: BTreeMap<NodeId, Unconfirmed>,
    /// A boot does so only once, so that no words can keep it from dating writes for long.
    has_taken_word: bool,
    hears_others: bool,
    pub(crate) verdict: TimeOfDay,
}

impl Clocks {
    /// Returns whether the neighbours' clocks must be measured again.
    pub(crate) fn advance(&mut self, now: Moment, unix_micros: u64) -> bool {
        let step = origin(unix_micros, now).saturating_sub(origin(self.unix_micros, self.now));
        (self.now, self.unix_micros) = (now, unix_micros);
        if step > STEP_MICROS {
            self.stepped_at = now;
        }
        step > STEP_MICROS
    }

    pub(crate) fn reading(&self, peer: Option<&PeerClock>) -> Reading {
        let heard = peer.and_then(|it| it.heard);
        let answers = heard.map(|(moment, at)| (moment, self.now.0.saturating_sub(at.0)));
        let is_borne_out = self.is_borne_out();
        Reading { unix_micros: self.unix_micros, moment: self.now.0, is_borne_out, answers }
    }

    fn is_borne_out(&self) -> bool {
        let own = origin(self.unix_micros, self.now);
        // The agreed time may be this clock's own, and so already a tolerance from any other.
        let has_kept_it =
            |last: i64| agree(own, last) && agree(own, last.saturating_add(self.witness_offset));
        self.last_agreed.is_some_and(has_kept_it)
            && self.verdict.has_present
            && self.present.is(own)
    }

    /// Takes the clocks of the neighbours that are `linked`, of so many `neighbours` in all.
    pub(crate) fn judge<'a>(
        &mut self,
        linked: impl Iterator<Item = &'a PeerClock> + Clone,
        neighbours: usize,
        sample: &'a Sample,
    ) {
        let peers = linked.chain(sample.clocks());
        let is_cut_off = neighbours > 0 && peers.clone().next().is_none();
        let own = origin(self.unix_micros, self.now);
        let mut all: Vec<_> = peers.clone().filter_map(|it| it.origin(own)).chain([own]).collect();
        all.sort_unstable();
        let measured = 1 + peers.clone().filter(|it| it.bounds.is_some()).count();
        let of_majority = (all.len() > 1).then(|| majority(own, &all, measured)).flatten();
        if let Some(agreed) = of_majority {
            let offsets =
                peers.clone().filter_map(|it| Some(it.origin(own)?.saturating_sub(agreed)));
            self.witness_offset = offsets.min_by_key(|it| it.unsigned_abs()).unwrap_or(0);
        } else if self.verdict.is_present_overdue {
            // Only those that this boot happened to hear first agreed on it.
            self.last_agreed = None;
        }
        let agreed = match all.len() {
            1 => self.last_agreed.filter(|_| self.verdict.is_overruled),
            // A node that has just started has no time to keep to, so it takes that of one which has.
            _ => of_majority.or_else(|| self.kept(own, &all)).or_else(|| {
                let mut kept =
                    peers.clone().filter(|it| it.is_borne_out && self.last_agreed.is_none());
                kept.find_map(|it| it.origin(own)).or_else(|| self.middle(&all))
            }),
        };
        // Its own clock is slewed together with the monotonic one, so that origin moves only by steps.
        match agreed.filter(|&it| of_majority.is_some() || it != own) {
            Some(agreed) => self.follow(agreed, of_majority.is_some()),
            None => self.last_agreed_at = self.now,
        }
        self.verdict.is_doubtful = self.last_agreed.is_none() && (is_cut_off || all.len() > 1);
        let is_overruled = agreed.is_some_and(|it| !agree(it, own));
        let is_same = |old: &i64| agreed.is_some_and(|new| new.abs_diff(*old) <= JITTER_MICROS);
        self.verdict.agreed = self.verdict.agreed.filter(is_same).or(agreed);
        self.verdict.is_overruled = is_overruled;
        self.judge_present(own, peers.clone(), neighbours + sample.size);
        self.count_majority(peers, neighbours + sample.clocks().len());
        self.note(match agreed {
            Some(agreed) if is_overruled && own > agreed => Some(ClockTrouble::Ahead),
            Some(_) => is_overruled.then_some(ClockTrouble::Behind),
            None => (all.len() > 1).then_some(ClockTrouble::Disputed),
        });
    }

    fn count_majority<'a>(
        &mut self,
        peers: impl Iterator<Item = &'a PeerClock>,
        neighbours: usize,
    ) {
        let time = self.gone_by();
        let own = usize::from(agree(origin(self.unix_micros, self.now), time));
        let votes = own + peers.filter(|it| it.may_agree(time)).count();
        let has_majority = votes > 1 && 2 * votes > neighbours + 1 && !self.verdict.is_doubtful;
        let same = self.verdict.of_majority.filter(|old| old.abs_diff(time) <= JITTER_MICROS);
        self.verdict.of_majority = has_majority.then(|| same.unwrap_or(time));
    }

    /// Without a majority, a clock that has kept to the last agreed time is believed over those that have left it.
    fn kept(&self, own: i64, all: &[i64]) -> Option<i64> {
        let last = self.last_agreed?;
        [own].iter().chain(all).copied().find(|&one| agree(one, last))
    }

    /// Failing that, the one is believed that has as many before it as after it, if it gives the present.
    fn middle(&self, all: &[i64]) -> Option<i64> {
        Some(all[all.len() / 2]).filter(|&it| all.len() % 2 == 1 && self.present.is(it))
    }

    /// One neighbour's clock moves the agreed time no faster than clocks drift. Or it could take that
    /// anywhere by small steps, and still count as having kept to it.
    fn follow(&mut self, agreed: i64, has_majority: bool) {
        let leeway = (self.now.0.saturating_sub(self.last_agreed_at.0) / DRIFT_PARTS) as i64;
        let next = match self.last_agreed.filter(|_| !has_majority) {
            Some(_) if leeway == 0 => return,
            Some(last) => agreed.clamp(last.saturating_sub(leeway), last.saturating_add(leeway)),
            None => agreed,
        };
        (self.last_agreed, self.last_agreed_at) = (Some(next), self.now);
    }

    /// The origin by which it judges deadlines.
    fn gone_by(&self) -> i64 {
        origin(self.verdict.unix_micros(self.now, self.unix_micros), self.now)
    }

    fn judge_present<'a>(
        &mut self,
        own: i64,
        peers: impl Iterator<Item = &'a PeerClock> + Clone,
        others: usize,
    ) {
        let gone_by = self.gone_by();
        let nearest = |it: &PeerClock| it.nearest(gone_by);
        let mut all = Vec::from_iter(peers.clone().filter_map(nearest).chain([own]));
        let counted = peers.clone().filter(|it| nearest(it).is_some());
        let read_at = counted.filter_map(|it| it.answered).min().unwrap_or(self.now);
        let mut borne_out = Vec::from_iter(peers.filter(|it| it.is_borne_out).filter_map(nearest));
        all.sort_unstable();
        borne_out.sort_unstable();
        let unheard = (others + 1).saturating_sub(all.len());
        self.hears_others = all.len() > 1;
        self.present.judge(&Heard { all, borne_out, own, gone_by, unheard, read_at }, self.now);

        let objection = self.objection();
        if let Some(origin) = objection.or(self.present.origin) {
            self.verdict.steady = unless_near(self.verdict.steady, origin);
        }
        self.verdict.has_present = self.present.get().is_some() && objection.is_none();
        self.verdict.is_present_overdue = self.present.is_overdue() && self.hears_others;
    }

    pub(crate) fn excuse(&mut self, excused: impl FnOnce() -> Excused) {
        self.present.roll_call.review(self.now, excused);
    }

    pub(crate) fn is_present_overdue(&self) -> bool {
        self.present.is_overdue()
    }

    pub(crate) fn set_alone(&mut self, is_alone: bool) {
        self.present.is_alone = is_alone;
    }

    pub(crate) fn hear_of_ledger_time(&mut self, time: u64) {
        self.present.hear_of_ledger_time(time);
    }

    fn note(&mut self, trouble: Option<ClockTrouble>) {
        let patience = if trouble.is_some() { WRONG_FOR } else { RIGHT_FOR };
        let has_changed = trouble != self.verdict.trouble;
        self.changed_at = has_changed.then(|| self.changed_at.unwrap_or(self.now));
        if self.changed_at.take_if(|at| self.now - *at >= patience).is_some() {
            self.verdict.trouble = trouble;
        }
    }
}

/// The origin that most of `all` agree with.
///
/// To overrule `own` takes most of all that were `measured`. Those that may agree with it are not
/// in `all` if they are known only roughly, so a few wrong ones could be most of the rest.
fn majority(own: i64, all: &[i64], measured: usize) -> Option<i64> {
    let has_majority = |&one: &i64| {
        let voters = if agree(one, own) { all.len() } else { measured };
        2 * all.iter().filter(|&&other| agree(one, other)).count() > voters
    };
    [own, all[all.len() / 2]].into_iter().find(has_majority)
}

fn origin(unix_micros: u64, at: Moment) -> i64 {
    unix_micros.wrapping_sub(at.0) as i64
}

/// `new`, unless that is no step from `old`, and so not worth a new view.
fn unless_near(old: Option<i64>, new: i64) -> Option<i64> {
    old.filter(|old| old.abs_diff(new) <= STEP_MICROS as u64).or(Some(new))
}

fn agree(one: i64, other: i64) -> bool {
    one.abs_diff(other) <= TOLERANCE_MICROS
}
