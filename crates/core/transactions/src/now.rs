//! A time for a cut, which no write that was answered earlier exceeds.

use quillmark_model::{Assignment, Horizon, MapVersion, ReplicaId};

/// Judges what the nodes have answered since a cut was asked for. `None` if that is not enough.
///
/// `assignments` are those of all data groups in the map of `version`. `answer_of` gives the answer of a
/// replica's own disk. Two of a group's replicas hold each of its committed entries, so one may be silent.
/// That is true only of the replicas that it has at present. But it leaves those of this map only with the
/// help of two, so one that answers has heard of the later map.
///
/// A group that has lost two disks for good has only what the others hold, so those must all answer.
pub fn time_for_cut<'a>(
    version: MapVersion,
    assignments: impl IntoIterator<Item = &'a Assignment>,
    answer_of: impl Fn(ReplicaId) -> Option<Horizon>,
    is_destroyed: impl Fn(ReplicaId) -> bool,
) -> Option<u64> {
    let mut latest = Horizon::default();
    for assignment in assignments {
        let silent = || assignment.replicas().filter(|&it| answer_of(it).is_none());
        if silent().count() > 1 && !silent().all(&is_destroyed) {
            return None;
        }
        latest = assignment.replicas().filter_map(&answer_of).fold(latest, Horizon::max);
    }
    (latest.map_version <= version).then_some(latest.time)
}
