//! Ages a map by a wave of scattered moves each hour, and times what a node's control thread does
//! for each edit. With a file's name it saves the result, for the control plane's test of
//! transfers.
//!
//!     cargo run --release -p quillmark-placement --example year [DAYS [FILE]]

use quillmark_model::{ClusterId, DiskId, IncarnationId, NodeId};
use quillmark_placement::{Command, Conditions, InitialNode, Location, Map, plan};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};
use xxhash_rust::xxh3::xxh3_64;

const NODES: NodeId = 60;
const GROUPS: u64 = 4_800_000;
const MOVES_PER_HOUR: usize = 2000;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let days: u64 = arguments.next().map_or(365, |text| text.parse().expect("a number"));
    let initial_nodes: Vec<_> = (1..=NODES).map(initial_node).collect();
    let mut map = Map::initial(ClusterId(1), GROUPS, &initial_nodes).expect("a valid cluster");
    let mut draws = (0u64..).map(|count| xxh3_64(&count.to_le_bytes()));
    println!("day,spans,map_bytes,largest_page_bytes,largest_delta_bytes,median_us,slowest_us");
    for day in 1..=days {
        // To save time, a day that is not reported has all its moves in one wave.
        let is_reported = [1, 11, 30, 90, 180, days].contains(&day);
        let (waves, mut edits) = (if is_reported { 24 } else { 1 }, Vec::new());
        for _ in 0..waves {
            let (moves, groups) = wave(&map, 24 * MOVES_PER_HOUR / waves, &mut draws);
            edits.push(edit(&mut map, &moves));
            let reports = groups.into_iter().map(|group| (group, map.version())).collect();
            edits.push(edit(&mut map, &[Command::Done(reports)]));
        }
        if is_reported {
            report(day, &map, edits);
        }
    }
    if let Some(file) = arguments.next() {
        std::fs::write(file, postcard::to_stdvec(&map).expect("it encodes")).expect("it is saved");
    }
}

fn initial_node(node: NodeId) -> InitialNode {
    let location = Location {
        client: format!("n{node}:1"),
        peer: format!("n{node}:2"),
        zone: None,
        witness: false,
    };
    InitialNode { node, location, disk: DiskId(node.into()), incarnation: IncarnationId(1) }
}

/// Moves one replica each of groups drawn at random, to wherever the planner chooses.
fn wave(
    map: &Map,
    moves: usize,
    draws: &mut impl Iterator<Item = u64>,
) -> (Vec<Command>, Vec<u64>) {
    let mut ranks = BTreeMap::new();
    while ranks.len() < moves {
        ranks.extend(draws.next().map(|draw| (map.group_of(draw), draw % 3)));
    }
    let mut sources: BTreeMap<NodeId, Vec<u64>> = BTreeMap::new();
    for (&group, &rank) in &ranks {
        let from = map.assignment(group).expect("a group").wanted[rank as usize].node();
        sources.entry(from).or_default().push(group);
    }
    let command = |(from, groups)| Command::Move { groups, from, to: 0, move_id: None };
    (sources.into_iter().map(command).collect(), ranks.into_keys().collect())
}

/// Returns the size of the delta, and how long a node takes to follow it.
fn edit(map: &mut Map, commands: &[Command]) -> (usize, Duration) {
    let (delta, answers) = plan(map, commands, &Conditions::default());
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    let (delta, start, before) = (delta.expect("a change"), Instant::now(), map.clone());
    map.apply(&delta).expect("a valid delta");
    let page = map.page(map.version() % map.pages());
    std::hint::black_box((size(&page), map.changed_since(&before), map.neighbours(1)));
    drop(before);
    (size(&delta), start.elapsed())
}

fn size(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).expect("it encodes").len()
}

fn report(day: u64, map: &Map, mut edits: Vec<(usize, Duration)>) {
    let pages: Vec<_> = (0..map.pages()).map(|index| size(&map.page(index))).collect();
    edits.sort_by_key(|&(_, time)| time);
    println!(
        "{day},{},{},{},{},{},{}",
        map.spans().count(),
        size(&map.head()) + pages.iter().sum::<usize>(),
        pages.iter().max().unwrap_or(&0),
        edits.iter().map(|&(bytes, _)| bytes).max().unwrap_or(0),
        edits[edits.len() / 2].1.as_micros(),
        edits[edits.len() - 1].1.as_micros(),
    );
}
