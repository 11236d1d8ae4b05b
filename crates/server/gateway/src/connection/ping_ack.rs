//! Judges when the answer to a PING proves that a client's cancellations have been read. Free of I/O.
//!
//! A client writes that answer before the frames that it has queued (RFC 9113, section 6.7), so a
//! cancellation may still be among those. They are known to have come once the client has had nothing
//! to send for a round trip, or once a stream has had its second turn, since streams take turns.

use crate::connection::STREAMS_PER_CONNECTION;
use rustc_hash::FxHashSet;
use std::time::{Duration, Instant};

/// A client that takes this much longer than its link may have stood still, with work left over.
const HESITATION: Duration = Duration::from_millis(10);

/// The number of the latest answer, and of the latest behind which nothing can still be queued.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub(super) struct Progress {
    pub(super) answered: u64,
    pub(super) settled: u64,
}

/// One connection's PINGs, which are numbered from 1. Only one is unanswered at a time.
#[derive(Debug)]
pub(super) struct Answers {
    round_trip: Duration,
    sent: u64,
    /// Until when the latest PING's answer is prompt. `None` once it has come.
    due: Option<Instant>,
    /// All that the client had queued when it gave this answer has been read.
    settled: u64,
    /// Whether no stream has sent anything since the latest answer, or else since the PING left.
    is_silent: bool,
    /// An answer that is not settled, and the streams that have had a turn since.
    unsettled: Option<(u64, FxHashSet<u32>)>,
    /// Whether the latest answer was prompt, and stood alone.
    was_idle: bool,
}

impl Answers {
    pub(super) fn new(round_trip: Duration) -> Answers {
        Answers {
            round_trip,
            sent: 0,
            due: None,
            settled: 0,
            is_silent: true,
            unsettled: None,
            was_idle: false,
        }
    }

    pub(super) fn progress(&self) -> Progress {
        Progress { answered: self.answered(), settled: self.settled }
    }

    /// The number of a PING that is to leave now, if those up to `wanted` are to be sent.
    pub(super) fn ask(&mut self, wanted: u64, now: impl FnOnce() -> Instant) -> Option<u64> {
        if wanted <= self.sent || self.due.is_some() {
            return None;
        }
        self.sent += 1;
        self.due = Some(now() + 2 * self.round_trip + HESITATION);
        self.is_silent |= self.unsettled.is_none();
        Some(self.sent)
    }

    pub(super) fn note_answer(&mut self, now: Instant) {
        let Some(due) = self.due.take() else { return };
        if self.is_silent {
            self.settle(self.sent - 1);
        }
        self.unsettled.get_or_insert_with(|| (self.sent, FxHashSet::default()));
        self.was_idle = self.is_silent && now <= due;
        self.is_silent = true;
    }

    /// A frame of `stream` has been read that had to wait for its turn.
    pub(super) fn note_turn(&mut self, stream: u32) {
        (self.is_silent, self.was_idle) = (false, false);
        if let Some((answer, streams)) = &mut self.unsettled
            && (!streams.insert(stream) || streams.len() > STREAMS_PER_CONNECTION as usize)
        {
            let answer = *answer;
            self.settle(answer);
        }
    }

    /// All that has come has been read, and it ended with a whole frame. An idle client writes what
    /// it has queued together with its answer, so it needs no second PING.
    pub(super) fn note_pause(&mut self) {
        if self.was_idle {
            self.settle(self.answered());
        }
    }

    fn answered(&self) -> u64 {
        self.sent - u64::from(self.due.is_some())
    }

    fn settle(&mut self, answer: u64) {
        self.settled = answer;
        let latest = self.answered();
        self.unsettled = (latest > answer).then(|| (latest, FxHashSet::default()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each `?` is a chance to send a PING, `!` an answer, `~` a late one, `.` a pause, and a digit
    /// a stream's turn. Returns how many PINGs were sent, and whether the first is settled.
    fn after(events: &str) -> (u64, bool) {
        let (mut answers, now) = (Answers::new(Duration::from_millis(50)), Instant::now());
        for event in events.chars() {
            match event {
                '?' => _ = answers.ask(if answers.settled == 0 { u64::MAX } else { 1 }, || now),
                '!' => answers.note_answer(now + Duration::from_millis(60)),
                '~' => answers.note_answer(now + Duration::from_secs(1)),
                '.' => answers.note_pause(),
                stream => answers.note_turn(stream.into()),
            }
        }
        (answers.sent, answers.settled >= 1)
    }

    #[test]
    fn an_idle_client_is_asked_once() {
        assert_eq!(after("11.??!.?"), (1, true));
    }

    #[test]
    fn an_answer_that_is_late_or_among_other_frames_proves_nothing() {
        for events in ["?~.?", "?1!.?", "?!1.?", "?!?", "?11!234.?"] {
            assert_eq!(after(events), (2, false), "{events}");
        }
        assert_eq!(after("!.!."), (0, false));
    }

    #[test]
    fn a_round_trip_of_silence_settles_it() {
        assert_eq!(after("?1!.?~?"), (2, true));
        assert_eq!(after("?1!2?!.?"), (3, false));
        assert_eq!(after("?1!2?!.?!?"), (3, true));
    }

    #[test]
    fn a_client_that_is_never_silent_settles_it_with_a_streams_second_turn() {
        assert_eq!(after("?1!1232?"), (1, true));
        assert_eq!(after("?1!1?!2?!1?"), (3, true));
    }
}
