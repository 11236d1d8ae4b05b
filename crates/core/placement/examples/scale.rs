//! Times the planner on a large cluster whose moves complete at once.
//!
//!     cargo run --release -p quillmark-placement --example scale [NODES [GROUPS]]

use quillmark_model::{ClusterId, DiskId, IncarnationId, METADATA_GROUP, NodeId};
use quillmark_placement::{
    Change, Command, Conditions, Delta, InitialNode, Load, Location, MAX_GROUPS_PER_COMMAND, Map,
    plan, rebalance,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    hint::black_box,
    time::{Duration, Instant},
};

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let nodes = arguments.next().unwrap_or(1000) as NodeId;
    let groups = arguments.next().unwrap_or(u64::from(nodes) * 80_000);
    let initial_node = |node| InitialNode {
        node,
        location: location(node),
        disk: DiskId(1),
        incarnation: IncarnationId(1),
    };
    let initial_nodes: Vec<InitialNode> = (1..=nodes).map(initial_node).collect();
    let (mut map, time) =
        timed(|| Map::initial(ClusterId(1), groups, &initial_nodes).expect("a valid cluster"));
    println!("bootstrap: {time:.1?}, diameter {}\n  {}", diameter(&map), shape(&map));

    let join =
        |node| Command::Join { node, location: location(node), disk: DiskId(1), replaces: None };
    let tenth = nodes.div_ceil(10);
    change(&mut map, "one joins", vec![join(nodes + 1)]);
    change(&mut map, "one is lost", vec![Command::GiveUp(nodes)]);
    change(
        &mut map,
        "a tenth more join",
        (2..2 + tenth).map(|extra| join(nodes + extra)).collect(),
    );
    change(
        &mut map,
        "a tenth retire",
        (1..=tenth).map(|node| Change::Retire(node).into()).collect(),
    );
    scatter(&mut map, tenth + 1);
}

