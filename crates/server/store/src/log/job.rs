//! What the log is asked to do.

use bytes::Bytes;
use quillmark_model::{GroupId, LogRecord, Urgency};
use serde::{Deserialize, Serialize};

/// Something to make durable.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// A group's next record.
    Record(GroupId, LogRecord),
    /// Sets or deletes some of the node's own values, atomically. With none, it only asks for a
    /// sync.
    Values(Vec<(String, Option<Bytes>)>),
}

/// A write, and what to do once it is durable.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Job<T> {
    pub write: Write,
    pub urgency: Urgency,
    pub then: T,
}

impl Write {
    /// Roughly its size in bytes.
    pub(crate) fn cost(&self) -> usize {
        let payload = match self {
            Write::Record(_, LogRecord::Tail(tail)) => {
                tail.entries.iter().map(|entry| entry.data.len() + 16).sum()
            }
            Write::Record(_, LogRecord::Tombstone(_)) => 0,
            Write::Values(values) => values
                .iter()
                .map(|(name, value)| name.len() + value.as_ref().map_or(0, Bytes::len))
                .sum(),
        };
        48 + payload
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self, Write::Values(values) if values.is_empty())
    }

    /// Writes with the same owner must stay in order.
    pub(super) fn owner(&self) -> Option<GroupId> {
        match self {
            Write::Record(group, _) => Some(*group),
            Write::Values(_) => None,
        }
    }
}
