//! Packets, and what the links do to them.

use super::{CallId, Limp};
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    rng::Rng,
    scenario::MAX_NODES,
};
use bytes::Bytes;
use quillmark_feed::{Answer, Question};
use quillmark_model::{Body, Envelope, GroupId, IncarnationStamp, NodeId};
use quillmark_proto::{Reply, Request};
use quillmark_runtime::snapshots::Header;
use std::collections::BTreeMap;

const NODES: usize = MAX_NODES as usize + 1;

#[derive(Clone)]
pub(crate) enum Packet {
    ControlMessage(Bytes),
    Message(IncarnationStamp, Envelope),
    Spooled(IncarnationStamp, Envelope),
    Snapshot(Box<Transfer>),
    /// A step of a transaction, and its reply.
    Step(CallId, GroupId, Box<Request>),
    Stepped(CallId, Box<Reply>),
    /// What a stream of the feed asks, and its answer.
    Question(CallId, Box<Question>),
    Answer(CallId, Box<Answer>),
    /// The connection has closed.
    Reset,
}

#[derive(Clone)]
pub(crate) struct Transfer {
    pub(crate) header: Header,
    pub(crate) contents: Contents,
}

/// All the records of a copy.
pub(crate) type Contents = BTreeMap<Vec<u8>, Bytes>;

/// Chances in a hundred, for each packet.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Weather {
    pub(crate) loss: u64,
    pub(crate) duplication: u64,
    pub(crate) straggling: u64,
    /// Heartbeats then keep every node looking healthy, while replicas lose their messages.
    pub(crate) spares_notes: bool,
    pub(crate) until: Micros,
}

/// Whether to withhold a packet, given its sender and its receiver.
pub(crate) type Filter = Box<dyn Fn(NodeId, NodeId, &Packet) -> bool>;

#[derive(Default)]
pub(crate) struct Network {
    /// Only staged tests have any.
    pub(crate) filters: Vec<Filter>,
    pub(crate) withheld: Vec<(NodeId, NodeId, Packet)>,
    pub(crate) weather: Weather,
    /// Added to every journey in fair weather. Only staged tests have any.
    pub(crate) delay: Micros,
    pub(crate) starved_until: [Micros; NODES],
    /// Each with its end.
    pub(crate) limps: [Option<(Limp, Micros)>; NODES],
    /// By sender, and then receiver.
    pub(crate) cut_until: [[Micros; NODES]; NODES],
    /// The same. What a limp holds up holds up all that follows it.
    held_until: [[Micros; NODES]; NODES],
}

impl Network {
    pub(crate) fn cut(&mut self, from: NodeId, to: NodeId, until: Micros) {
        let cut_until = &mut self.cut_until[from as usize][to as usize];
        *cut_until = until.max(*cut_until);
    }

    pub(crate) fn limp_of(&self, node: NodeId, now: Micros) -> Option<Limp> {
        self.limps[node as usize].filter(|&(_, until)| now < until).map(|(limp, _)| limp)
    }

    /// How long each copy of `packet` that arrives takes to.
    pub(crate) fn journeys(
        &mut self,
        (from, to): (NodeId, NodeId),
        packet: &Packet,
        now: Micros,
        rng: &mut Rng,
    ) -> [Option<Micros>; 2] {
        let weather = self.weather;
        let cut_until = self.cut_until[from as usize][to as usize];
        if cut_until > now {
            // A connection that outlives the cut delivers what it had buffered.
            return [rng.percent(5).then(|| cut_until - now + rng.duration(100..SECOND)), None];
        }
        let is_append =
            matches!(packet, Packet::Message(_, it) if matches!(it.body, Body::Append { .. }));
        if is_append && self.starved_until[to as usize] > now {
            return [None, None];
        }
        if weather.until <= now
            || (weather.spares_notes && matches!(packet, Packet::ControlMessage(_)))
        {
            let limps = [from, to].into_iter().filter_map(|node| self.limp_of(node, now));
            let limping = limps.map(|limp| limp.delay(rng)).max().unwrap_or(0);
            let held_until = &mut self.held_until[from as usize][to as usize];
            *held_until = (now + limping).max(*held_until);
            return [Some(self.delay + (*held_until - now) + rng.within(100..MILLISECOND)), None];
        }
        let repeats = !matches!(packet, Packet::Snapshot(_)) && rng.percent(weather.duplication);
        [!rng.percent(weather.loss), repeats].map(|arrives| {
            let longest = if rng.percent(weather.straggling) { 4 * SECOND } else { MILLISECOND };
            arrives.then(|| rng.duration(100..longest))
        })
    }
}
