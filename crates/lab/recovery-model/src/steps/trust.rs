//! The operator's word that a running disk has not gone back in time.
//!
//! The boot that gets it does without the answers of absent disks, which are not shut out, and may
//! return as old copies. The word is true when it is given, and says nothing of what befalls that disk later.

use super::recovery;
use crate::{
    disks::{Set, each, has, name, pairs},
    model::{Model, Variant::*},
    state::{Answer, Parting, State},
};

#[derive(Clone, Copy)]
pub(crate) enum Trust {
    /// `disk` gets the word while `absent` is away.
    Word { disk: usize, absent: usize },
    /// A later boot deletes a parting, now that every witness has met it.
    DropParting(usize),
}

impl Trust {
    pub(super) fn all(model: &Model) -> Vec<Trust> {
        let pairs = pairs(model.disks()).filter(|pair| has(model.trustable, pair.0));
        let words = pairs.map(|(disk, absent)| Trust::Word { disk, absent });
        words.chain(each(model.trustable & model.disks()).map(Trust::DropParting)).collect()
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let (Trust::Word { disk, .. } | Trust::DropParting(disk)) = self;
        let me = &s.members[disk];
        let has_parting = me.disk.parting.number != 0;
        has(up, disk)
            && match self {
                Trust::Word { absent, .. } => {
                    let may_witness = has_parting && !has(me.disk.parting.absent, absent);
                    (me.silent && !has(me.heard, absent))
                        && (!has(s.gone_back, disk) || model.is(TrustOldCopy))
                        && (!may_witness || model.is(TrustSkipsWitness))
                }
                Trust::DropParting(_) => {
                    (has_parting && me.parted_from == 0)
                        && (!me.silent || model.is(DropPartingWhileSilent))
                }
            }
    }

    pub(super) fn take(self, s: &mut State) {
        match self {
            Trust::Word { disk, absent } => recovery::excuse(s, disk, absent, Answer::default()),
            Trust::DropParting(disk) => s.members[disk].disk.parting = Parting::default(),
        }
    }

    pub(super) fn describe(self) -> String {
        match self {
            Trust::Word { disk, absent } => {
                format!("{} is trusted, and does without {}", name(disk), name(absent))
            }
            Trust::DropParting(disk) => format!("{} deletes its parting", name(disk)),
        }
    }
}
