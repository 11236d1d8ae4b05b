//! The *present*: the time by which a node dates writes, and which ledger time follows.
//!
//! It goes on by the monotonic clock until most clocks contradict it, and then moves no further than it must to lie in their
//! [`Interval`]. A date cannot be taken back, so it follows a step ahead only once that has lasted.

use super::{
    MAX_DELAY_MICROS, agree, origin,
    quorum::{Interval, ROLL_CALL, RollCall},
};
use quillmark_model::{FAR_AHEAD, Moment, STEP_PROBATION};
use std::time::Duration;

const FAR_MICROS: i64 = FAR_AHEAD.as_micros() as i64;
/// A step that a node has not seen for longer may have ended meanwhile, so its probation begins anew.
const MAX_UNSEEN: Duration = Duration::from_secs(5);

/// The origins of the clocks that a node hears.
pub(super) struct Heard {
    /// Ascending. Its own is among them.
    pub(super) all: Vec<i64>,
    /// Those of the others that keep to a present, ascending.
    pub(super) borne_out: Vec<i64>,
    pub(super) own: i64,
    /// The one that it judges deadlines by.
    pub(super) gone_by: i64,
    /// How many more would count.
    pub(super) unheard: usize,
    /// None of them was last read before this.
    pub(super) read_at: Moment,
}

/// Most clocks have left the trusted time for this one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Step {
    /// As far as they have stayed throughout. `None` if this node has only been told of it so far. It is then ahead.
    to: Option<i64>,
    /// When its probation ends.
    until: Moment,
    first_seen: Moment,
    last_seen: Moment,
}

impl Step {
    fn new(to: Option<i64>, until: Moment, now: Moment) -> Step {
        Step { to, until, first_seen: now, last_seen: now }
    }

