//! Rules 2 and 3: writes that conflict have different times, and conflicts and real time make no cycle.
//!
//! An edge between every such pair would take quadratic room. So edges pass through *junctions*:
//! one between two runs of uses of a key, and one for each answer, which leads on to the next.

use super::fates::{Read, Write};
use crate::books::record::{Call, Key, Op, Outcome};
use crate::check::{Promise, Report};
use petgraph::{algo::kosaraju_scc, graph::DiGraph, graph::NodeIndex};
use std::collections::BTreeMap;

/// A write that ran, or a read that was answered.
#[derive(Debug)]
struct Request<'a> {
    sent: u64,
    answered: Option<u64>,
    call: &'a Call,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Reads,
    Posts,
    Writes,
}

/// They sort by key, and then in the order of rule 1.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Use {
    key: (usize, Key),
    time: u64,
    is_by_read: bool,
    request: usize,
    mode: Mode,
}

impl Use {
    fn commutes(&self, other: &Use) -> bool {
        self.mode == other.mode && self.mode != Mode::Writes
    }
}

pub(super) fn check(writes: &[Write], reads: &[Read], report: &mut Report) {
    let (requests, uses) = requests_and_uses(writes, reads);
    let mut graph = DiGraph::new();
    requests.iter().for_each(|_| _ = graph.add_node(()));
    for uses in uses.chunk_by(|one, next| one.key == next.key) {
        for [one, next] in uses.array_windows().filter(|[_, next]| !next.is_by_read) {
            report.require(Promise::Conflicts, one.time < next.time || one.commutes(next), || {
                format!(
                    "both at {}: {:?}",
                    one.time,
                    [one, next].map(|it| requests[it.request].call)
                )
            });
        }
        add_conflicts(uses, &mut graph);
    }
    add_real_time(&requests, &mut graph);
    for component in kosaraju_scc(&graph) {
        let cycle: Vec<_> = component.iter().filter_map(|it| requests.get(it.index())).collect();
        if !cycle.is_empty() {
            report.require(Promise::Serializable, component.len() == 1, || {
                format!("a cycle of {}, with {:?}", cycle.len(), &cycle[..cycle.len().min(4)])
            });
        }
    }
}

fn requests_and_uses<'a>(writes: &[Write<'a>], reads: &[Read<'a>]) -> (Vec<Request<'a>>, Vec<Use>) {
    let (mut requests, mut uses) = (Vec::new(), Vec::new());
    for &Write { time, call } in writes {
        for leg in &call.legs {
            for (key, mode) in modes(&leg.ops, call.is_transact) {
                let (key, request) = ((leg.account, key), requests.len());
                uses.push(Use { key, time, is_by_read: false, request, mode });
            }
        }
        requests.push(Request { sent: call.first_sent(), answered: call.acknowledged(), call });
    }
    for &Read { answer, call } in reads {
        for (place, leg) in call.legs.iter().enumerate() {
            let (time, ops) = match answer.outcome {
                Outcome::Done { ref legs, .. } => (legs[place].0, &leg.ops[..]),
                Outcome::Aborted { time, leg: failed, op, .. } if failed == place => {
                    (time, &leg.ops[..=op])
                }
                _ => continue,
            };
            for &(key, _) in ops {
                let (key, request) = ((leg.account, key), requests.len());
                uses.push(Use { key, time, is_by_read: true, request, mode: Mode::Reads });
            }
        }
        // A copy of a write may be told what the first one found.
        let sent = if call.writes() { call.first_sent() } else { answer.sent };
        requests.push(Request { sent, answered: Some(answer.received), call });
    }
    uses.sort_unstable();
    (requests, uses)
}

fn modes(ops: &[(Key, Op)], is_transact: bool) -> BTreeMap<Key, Mode> {
    let mut modes = BTreeMap::new();
    for &(key, op) in ops {
        let mode = match (modes.get(&key), op) {
            (None | Some(Mode::Reads), _) if !op.writes() => Mode::Reads,
            (None, Op::Add { .. }) if is_transact => Mode::Posts,
            _ => Mode::Writes,
        };
        modes.insert(key, mode);
    }
    modes
}

/// `uses` are those of one key.
fn add_conflicts(uses: &[Use], graph: &mut DiGraph<(), ()>) {
    let runs = uses.chunk_by(Use::commutes);
    for (earlier, later) in runs.clone().zip(runs.skip(1)) {
        let junction = graph.add_node(());
        graph.extend_with_edges(earlier.iter().map(|it| (NodeIndex::new(it.request), junction)));
        graph.extend_with_edges(later.iter().map(|it| (junction, NodeIndex::new(it.request))));
    }
}

fn add_real_time(requests: &[Request], graph: &mut DiGraph<(), ()>) {
    let mut moments = Vec::new();
    for (place, request) in requests.iter().enumerate() {
        moments.push((request.sent, false, NodeIndex::new(place)));
        moments.extend(request.answered.map(|at| (at, true, NodeIndex::new(place))));
    }
    moments.sort_unstable();
    let mut junction = graph.add_node(());
    for (_, is_answer, request) in moments {
        if is_answer {
            let next = graph.add_node(());
            graph.extend_with_edges([(junction, next), (request, next)]);
            junction = next;
        } else {
            graph.add_edge(junction, request, ());
        }
    }
}
