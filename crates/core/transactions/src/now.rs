//! Chooses the timestamp of a consistent snapshot (a cut), which no write that was answered earlier
//! exceeds.
//!
//! A majority of a group's voters holds each committed entry, and their nodes have observed its
//! time. So the nodes' answers are enough if, in every group, they include a majority of each set
//! of voters that may have committed the last entry.

use quillmark_model::{Assignment, GroupId, LatestObserved, MapVersion, ReplicaId};
use quillmark_proto::Voters;
use std::{collections::BTreeMap, ops::Range};

/// The most groups whose voters are asked for at once.
pub const MAX_ASKED_GROUPS: usize = 16_384;

/// The voters that replicas have said they have, with no change of them under way in their logs.
pub type KnownVoters = BTreeMap<(GroupId, ReplicaId), Voters>;

/// The answers are not enough.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct TooFew {
    /// They may be, if the replicas of these groups also say who their voters are.
    pub moving: Vec<GroupId>,
}

/// Judges what the nodes have answered since a cut was asked for.
///
/// `spans` are all data groups in the map of `version`. `answer_of` gives the answer of a replica's own disk.
/// A group leaves the replicas of this map only with the help of a majority, so one that answers has heard of the later map.
///
/// A group that has lost most of its disks for good has only what the others hold, so those must all answer.
pub fn time_for_cut<'a>(
    version: MapVersion,
    spans: impl IntoIterator<Item = (Range<GroupId>, &'a Assignment)>,
    answer_of: impl Fn(ReplicaId) -> Option<LatestObserved>,
    is_destroyed: impl Fn(ReplicaId) -> bool,
    voters: &KnownVoters,
) -> Result<u64, TooFew> {
    let (mut latest, mut moving) = (LatestObserved::default(), Vec::new());
    for (groups, assignment) in spans {
        let silent = || assignment.replicas().filter(|&it| answer_of(it).is_none());
        let allies = |one| silent().filter(move |&other| may_vote_together(assignment, one, other));
        // Together they may be a majority. Among five, this counts two allies even if those exclude each other.
        let has_ally = |one| allies(one).count() >= assignment.tolerated_failures();
        if silent().any(has_ally) && !silent().all(&is_destroyed) {
            if assignment.moving.is_none() {
                return Err(TooFew::default());
            }
            let unknown = groups.filter(|&group| !has_known_majority(group, assignment, voters));
            moving.extend(unknown.take(MAX_ASKED_GROUPS - moving.len()));
        }
        latest = assignment.replicas().filter_map(&answer_of).fold(latest, LatestObserved::max);
    }
    let is_enough = moving.is_empty() && latest.map_version <= version;
    if is_enough { Ok(latest.time) } else { Err(TooFew { moving }) }
}

/// Each set of voters is one that some map has wanted. So it has one replica on a node, and none that
/// is leaving beside one that the last change has added.
fn may_vote_together(assignment: &Assignment, one: ReplicaId, other: ReplicaId) -> bool {
    let replaces = |new: ReplicaId, old| {
        Some(new.version()) == assignment.moving && assignment.leaving.contains(&old)
    };
    one.node() != other.node() && !replaces(one, other) && !replaces(other, one)
}

/// Whether most of some set of voters say that it is theirs. The group cannot have left that without one of them.
fn has_known_majority(group: GroupId, assignment: &Assignment, known: &KnownVoters) -> bool {
    assignment.replicas().filter_map(|id| known.get(&(group, id))).any(|set| {
        let agrees = |id: &&u64| known.get(&(group, ReplicaId(**id))) == Some(set);
        let is_majority = |side: &[u64]| 2 * side.iter().filter(agrees).count() > side.len();
        is_majority(&set.voters) && (set.outgoing.is_empty() || is_majority(&set.outgoing))
    })
}
