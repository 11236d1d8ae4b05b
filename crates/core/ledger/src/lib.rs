//! Operations on accounts, run at most once.
//!
//! Everything here is a function of the group's state and the entry being applied, so every
//! replica reaches the same state and the same answers. Even the time comes from the entry.
//!
//! A replica opens a [`Stack`] to make the [`Draft`] of each [`Command`]. Whoever reads a whole copy
//! can [`prove`] it.

mod content_checksum;
mod contents;
mod dedup;
mod draft;
mod encoding;
mod entry;
mod format;
mod head;
mod history;
mod idle_span;
mod keys;
mod ledger;
mod memory;
mod numbers;
mod operations;
mod overlay;
mod pool;
mod preview;
mod promotion;
mod read_ahead;
mod reply;
mod summary;
#[cfg(test)]
mod tests;
mod totals;
mod transactions;

pub use content_checksum::{ContentChecksum, weight_of};
pub use contents::{Cursor, Scanner, is_well_formed, revision};
pub use dedup::{NEAR_MICROS, refuse_if_restored};
pub use draft::{ApplyContext, Draft, Findings, Stack};
pub use entry::{Batch, Command, Decoded, EntryHeader, Oversized, Write};
pub use head::{
    Adoption, BadHead, Head, Proof, is_misplaced, prove, salvage_state_hash, state_hash_of,
};
pub use history::{
    Audit, Beginning, Collection, CutReader, Decodability, Excerpt, Expiry, GroupSurvey,
    HistoryBounds, HistoryRpc, Import, Load, LookupResult, NoCut, OutcomeLookup, Place,
    RecentChanges, Remains, RoomToFinalize, Thresholds, TimeRange, UsedHead, pieces_of, rewind,
    time_of_record, visit_commits, write_order,
};
pub use idle_span::IdleSpan;
pub use keys::{account_of, entry_key};
pub use ledger::{Cache, Ledger};
pub use memory::{Flaw, MemoryData};
pub use operations::SCAN_BYTES;
pub use pool::{FreeList, Pooled, Reusable};
pub use preview::preview;
pub use promotion::{ColdNumbers, Promotion};
pub use reply::EncodedReply;
pub use totals::Totals;
pub use transactions::{
    Answer, Attempt, CREDIT_LIMIT, Conclusion, Counted, Credit, Credited, Demand, Deposit, Encoded,
    LATE_LEGS, Mark, Orphan, OwedLeg, Payee, PayerGroups, Payment, Prepare, PrepareId,
    RESENT_WITHIN_NANOS, Reconcile, Role, STANDING_TERM_NANOS, Seen, StandingPrepare, Step, Survey,
    Terms, Unfinished, Verdict, Work, is_plain_read, visit_intents, visit_intents_from,
};
