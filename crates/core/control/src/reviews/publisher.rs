//! Publishes views, and sees to it that the groups they concern take notice.

use crate::map::shares::shares;
use crate::outbox::Actions;
use crate::rejoin::Verdict;
use crate::reviews::changes;
use crate::reviews::scan::Scan;
use crate::reviews::sweep::Sweeps;
use crate::view::Facts;
use crate::{Action, View};
use quillmark_liveness::{FrameFilter, LivenessSnapshot};
use quillmark_model::{Disk, GroupId, MapVersion, Moment, World};
use quillmark_placement::{DiskState, Map};
use quillmark_time::TimeOfDay;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// How long a starting node waits for its neighbours before its first sweep. Without the wait, a
/// neighbour that is a few milliseconds late would be voted out of its groups.
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Publisher {
    disk: Disk,
    frame_filter: Arc<FrameFilter>,
    view: Option<Arc<View>>,
    warm_at: Option<Moment>,
    scan: Scan,
    sweeps: Sweeps,
    /// Oldest first.
    enforcing: VecDeque<RemovalBarrier>,
    /// Whether the next map replaces a damaged one, under which no removal may have been carried out.
    is_map_repaired: bool,
    /// Whether this node has retired, so that its views place nothing here, whatever its map says.
    pub(crate) is_retired: bool,
}

/// The removals that lie between two published maps.
#[derive(Debug)]
struct RemovalBarrier {
    before: MapVersion,
    version: MapVersion,
    unanswered: BTreeSet<GroupId>,
}

impl Publisher {
    pub(crate) fn new(disk: Disk, frame_filter: Arc<FrameFilter>) -> Publisher {
        let (scan, sweeps, enforcing) = Default::default();
        Publisher {
            disk,
            frame_filter,
            view: None,
            warm_at: None,
            scan,
            sweeps,
            enforcing,
            is_map_repaired: false,
            is_retired: false,
        }
    }

    pub(crate) fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    pub(crate) fn next_wake(&self) -> Option<Moment> {
        let sweep = self.view().filter(|view| view.ready()).and(self.sweeps.next_wake());
        sweep.into_iter().chain(self.scan.next_wake()).min()
    }

    /// Whether some replica that a view has removed may not have stopped yet.
    pub(crate) fn is_enforcing(&self) -> bool {
        !self.enforcing.is_empty()
    }

    pub(crate) fn hurry(&mut self) {
        self.sweeps.hurry();
    }

    pub(crate) fn set_queued(&mut self, groups: usize) {
        self.sweeps.queued = groups;
    }

    pub(crate) fn note_repair(&mut self) {
        self.is_map_repaired = true;
    }

    pub(crate) fn enforced(&mut self, group: GroupId, version: MapVersion) {
        for removal_barrier in self.enforcing.iter_mut().filter(|each| each.version <= version) {
            removal_barrier.unanswered.remove(&group);
        }
        self.enforcing.retain(|removal_barrier| !removal_barrier.unanswered.is_empty());
    }

    /// Publishes a view if anything has changed, and then sends the reviews that are due.
    pub(crate) fn update(
        &mut self,
        (map, liveness_snapshot, verdict, is_editing, has_met_damage): (
            Arc<Map>,
            LivenessSnapshot,
            Arc<Verdict>,
            bool,
            bool,
        ),
        (current_as_of, time_of_day): (Option<Moment>, TimeOfDay),
        now: Moment,
        outbox: &mut Actions,
    ) {
        let warm_at = self.warm_at.get_or_insert(now + WARM_UP);
        let is_destroyed =
            |node| map.node(node).and_then(|it| it.state(it.disk())) == Some(DiskState::Destroyed);
        if verdict.silent == 0
            && liveness_snapshot.iter().all(|it| it.presence.is_some() || is_destroyed(it.node))
        {
            *warm_at = now.min(*warm_at);
        }
        let ready = now >= *warm_at;
        let enforced = self.enforced_version(&map);
        let is_same_edit =
            |it: &&Arc<View>| it.map().marks().edited_in() == map.marks().edited_in();
        let marks_seen_at = self.view().filter(is_same_edit).map_or(now, |it| it.marks_seen_at());
        let facts = Facts {
            map,
            liveness_snapshot,
            verdict,
            enforced,
            ready,
            is_retired: self.is_retired,
            is_editing,
            has_met_damage,
            current_as_of,
            time_of_day,
            marks_seen_at,
        };
        if self.view().is_none_or(|view| view.facts != facts) {
            self.publish(View::new(self.disk, facts, self.frame_filter.clone()), outbox);
        }
        if let Some(view) = &self.view {
            self.scan.advance(view, now, &mut self.sweeps);
        }
        let (groups, inherited) = if ready { self.sweeps.take_due(now) } else { <_>::default() };
        if !inherited.is_empty() {
            outbox.push(Action::ReviewUnled(inherited));
        }
        if !groups.is_empty() {
            outbox.counts.reviews += groups.len() as u64;
            outbox.push(Action::Review(groups));
        }
    }

    fn enforced_version(&self, map: &Map) -> MapVersion {
        self.enforcing.front().map_or(map.version(), |oldest| oldest.before)
    }

    fn publish(&mut self, mut view: View, outbox: &mut Actions) {
        let version = view.map().version();
        let mut groups = Vec::new();
        if let Some(old) = &self.view {
            groups = changes::compare(old, &view, &mut self.scan, &mut self.sweeps);
            if !groups.is_empty() {
                let (before, unanswered) = (old.map().version(), groups.iter().copied().collect());
                self.enforcing.push_back(RemovalBarrier { before, version, unanswered });
                view.facts.enforced = self.enforced_version(view.map());
            }
        } else {
            let own =
                shares(view.map(), self.disk.node).filter(|(_, it)| view.own_in(it).is_some());
            own.for_each(|(groups, _)| self.sweeps.add(groups));
        }
        if std::mem::take(&mut self.is_map_repaired) {
            let unanswered = self.enforcing.iter().flat_map(|it| it.unanswered.iter().copied());
            groups = unanswered.collect::<BTreeSet<_>>().into_iter().collect();
        }
        outbox.push(Action::Publish(self.view.insert(Arc::new(view)).clone()));
        if !groups.is_empty() {
            outbox.push(Action::Enforce { groups, version });
        }
    }
}
