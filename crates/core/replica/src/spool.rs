//! What a replica asks of the spool: the entries that its node keeps on disk for members that lag.
//!
//! The spool may lose anything at any time. A lagging follower then gets a snapshot instead.

use quillmark_model::{Excerpt, ReplicaId};

/// Work for the spool. A group's tasks must be taken in order.
#[derive(Debug, Clone)]
pub enum SpoolTask {
    /// Keep these entries, which have left memory although some member lacks them.
    Keep(Excerpt),
    /// No member needs what has been kept.
    Release,
    /// Answer with [`Input::EntriesEnded`](crate::Input::EntriesEnded).
    Send(EntriesOrder),
}

/// Asks for spooled entries to be sent to a follower, as this leader's appends.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub struct EntriesOrder {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    /// Whether a client, or the metadata group, waits for them. An order that becomes so is repeated.
    pub is_urgent: bool,
    /// The entry before the first that is wanted.
    pub after: u64,
    /// Whether to send no entries, and so only ask whether the follower holds the one at `after`.
    pub is_probe: bool,
    /// The leader's commit index.
    pub committed: u64,
    /// The follower need keep no entries up to here for any other member.
    pub settled: u64,
}

/// What became of an [`EntriesOrder`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// The follower's node has received appends up to this index.
    Through(u64),
    /// The spool lacks the entries.
    Missing,
    /// The follower's node was not reached.
    Failed,
}

impl EntriesOrder {
    /// The part of `excerpt` to send.
    ///
    /// By now the spool may hold entries that a later leader committed. Those were never in this
    /// leader's log, so they must not go out under its term.
    pub fn select(&self, mut excerpt: Excerpt) -> Excerpt {
        excerpt.take_through(self.after);
        let numbered = (excerpt.previous.index + 1..).zip(&excerpt.entries);
        let own = numbered.take_while(|&(index, entry)| {
            !self.is_probe && (index <= self.committed || entry.term == self.term)
        });
        excerpt.entries.truncate(own.count());
        excerpt
    }
}
