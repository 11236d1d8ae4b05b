//! Exponential backoff for a node that keeps failing: each exclusion lasts twice as long as the
//! last.

use quillmark_model::Moment;
use std::time::Duration;

const FIRST: Duration = Duration::from_secs(20);
const LONGEST: Duration = Duration::from_secs(320);
/// A node that has been back for so long begins again with the first.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct Backoff {
    length: Duration,
    until: Moment,
}

impl Backoff {
    /// Notes trouble. If the node is out already, its time only starts again, since nobody was harmed.
    pub(crate) fn restart(&mut self, now: Moment) {
        if !self.is_running(now) {
            let doubled = if now - self.until < MEMORY { self.length * 2 } else { FIRST };
            self.length = doubled.clamp(FIRST, LONGEST);
        }
        self.until = now + self.length;
    }

    pub(crate) fn is_running(&self, now: Moment) -> bool {
        now < self.until
    }
}
