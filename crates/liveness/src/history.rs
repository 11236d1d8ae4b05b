//! A disk's own account of its past, against which witnesses are checked.

use quillmark_model::{BootId, DiskId, Witness};
use serde::{Deserialize, Serialize};

/// A disk's identity, and every boot that it has been through.
///
/// The count of syncs alone would not do: a restored disk soon counts past what was witnessed, and
/// one more restart would then hide the rollback.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    disk: DiskId,
    ended: Vec<Ended>,
    boot: BootId,
}

/// A past boot, and the count of syncs that the next one found.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Ended {
    boot: BootId,
    syncs: u64,
}

/// Proof that a disk has forgotten something.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Rollback {
    #[error("it saw this disk in a boot that the disk does not remember")]
    UnknownBoot,
    #[error("it saw this disk complete {witnessed} syncs, but the disk remembers {remembered}")]
    LostSyncs { witnessed: u64, remembered: u64 },
}

impl History {
    /// The history of an empty disk, in its first boot.
    pub fn new(disk: DiskId, boot: BootId) -> History {
        History { disk, ended: Vec::new(), boot }
    }

    /// Begins `boot`, having found `syncs` on the disk. Store the result before any peer hears of it.
    pub fn restart(&mut self, boot: BootId, syncs: u64) {
        self.ended.push(Ended { boot: self.boot, syncs });
        self.boot = boot;
    }

    /// The disk's identity.
    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// The present boot.
    pub fn boot(&self) -> BootId {
        self.boot
    }

    /// Whether the disk has had no earlier boot, and so has nothing to forget.
    pub fn is_first_boot(&self) -> bool {
        self.ended.is_empty()
    }

    /// Checks that the disk remembers all that a peer saw of it.
    pub fn check(&self, witness: &Witness) -> Result<(), Rollback> {
        if witness.disk != self.disk || witness.stamp.boot == self.boot {
            return Ok(());
        }
        let witnessed = witness.stamp.syncs;
        match self.ended.iter().rfind(|ended| ended.boot == witness.stamp.boot) {
            None => Err(Rollback::UnknownBoot),
            Some(&Ended { syncs: remembered, .. }) if witnessed > remembered => {
                Err(Rollback::LostSyncs { witnessed, remembered })
            }
            Some(_) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::Stamp;

    fn witness(disk: u64, boot: u64, syncs: u64) -> Witness {
        Witness { node: 1, disk: DiskId(disk), stamp: Stamp { boot: BootId(boot), syncs } }
    }

    #[test]
    fn a_second_restart_does_not_hide_a_rollback() {
        let mut history = History::new(DiskId(7), BootId(1));
        history.restart(BootId(2), 10);
        history.restart(BootId(3), 500);

        assert_eq!(history.check(&witness(7, 1, 10)), Ok(()));
        assert_eq!(history.check(&witness(7, 3, 900)), Ok(()));
        assert_eq!(history.check(&witness(8, 9, 900)), Ok(()), "that was another disk");
        assert_eq!(history.check(&witness(7, 9, 0)), Err(Rollback::UnknownBoot));
        assert_eq!(
            history.check(&witness(7, 1, 11)),
            Err(Rollback::LostSyncs { witnessed: 11, remembered: 10 })
        );
    }
}
