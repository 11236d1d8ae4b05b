//! Reading whole groups: listing, export, trial balance, audit, backup and restore.
//!
//! All but a listing are *cuts* at one ledger time. Any replica of a group can be asked. It first has its leader
//! make a *barrier*, after which no new write gets such a time, and waits until its own copy has all the others.
//! Then it freezes that copy, undoes the later changes, and proves it on the way (`copies`). So the caller need not
//! know who leads the group or whether it is moving. A copy that fails its proof is passed over for another (`walk`).
//!
//! For a listing, or the export of one copy, the barrier is an ordinary read. The copy must have reached the version
//! in its reply, and be final through its time.
//!
//! A trial balance and a listing first try a `survey`, which freezes nothing, and read only the groups that it skips in those ways.
//!
//! ```text
//! listing, export, slice, cut -> unadopted -> walk -> reader -> any replica's server
//! trial_balance, audit, contents -> cut
//! sum_pages -> trial_balance, listing -> survey -> reader -> any replica's surveyor
//! server -> copies -> pack -> difference -> layers -> repository
//! save -> slice
//! save -> series -> repository
//! save, restore -> ownership -> repository
//! save, restore, claim, walk -> retention
//! bookmark <- claim <- restore <- verify <- runs <- layers
//! replay -> verify, spill
//! ```
//!
//! `archive.proto` describes the calls and the format.

mod audit;
mod block;
mod bookmark;
mod bucket;
mod carry;
mod claim;
mod clocks;
mod contents;
mod copies;
mod cut;
mod detours;
mod difference;
mod export;
mod freezer;
mod latest;
mod layers;
mod lines;
mod listing;
mod local;
mod location;
mod names;
mod ownership;
mod pack;
mod page_token;
mod patience;
mod reader;
mod replay;
mod repository;
mod restore;
mod retention;
mod runs;
mod save;
mod scan;
mod series;
mod server;
mod slice;
mod spill;
mod sum_pages;
mod survey;
mod surveyor;
mod tally;
mod throttle;
mod trial_balance;
mod unadopted;
mod verify;
mod walk;

pub use audit::{Audited, audit};
pub use bookmark::{Bookmark, ensure_no_restore};
pub use export::{export, export_copy};
pub use freezer::Room;
pub use listing::{list_accounts, list_accounts_until};
pub use quillmark_ledger::Totals;
pub use reader::Reader;
pub use replay::Replay;
pub use repository::Repository;
pub use restore::{Restored, restore};
pub use save::{Mode, Saved, back_up};
pub use server::{Server, Source};
pub use tally::{Counts, Tally};
pub use trial_balance::trial_balance;
pub use verify::{Backup, Verified};

type Pieces = futures::stream::BoxStream<'static, Result<quillmark_proto::Piece, tonic::Status>>;
