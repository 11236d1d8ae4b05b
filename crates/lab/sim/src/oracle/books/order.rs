//! Rules 2 and 3: writes that conflict have different times, and conflicts and real time form no cycle.

use super::{KEYS, Order, accounts::is_in_range, rules::RULES};
use bytes::Bytes;
use quillmark_proto::{Op, OpResult, op::Kind, reply::Outcome};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Read,
    Post,
    Write,
}

/// One request's use of one key. They sort as in rule 1, with a read after the writes of its time.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Access<'a> {
    time: u64,
    is_of_read: bool,
    id: &'a Bytes,
    number: usize,
    how: Use,
}

/// The edges from each vertex. The first vertices are the requests. The others each stand for many edges.
struct Graph(Vec<Vec<usize>>);

pub(super) fn check(orders: &[Order], writes: &BTreeMap<usize, u64>) {
    let (mut by_key, mut instants) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (number, order) in orders.iter().enumerate() {
        let (written, id) = (writes.get(&number).copied(), &order.request.request_id);
        for (account, key, how, time) in uses(order, written) {
            let access = Access { time, is_of_read: written.is_none(), id, number, how };
            by_key.entry((account, key)).or_default().push(access);
            instants.extend(order.first_sent.map(|at| (at, (number, false))));
            instants.extend(order.answer.as_ref().map(|(at, _)| (*at, (number, true))));
        }
    }
    let mut graph = Graph(vec![Vec::new(); orders.len()]);
    for accesses in by_key.values_mut() {
        accesses.sort();
        let runs: Vec<_> =
            accesses.chunk_by(|a, b| a.how == b.how && a.how != Use::Write).collect();
        for [earlier, later] in runs.array_windows() {
            let (last, next) = (&earlier[earlier.len() - 1], &later[0]);
            assert!(
                last.time < next.time || next.is_of_read,
                "writes {} and {} conflict, and have one time",
                last.number,
                next.number
            );
            let between = graph.vertex(later.iter().map(|it| it.number).collect());
            earlier.iter().for_each(|it| graph.0[it.number].push(between));
        }
    }
    let mut later = graph.vertex(Vec::new());
    for (number, is_answer) in instants.into_values().rev() {
        match is_answer {
            true => graph.0[number].push(later),
            false => later = graph.vertex(vec![number, later]),
        }
    }
    let stuck = graph.first_behind_a_cycle();
    assert!(stuck.is_none(), "the requests are not strictly serializable, from {stuck:?} on");
}

/// The account and key of each use that a request made, with its kind and time.
fn uses(order: &Order, written: Option<u64>) -> Vec<(&Bytes, &'static str, Use, u64)> {
    let mut uses = Vec::new();
    for (place, leg) in order.legs.iter().enumerate() {
        // The key of the rules stands for those of the holds too.
        for key in KEYS.into_iter().chain([RULES]) {
            let is_of_money = key == RULES || key == "balance";
            let names = |op: &&Op| match op.key() {
                Some(it) => it == key || key == RULES && it.starts_with(b"quillmark/"),
                None if op.changes_rules_or_holds() => is_of_money,
                None => is_of_money && matches!(op.kind, Some(Kind::GetAccount(_))),
            };
            let read = |results: &[OpResult], time| {
                let reads = |(op, result)| names(&op) || reports_on(op, result, key.as_bytes());
                leg.ops.iter().zip(results).any(reads).then_some((Use::Read, time))
            };
            let found = match (written, order.outcome(), order.kind()) {
                (Some(time), ..) => match leg.ops.iter().filter(names).collect::<Vec<_>>()[..] {
                    [] => None,
                    [Op { kind: Some(Kind::Add(_)) }] if order.is_transact() => {
                        Some((Use::Post, time))
                    }
                    ref ops if ops.iter().any(|op| op.writes()) => Some((Use::Write, time)),
                    _ => Some((Use::Read, time)),
                },
                (_, Some((Outcome::Aborted(it), time)), _) if it.leg as usize == place => {
                    let is_read = leg.ops[..it.ops_that_read()].iter().any(|op| names(&op));
                    (is_read || key == RULES && it.is_by_rule()).then_some((Use::Read, time))
                }
                (.., Kind::Statement(_)) => None,
                (_, Some((Outcome::Done(done), _)), Kind::Transact(_)) => {
                    let leg = &done.results[0].legs[place];
                    read(&leg.results, leg.time)
                }
                (_, Some((Outcome::Done(done), time)), _) => read(&done.results, time),
                _ => None,
            };
            uses.extend(found.map(|(how, time)| (&leg.account, key, how, time)));
        }
    }
    uses
}

fn reports_on(op: &Op, result: &OpResult, key: &[u8]) -> bool {
    let Some(Kind::Scan(scan)) = &op.kind else { return false };
    let is_reached = |last: &[u8]| if scan.reverse { key >= last } else { key <= last };
    is_in_range(key, scan)
        && (!result.more || result.entries.last().is_some_and(|it| is_reached(&it.key)))
}

impl Graph {
    fn vertex(&mut self, edges: Vec<usize>) -> usize {
        self.0.push(edges);
        self.0.len() - 1
    }

    fn first_behind_a_cycle(&self) -> Option<usize> {
        let mut inward = vec![0; self.0.len()];
        self.0.iter().flatten().for_each(|&to| inward[to] += 1);
        let mut free: Vec<_> = (0..self.0.len()).filter(|&it| inward[it] == 0).collect();
        while let Some(vertex) = free.pop() {
            for &to in &self.0[vertex] {
                inward[to] -= 1;
                free.extend((inward[to] == 0).then_some(to));
            }
        }
        inward.iter().position(|&count| count > 0)
    }
}
