//! Times for cuts, which must cover every write that has been answered.

use crate::simulation::Simulation;
use quillmark_coordinator::View;
use quillmark_model::{Disk, GroupId, Horizon, NodeId, ReplicaId, World};
use quillmark_proto::group_of;
use quillmark_transactions::{KnownVoters, time_for_cut};
use quillmark_wiring::transactions::{horizon, known_voters, now};
use std::collections::BTreeMap;

type Answers = BTreeMap<Disk, Horizon>;

/// Beyond so many nodes, the rest always answer.
const MOST_VARIED: usize = 7;

impl Simulation {
    /// The time for a cut, if the answers of `nodes` are enough.
    pub(crate) fn ask_for_time(&mut self, nodes: &[NodeId]) -> Option<u64> {
        let answers = self.answers_of(nodes);
        let asker = self.rng.pick_from(nodes.iter().copied())?;
        let time = self.wire(asker, |io| now(io, &answers, &KnownVoters::new())).or_else(|few| {
            let voters = self.voters_of(&answers, &few.moving);
            let time = self.wire(asker, |io| now(io, &answers, &voters));
            time.inspect(|_| self.counts.note("payments: times for a cut that took voters"))
        });
        let (time, view) = (time.ok()?, self.process(asker).view.clone()?);
        self.counts.note("payments: times for a cut");
        self.check_cut(&view, time);
        Some(time)
    }

    /// Amid a move, has the oracle judge the time that each subset of `nodes` would give, with no help from a clock.
    pub(crate) fn try_every_few(&mut self, nodes: &[NodeId]) {
        let (answers, groups) = (self.answers_of(nodes), Vec::from_iter(0..self.scenario.groups));
        let views = answers.keys().filter_map(|disk| self.running(disk.node)?.view.clone());
        let is_moving = |view: &View| view.map().spans().any(|it| it.assignment.moving.is_some());
        let Some(view) = views.max_by_key(|it| it.map().version()).filter(|it| is_moving(it))
        else {
            return;
        };
        let (map, voters) = (view.map(), self.voters_of(&answers, &groups));
        let times = (0..1_u32 << answers.len().min(MOST_VARIED)).filter_map(|silent| {
            let few = answers.iter().enumerate().filter(|(place, _)| silent >> place & 1 == 0);
            let few = Answers::from_iter(few.map(|(_, (&disk, &answer))| (disk, answer)));
            let answer_of = |id| few.get(&map.disk_of(id)?).copied();
            let mut voters = voters.clone();
            voters.retain(|&(_, id), _| answer_of(id).is_some());
            let spans = map.spans().map(|it| (it.groups.clone(), &it.assignment));
            time_for_cut(map.version(), spans, answer_of, |id| is_destroyed(&view, id), &voters)
                .ok()
        });
        if let Some(earliest) = times.min() {
            self.counts.note("payments: times for a cut amid a move");
            self.check_cut(&view, earliest);
        }
    }

    /// Whether the answers of `nodes` are enough as far as `group` goes.
    #[cfg(test)]
    pub(crate) fn suffices_for(&mut self, group: GroupId, nodes: &[NodeId]) -> bool {
        let (answers, view) =
            (self.answers_of(nodes), self.process(nodes[0]).view.clone().unwrap());
        let (map, voters) = (view.map(), self.voters_of(&answers, &[group]));
        let answer_of = |id| answers.get(&map.disk_of(id)?).copied();
        let span = view.assignment(group).map(|it| (group..group + 1, it));
        time_for_cut(map.version(), span, answer_of, |_| false, &voters).is_ok()
    }

    fn answers_of(&mut self, nodes: &[NodeId]) -> Answers {
        nodes.iter().filter_map(|&node| self.wire(node, |io| horizon(io))).collect()
    }

    fn voters_of(&mut self, answers: &Answers, groups: &[GroupId]) -> KnownVoters {
        let ask =
            |disk: &Disk| self.wire(disk.node, |io| known_voters(io, groups, |it| io.log_of(it)));
        answers.keys().flat_map(ask).collect()
    }

    fn check_cut(&self, view: &View, time: u64) {
        self.oracle.books.check_cut(time, |account, at| {
            let group = group_of(account, self.scenario.groups);
            let replicas = view.assignment(group).into_iter().flat_map(|it| it.replicas());
            let (lost, left): (Vec<_>, Vec<_>) = replicas.partition(|&id| is_destroyed(view, id));
            lost.len() > 1 && self.oracle.is_beyond(group, &left, at)
        });
    }
}

fn is_destroyed(view: &View, replica: ReplicaId) -> bool {
    view.map().disk_of(replica).is_some_and(|disk| view.is_destroyed(disk))
}