fn location(node: NodeId) -> Location {
    let address = |port| format!("10.0.{}.{}:{port}", (node - 1) / 256, node % 256);
    Location {
        witness: false,
        client: address(7000),
        peer: address(7001),
        zone: Some(format!("machine-{}", (node - 1) / 2)),
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn size(delta: &Delta) -> usize {
    postcard::to_stdvec(delta).expect("a delta encodes").len()
}

fn run(map: &mut Map, commands: &[Command]) -> (usize, Duration) {
    let ((delta, answers), time) = timed(|| plan(map, commands, &Conditions::default()));
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    let delta = delta.expect("a change");
    map.apply(&delta).expect("a valid delta");
    (size(&delta), time)
}

/// Runs `commands`, and then the rebalancer to its end.
fn change(map: &mut Map, title: &str, commands: Vec<Command>) {
    let before = map.loads();
    let (_, planning) = run(map, &commands);
    let (mut times, mut largest, mut moved) = (Vec::new(), 0, 0);
    while let (Some(delta), time) = timed(|| rebalance(map, &Conditions::default())) {
        map.apply(&delta).expect("a valid delta");
        times.push(time);
        largest = largest.max(size(&delta));
        moved += map.loads().values().map(|load| load.arriving).sum::<u64>();
        complete_moves(map);
    }
    // What it takes to make the newcomers' shares even, or to empty the leavers.
    let staying = map.nodes().values().filter(|record| record.stays()).count() as u64;
    let least: u64 = (map.nodes().iter())
        .map(|(node, record)| match before.get(node) {
            None => map.groups() * 3 / staying,
            Some(load) if record.is_gone() => load.replicas,
            Some(_) => 0,
        })
        .sum();
    times.sort();
    println!(
        "{title}: planned in {planning:.1?}; {} steps, median {:.1?}, slowest {:.1?}, largest {largest} B; \
         moved {moved} against {least} ({:.2})\n  {}",
        times.len(),
        times[times.len() / 2],
        times[times.len() - 1],
        moved as f64 / least as f64,
        shape(map),
    );
}

fn complete_moves(map: &mut Map) {
    let moving =
        map.spans().filter_map(|span| Some((span.groups.clone(), span.assignment.moving?)));
    let data = moving.flat_map(|(groups, version)| groups.map(move |group| (group, version)));
    let reports: Vec<_> =
        data.chain(map.metadata().moving.map(|version| (METADATA_GROUP, version))).collect();
    for reports in reports.chunks(MAX_GROUPS_PER_COMMAND) {
        run(map, &[Command::Done(reports.to_vec())]);
    }
}

/// The worst case for spans: a move of groups that are not neighbours.
fn scatter(map: &mut Map, from: NodeId) {
    let held = map.spans_of(from).flat_map(|span| span.groups.clone());
    let groups: Vec<_> = held.step_by(2).take(MAX_GROUPS_PER_COMMAND).collect();
    let count = groups.len();
    let (bytes, time) = run(map, &[Command::Move { groups, from, to: 0, move_id: None }]);
    complete_moves(map);
    println!("{count} scattered groups move: planned in {time:.1?}, {bytes} B\n  {}", shape(map));

    let held = map.spans_of(from).flat_map(|span| span.groups.clone()).take(256);
    let one = |group| Command::Move { groups: vec![group], from, to: 0, move_id: None };
    let commands: Vec<_> = held.map(one).collect();
    let (_, time) = run(map, &commands);
    complete_moves(map);
    println!("256 more, each in a command of its own: planned in {time:.1?}");

    let (copy, cloning) = timed(|| map.clone());
    let group = map.spans_of(from).next().expect("half are left").groups.start;
    let ((delta, _), planning) = timed(|| plan(map, &[one(group)], &Conditions::default()));
    let (_, applying) = timed(|| map.apply(&delta.expect("a change")));
    let (_, comparing) = timed(|| map.changed_since(&copy));
    let (_, idling) = timed(|| rebalance(map, &Conditions::default()));
    let spread = |index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15) % map.groups();
    let (_, lookups) = timed(|| {
        (0..1_000_000).filter_map(|index| black_box(map.assignment(spread(index)))).count()
    });
    println!(
        "then: clone {cloning:.1?}, plan one move {planning:.1?}, apply {applying:.1?}, compare {comparing:.1?}, \
         nothing to do {idling:.1?}, lookup {:?}",
        lookups / 1_000_000
    );
}

fn peers(map: &Map) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for span in map.spans() {
        let nodes = || span.assignment.wanted.iter().map(|id| id.node());
        for node in nodes() {
            peers.entry(node).or_default().extend(nodes().filter(|&other| other != node));
        }
    }
    peers
}

fn diameter(map: &Map) -> usize {
    let peers = peers(map);
    let furthest = |&start: &NodeId| {
        let mut seen = BTreeSet::from([start]);
        let outwards = std::iter::successors(Some(vec![start]), |edge| {
            let next = edge.iter().flat_map(|node| &peers[node]).copied();
            Some(next.filter(|&node| seen.insert(node)).collect::<Vec<_>>())
                .filter(|next| !next.is_empty())
        });
        outwards.count() - 1
    };
    peers.keys().map(furthest).max().unwrap_or(0)
}

fn shape(map: &Map) -> String {
    let loads: Vec<Load> = map.loads().into_values().filter(|load| load.replicas > 0).collect();
    let range = |measure: fn(&Load) -> u64| {
        let mean = loads.iter().map(measure).sum::<u64>() as f64 / loads.len() as f64;
        let percent = |count: Option<u64>| (count.unwrap_or(0) as f64 / mean - 1.0) * 100.0;
        format!(
            "{:+.1}% to {:+.1}%",
            percent(loads.iter().map(measure).min()),
            percent(loads.iter().map(measure).max())
        )
    };
    let peers: Vec<usize> = peers(map).values().map(BTreeSet::len).collect();
    format!(
        "{} spans, {} kB; peers mean {:.1}, most {}; replicas {}; leaders {}",
        map.spans().count(),
        postcard::to_stdvec(map).expect("a map encodes").len() / 1000,
        peers.iter().sum::<usize>() as f64 / peers.len() as f64,
        peers.iter().max().unwrap_or(&0),
        range(|load| load.replicas),
        range(|load| load.leaders),
    )
}
