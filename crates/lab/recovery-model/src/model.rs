//! What is checked: the bounds of a search, and any departures from the rule.

use crate::{
    disks::{Set, bit, has},
    membership::Membership,
    metadata::Map,
    state::{Member, State},
    steps::Twins,
};

/// No bound.
pub(crate) const ANY: u8 = u8::MAX;

#[derive(Clone, Copy)]
pub(crate) struct Model {
    /// The highest term, the bootstrap term being 1. One more election is tried, but not followed.
    pub(crate) terms: u8,
    /// The first voters, who are three or five.
    pub(crate) initial: Set,
    /// How many disks may be at fault together.
    pub(crate) faults: u32,
    pub(crate) first_leader: usize,
    /// The most writes in a log, beside its changes of membership.
    pub(crate) writes: u8,
    /// The voters that each move in turn wants.
    pub(crate) moves: &'static [Set],
    /// The most changes of membership in a log, or [`ANY`]. A move has four.
    pub(crate) changes: u8,
    /// Plain restarts in all, or [`ANY`].
    pub(crate) restarts: u8,
    /// The disks whose processes may restart.
    pub(crate) restartable: Set,
    /// For each rollback in turn, the disks that it may strike.
    pub(crate) rollbacks: &'static [Set],
    /// Whether the first rollback starts a second process, and leaves the earlier one running.
    pub(crate) twins: bool,
    /// The disks that may be destroyed.
    pub(crate) destructible: Set,
    /// The disks that may be fenced, at most two.
    pub(crate) fenceable: Set,
    /// Edits that raise or lift a fence, in all.
    pub(crate) fence_edits: u8,
    /// The disks that may lack a fence when it is marked, besides those that a move drops.
    pub(crate) laggards: Set,
    /// Whether a fenced disk still answers and is answered, as the real one is.
    pub(crate) answers_cross_fences: bool,
    /// Whether a question and its answer may go through other nodes, with no heartbeat between the two.
    pub(crate) relays_answers: bool,
    /// The disk that may part from another.
    pub(crate) parter: Option<usize>,
    /// The disks that it may part from.
    pub(crate) partable: Set,
    /// How often it may.
    pub(crate) partings: u8,
    /// The disks that an operator may trust.
    pub(crate) trustable: Set,
    /// Whether this group is the metadata group itself, which must recover without the metadata group.
    pub(crate) is_metadata: bool,
    /// Whether a leader leaves it to another to propose its removal, as the real one does.
    pub(crate) leaver_hands_over: bool,
    /// Whether a learner may be made a voter before it has its snapshot, as the metadata group's may.
    pub(crate) promotes_empty: bool,
    /// Whether votes are cast one at a time. Otherwise an election is one step, and never fails.
    pub(crate) separate_votes: bool,
    /// Whether a leader may send entries before it has synced them.
    pub(crate) unsynced_leaders: bool,
    /// Whether the last deposed leader's appends stay in flight.
    pub(crate) late_appends: bool,
    /// Whether to look for stranded states, which takes several times as long.
    pub(crate) checks_progress: bool,
    /// A bit for each [`Variant`].
    pub(crate) variants: u128,
}

