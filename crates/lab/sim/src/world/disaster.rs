//! What a disaster has left behind.

use crate::disk::Disk;
use quillmark_model::NodeId;
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Disaster {
    /// The disks that the operator takes for destroyed, though they may yet be started again.
    pub(crate) graves: BTreeMap<NodeId, Disk>,
    /// The nodes that run on one of those, each with the disk that it had before, and whether it was dead.
    pub(crate) ghosts: BTreeMap<NodeId, (Disk, bool)>,
}
