//! Reading whole groups: listing, export, backup and restore.
//!
//! A group is read in two steps. First comes a *barrier*: an ordinary read, whose reply gives the
//! group's version. Then any replica whose copy has reached that version sends it, frozen at one
//! moment, and proves it on the way (`copies`). So the copy holds every write acknowledged before the
//! barrier, and the caller need not know who leads the group or whether it is moving. A copy that
//! fails its proof is passed over for another (`walk`).
//!
//! ```text
//! listing, export, slice -> unadopted -> walk -> reader (barriers) -> any replica's server
//! server -> copies -> pack -> repository
//! save -> slice
//! save -> series -> repository
//! save, restore -> succession -> repository
//! bookmark <- claim <- restore <- verify <- repository
//! ```
//!
//! `archive.proto` describes the calls and the format.

mod block;
mod bookmark;
mod bucket;
mod claim;
mod clocks;
mod contents;
mod copies;
mod export;
mod freezer;
mod listing;
mod local;
mod location;
mod names;
mod pack;
mod patience;
mod reader;
mod repository;
mod restore;
mod save;
mod scan;
mod series;
mod server;
mod slice;
mod succession;
mod tally;
mod throttle;
mod unadopted;
mod verify;
mod walk;

pub use bookmark::Bookmark;
pub use export::{export, export_copy};
pub use freezer::Room;
pub use listing::{list_accounts, list_accounts_until};
pub use reader::Reader;
pub use repository::Repository;
pub use restore::{Restored, restore};
pub use save::{Mode, Saved, back_up};
pub use server::{Server, Source};
pub use tally::{Counts, Tally};
pub use verify::{Backup, Verified};

type Pieces = futures::stream::BoxStream<'static, Result<quillmark_proto::Piece, tonic::Status>>;
