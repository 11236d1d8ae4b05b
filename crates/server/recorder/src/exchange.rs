//! How one node learns another's stalls. They talk only after a slow request, and nothing depends on an answer.

use crate::{stall::Stall, time::Micros};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The first byte of these notes. Those of the control plane begin with 1, and the transaction
/// coordinator's with 0x80 or 0x81.
const LABEL: u8 = 0x90;
/// No process runs for so long, and no sum of a few such times overflows.
const MAX_TIME: u64 = 1 << 56;
/// Two clocks drift apart by about a millisecond in this time, at worst.
const SAMPLE_LIFETIME: Micros = 10_000_000;

/// Whether a note from another node is for [`Recorder::hear`](crate::Recorder::hear).
pub fn is_recorder_note(note: &[u8]) -> bool {
    note.first() == Some(&LABEL)
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks for the stalls of the last `age` that concern any of the sorted `groups`.
    Ask { asked: Micros, age: Micros, groups: Vec<u64> },
    /// `asked` is the question's. The other times are on the clock of the `process` that answers.
    Answer { asked: Micros, process: u64, received: Micros, sent: Micros, report: Report },
}

/// What a node says of itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) stalls: Vec<Stall>,
    /// Whether its host has stolen much time lately.
    pub(crate) is_crowded: bool,
    /// When its last pause ended. That may have begun up to one of its analyst's periods before its stall.
    pub(crate) resumed: Option<Micros>,
}

impl Message {
    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![LABEL]).expect("a vector takes any message").into()
    }

    pub(crate) fn decode(note: &[u8]) -> Option<Message> {
        let is_sane = |time: &Micros| time.unsigned_abs() < MAX_TIME;
        postcard::from_bytes(note.strip_prefix(&[LABEL])?).ok().filter(|message| match message {
            Message::Ask { asked, age, .. } => [asked, age].into_iter().all(is_sane),
            Message::Answer { asked, received, sent, report, .. } => {
                let spans =
                    report.stalls.iter().flat_map(|it| [&it.span.start, &it.span.end, &it.longest]);
                spans.chain([asked, received, sent]).chain(&report.resumed).all(is_sane)
            }
        })
    }
}

/// Relates a peer's clock to ours by the fastest of its recent answers, as NTP's clock filter does. But the offset
/// includes the way back, since that is when the peer's stalls are felt here.
#[derive(Default)]
pub(crate) struct PeerClock {
    process: u64,
    samples: VecDeque<Sample>,
}

pub(crate) struct Sample {
    pub(crate) taken: Micros,
    /// When an answer came, less when it was sent.
    pub(crate) offset: Micros,
    pub(crate) round_trip: Micros,
}

impl PeerClock {
    /// Returns what to add to the peer's times, and the least recent round trip.
    pub(crate) fn add(&mut self, process: u64, sample: Sample) -> (Micros, Micros) {
        let (is_same, oldest) = (self.process == process, sample.taken - SAMPLE_LIFETIME);
        self.samples.retain(|it| is_same && it.taken > oldest);
        self.samples.push_back(sample);
        self.process = process;
        let least = |of: fn(&Sample) -> Micros| self.samples.iter().map(of).min().unwrap_or(0);
        (least(|it| it.offset), least(|it| it.round_trip).max(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cause, Stage};
    use expect_test::expect_file;

    fn answer(sent: Micros) -> Message {
        let stall = |(stage, cause)| Stall {
            group: (stage == Stage::Apply).then_some(9),
            beside: [1 << 20, 7],
            ..Stall::new(stage, cause, -5..30_000)
        };
        let stalls =
            Stage::ALL.into_iter().zip(Cause::ALL.into_iter().cycle()).map(stall).collect();
        let report = Report { stalls, is_crowded: true, resumed: Some(6) };
        Message::Answer { asked: 1, process: 2, received: 3, sent, report }
    }

    #[test]
    fn the_wire_sample_is_current() {
        let messages =
            [Message::Ask { asked: 1, age: 300_000, groups: vec![4, 400_000] }, answer(4)];
        let mut sample = String::new();
        for message in messages {
            let note = message.encode();
            assert!(is_recorder_note(&note));
            assert_eq!(Message::decode(&note), Some(message));
            sample.extend(note.iter().map(|byte| format!("{byte:02x}")).chain(["\n".into()]));
        }
        expect_file!["../samples/notes-11.hex"].assert_eq(&sample);
    }

    #[test]
    fn a_note_that_is_cut_short_or_has_wild_times_is_ignored() {
        let note = answer(4).encode();
        assert!((0..note.len()).all(|length| Message::decode(&note[..length]).is_none()));
        assert_eq!(Message::decode(&answer(Micros::MIN).encode()), None);
    }

    #[test]
    fn a_late_answer_does_not_move_a_peers_clock_but_its_restart_does() {
        let mut clock = PeerClock::default();
        let sample = |taken, offset, round_trip| Sample { taken, offset, round_trip };
        assert_eq!(clock.add(1, sample(0, 5_100, 200)), (5_100, 200));
        assert_eq!(clock.add(1, sample(200_000, 45_100, 40_200)), (5_100, 200));
        assert_eq!(clock.add(2, sample(400_000, 300_000, 300)), (300_000, 300));
        assert_eq!(clock.add(2, sample(60_000_000, 300_900, 900)), (300_900, 900));
    }
}
