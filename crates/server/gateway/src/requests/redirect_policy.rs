//! Decides where an `Execute` call goes next, and what it may truthfully answer. Free of I/O.

use quillmark_proto::{Refusal, Reply, Request, refusal::Reason};
use std::time::Duration;

/// Hints are usually right, so the first few are followed at once.
const PROMPT_ATTEMPTS: u32 = 2;
/// Enough for this node, a stale hint, each of three holders, and the hint of the last.
const BRIEF_ATTEMPTS: u32 = 6;
const MAX_PAUSE: Duration = Duration::from_millis(50);
/// A request that is safe to repeat first gives up on another node after this long: it may be paused.
const FIRST_TIMEOUT: Duration = Duration::from_millis(750);

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    Answer(Reply),
    /// Tries this node, or the local one for 0.
    Try {
        node: u32,
        after: Duration,
    },
}

pub(crate) struct RedirectPolicy {
    /// Whether a second copy is harmless.
    repeatable: bool,
    writes: bool,
    /// Whether some copy may have written. After that, no refusal is the truth about the call.
    in_doubt: bool,
    attempts: u32,
    max_attempts: u32,
    /// It doubles whenever a copy goes unanswered, since the leader may only be slow.
    time_limit: Duration,
}

impl RedirectPolicy {
    pub(crate) fn new(request: &Request) -> RedirectPolicy {
        let repeatable = !request.writes() || !request.request_id.is_empty();
        let (writes, time_limit) = (request.writes(), FIRST_TIMEOUT);
        let (attempts, max_attempts) = (0, u32::MAX);
        RedirectPolicy { repeatable, writes, in_doubt: false, attempts, max_attempts, time_limit }
    }

    /// For a call that may find a leader, but has no room to wait for one.
    pub(crate) fn brief(request: &Request) -> RedirectPolicy {
        RedirectPolicy { max_attempts: BRIEF_ATTEMPTS, ..RedirectPolicy::new(request) }
    }

    /// How long to wait for another node's answer, if not until the deadline.
    pub(crate) fn time_limit(&self) -> Option<Duration> {
        self.repeatable.then_some(self.time_limit)
    }

    /// If the next attempt is beyond a brief search, how much of `time_left` it may wait for its turn.
    pub(crate) fn time_to_queue(&self, time_left: Duration) -> Option<Duration> {
        (self.attempts >= BRIEF_ATTEMPTS).then(|| time_left.saturating_sub(MAX_PAUSE * 2))
    }

    /// Notes that an attempt has taken this long.
    pub(crate) fn took(&mut self, time: Duration) {
        if time >= self.time_limit {
            self.time_limit *= 2;
        }
    }

    /// What to do after an attempt that ended in `reply`, with `time_left` until the deadline.
    pub(crate) fn next(&mut self, reply: Reply, time_left: Duration) -> Step {
        let Some(refusal) = reply.refusal() else { return Step::Answer(reply) };
        let reason = refusal.reason();
        let unanswered = matches!(reason, Reason::OutcomeUnknown | Reason::Unspecified);
        self.in_doubt |= unanswered && self.writes;
        let worth_another = match reason {
            Reason::NotLeader => true,
            Reason::OutcomeUnknown | Reason::Unspecified => self.repeatable,
            Reason::Busy => self.in_doubt,
            Reason::Expired | Reason::Invalid | Reason::Denied | Reason::TooOld => false,
        };
        let after = self.pause(refusal);
        // Giving up a little early lets the answer beat the caller's own timeout.
        if worth_another && self.attempts < self.max_attempts && after * 2 < time_left {
            return Step::Try { node: refusal.leader, after };
        }
        Step::Answer(match self.in_doubt || unanswered {
            true => Refusal::unanswered(self.writes, "no leader confirmed it in time").into(),
            false => reply,
        })
    }

    fn pause(&mut self, refusal: &Refusal) -> Duration {
        self.attempts += 1;
        if refusal.leader != 0 && self.attempts <= PROMPT_ATTEMPTS {
            return Duration::ZERO;
        }
        Duration::from_millis(1 << self.attempts.min(10)).min(MAX_PAUSE)
    }
}

pub(crate) fn unknown(why: &str) -> Reply {
    Refusal::new(Reason::OutcomeUnknown, why).into()
}

#[cfg(test)]
mod tests {
    use super::{Reason::*, *};
    use quillmark_proto::Op;

    /// The reason that the call ends with, or `None` if it is still trying.
    fn verdict(op: Op, id: &'static str, reasons: &[Reason], millis_left: u64) -> Option<Reason> {
        let request = Request { ops: vec![op], request_id: id.into(), ..Request::default() };
        let mut redirect_policy = RedirectPolicy::new(&request);
        reasons.iter().find_map(|&reason| {
            match redirect_policy
                .next(Refusal::new(reason, "").into(), Duration::from_millis(millis_left))
            {
                Step::Answer(reply) => reply.refusal().map(Refusal::reason),
                Step::Try { .. } => None,
            }
        })
    }

    #[test]
    fn only_what_is_safe_to_repeat_is_resent_after_an_unknown_outcome() {
        let attempts = [NotLeader, OutcomeUnknown];
        assert_eq!(verdict(Op::delete("k"), "", &attempts, 999), Some(OutcomeUnknown));
        assert_eq!(verdict(Op::delete("k"), "id", &attempts, 999), None);
        assert_eq!(verdict(Op::get("k"), "", &attempts, 999), None);
    }

    #[test]
    fn an_unknown_outcome_never_becomes_a_refusal() {
        for last in [Busy, Expired, NotLeader, Invalid, Denied] {
            assert_eq!(verdict(Op::delete("k"), "id", &[last], 0), Some(last));
            let attempts = [OutcomeUnknown, last, last, last, last];
            assert_eq!(verdict(Op::delete("k"), "id", &attempts, 20), Some(OutcomeUnknown));
        }
    }

    #[test]
    fn a_brief_search_ends_early_and_stays_in_doubt() {
        let ops = vec![Op::delete("k")];
        let request = Request { ops, request_id: "id".into(), ..Request::default() };
        for first in [NotLeader, OutcomeUnknown] {
            let mut redirect_policy = RedirectPolicy::brief(&request);
            let mut next = |why| redirect_policy.next(Refusal::new(why, "").into(), Duration::MAX);
            for reason in [first, NotLeader, NotLeader, NotLeader, NotLeader] {
                assert!(matches!(next(reason), Step::Try { .. }));
            }
            let Step::Answer(reply) = next(NotLeader) else { panic!("it goes on") };
            assert_eq!(reply.refusal().map(Refusal::reason), Some(first));
        }
    }

    #[test]
    fn hints_that_go_round_in_circles_are_followed_ever_more_slowly() {
        let mut redirect_policy = RedirectPolicy::new(&Request::default());
        for millis in [0, 0, 8, 16, 32, 50, 50] {
            let step = redirect_policy.next(Refusal::not_leader(2).into(), Duration::MAX);
            assert_eq!(step, Step::Try { node: 2, after: Duration::from_millis(millis) });
        }
    }
}
