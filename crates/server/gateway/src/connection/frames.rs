//! Follows where the frames begin and end in one direction of an HTTP/2 connection.

/// What a client sends before its first frame.
pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADER_BYTES: usize = 9;
/// A whole PING, which is as much as is kept of any frame.
pub(super) const PING_BYTES: usize = HEADER_BYTES + 8;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

/// The stream of the frame that begins with `start`, if it is of a kind that waits in its stream's queue.
pub(super) fn queued_on(start: &[u8]) -> Option<u32> {
    let &[_, _, _, DATA | HEADERS | RESET, _, a, b, c, d, ..] = start else { return None };
    Some(u32::from_be_bytes([a, b, c, d]))
}

#[derive(Default)]
pub(super) struct Frames {
    /// The first bytes of the current frame.
    start: [u8; PING_BYTES],
    /// How many of its bytes have passed.
    passed: usize,
    /// Whether the last frame was whole in itself. Nothing may interrupt a block of headers.
    may_be_followed: bool,
}

impl Frames {
    /// Whether another frame may be put in here. None may come first.
    pub(super) fn is_at_gap(&self) -> bool {
        self.passed == 0 && self.may_be_followed
    }

    /// For each frame that ends within `bytes`, `ended` gets its first bytes, and where it ends.
    pub(super) fn pass(&mut self, bytes: &[u8], mut ended: impl FnMut(&[u8], usize)) {
        let mut at = 0;
        while at < bytes.len() {
            let step = (self.known_length() - self.passed).min(bytes.len() - at);
            if let Some(room) = self.start.get_mut(self.passed..) {
                let kept = step.min(room.len());
                room[..kept].copy_from_slice(&bytes[at..at + kept]);
            }
            (self.passed, at) = (self.passed + step, at + step);
            if self.passed == self.known_length() {
                let [_, _, _, kind, flags, ..] = self.start;
                let has_headers = matches!(kind, HEADERS | PUSH_PROMISE | CONTINUATION);
                self.may_be_followed = !has_headers || flags & END_HEADERS != 0;
                ended(&self.start[..self.passed.min(PING_BYTES)], at);
                self.passed = 0;
            }
        }
    }

    /// The frame's length, or its header's until that has passed.
    fn known_length(&self) -> usize {
        let [high, middle, low, ..] = self.start;
        let payload = u32::from_be_bytes([0, high, middle, low]) as usize;
        HEADER_BYTES + if self.passed < HEADER_BYTES { 0 } else { payload }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_the_same_frames_and_gaps_however_the_bytes_are_cut() {
        let frame = |kind, flags, length: u8| {
            [vec![0, 0, length, kind, flags, 0, 0, 0, 1], vec![7; length.into()]].concat()
        };
        let sent = [frame(4, 0, 0), frame(1, 0, 30), frame(9, 4, 2), frame(6, 1, 8)];
        for size in 1..80 {
            let (mut frames, mut found, mut passed) = (Frames::default(), Vec::new(), 0);
            assert!(!frames.is_at_gap());
            for piece in sent.concat().chunks(size) {
                frames.pass(piece, |start, end| found.push((start.to_vec(), passed + end)));
                passed += piece.len();
                assert_eq!(frames.is_at_gap(), [9, 59, 76].contains(&passed));
            }
            let starts = sent.iter().map(|frame| frame[..frame.len().min(PING_BYTES)].to_vec());
            assert_eq!(found, starts.zip([9, 48, 59, 76]).collect::<Vec<_>>());
        }
    }
}
