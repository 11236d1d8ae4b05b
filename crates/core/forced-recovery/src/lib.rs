//! Forced recovery, which other systems call unsafe recovery: what `quillmark cluster recover`
//! decides when groups have lost their majority for good. It does no I/O, so the simulator runs it
//! too.
//!
//! The caller asks every node for its survivors, gives the answers to [`Recovery::step`], does as that
//! says, and goes round again. The steps come in this order:
//!
//! 1. Every disk that may have a copy answers, knows of every destroyed disk, and has the newest map.
//! 2. The map records the destroyed disks, so that no move can drop a survivor any more. If the
//!    metadata group is lost, that takes a *leap*, which leaves behind every edit that no survivor saw.
//! 3. Nodes that have restarted are told that their map is current, if the metadata group cannot.
//! 4. The map voids the feed's cursors, unless the leap has.
//! 5. In each group that can elect nobody, the survivor with the best log becomes the only voter.
//!    That log holds whatever any other survivor holds of what was committed.
//!
//! Ordinary repair then gives each group its three copies again. [`Undecided`] sees to the transactions that no
//! group can end by then, and [`Repair`] to those of which a revived group has lost its whole share.

mod cursors;
mod decision;
mod recovery;
mod repair;
mod stranded;
mod survey;

pub use recovery::{Recovery, Step};
pub use repair::{Gap, Repair};
pub use stranded::Undecided;
pub use survey::Obstacle;
