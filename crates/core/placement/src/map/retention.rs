//! What the map says of history.

use crate::Map;
use quillmark_time::AgeMarks;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const USUALLY_KEPT: Duration = Duration::from_secs(24 * 60 * 60);
/// A setting that is in doubt is stored as so much longer. No other has an odd nanosecond.
/// Maps of Quillmark 0.3.1 hold it in this form.
const DOUBT: Duration = Duration::new(100 * 365 * 24 * 60 * 60, 1);

/// The default is that of a new cluster.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// An operator has let every change up to this ledger time go.
    pub expired_through: u64,
    kept_for: Option<Duration>,
    /// Rises whenever the past may change: by a recovery, a restore, or the acceptance of a damaged copy.
    pub recoveries: u32,
}

impl Retention {
    /// That of a cluster which was backed up.
    pub fn saved(expired_through: u64, keep_for: Duration, is_in_doubt: bool) -> Retention {
        let mut saved = Retention { expired_through, ..Retention::default() };
        saved.keep(keep_for, is_in_doubt);
        saved
    }

    /// How long changes are kept that come before their account's first transaction.
    pub fn keep_for(&self) -> Duration {
        let stored = self.kept_for.unwrap_or(USUALLY_KEPT);
        if self.is_in_doubt() { stored.saturating_sub(DOUBT) } else { stored }
    }

    /// Whether a later setting may have been lost with the metadata group, and none has been made since.
    pub fn is_in_doubt(&self) -> bool {
        self.kept_for.is_some_and(|it| it.subsec_nanos() % 2 == 1)
    }

    pub(crate) fn keep(&mut self, time: Duration, is_in_doubt: bool) {
        let doubt = if is_in_doubt { DOUBT } else { Duration::ZERO };
        let seconds = time.as_secs().saturating_add(doubt.as_secs());
        self.kept_for =
            Some(Duration::new(seconds, time.subsec_nanos() & !1 | doubt.subsec_nanos()));
    }

    pub(crate) fn expire(&mut self, through: u64) {
        self.expired_through = self.expired_through.max(through);
    }

    /// Takes over the expiry of a cluster that was `saved`, and its setting if that is longer.
    pub(crate) fn inherit(&mut self, saved: Retention) {
        self.expire(saved.expired_through);
        self.keep(self.keep_for().max(saved.keep_for()), self.is_in_doubt() || saved.is_in_doubt());
    }
}

impl Map {
    /// Whether no history may expire, since the setting is in doubt, or a restore is unfinished.
    pub fn is_expiry_suspended(&self) -> bool {
        self.retention().is_in_doubt() || self.is_restoring()
    }

    /// How old the history is, at least.
    pub fn marks(&self) -> &AgeMarks {
        &self.rebalancer.marks
    }

    /// What it says of history.
    pub fn retention(&self) -> Retention {
        self.rebalancer.retention
    }
}
