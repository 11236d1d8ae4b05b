//! One state of the whole system. Every field is made of bytes, so it is hashed as it lies.

use crate::{
    disks::{DISKS, Set, each, has},
    log::{Log, MAX_ENTRIES, Position},
    metadata::{Map, Metadata},
    steps::Twins,
};
use zerocopy::{Immutable, IntoBytes};

/// The term in which the group is bootstrapped, whose leader is known from the start.
pub(crate) const BOOTSTRAP_TERM: u8 = 1;

/// What a member tells another that has restarted.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Answer {
    /// The requester casts no vote in any term up to this. It is zeroed once the requester's disk has it.
    pub(crate) term: u8,
    /// The requester helps elect no log below this. It is zeroed once the requester's log has reached it.
    pub(crate) floor: Position,
    /// The youngest disk that the responder's log has ever made a voter.
    pub(crate) newest_voter: u8,
    /// The responder knows that the group has committed the requester's removal.
    pub(crate) voted_out: bool,
}

/// A record that the disk it is on holds every promise ever made to a fenced disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Mark {
    /// The version that raised the fence, or 0 if there is no mark.
    pub(crate) fence: u8,
    /// What the fenced disk last answered.
    pub(crate) answer: Answer,
    /// The mark does not apply while the map lists any of these.
    pub(crate) exceptions: Set,
}

/// A record that the disk it is on holds every promise that one incarnation ever made to an absent
/// disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct ShutdownFence {
    /// Stands for that incarnation, or is 0 if there is no shutdown fence.
    pub(crate) number: u8,
    pub(crate) absent: Set,
    /// What the absent disk last answered.
    pub(crate) answer: Answer,
    /// The three oldest members, less any that is fenced.
    pub(crate) settled: Set,
}

/// What a restart leaves.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Disk {
    /// The version of the map that is stored here.
    pub(crate) map: u8,
    /// The latest incarnation that it knows of the disk that has two processes.
    pub(crate) latest_incarnation: u8,
    /// What that was when it stored each fence. No heartbeat that shows the fence knows less.
    pub(crate) incarnations_at_fences: [u8; 2],
    /// False for a newcomer until its snapshot, and again once the stored map has dropped it.
    pub(crate) has_replica: bool,
    pub(crate) term: u8,
    pub(crate) log: Log,
    /// The last change that it had applied when it campaigned, since that stores the commit index.
    pub(crate) campaigned_on: u8,
    /// What it had committed when, as leader, it applied its own removal.
    pub(crate) last_commit: Position,
    /// One for each disk that may be fenced.
    pub(crate) marks: [Mark; 2],
    pub(crate) shutdown_fence: ShutdownFence,
    /// The latest incarnation that it knows of each disk. Only a model that allows two faults
    /// counts incarnations.
    pub(crate) roll: [u8; DISKS],
}

impl Disk {
    /// The index of the last change that this disk alone shows to be committed.
    pub(crate) fn known_change(&self) -> u8 {
        self.log.settled_change().max(self.campaigned_on)
    }
}

/// A disk, and the memory of the process that runs on it.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Member {
    /// Includes the `unsynced` last entries, which only a leader has.
    pub(crate) disk: Disk,
    pub(crate) unsynced: u8,
    /// Ahead of the disk's if it came in an answer, and nothing has been written since.
    pub(crate) term: u8,
    /// The index of the last change of membership that has taken effect here.
    pub(crate) applied: u8,
    /// Not empty for a candidate.
    pub(crate) votes: Set,
    pub(crate) leads: bool,
    pub(crate) matched: [u8; DISKS],
    /// Those whose votes or acknowledgements it holds, and of whom it has since heard a later
    /// incarnation.
    pub(crate) superseded: Set,
    /// Restarted, and still short of answers. It takes no part in Raft, but does answer others.
    pub(crate) silent: bool,
    /// Those who have answered this incarnation, or have been excused.
    pub(crate) heard: Set,
    /// Those of them who were excused, by a mark or as destroyed.
    pub(crate) excused: Set,
    pub(crate) answers: [Answer; DISKS],
    /// Whether it has read the metadata group in this incarnation, and stored the map that it read.
    pub(crate) confirmed: bool,
    /// Those whom that map had yet to list, and who so have no past.
    pub(crate) unborn: Set,
    /// Those whom it shuts out, since it has parted in this incarnation.
    pub(crate) parted_from: Set,
    /// The number of a shutdown fence, if the incarnation that made it is the last of its disk that
    /// this process has met.
    pub(crate) met: u8,
    /// Those who met no incarnation between this one and that of its disk's shutdown fence.
    pub(crate) confirming_peers: Set,
}