    /// What is left of this step from `old`, now that most clocks show `new`. One that goes further, or the other way, is another.
    fn continued(self, old: i64, new: i64, now: Moment) -> Option<Step> {
        let to = self.to.or((new > old).then_some(new))?;
        let lasting = new.clamp(old.min(to), old.max(to));
        let until =
            if now - self.last_seen > MAX_UNSEEN { now + STEP_PROBATION } else { self.until };
        (lasting != old && new.abs_diff(lasting) <= MAX_DELAY_MICROS).then_some(Step {
            to: Some(lasting),
            until,
            last_seen: now,
            ..self
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct Present {
    /// Before `since`, it is only what most clocks have reached, and dates no write.
    pub(super) origin: Option<i64>,
    pub(super) since: Option<Moment>,
    /// The origin without any step that is on probation. The present is never later.
    trusted: Option<i64>,
    step: Option<Step>,
    /// Whether some clock that is heard differs from it, or a step is on probation.
    pub(super) is_in_question: bool,
    pub(super) roll_call: RollCall,
    /// The most clocks that it has heard at once, and found too far apart for a first present. No cut or fence settles that.
    disputing: usize,
    /// Whether no other clock is left.
    pub(super) is_alone: bool,
    /// The latest ledger time that this boot was told of as it began.
    ledger_unix_micros: u64,
}

impl Present {
    /// Its origin, if there is one.
    pub(super) fn get(&self) -> Option<i64> {
        self.since.and(self.origin)
    }

    /// Whether there is none, though every clock in reach has been heard.
    pub(super) fn is_overdue(&self) -> bool {
        self.since.is_none() && self.roll_call.excused.is_some()
    }

    /// Whether there is one, and `origin` agrees with it.
    pub(super) fn is(&self, origin: i64) -> bool {
        self.get().is_some_and(|it| agree(it, origin))
    }

    /// How much is left of the probation of a step ahead, at least.
    pub(super) fn probation_left(&self, now: Moment) -> Option<Duration> {
        let step = self.step.filter(|it| it.to.is_none() || it.to > self.trusted)?;
        // Even if it has begun anew, a boot must be able to tell that the step came before it.
        Some((step.until - now).min(STEP_PROBATION - (now - step.first_seen).min(ROLL_CALL)))
    }

    /// Takes another node's present, which may have a step ahead on probation `until` then.
    pub(super) fn take_up(&mut self, origin: i64, until: Option<Moment>, now: Moment) {
        self.begin(origin, now);
        self.step = until.map(|until| Step::new(None, until, now));
    }

    pub(super) fn hear_of_ledger_time(&mut self, time: u64) {
        self.ledger_unix_micros = self.ledger_unix_micros.max(time / 1_000);
    }

    pub(super) fn judge(&mut self, heard: &Heard, now: Moment) {
        let is_narrow =
            Interval::of_most(&heard.all, heard.unheard).is_some_and(Interval::is_narrow);
        self.is_in_question = self.step.is_some() || !heard.all.iter().all(|&it| self.is(it));
        self.roll_call.hear(heard.all.len(), self.is_in_question && !is_narrow, now);
        let shut_out = self.roll_call.excused.map_or(0, |it| it.shut_out);
        if self.is_overdue() && Interval::of_most(&heard.all, 0).is_some_and(is_wide) {
            self.disputing = self.disputing.max(heard.all.len());
        }
        let lost = self.disputing.saturating_sub(heard.all.len());
        let unheard = heard.unheard.saturating_sub(shut_out).max(lost);
        if self.since.is_none()
            && let Some(first) = self.first(heard, unheard, now)
        {
            self.begin(first.favour(heard.gone_by).earliest, now);
            // It is no step if the clocks that are heard later settle what these leave open.
            if heard.unheard > 0 && !first.is_narrow() {
                self.trusted = Some(first.latest);
            }
        }
        let is_alone = self.is_alone && self.since.is_none();
        let interval = match is_alone {
            true => Interval::of(&[heard.gone_by], 1),
            false => Interval::of_most(&heard.all, unheard).map(|it| it.favour(heard.gone_by)),
        };
        match interval {
            Some(it) if is_alone || self.since.is_some() => self.follow(it, heard, now),
            Some(it) => self.origin = Some(it.earliest),
            // Too few are heard to tell whether the step lasts, but this node has seen it end.
            None if self.trusted.is_some_and(|it| agree(it, heard.gone_by)) => self.step = None,
            None => {}
        }
    }

    fn begin(&mut self, origin: i64, now: Moment) {
        (self.origin, self.trusted, self.step) = (Some(origin), Some(origin), None);
        self.since.get_or_insert(now);
        self.disputing = 0;
    }

    /// What a boot takes its first present from. While further clocks may be heard, that must leave no doubt.
    fn first(&self, heard: &Heard, unheard: usize, now: Moment) -> Option<Interval> {
        let Heard { all, borne_out, .. } = heard;
        let excused = self.roll_call.excused;
        let unheard = match excused.is_some_and(|it| it.all_at_first) {
            true => self.disputing.saturating_sub(all.len()),
            false => unheard,
        };
        // If just half are far behind ledger time, they have no say.
        let (past, rest) = all.split_at(all.partition_point(|&it| self.is_past(it, now)));
        let is_tied = excused.is_some() && past.len() == rest.len();
        let of_most = Interval::of_most(all, unheard);
        let of_rest = of_most.filter(|_| is_tied).and_then(|_| Interval::of(&rest[..1], 1));
        // A node that keeps to a present speaks for the clocks that bore that out.
        let of_others = Interval::of(borne_out, borne_out.len());
        let is_final = excused.is_some() || unheard == 0;
        [of_others, of_rest, of_most]
            .into_iter()
            .flatten()
            .find(|&it| it.is_narrow() || is_final && !is_wide(it))
    }

    fn follow(&mut self, interval: Interval, heard: &Heard, now: Moment) {
        let old = self.trusted.unwrap_or(interval.earliest);
        let new = interval.nearest(old);
        let running = self.step.and_then(|it| it.continued(old, new, now));
        let step = running.unwrap_or(Step::new(Some(new), now + STEP_PROBATION, now));
        let is_trusted = agree(old, new)
            || self.is_past(old, now) && !self.is_past(new, now)
            || new > old && heard.is_present_elsewhere(new);
        let passed = is_trusted.then_some(new).or(step.to.filter(|_| step.until <= heard.read_at));
        self.step = passed.is_none().then_some(step);
        let trusted = *self.trusted.insert(passed.unwrap_or(old));
        self.origin = Some(trusted.min(interval.nearest(self.origin.unwrap_or(trusted))));
    }

    /// Whether a clock is far behind ledger time, as after a dead battery.
    fn is_past(&self, clock: i64, now: Moment) -> bool {
        clock < origin(self.ledger_unix_micros, now) - FAR_MICROS
    }
}

impl Heard {
    /// Whether other clocks show `origin`, and all their nodes date writes by it. It is this one, then, that has missed some time.
    fn is_present_elsewhere(&self, origin: i64) -> bool {
        let count = |clocks: &[i64]| clocks.iter().filter(|&&it| agree(it, origin)).count();
        let others = count(&self.all) - count(&[self.own]);
        others > 0 && others == count(&self.borne_out)
    }
}

fn is_wide(interval: Interval) -> bool {
    interval.latest.saturating_sub(interval.earliest) > FAR_MICROS
}
