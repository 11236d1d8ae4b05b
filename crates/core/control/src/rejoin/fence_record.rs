//! What is stored about one fenced disk. `fence_records` says when it is written, and why it is
//! enough.

use super::Answer;
use quillmark_model::{Disk, MapVersion};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct FenceRecord {
    /// The version that raised the fence.
    pub(super) fence: MapVersion,
    /// What the fenced disk had told this one, since a log may not have reached those peer log
    /// positions yet.
    pub(super) answer: Arc<Answer>,
    /// Absent disks that may not know of the fence. With their help an old copy of this disk could
    /// deal with the fenced one again, so the fence record does not count in their groups. A group
    /// adds none if any old copy would also have to ask a member that does know.
    pub(super) exceptions: BTreeSet<Disk>,
}
