//! The operator's word that a running disk has not gone back in time.
//!
//! The incarnation that gets it does without the answers of absent disks, which are not shut out,
//! and may return as old copies. The word is true when it is given, and says nothing of what
//! befalls that disk later.

use super::recovery;
use crate::{
    disks::{Set, each, has, name, pairs},
    model::{Model, Variant::*},
    state::{Answer, ShutdownFence, State},
};

#[derive(Clone, Copy)]
pub(crate) enum Trust {
    /// `disk` gets the word while `absent` is away.
    Word { disk: usize, absent: usize },
    /// A later incarnation deletes a shutdown fence, now that every confirming peer has met it.
    DropShutdownFence(usize),
}

impl Trust {
    pub(super) fn all(model: &Model) -> Vec<Trust> {
        let pairs = pairs(model.disks()).filter(|pair| has(model.trustable, pair.0));
        let words = pairs.map(|(disk, absent)| Trust::Word { disk, absent });
        words.chain(each(model.trustable & model.disks()).map(Trust::DropShutdownFence)).collect()
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let (Trust::Word { disk, .. } | Trust::DropShutdownFence(disk)) = self;
        let me = &s.members[disk];
        let has_shutdown_fence = me.disk.shutdown_fence.number != 0;
        has(up, disk)
            && match self {
                Trust::Word { absent, .. } => {
                    let may_confirm =
                        has_shutdown_fence && !has(me.disk.shutdown_fence.absent, absent);
                    (me.silent && !has(me.heard, absent))
                        && (!has(s.gone_back, disk) || model.is(TrustOldCopy))
                        && (!may_confirm || model.is(TrustSkipsConfirmation))
                }
                Trust::DropShutdownFence(_) => {
                    (has_shutdown_fence && me.parted_from == 0)
                        && (!me.silent || model.is(DropShutdownFenceWhileSilent))
                }
            }
    }

    pub(super) fn take(self, s: &mut State) {
        match self {
            Trust::Word { disk, absent } => recovery::excuse(s, disk, absent, Answer::default()),
            Trust::DropShutdownFence(disk) => {
                s.members[disk].disk.shutdown_fence = ShutdownFence::default()
            }
        }
    }

    pub(super) fn describe(self) -> String {
        match self {
            Trust::Word { disk, absent } => {
                format!("{} is trusted, and does without {}", name(disk), name(absent))
            }
            Trust::DropShutdownFence(disk) => format!("{} deletes its parting", name(disk)),
        }
    }
}
