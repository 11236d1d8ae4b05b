//! The second half of `Now`: the nodes that answered store its time, and vouch for the leaders of their groups.

use super::now::Answers;
use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
};
use quillmark_model::{IncarnationId, NodeId};
use quillmark_runtime::{
    feed::has_stored,
    time::{Leadership, vouches},
};
use quillmark_time::Purpose;

/// After this the call has failed.
const PATIENCE: Micros = 5 * SECOND;

/// A call that has chosen its time. The other nodes never hear from it.
pub(crate) struct Telling {
    pub(crate) time: u64,
    purpose: Purpose,
    answers: Answers,
    told: Vec<(NodeId, IncarnationId)>,
    storing: Vec<NodeId>,
    /// The nodes that have yet to vouch.
    unvouched: Vec<NodeId>,
    began: Micros,
}

impl Simulation {
    /// Begins a call of `Now`, if the answers of `nodes` are enough.
    pub(crate) fn begin_telling(&mut self, purpose: Purpose, nodes: &[NodeId]) -> Option<Telling> {
        let (time, answers) = (self.ask_for_time_as(purpose, nodes)?, self.answers_of(nodes));
        let nodes = Vec::from_iter(answers.keys().map(|it| it.node));
        let told = nodes.iter().map(|&node| (node, self.process(node).incarnation)).collect();
        let began = self.event_queue.now();
        Some(Telling {
            time,
            purpose,
            answers,
            told,
            storing: nodes.clone(),
            unvouched: nodes,
            began,
        })
    }

    /// Takes the next step of the clients' call. One is followed at a time.
    pub(crate) fn go_on_telling(&mut self) {
        if let Some(mut call) = self.telling.take()
            && self.tell_on(&mut call).is_none()
        {
            self.telling = Some(call);
        }
    }

    /// Once the `call` has ended, returns whether it has succeeded.
    pub(crate) fn tell_on(&mut self, call: &mut Telling) -> Option<bool> {
        let waited = self.event_queue.now() - call.began;
        let is_gone = |&(node, incarnation): &(NodeId, IncarnationId)| {
            !self.is_awake(node)
                || self.running(node).is_none_or(|it| it.incarnation != incarnation)
        };
        if waited >= PATIENCE || call.told.iter().any(is_gone) {
            self.counts.note("payments: times that were not vouched for");
            return Some(false);
        }
        call.storing.retain(|&node| {
            self.reach_time(node, call.time);
            self.wire(node, |io| has_stored(io, call.time)) != Some(true)
        });
        if !call.storing.is_empty() || !self.is_vouched_for(call) {
            return None;
        }
        self.counts.note("payments: times given out as past");
        self.oracle.past.note(call.time);
        Some(true)
    }

    fn is_vouched_for(&mut self, call: &mut Telling) -> bool {
        let is_told = |&node: &NodeId| call.told.iter().any(|it| it.0 == node);
        let silent = Vec::from_iter(self.nodes().filter(|it| !is_told(it)));
        let before = call.unvouched.len();
        call.unvouched.retain(|&node| {
            let of = |group| self.replica(node, group).map_or(Leadership::Vacant, Leadership::of);
            let leaderships = Vec::from_iter((0..self.scenario.groups).map(of));
            !self.wire(node, |io| {
                vouches(io, call.time.into(), &silent, |it| leaderships[it as usize])
            })
        });
        let mut answers = call.answers.clone();
        answers.retain(|disk, _| !call.unvouched.contains(&disk.node));
        call.unvouched.is_empty()
            || call.unvouched.len() < before
                && self.judge_answers(call.told[0].0, &answers, call.purpose).is_some()
    }
}