impl Member {
    pub(crate) fn is_below_floor(&self) -> bool {
        self.answers.iter().any(|answer| answer.floor != 0)
    }

    /// Whether it may help to elect a leader that has `log`.
    pub(crate) fn may_elect(&self, log: &Log) -> bool {
        let position = log.position();
        position >= self.disk.log.position() && self.answers.iter().all(|it| position >= it.floor)
    }

    pub(crate) fn synced(&self) -> u8 {
        self.disk.log.len() - self.unsynced
    }

    /// What a power cut would leave.
    pub(crate) fn durable(&self) -> Disk {
        Disk { log: self.disk.log.prefix(self.synced()), ..self.disk }
    }
}

/// The state of a disk, kept so that it can be put back later.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Backup {
    /// Empty until the backup is taken, and again once it has been restored.
    pub(crate) of: Set,
    pub(crate) disk: Disk,
}

/// What the last deposed leader had sent, which may still arrive.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct InFlight {
    pub(crate) from: u8,
    pub(crate) to: Set,
    pub(crate) term: u8,
    pub(crate) log: Log,
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct State {
    pub(crate) members: [Member; DISKS],
    pub(crate) metadata: Metadata,
    pub(crate) in_flight: InFlight,
    pub(crate) twins: Twins,
    // The rest is known only to the checker.
    /// One for each rollback to come.
    pub(crate) backups: [Backup; 3],
    pub(crate) committed: Log,
    /// For each change in that, the latest incarnation that every leader knew of when it found it
    /// committed.
    pub(crate) incarnations_at_commits: [u8; MAX_ENTRIES],
    /// A bit for each term that has had a leader.
    pub(crate) elected_terms: u8,
    pub(crate) at_fault: Set,
    /// The trustable disks that have a twin, or have gone back and not recovered, even if the group has.
    pub(crate) gone_back: Set,
    pub(crate) destroyed: Set,
    /// The disks that have stored their own removal, and so may have acknowledged it.
    pub(crate) removed: Set,
    pub(crate) fence_edits: u8,
    pub(crate) partings: u8,
    pub(crate) restarts: u8,
    pub(crate) rollbacks: u8,
}

impl State {
    /// The state in which the group is bootstrapped.
    pub(crate) fn bootstrapped(initial: Set, first_leader: usize) -> State {
        let mut state = State { metadata: Metadata::bootstrapped(initial), ..State::default() };
        for member in each(initial) {
            let disk = Disk { has_replica: true, term: BOOTSTRAP_TERM, ..Disk::default() };
            state.members[member] = Member { disk, term: BOOTSTRAP_TERM, ..Member::default() };
        }
        state.members[first_leader].leads = true;
        state
    }

    pub(crate) fn fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.as_bytes())
    }

    /// The map that `disk` has stored.
    pub(crate) fn map(&self, disk: usize) -> &Map {
        self.metadata.at(self.members[disk].disk.map)
    }

    /// Whether the map that `disk` has stored lists `other`.
    pub(crate) fn lists(&self, disk: usize, other: usize) -> bool {
        has(self.map(disk).listed(), other)
    }

    /// Whether the map that `disk` has stored has dropped it.
    pub(crate) fn is_tombstone(&self, disk: usize) -> bool {
        has(self.map(disk).dropped, disk)
    }

    /// Whether `disk` takes part in Raft, provided that it is among those that are `up`.
    pub(crate) fn speaks(&self, disk: usize, up: Set) -> bool {
        has(up, disk) && !self.members[disk].silent && self.members[disk].disk.has_replica
    }
}
