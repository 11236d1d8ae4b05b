//! What the map says of history.

use crate::Map;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const USUALLY_KEPT: Duration = Duration::from_secs(24 * 60 * 60);

/// The default is that of a new cluster.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// An operator has let every change up to this ledger time go.
    pub expired_through: u64,
    pub(crate) kept_for: Option<Duration>,
    /// Rises whenever `cluster recover` may have lost changes.
    pub recoveries: u32,
}

impl Retention {
    /// How long changes are kept that come before their account's first transaction.
    pub fn keep_for(&self) -> Duration {
        self.kept_for.unwrap_or(USUALLY_KEPT)
    }

    pub(crate) fn expire(&mut self, through: u64) {
        self.expired_through = self.expired_through.max(through);
    }

    pub(crate) fn note_recovery(&mut self) {
        self.recoveries = self.recoveries.saturating_add(1);
    }
}

impl Map {
    /// What it says of history.
    pub fn retention(&self) -> Retention {
        self.rebalancer.retention
    }
}
