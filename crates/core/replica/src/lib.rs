//! One member of one consensus group, free of I/O and of ticks.
//!
//! A [`Replica`] takes [`Input`]s in turns and returns [`Effects`]. It asks for a timer only while
//! it has unfinished work, and between writes it is quiesced in about a kilobyte. Its entries and
//! reads go, as [`Task`]s, to the group's [`Applier`]. That may block on the disk, and so
//! runs elsewhere, but for small work that needs only memory.
//!
//! A replica is generic over a ticket `T`: whatever the caller needs to deliver a request's reply.
//! Every ticket that goes in comes out exactly once, with a reply.

mod apply;
mod budget;
mod consensus;
mod member;
mod observed_times;
mod placement;
mod recovery;
mod redirect;
mod replica;
mod snapshot;
mod spool;
mod stalls;
mod status;
mod turn;
mod writes;

pub use apply::{
    Applier, Beside, Context, DraftOrder, Drafted, Outcome, ReadResult, Reading, Task,
};
pub use budget::hot_usage::HotUsage;
pub use budget::permits::Permit;
pub use budget::{Budget, Limits};
pub use consensus::{ForcedRecovery, Path, is_loadable, memory_of};
pub use member::Spares;
pub use observed_times::observe_record;
pub use placement::Placement;
pub use quillmark_model::Visit;
pub use redirect::redirect;
pub use replica::Replica;
pub use snapshot::{Snapshot, SnapshotOrder};
pub use spool::{Delivery, EntriesOrder, SpoolTask};
pub use stalls::Stalls;
pub use status::{Role, Status};
pub use turn::{ApplierUse, Effects, Input, LogWrite, Turn};
