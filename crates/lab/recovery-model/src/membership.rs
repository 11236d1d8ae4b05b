//! Who votes, and the steps by which a move changes that. It mirrors `reconfigure.rs` in the
//! `replica` crate.

use crate::{
    disks::{Set, has},
    log::{Kind, Log},
    model::Model,
};

#[derive(Clone, Copy)]
pub(crate) struct Membership {
    pub(crate) voters: Set,
    /// The previous voters during joint consensus, and otherwise empty.
    pub(crate) outgoing: Set,
    pub(crate) learners: Set,
    pub(crate) epoch: u8,
    pub(crate) sealed: bool,
}

impl Membership {
    /// The membership after `log` has been applied up to `index`. Move `n` wants `moves[n - 1]`.
    pub(crate) fn after(log: &Log, index: u8, model: &Model) -> Membership {
        let bootstrap =
            Membership { voters: model.initial, outgoing: 0, learners: 0, epoch: 0, sealed: true };
        log.changes().take_while(|&(at, _)| at <= index).fold(bootstrap, |old, (_, entry)| {
            let wanted = model.moves[entry.epoch() as usize - 1];
            let next = Membership { epoch: entry.epoch(), sealed: false, outgoing: 0, ..old };
            match entry.kind() {
                Kind::Learners => Membership { learners: wanted & !old.voters, ..next },
                Kind::Joint => {
                    Membership { voters: wanted, outgoing: old.voters, learners: 0, ..next }
                }
                Kind::Seal => Membership { sealed: true, ..next },
                Kind::Leave | Kind::Write => next,
            }
        })
    }

    /// The youngest disk that any change in `log`, committed or not, makes a voter, or else 0.
    pub(crate) fn newest_voter(log: &Log, model: &Model) -> u8 {
        let joints = log.changes().filter(|(_, entry)| entry.kind() == Kind::Joint);
        let voters =
            joints.fold(0, |set, (_, entry)| set | model.moves[entry.epoch() as usize - 1]);
        (voters & !model.initial).checked_ilog2().unwrap_or(0) as u8
    }

    pub(crate) fn votes(&self, disk: usize) -> bool {
        has(self.voters | self.outgoing, disk)
    }

    pub(crate) fn members(&self) -> Set {
        self.voters | self.outgoing | self.learners
    }

    pub(crate) fn is_quorum(&self, set: Set) -> bool {
        let is_majority = |side: Set| (set & side).count_ones() * 2 > side.count_ones();
        is_majority(self.voters) && (self.outgoing == 0 || is_majority(self.outgoing))
    }

    /// The next change on the way to `wanted`, which is the move `epoch`.
    pub(crate) fn next_step(&self, wanted: Set, epoch: u8) -> Option<Kind> {
        if self.epoch > epoch || self.epoch == epoch && self.sealed {
            None
        } else if self.outgoing != 0 {
            Some(Kind::Leave)
        } else if self.learners != wanted & !self.voters {
            Some(Kind::Learners)
        } else if self.voters == wanted {
            Some(Kind::Seal)
        } else {
            Some(Kind::Joint)
        }
    }
}
