//! Holds what the health tools would say against the truth.

use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
};
use quillmark_health::Survey;
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::MIN_VOTERS;
use quillmark_replica::Replica;

const INTERVAL: Micros = SECOND / 4;
/// No entry that was committed longer ago than this may be passed off as in flight.
const MAX_FLIGHT: Micros = 2 * SECOND;

impl Simulation {
    /// Asks every node that could answer. It disturbs nothing.
    pub(crate) fn survey(&self) -> Survey {
        self.survey_before_stopping(&[])
    }

    pub(crate) fn survey_before_stopping(&self, stopping: &[NodeId]) -> Survey {
        let census_of = |node| {
            let process =
                self.running(node).filter(|it| it.paused_until <= self.event_queue.now())?;
            // Until a twin learns that it is superseded, it reports on a copy that no longer counts.
            let process = Some(process).filter(|_| !self.is_superseded_twin(node))?;
            let view = process.view.as_deref().filter(|_| !self.is_frozen(node))?;
            let now = process.moment_at(self.event_queue.now());
            let condition_of =
                |group| Some(self.replica(node, group)?.condition(group, view, stopping, now));
            Some(quillmark_runtime::census(view, stopping, condition_of))
        };
        let censuses: Vec<_> = self.nodes().map(census_of).collect();
        Survey::new(self.scenario.groups, self.nodes().zip(censuses.iter().map(Option::as_ref)))
    }

    fn is_superseded_twin(&self, node: NodeId) -> bool {
        self.twin.as_ref().is_some_and(|twin| twin.identity.node == node)
            && self.is_superseded(node)
    }

    pub(crate) fn is_survey_due(&self) -> bool {
        self.surveys.back().is_none_or(|(at, _)| self.event_queue.now() >= at + INTERVAL)
    }

    /// A group that is said to serve must have a majority of running copies, and one that is said to
    /// be fully replicated must have all that hold what was committed a while ago.
    pub(crate) fn check_health(&mut self) {
        let now = self.event_queue.now();
        self.surveys.push_back((now, self.oracle.commit_indexes().collect()));
        let Some((_, committed)) = self.surveys.pop_front_if(|(at, _)| *at + MAX_FLIGHT <= now)
        else {
            return;
        };
        if !self.disaster.ghosts.is_empty() {
            return;
        }
        // The others may still count on its paused successor.
        let paused = self.nodes().find(|&node| self.is_superseded_twin(node));
        let survey = self.survey();
        // Every set of nodes has its turn, and the seed's random numbers stay as they are.
        let lot = (now / INTERVAL).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let stopping: Vec<_> =
            self.nodes().filter(|node| lot.rotate_left(2 * node).is_multiple_of(4)).collect();
        let before_stop = self.survey_before_stopping(&stopping);
        for (group, index) in committed {
            let voters = if group == METADATA_GROUP { MIN_VOTERS } else { self.scenario.replicas };
            let floor_on = |node| {
                let replica = match self.twin.as_ref().filter(|_| paused == Some(node)) {
                    Some(twin) => {
                        let seat = twin.process.as_ref()?.replicas.get(&group)?;
                        seat.has_had_turn.then_some(&seat.replica)?
                    }
                    None => self.replica(node, group)?,
                };
                Some(replica.summary()?.peer_position)
            };
            let positions = || self.nodes().filter_map(floor_on);
            let staying = self.nodes().filter(|node| !stopping.contains(node)).filter_map(floor_on);
            let left = staying.filter(|position| position.last.index >= index).count();
            assert!(
                !before_stop.is_replicated(group) || left > voters / 2,
                "group {group} is said to do without {stopping:?}, with entry {index} on {left} others"
            );
            let (copies, holders) = (
                positions().count(),
                positions().filter(|position| position.last.index >= index).count(),
            );
            assert!(
                !survey.serves(group) || (copies > voters / 2 && holders > 0),
                "group {group} is said to serve, with {copies} copies, and entry {index} on {holders}"
            );
            assert!(
                !survey.is_replicated(group) || holders >= voters,
                "group {group} is said to have caught up, with entry {index} on {holders} nodes"
            );
            self.counts.note(match (survey.serves(group), survey.is_replicated(group)) {
                (false, _) => "health: groups found unavailable",
                (true, false) => "health: groups found short of a copy",
                (true, true) => "health: groups found sound",
            });
        }
    }

    /// Only once it has been loaded.
    pub(crate) fn replica(
        &self,
        node: NodeId,
        group: GroupId,
    ) -> Option<&Replica<crate::world::Waiter>> {
        let seat = self.running(node)?.replicas.get(&group)?;
        seat.has_had_turn.then_some(&seat.replica)
    }
}
