//! How the initial nodes share the groups.
//!
//! Groups go to copysets of three nodes or five. A small cluster uses every such set. A large one puts each
//! node in a few, which bounds its peers, and wires them at random, which keeps the paths between
//! nodes short: a regular pattern with six peers is a flat lattice, many hops across.

use crate::map::{copyset::Copyset, zones::Zones};
use quillmark_model::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

const SWAPS_PER_COPYSET: usize = 40;
/// Beyond this many nodes, the sets of five would be too many to list.
const MAX_NODES_FOR_EVERY_FIVE: usize = 7;

/// How many groups go to each copyset in each order of preference.
pub(crate) fn shares(zones: &Zones, groups: u64, size: usize, peers: usize) -> Vec<(Copyset, u64)> {
    let nodes: Vec<NodeId> = zones.nodes().collect();
    let spread = zones.best_spread(zones.nodes(), size);
    let mut copysets = Vec::new();
    if nodes.len() <= if size == 3 { peers + 1 } else { MAX_NODES_FOR_EVERY_FIVE } {
        complete(Copyset::default(), &nodes, size, &mut copysets);
        copysets.retain(|&it| zones.spread(it) == spread);
    } else {
        copysets = sparse(zones, nodes, size, peers);
        separate(&mut copysets, zones, spread);
    }
    let mut orders: Vec<Copyset> = copysets.into_iter().flat_map(orders).collect();
    orders.sort_unstable();
    deal(orders, groups)
}

/// Each member first with each other second, so that a dead node's leaderships fall evenly on its peers.
fn orders(copyset: Copyset) -> impl Iterator<Item = Copyset> {
    copyset.into_iter().flat_map(move |leader| {
        (0..copyset.len() - 1).map(move |turn| {
            let mut followers = copyset.without(leader);
            followers.rotate_left(turn);
            [leader].into_iter().chain(followers).collect()
        })
    })
}

/// Lists every way to bring `chosen` to its `size` with some of `nodes`.
fn complete(chosen: Copyset, nodes: &[NodeId], size: usize, all: &mut Vec<Copyset>) {
    if chosen.len() == size {
        return all.push(chosen);
    }
    for (place, &node) in nodes.iter().enumerate() {
        complete(chosen.with(node), &nodes[place + 1..], size, all);
    }
}

fn sparse(zones: &Zones, mut nodes: Vec<NodeId>, size: usize, peers: usize) -> Vec<Copyset> {
    // Nodes that are evenly spaced in this list share a zone no more than they must, if zones are equal.
    nodes.sort_by_key(|&node| zones.zone(node));
    let count = nodes.len();
    let mut copysets: Vec<Copyset> = (0..count * peers / (size * (size - 1)))
        .map(|first| (0..size).map(|seat| nodes[(first + seat * count / size) % count]).collect())
        .collect();
    let mut draws = 0;
    loop {
        shuffle(&mut copysets, zones, &mut draws);
        if is_connected(&copysets, count) {
            return copysets;
        }
    }
}

/// Swaps members between copysets at random, unless that brings zones together or repeats a pair.
fn shuffle(copysets: &mut [Copyset], zones: &Zones, draws: &mut u64) {
    let mut draw = |limit: usize| {
        *draws += 1;
        (xxh3_64(&draws.to_le_bytes()) % limit as u64) as usize
    };
    let (mut pairs, size) = (Pairs::default(), copysets[0].len());
    copysets.iter().for_each(|&copyset| pairs.count(copyset, 1));
    for _ in 0..copysets.len() * SWAPS_PER_COPYSET {
        let (left, right) = (draw(copysets.len()), draw(copysets.len()));
        let (left_seat, right_seat) = (draw(size), draw(size));
        let old = [copysets[left], copysets[right]];
        let mut new = old;
        (new[0][left_seat], new[1][right_seat]) = (old[1][right_seat], old[0][left_seat]);
        let spread = |two: [Copyset; 2]| zones.spread(two[0]) + zones.spread(two[1]);
        let repeats_node =
            old[0].contains(&new[0][left_seat]) || old[1].contains(&new[1][right_seat]);
        if repeats_node || spread(new) < spread(old) {
            continue;
        }
        let distinct_pairs = pairs.0.len();
        pairs.replace(old, new);
        if pairs.0.len() < distinct_pairs && spread(new) == spread(old) {
            pairs.replace(new, old);
        } else {
            [copysets[left], copysets[right]] = new;
        }
    }
}

