//! Times for cuts, which must cover every write that has been answered.

use crate::simulation::Simulation;
use quillmark_control::View;
use quillmark_model::{Disk, GroupId, LatestObserved, NodeId, ReplicaId, World};
use quillmark_proto::group_of;
use quillmark_runtime::transactions::{known_voters, latest_observed, now};
use quillmark_time::Purpose;
use quillmark_transactions::{KnownVoters, time_for_cut};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

pub(super) type Answers = BTreeMap<Disk, LatestObserved>;

/// Beyond so many replicas, the rest always answer.
const MOST_VARIED: usize = 7;

impl Simulation {
    /// The time for a cut, if the answers of `nodes` are enough.
    #[cfg(test)]
    pub(crate) fn ask_for_time(&mut self, nodes: &[NodeId]) -> Option<u64> {
        self.ask_for_time_as(Purpose::Client, nodes)
    }

    pub(super) fn ask_for_time_as(&mut self, purpose: Purpose, nodes: &[NodeId]) -> Option<u64> {
        let answers = self.answers_of(nodes);
        let asker = self.rng.pick_from(nodes.iter().copied())?;
        let (time, view) =
            (self.judge_answers(asker, &answers, purpose)?, self.process(asker).view.clone()?);
        self.counts.note("payments: times for a cut");
        self.check_cut(&view, time, 0..self.scenario.groups);
        Some(time)
    }

    pub(super) fn judge_answers(
        &mut self,
        asker: NodeId,
        answers: &Answers,
        purpose: Purpose,
    ) -> Option<u64> {
        let time =
            self.wire(asker, |io| now(io, answers, &KnownVoters::new(), purpose)).or_else(|few| {
                let voters = self.voters_of(answers, &few.moving);
                let time = self.wire(asker, |io| now(io, answers, &voters, purpose));
                time.inspect(|_| self.counts.note("payments: times for a cut that took voters"))
            });
        time.ok()
    }

    /// For each group that is moving, has the oracle judge the time that every subset of its replicas on `nodes`
    /// would give, with no help from a clock or from another group.
    pub(crate) fn try_every_few(&mut self, nodes: &[NodeId]) {
        for group in 0..self.scenario.groups {
            if let Some(earliest) = self.times_amid_move(group, nodes).into_iter().min() {
                self.counts.note("payments: times for a cut amid a move");
                let view = self.newest_view(nodes).expect("it gave the time");
                self.check_cut(&view, earliest, group..group + 1);
            }
        }
    }

    /// Those times. There are none if all the answers together are not enough.
    pub(crate) fn times_amid_move(&mut self, group: GroupId, nodes: &[NodeId]) -> Vec<u64> {
        let Some(view) = self.newest_view(nodes) else { return Vec::new() };
        let Some(assignment) = view.assignment(group).filter(|it| it.moving.is_some()) else {
            return Vec::new();
        };
        let (map, answers) = (view.map(), self.answers_of(nodes));
        let voters = self.voters_of(&answers, &[group]);
        let varied = Vec::from_iter(assignment.replicas().take(MOST_VARIED));
        let times = (0..1 << varied.len()).filter_map(|silent: u32| {
            let is_silent = |id| {
                varied.iter().zip(0..).any(|(&it, place)| it == id && silent >> place & 1 == 1)
            };
            let answer_of = |id| answers.get(&map.disk_of(id)?).copied().filter(|_| !is_silent(id));
            let mut voters = voters.clone();
            voters.retain(|&(_, id), _| answer_of(id).is_some());
            let span = [(group..group + 1, assignment)];
            time_for_cut(map.version(), span, answer_of, |id| is_destroyed(&view, id), &voters).ok()
        });
        times.collect()
    }

    fn newest_view(&self, nodes: &[NodeId]) -> Option<Arc<View>> {
        let views = nodes.iter().filter_map(|&node| self.running(node)?.view.clone());
        views.max_by_key(|it| it.map().version())
    }

    pub(super) fn answers_of(&mut self, nodes: &[NodeId]) -> Answers {
        nodes.iter().filter_map(|&node| self.wire(node, |io| latest_observed(io))).collect()
    }

    fn voters_of(&mut self, answers: &Answers, groups: &[GroupId]) -> KnownVoters {
        let ask =
            |disk: &Disk| self.wire(disk.node, |io| known_voters(io, groups, |it| io.log_of(it)));
        answers.keys().flat_map(ask).collect()
    }

    fn check_cut(&self, view: &View, time: u64, groups: Range<GroupId>) {
        self.oracle.books.check_cut(time, |account, at| {
            let group = group_of(account, self.scenario.groups);
            let replicas = view.assignment(group).into_iter().flat_map(|it| it.replicas());
            let (lost, left): (Vec<_>, Vec<_>) = replicas.partition(|&id| is_destroyed(view, id));
            !groups.contains(&group) || lost.len() > 1 && self.oracle.is_beyond(group, &left, at)
        });
    }
}

fn is_destroyed(view: &View, replica: ReplicaId) -> bool {
    view.map().disk_of(replica).is_some_and(|disk| view.is_destroyed(disk))
}
