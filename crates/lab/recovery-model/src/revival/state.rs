//! One state of a group on its way through a revival. Every field is made of bytes.

use crate::{
    disks::{A, B, C, D, DISKS, E, INITIAL, Set, bit},
    log::{Entry, Kind, Log, Position},
    membership::Membership,
};
use zerocopy::{Immutable, IntoBytes};

pub(super) const LOST: Set = bit(B) | bit(C);
pub(super) const LIVING: Set = bit(A) | bit(D) | bit(E);
/// The entry of the revival. After it A is the only voter, and the newcomers are its learners.
pub(super) const REVIVAL: Kind = Kind::Learners;

/// How far a map has got. All those of the lost history are `Old`, whatever their versions.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, IntoBytes, Immutable)]
#[repr(u8)]
pub(super) enum Stage {
    #[default]
    Old,
    /// It says that B and C are destroyed.
    Recorded,
    /// It wants D and E in their places.
    Moving,
    /// It has dropped B and C.
    Done,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Map {
    pub(super) version: u8,
    pub(super) stage: Stage,
}

impl Map {
    pub(super) fn listed(self) -> Set {
        match self.stage {
            Stage::Old | Stage::Recorded => INITIAL,
            Stage::Moving => INITIAL | LIVING,
            Stage::Done => LIVING,
        }
    }
}

/// What a restart leaves. A newcomer has no replica while its log is empty.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Disk {
    pub(super) map: Map,
    /// Whether it has the operator's word about B and C.
    pub(super) is_told: bool,
    pub(super) term: u8,
    pub(super) log: Log,
}

impl Disk {
    /// The index of the last change that this disk alone shows to be committed. A sole voter proposes
    /// nothing after the joint membership until that is, and the commit index travels with the entries.
    pub(super) fn known_change(&self) -> u8 {
        let is_known = |&(index, entry): &(u8, Entry)| match entry.kind() {
            REVIVAL => true,
            kind => kind == Kind::Joint && index < self.log.len(),
        };
        self.log.changes().rfind(is_known).map_or(0, |(index, _)| index)
    }

    pub(super) fn has_promoted(&self) -> bool {
        self.log.changes().any(|(_, entry)| entry.kind() == Kind::Joint)
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Member {
    pub(super) disk: Disk,
    /// The index of the last change that has taken effect here.
    pub(super) applied: u8,
    pub(super) leads: bool,
    pub(super) matched: [u8; DISKS],
    pub(super) silent: bool,
    /// Whether its map has been called current in this incarnation.
    pub(super) confirmed: bool,
    /// Whether that map had yet to list the newcomers, who so have no past.
    pub(super) predates_newcomers: bool,
    pub(super) heard: Set,
    /// What its answers come to.
    pub(super) floor: Position,
    pub(super) floor_term: u8,
    pub(super) heard_of_promotion: bool,
}

impl Member {
    pub(super) fn membership(&self) -> Membership {
        let change = self.disk.log.changes().rfind(|&(index, _)| index <= self.applied);
        let (voters, outgoing) = match change.map(|(_, entry)| entry.kind()) {
            None => (INITIAL, 0),
            Some(REVIVAL) => (bit(A), 0),
            Some(Kind::Joint) => (LIVING, bit(A)),
            Some(_) => (LIVING, 0),
        };
        Membership { voters, outgoing, learners: 0, epoch: 0, sealed: false }
    }

    pub(super) fn is_sole_voter(&self) -> bool {
        self.membership().voters == bit(A)
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct State {
    /// The places of B and C are not used.
    pub(super) members: [Member; DISKS],
    /// The newest map of the history that the cluster goes on with. It is `Old` until the revival.
    pub(super) map: Map,
    /// The version that recorded the destroyed disks.
    pub(super) recorded_at: u8,
    /// The newest map of the lost history.
    pub(super) lost_map: Map,
    /// The destroyed disks that have started again and reached a living node, and yet run on.
    pub(super) undead: Set,
    pub(super) backup: Disk,
    pub(super) has_backup: bool,
    pub(super) is_rolled_back: bool,
    pub(super) restarts: u8,
    /// The log up to the last write that was acknowledged, less what only B and C held.
    pub(super) acknowledged: Log,
    /// Whether the newcomers have been committed as the voters for good.
    pub(super) is_repaired: bool,
}

impl State {
    pub(super) fn bootstrapped() -> State {
        let mut state = State::default();
        state.members[A].disk.term = 1;
        state
    }

    /// Whether B and C have been declared destroyed.
    pub(super) fn is_declared(&self) -> bool {
        self.is_revived() || self.members[A].disk.is_told
    }

    pub(super) fn is_revived(&self) -> bool {
        self.map.stage != Stage::Old
    }

    pub(super) fn append(&mut self, disk: usize, kind: Kind) {
        let disk = &mut self.members[disk].disk;
        disk.log.push(Entry::new(disk.term, 0, kind));
    }
}
