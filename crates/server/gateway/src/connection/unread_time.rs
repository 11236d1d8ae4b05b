//! Since when a connection's socket may have been left unread. Free of I/O.
//!
//! The kernel tells only when the latest bytes came. So a connection looks at its socket regularly,
//! even while it is idle. If two looks are far apart, the node has stood still, and all that it then
//! finds is taken to have come just after the first.

use std::time::{Duration, Instant};

pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// Looks that are further apart than this have an absence between them.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// When the socket has been emptied, it is left alone for some turns of the runtime. The calls that
/// have been given old bytes then ask for their age before newer ones can hide it.
const RESTS: u8 = 4;
const REST: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(super) struct UnreadTime {
    looked: Instant,
    /// When it began, until all that came during it has been read.
    since: Option<Instant>,
    rests_left: u8,
}

impl UnreadTime {
    /// Nothing can have come before `opened`.
    pub(super) fn new(opened: Instant) -> UnreadTime {
        UnreadTime { looked: opened, since: None, rests_left: 0 }
    }

    /// Notes a look. Returns when the absence began, if what it finds may have come during one.
    pub(super) fn look(&mut self, now: Instant) -> Option<Instant> {
        if now.saturating_duration_since(self.looked) > LONGEST_GAP {
            self.since.get_or_insert(self.looked);
        }
        self.looked = now;
        self.since
    }

    /// The socket was empty after the last look.
    pub(super) fn end(&mut self) {
        (self.since, self.rests_left) = (None, RESTS);
    }

    pub(super) fn is_resting(&self) -> bool {
        self.rests_left > 0
    }

    /// The time that [`UnreadTime::wait`] gave has passed.
    pub(super) fn wake(&mut self) {
        self.rests_left = self.rests_left.saturating_sub(1);
    }

    /// How long the connection may sleep.
    pub(super) fn wait(&self) -> Duration {
        if self.is_resting() { REST } else { LOOK_INTERVAL }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absence_lasts_from_the_look_before_a_gap_until_the_socket_is_empty() {
        let opened = Instant::now();
        let at = |millis| opened + Duration::from_millis(millis);
        let mut unread_time = UnreadTime::new(opened);
        let looks = [900, 1_800, 3_000, 3_001, 9_000].map(|millis| unread_time.look(at(millis)));
        assert_eq!(looks, [None, None, Some(at(1_800)), Some(at(1_800)), Some(at(1_800))]);
        unread_time.end();
        assert_eq!(unread_time.look(at(9_010)), None);
        assert_eq!(unread_time.look(at(11_000)), Some(at(9_010)));
    }
}
