//! Reading whole groups: listing, export, trial balance, audit, backup and restore.
//!
//! All but a listing read a *cut*, which is a consistent snapshot of the whole ledger at one ledger
//! time. Any replica of a group can be asked. It first has its leader make a *barrier*, after which
//! no new write gets such a time, and waits until its own copy has all the earlier writes. Then it
//! freezes that copy, undoes the later changes, and verifies the copy's checksum as it reads
//! (`server::copies`). So the caller need not know who leads the group or whether it is moving. A
//! copy that fails verification is passed over for another (`reader::range_reader`).
//!
//! For a listing, or the export of one copy, the barrier is an ordinary read. The copy must have
//! reached the version in its reply, and be final through its time.
//!
//! A trial balance and a listing first try an optimistic read that freezes nothing
//! (`reader::survey`). Only the groups that it skips are read in the ways above.
//!
//! | Module | Job |
//! |---|---|
//! | `server` | The node's side: it sends its copies, and lists or sums accounts for a caller |
//! | `reader` | The caller's side: which replica to ask for each group, and as of which time |
//! | `reports` | Listing, export, trial balance and audit |
//! | `repository` | The directory or bucket that holds backups |
//! | `series` | The order of the backups there, and which cluster may add to them |
//! | `save` | Making a backup |
//! | `restore` | Verifying a backup, and loading it |
//! | `compat` | The groups and backups of earlier releases |
//!
//! `archive.proto` describes the calls and the format.

mod block;
mod compat;
mod error;
mod reader;
mod reports;
mod repository;
mod restore;
mod save;
mod series;
mod server;
mod tally;

pub use quillmark_ledger::Totals;
pub use reader::Reader;
pub use reports::audit::{Audited, audit};
pub use reports::export::{export, export_copy};
pub use reports::listing::{list_accounts, list_accounts_until};
pub use reports::trial_balance::trial_balance;
pub use repository::Repository;
pub use restore::checkpoint::{RestoreCheckpoint, ensure_no_restore};
pub use restore::replay::Replay;
pub use restore::verify::{Backup, Verified};
pub use restore::{Restored, restore};
pub use save::{Mode, Saved, back_up};
pub use server::snapshot_limiter::Room;
pub use server::{Server, Source};
pub use tally::{Counts, Tally};

type Pieces = futures::stream::BoxStream<'static, Result<quillmark_proto::Piece, tonic::Status>>;
