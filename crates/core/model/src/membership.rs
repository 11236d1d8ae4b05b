//! Where a group's replicas should be, and where they are.

use crate::{LEAP, MapVersion, ReplicaId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::iter;

/// A handful of replicas.
pub type Replicas = SmallVec<[ReplicaId; 3]>;

/// What the map says about a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The voters it should have, in order of preference for leadership.
    pub wanted: Replicas,
    /// Replicas that were once wanted, and may still be members until the move is done.
    pub leaving: Replicas,
    /// The version that last changed the set of wanted replicas, until that move is done.
    pub moving: Option<MapVersion>,
}

impl Assignment {
    /// Every replica that may still exist. Any other has been removed for good.
    #[inline]
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.wanted.iter().chain(&self.leaving).copied()
    }

    /// How many of its voters the group can do without.
    pub fn tolerated_failures(&self) -> usize {
        (self.wanted.len() - 1) / 2
    }

    /// Those that may lead while the preferred leader is a newcomer, the likeliest first. A newcomer
    /// takes the place of the replica that leaves, which leads until the move is nearly done.
    pub fn interim_leaders(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        let is_new = |id: &ReplicaId| Some(id.version()) == self.moving;
        let is_awaited = self.wanted.first().is_some_and(is_new);
        self.leaving.iter().chain(&self.wanted).copied().filter(move |id| is_awaited && !is_new(id))
    }
}

/// What a group's own log says about its members.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Those who vote.
    pub voters: Replicas,
    /// The previous voters during joint consensus, and otherwise empty.
    pub outgoing: Replicas,
    /// Those who receive the log but do not vote.
    pub learners: Replicas,
    /// The move that this membership serves. A leader with an older map must leave it alone.
    pub epoch: MapVersion,
    /// Whether that move is complete, and a majority of the voters durably know it.
    pub sealed: bool,
    /// No replica of a later version than this has ever been a voter.
    pub newest_voter: MapVersion,
}

/// Every draft needs one, and a derived clone would copy the replicas one by one.
impl Clone for Membership {
    #[inline]
    fn clone(&self) -> Membership {
        Membership {
            voters: Replicas::from_slice(&self.voters),
            outgoing: Replicas::from_slice(&self.outgoing),
            learners: Replicas::from_slice(&self.learners),
            ..*self
        }
    }

    #[inline]
    fn clone_from(&mut self, source: &Membership) {
        let is_plain = |it: &Membership| it.outgoing.is_empty() && it.learners.is_empty();
        let are_plain = is_plain(self) && is_plain(source);
        match (self.voters.as_mut_slice(), source.voters.as_slice()) {
            ([a, b, c], &[one, two, three]) if are_plain => (*a, *b, *c) = (one, two, three),
            _ => return self.clone_unusual(source),
        }
        (self.epoch, self.sealed, self.newest_voter) =
            (source.epoch, source.sealed, source.newest_voter);
    }
}

impl Membership {
    #[cold]
    fn clone_unusual(&mut self, source: &Membership) {
        // Five voters are on the heap, and seldom change.
        if self != source {
            *self = source.clone();
        }
    }

    /// The membership that a group is bootstrapped with.
    pub fn bootstrap(voters: Replicas) -> Membership {
        Membership {
            voters,
            outgoing: Replicas::new(),
            learners: Replicas::new(),
            epoch: 1,
            sealed: true,
            newest_voter: 1,
        }
    }

    /// Whether `replica` has a vote on either side of a joint consensus.
    #[inline]
    pub fn votes(&self, replica: ReplicaId) -> bool {
        self.voters.contains(&replica) || self.outgoing.contains(&replica)
    }

    /// Whether the group has been revived from one survivor, and has yet to get other voters.
    #[inline]
    pub fn has_sole_voter(&self) -> bool {
        self.voters.len() == 1 && self.outgoing.is_empty()
    }

    /// Whether a map of this `version` has leapt since. A leap renews the metadata group's move, so
    /// there no later membership is taken for an earlier one.
    pub fn predates_leap(&self, version: MapVersion) -> bool {
        // The epoch may be of a lost map, a little later than the one that leapt.
        version.saturating_sub(self.epoch) >= LEAP / 2
    }

    /// Every member, once.
    #[inline]
    pub fn members(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        let (mut voters, mut others_passed) = (self.voters.iter(), 0);
        iter::from_fn(move || match voters.next() {
            Some(&voter) => Some(voter),
            None if self.outgoing.is_empty() && self.learners.is_empty() => None,
            None => self.other_member(&mut others_passed),
        })
    }

    /// The next of those who are only outgoing voters or learners, which few groups have.
    #[cold]
    fn other_member(&self, passed: &mut usize) -> Option<ReplicaId> {
        let only_outgoing = self.outgoing.iter().filter(|id| !self.voters.contains(id));
        *passed += 1;
        only_outgoing.chain(&self.learners).nth(*passed - 1).copied()
    }

    /// Whether those for whom `agrees` holds are a majority, on both sides if there are two.
    pub fn has_quorum(&self, agrees: impl Fn(ReplicaId) -> bool) -> bool {
        let majority =
            |side: &Replicas| side.iter().filter(|&&id| agrees(id)).count() * 2 > side.len();
        majority(&self.voters) && (self.outgoing.is_empty() || majority(&self.outgoing))
    }
}