/// How many copysets each pair of nodes shares.
#[derive(Default)]
struct Pairs(BTreeMap<(NodeId, NodeId), i32>);

impl Pairs {
    fn count(&mut self, copyset: Copyset, change: i32) {
        let all = copyset.into_iter().flat_map(|one| copyset.into_iter().map(move |it| (one, it)));
        for pair in all.filter(|(one, other)| one < other) {
            let count = self.0.entry(pair).or_default();
            *count += change;
            if *count == 0 {
                self.0.remove(&pair);
            }
        }
    }

    fn replace(&mut self, old: [Copyset; 2], new: [Copyset; 2]) {
        old.into_iter().for_each(|copyset| self.count(copyset, -1));
        new.into_iter().for_each(|copyset| self.count(copyset, 1));
    }
}

fn is_connected(copysets: &[Copyset], nodes: usize) -> bool {
    let mut reached = BTreeSet::from_iter(copysets[0]);
    loop {
        let before = reached.len();
        for &copyset in copysets {
            if copyset.iter().any(|node| reached.contains(node)) {
                reached.extend(copyset);
            }
        }
        if reached.len() == before {
            return before == nodes;
        }
    }
}

/// Where zones are too unequal for both, keeps them apart at the cost of even shares.
fn separate(copysets: &mut [Copyset], zones: &Zones, spread: usize) {
    let mut seats: BTreeMap<NodeId, usize> = BTreeMap::new();
    copysets.iter().copied().flatten().for_each(|node| *seats.entry(node).or_default() += 1);
    for copyset in copysets {
        while zones.spread(*copyset) < spread {
            let company = |node| zones.company(node, copyset);
            let crowding = |&seat: &usize| (company(copyset[seat]), seats[&copyset[seat]]);
            let seat = (0..copyset.len()).max_by_key(crowding).expect("it has members");
            let outsiders = zones.nodes().filter(|node| !copyset.contains(node));
            let outsider = outsiders.min_by_key(|&node| (company(node), seats[&node]));
            let outsider = outsider.expect("some zone has room");
            seats.entry(copyset[seat]).and_modify(|count| *count -= 1);
            seats.entry(outsider).and_modify(|count| *count += 1);
            copyset[seat] = outsider;
        }
    }
}

/// Shares `groups` equally among sorted `orders`. Leaders take turns at the remainder, each with
/// the followers that have had the least of it.
fn deal(orders: Vec<Copyset>, groups: u64) -> Vec<(Copyset, u64)> {
    let (each, mut left) = (groups / orders.len() as u64, groups % orders.len() as u64);
    let mut shares: Vec<(Copyset, u64)> = orders.into_iter().map(|order| (order, each)).collect();
    let mut followed: BTreeMap<NodeId, u64> = BTreeMap::new();
    while left > 0 {
        for led in shares.chunk_by_mut(|a, b| a.0[0] == b.0[0]) {
            let hot_load = |node| followed.get(&node).copied().unwrap_or(0);
            let open = led.iter_mut().filter(|(_, count)| left > 0 && *count == each);
            if let Some((order, count)) =
                open.min_by_key(|(order, _)| order[1..].iter().map(|it| hot_load(*it)).sum::<u64>())
            {
                (*count, left) = (*count + 1, left - 1);
                order[1..].iter().for_each(|&node| *followed.entry(node).or_default() += 1);
            }
        }
    }
    shares
}
