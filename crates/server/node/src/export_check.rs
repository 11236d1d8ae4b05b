//! What this process adds to the runtime crate's export check: a detector of its own pauses.

use crate::Node;
use parking_lot::Mutex;
use quillmark_model::{Applied, GroupId, Moment, World};
use quillmark_runtime::export_check::{self, ExportRefusal, Recipient};
use std::time::Duration;

/// A longer gap between two of the control plane's ticks is a pause. It is also ample time, after
/// one, to find out which peers are still there.
const PAUSE: Duration = Duration::from_secs(1);

/// Notices that the process has been paused, after which its view still shows the peers of before.
#[derive(Default)]
pub(crate) struct PauseDetector {
    /// The last tick, and when the view can be believed again.
    moments: Mutex<Option<(Moment, Moment)>>,
}

impl PauseDetector {
    pub(crate) fn note_tick(&self, now: Moment) {
        let mut moments = self.moments.lock();
        let (last, from) = moments.unwrap_or((now, now));
        *moments = Some((now, if now > last + PAUSE { now + PAUSE } else { from }));
    }

    fn is_view_fresh(&self, now: Moment) -> bool {
        self.moments.lock().is_some_and(|(last, from)| from <= now && now <= last + PAUSE)
    }
}

impl Node {
    /// Whether the copy that `applied` describes may be shown to a caller now. May block.
    pub(crate) fn may_show(&self, group: GroupId, applied: &Applied) -> Result<(), ExportRefusal> {
        if !self.pause_detector.is_view_fresh(self.clock.now()) {
            return Err(ExportRefusal::OutOfTouch);
        }
        let is_vouched = self.view.load().as_ref().is_some_and(|view| view.vouched(group))
            || self.replicas.inspect(group, |replica| replica.is_vouched()) == Some(true);
        export_check::check(self, &self.state, group, applied, Recipient::Caller { is_vouched })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_is_not_believed_during_a_pause_or_just_after_it() {
        let (pause_detector, at) = (PauseDetector::default(), |millis: u64| Moment(millis * 1000));
        pause_detector.note_tick(at(100));
        assert!(pause_detector.is_view_fresh(at(200)) && !pause_detector.is_view_fresh(at(5000)));
        for millis in (5000..6000).step_by(100) {
            pause_detector.note_tick(at(millis));
            assert!(!pause_detector.is_view_fresh(at(millis + 1)));
        }
        assert!(pause_detector.is_view_fresh(at(6000)));
    }
}
