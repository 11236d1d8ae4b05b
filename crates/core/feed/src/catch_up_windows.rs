//! The windows of ledger time in which a stream catches up.
//!
//! For each window the stream reads every group that has changes in it. So long windows are
//! cheaper, but a consumer that reconnects loses the window that it was in. The last window
//! suggests how long the next should be, and a window ends early once it has sent its quota of
//! changes. The quota grows with what the stream has sent, so however soon a consumer leaves, it
//! keeps some progress.

use prost::Message;
use quillmark_proto::Change;

const FIRST_NANOS: u64 = 250_000_000;
/// Beyond this length they grow by steps, since a quiet spell says little of what follows.
const LONGEST_JUMP_NANOS: u64 = 256_000_000_000;
const GROWTH: u64 = 8;
/// A window should have this many changes, and so many more for each group that is behind.
const CHANGES: u64 = 4_000;
const CHANGES_FOR_GROUP: u64 = 32;
/// But at first it should have this many, and then so many times what has been sent.
const FIRST_CHANGES: u64 = 64;
const TIMES_SENT: u64 = 3;
/// It may have so many times what it should.
const MARGIN: u64 = 2;
/// A change counts once more for each so many bytes.
const CHANGE_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct CatchUpWindows {
    /// Where the present one ends.
    pub(crate) goal: u64,
    pub(crate) groups_read: u64,
    /// The earliest time from which a group waits for a further one.
    pub(crate) awaited: Option<u64>,
    /// As it was planned.
    length: u64,
    /// These count changes.
    fill: u64,
    sent: u64,
    put_off: u64,
    sent_before: u64,
}

impl CatchUpWindows {
    /// Begins the next.
    pub(crate) fn go_on_from(&mut self, time: u64, groups_behind: usize) {
        let sent_before = self.sent_before + self.sent;
        let wanted = (TIMES_SENT * sent_before)
            .clamp(FIRST_CHANGES, CHANGES + CHANGES_FOR_GROUP * groups_behind as u64);
        let found = (self.sent + self.put_off).max(1);
        let fitting = u128::from(self.length) * u128::from(wanted) / u128::from(found);
        let longest = self.length.saturating_mul(GROWTH).max(LONGEST_JUMP_NANOS);
        let length = match self.groups_read {
            0 => FIRST_NANOS,
            _ => fitting.clamp(1, longest.into()) as u64,
        };
        let (goal, fill) = (time.saturating_add(length), MARGIN * wanted);
        *self = CatchUpWindows { goal, length, fill, sent_before, ..CatchUpWindows::default() };
    }

    /// Whether a page's `changes` may be sent. If they are too many, the window ends with the
    /// earliest of them.
    pub(crate) fn admit(&mut self, changes: &[Change]) -> bool {
        let count = changes.iter().map(|it| 1 + (it.encoded_len() / CHANGE_BYTES) as u64);
        let (count, mut times) = (count.sum::<u64>(), changes.iter().map(|it| it.time));
        if self.sent + count > self.fill {
            self.goal = times.clone().fold(self.goal, u64::min);
            if times.any(|time| time > self.goal) {
                self.put_off += count;
                return false;
            }
        }
        self.sent += count;
        true
    }
}