/// A departure from the rule. Most leave out one clause, as a control.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Variant {
    /// One answer is enough to speak.
    OneAnswer,
    /// Any one answer may be missing, which among five still leaves a majority.
    AllButOne,
    /// Only the three oldest members are taken for settled voters, though there are five.
    ThreeOldest,
    /// Acknowledgements and votes outlive the incarnation that gave them.
    OldIncarnationsCount,
    /// Only votes do.
    OldVotesCount,
    /// A later incarnation is heard of only from itself, and not through the roll in another
    /// member's frame.
    NoRollsInFrames,
    /// A mark has no exceptions once one other member has stored the fence, though two disks may go back.
    MarkTellsOne,
    /// Answers to an earlier incarnation still count.
    OldAnswers,
    NoTermFloor,
    NoLogFloor,
    /// A floor is never asked for again.
    NoSecondAsking,
    /// A member casts no vote at all until it has reached its floors.
    CatchUpFirst,
    /// A follower takes a commit index without checking that it holds what the leader thinks.
    BlindHeartbeat,
    /// An empty disk on A's node replaces the floor that A set.
    EmptyLowers,
    /// An empty disk on A's node answers in A's place.
    EmptyAnswers,
    /// "Destroyed" names A's node, and so excuses the newcomer D on it as well.
    DestroyedNode,
    /// Answers do not bring the requester's map up to date.
    NoMapInAnswer,
    /// An answer counts though the responder's map does not list the requester yet.
    StaleResponder,
    /// Answers do not name the newest voter.
    NoNewestVoter,
    /// Only answers name the newest voter, and not the requester's own log.
    OwnLogIgnored,
    /// Answers do not say that the requester has been voted out.
    NoVotedOut,
    /// Any committed membership that lacks the requester says so, though a later move has recalled it.
    VotedOutOnce,
    /// A newcomer that was never a voter may lack one answer, though another was excused.
    MissingAndExcused,
    /// A silent member never asks again one who has answered.
    SilentAsksOnce,
    /// A member may mark a fence while it is still silent.
    MarkWhileSilent,
    /// A silent member may mark a fence, with exceptions for those it awaits, if it awaits only others.
    MarkUnneeded,
    /// A mark does not carry the fenced disk's answer.
    MarkWithoutAnswer,
    /// A mark applies though another member may not have stored the fence.
    MarkAlone,
    /// A newcomer's mark has no exceptions once one of the three oldest members has stored the fence.
    NewcomerTellsOne,
    /// A mark may reach the disk before entries that were queued earlier.
    MarkOvertakes,
    /// A mark applies without a read of the metadata group.
    MarkUnconfirmed,
    /// Any fence of that disk confirms a mark, not only the same one.
    AnyFence,
    /// A newcomer does without a fenced disk's answer, though it came before the fence.
    NewcomerSkipsAnyFence,
    /// A fenced disk is let back in by contact, without an edit of the metadata group.
    LiftByContact,
    /// A shutdown fence counts though the other members may have met a later incarnation.
    NoConfirmingPeer,
    /// A newcomer can be the confirming peer of a shutdown fence.
    NewcomerConfirms,
    /// So can a disk that was fenced at the time.
    FencedPeerConfirms,
    /// A member may part while it is still silent.
    PartWhileSilent,
    /// A shutdown fence does not carry the absent disk's answer.
    ShutdownFenceWithoutAnswer,
    /// A shutdown fence may reach the disk before entries that were queued earlier.
    ShutdownFenceOvertakes,
    /// A member that has parted may still mark the fence of its confirming peer.
    MarkAfterShutdownFence,
    /// The answer in a standing mark is taken for the shutdown fence's, though that mark has an
    /// exception.
    MarkOutranksShutdownFence,
    /// A disk is trusted though it is at fault, as by a timeout, or by a word that was given to an
    /// earlier incarnation.
    TrustOldCopy,
    /// A trusted disk does without the answer of a member that could confirm its shutdown fence.
    TrustSkipsConfirmation,
    /// A shutdown fence is deleted before its confirming peers have met a later incarnation.
    DropShutdownFenceWhileSilent,
    /// A member may learn that a change is committed, and not of the incarnations that its leader
    /// knew of.
    CommitsTellNoIncarnations,
    /// A map does not bring the incarnations that the metadata group knew of.
    MapsTellNoIncarnations,
    /// The heartbeats that a mark waits for do not bring the incarnations that their senders knew
    /// of.
    HeartbeatsTellNoIncarnations,
    /// Raft's messages and snapshots do not bring the incarnations that their sender knew of.
    MessagesTellNoIncarnations,
    /// A relayed question is answered before its incarnation is stored.
    RelayedIncarnationUnstored,
    /// A confirming peer does not count an incarnation that it has answered only through other
    /// nodes.
    RelayedIncarnationUnmet,
    /// A member without a vote reports its whole log, and not only what it knows to be committed.
    WholeLogFromAll,
    /// A member without a vote reports no floor.
    OnlyVotersSetFloors,
    /// A leader applies its own removal before it has stored its commit index.
    CommitInMemory,
    /// A leader sends entries before it has synced them, even in joint consensus.
    JointSendsEarly,
    /// The map drops the old replica once joint consensus has been left, without a seal.
    NoSeal,
    /// A voter without a copy can get one only from a leader.
    OnlyLeadersCopy,
    /// One disk more may be at fault than the rule allows.
    TwoFaults,
    /// A fault counts as over once that member has recovered or been dropped, though another lags.
    OverAlone,
    /// A fault counts as over though a term from an answer is only in memory.
    OverUnstored,
    /// The checker allows no waits, to show that they exist.
    NoWaits,
}

impl Model {
    pub(crate) const fn with(self, variant: Variant) -> Model {
        Model { variants: self.variants | 1 << variant as u32, ..self }
    }

    pub(crate) fn is(&self, variant: Variant) -> bool {
        self.variants >> variant as u32 & 1 == 1
    }

    /// How many of the oldest members every incarnation must ask.
    pub(crate) fn oldest(&self) -> usize {
        if self.is(Variant::ThreeOldest) { 3 } else { self.initial.count_ones() as usize }
    }

    /// The disks that take part.
    pub(crate) fn disks(&self) -> Set {
        self.moves.iter().fold(self.initial, |disks, wanted| disks | wanted)
    }

    /// Whether the two can meet, and neither has parted from the other.
    pub(crate) fn can_talk(&self, s: &State, one: usize, other: usize) -> bool {
        self.can_meet(s, one, other, false)
            && !has(s.members[one].parted_from, other)
            && !has(s.members[other].parted_from, one)
    }

    /// Whether neither ignores the other, as dropped, as an earlier incarnation, or as fenced
    /// unless `crosses_fences`.
    pub(crate) fn can_meet(
        &self,
        s: &State,
        one: usize,
        other: usize,
        crosses_fences: bool,
    ) -> bool {
        let crosses_fences = crosses_fences || self.is(Variant::LiftByContact);
        let ignored = |map: &Map| map.dropped | if crosses_fences { 0 } else { map.fenced };
        !has(ignored(s.map(one)), other)
            && !has(ignored(s.map(other)), one)
            && !Twins::shuts_out(s, one, other)
            && !Twins::shuts_out(s, other, one)
    }

    /// Where on a disk the mark for the fence of `disk` is kept.
    pub(crate) fn mark_slot(&self, disk: usize) -> usize {
        (self.fenceable & (bit(disk) - 1)).count_ones() as usize
    }

    /// The membership that `member` goes by, which is the last that it has applied.
    pub(crate) fn membership(&self, member: &Member) -> Membership {
        Membership::after(&member.disk.log, member.applied, self)
    }
}
