//! What operators ask of a node: bootstrap, moves, and its status.

pub(crate) mod changes;
pub(crate) mod faults;
pub(crate) mod figures;
pub(crate) mod forced_recovery;
pub(crate) mod init;
pub(crate) mod intents;
pub(crate) mod moves;
pub(crate) mod now;
pub(crate) mod removals;
pub(crate) mod retention;
pub(crate) mod status;
pub(crate) mod watches;
