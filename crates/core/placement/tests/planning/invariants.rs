//! Random commands, checked group by group without the help of the map's own validation.

use crate::cluster::Cluster;
use proptest::prelude::*;
use quillmark_model::{Assignment, Disk, GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command, Delta, DiskState, Map, NodeState, plan, rebalance};
use std::collections::BTreeSet;

#[derive(Debug, Clone)]
enum Request {
    Move {
        from: NodeId,
        to: NodeId,
        skip: usize,
        stride: usize,
        name: Option<u8>,
    },
    Done {
        stride: usize,
    },
    Join(NodeId),
    /// On one of the disks that the node has had.
    Return(NodeId, usize),
    Destroy(NodeId, usize),
    Plain(Command),
}

#[derive(Debug, Clone)]
enum Event {
    Batch(Vec<Request>),
    Rebalance,
    Down(BTreeSet<NodeId>),
    Full(BTreeSet<NodeId>),
}

fn request() -> impl Strategy<Value = Request> {
    let node = || 1..12 as NodeId;
    let moves =
        (node(), prop_oneof![Just(0), node()], 0..50_usize, 1..4_usize, any::<Option<u8>>());
    prop_oneof![
        5 => moves.prop_map(|(from, to, skip, stride, name)| Request::Move { from, to, skip, stride, name }),
        5 => (1..3_usize).prop_map(|stride| Request::Done { stride }),
        2 => node().prop_map(Request::Join),
        2 => (node(), 0..3_usize).prop_map(|(node, disk)| Request::Return(node, disk)),
        1 => (node(), 0..6_usize).prop_map(|(node, disk)| Request::Destroy(node, disk)),
        2 => node().prop_map(|node| Request::Plain(Command::Suspect(node))),
        2 => node().prop_map(|node| Request::Plain(Command::GiveUp(node))),
        1 => node().prop_map(|node| Request::Plain(Change::Retire(node).into())),
        1 => node().prop_map(|node| Request::Plain(Change::Drain(node).into())),
        1 => node().prop_map(|node| Request::Plain(Change::Resume(node).into())),
        1 => any::<bool>().prop_map(|paused| Request::Plain(Change::PauseRebalancer(paused).into())),
    ]
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    let event = prop_oneof![
        6 => prop::collection::vec(request(), 1..5).prop_map(Event::Batch),
        3 => Just(Event::Rebalance),
        1 => prop::collection::btree_set(1..12 as NodeId, 0..3).prop_map(Event::Down),
        1 => prop::collection::btree_set(1..12 as NodeId, 0..3).prop_map(Event::Full),
    ];
    prop::collection::vec(event, 1..40)
}

fn command(cluster: &Cluster, request: &Request) -> Command {
    let known = |node, nth| cluster.map.node(node).and_then(|record| record.disks().nth(nth));
    match *request {
        Request::Move { from, to, skip, stride, name } => {
            let spans = cluster
                .map
                .spans_of(from)
                .filter(|span| cluster.map.replica_on(span.groups.start, to).is_none());
            let groups =
                spans.flat_map(|span| span.groups.clone()).skip(skip).step_by(stride).take(300);
            Command::Move {
                groups: groups.collect(),
                from,
                to,
                move_id: name.map(|name| [name % 8; 16]),
            }
        }
        Request::Done { stride } => {
            Command::Done(cluster.moves().into_iter().step_by(stride).collect())
        }
        Request::Join(node) => cluster.joining(node),
        Request::Return(node, nth) => {
            known(node, nth).map_or(cluster.joining(node), |disk| cluster.joining_on(node, disk))
        }
        Request::Destroy(node, nth) => {
            Command::Destroy(known(node, nth).map(|id| Disk { node, id }).into_iter().collect())
        }
        Request::Plain(ref command) => command.clone(),
    }
}

/// The delta that `event` leads to, and the commands behind it.
fn propose(cluster: &mut Cluster, event: &Event) -> (Option<Delta>, Vec<Command>) {
    match event {
        Event::Batch(requests) => {
            let commands: Vec<_> =
                requests.iter().map(|request| command(cluster, request)).collect();
            (plan(&cluster.map, &commands, &cluster.conditions).0, commands)
        }
        Event::Rebalance => (rebalance(&cluster.map, &cluster.conditions), Vec::new()),
        Event::Full(nodes) => {
            cluster.conditions.full = nodes.clone();
            (None, Vec::new())
        }
        Event::Down(nodes) => {
            cluster.conditions.down = nodes.clone();
            (None, Vec::new())
        }
    }
}

/// The nodes that took a seat in the metadata group so that a suspect disk could leave it. Each
/// command is judged by itself, since a later one can remove all trace of that disk.
fn seated_for_a_suspect(old: &Map, cluster: &Cluster, commands: &[Command]) -> BTreeSet<NodeId> {
    let mut maps = vec![old.clone(); commands.len().max(1)];
    for (count, map) in maps.iter_mut().enumerate().skip(1) {
        if let (Some(delta), _) = plan(old, &commands[..count], &cluster.conditions) {
            map.apply(&delta).unwrap();
        }
    }
    maps.push(cluster.map.clone());
    let nodes = |map: &Map| BTreeSet::from_iter(map.metadata().replicas().map(|id| id.node()));
    let mut seated = BTreeSet::new();
    for (before, after) in maps.iter().zip(&maps[1..]) {
        // A replica that was never published leaves at once, and its disk is then fenced.
        let unpublished = before.metadata().replicas().filter(|id| id.version() > old.version());
        let mut states = (unpublished.chain(after.metadata().replicas()))
            .filter_map(|id| after.state_of(after.disk_of(id)?));
        if after.metadata().wanted.len() == 3
            && states.any(|it| matches!(it, DiskState::Suspect | DiskState::Fenced(_)))
        {
            seated.extend(&nodes(after) - &nodes(before));
        }
    }
    seated
}

fn check_group(
    old: &Map,
    new: &Map,
    group: GroupId,
    reported: bool,
    resumes: bool,
    seated: &BTreeSet<NodeId>,
) {
    let (before, after) = (old.assignment(group).unwrap(), new.assignment(group).unwrap());
    let all = |assignment: &Assignment| assignment.replicas().collect::<BTreeSet<_>>();
    let wanted =
        |assignment: &Assignment| assignment.wanted.iter().copied().collect::<BTreeSet<_>>();
    assert!(
        all(after).difference(&all(before)).all(|id| id.version() == new.version()),
        "an id is reused"
    );
    assert!(wanted(before).is_subset(&all(after)), "a wanted replica vanished");
    assert!(reported || all(before).is_subset(&all(after)), "a replica vanished without a report");
    assert!(reported || before.moving <= after.moving, "a move ended without a report");
    assert!(
        wanted(before) == wanted(after) || after.moving == Some(new.version()),
        "an unmarked move"
    );
    assert!(
        before.replicas().all(|id| old.disk_of(id) == new.disk_of(id)),
        "a replica changed disks"
    );
    assert!(
        before.replicas().all(|id| !old.is_destroyed(id) || new.is_destroyed(id)),
        "a disk revived"
    );
    let disks: BTreeSet<_> = after.replicas().map(|id| new.disk_of(id).unwrap()).collect();
    assert_eq!(disks.len(), after.replicas().count(), "two replicas on one disk");
    let is_drained =
        |map: &Map, node| map.node(node).is_some_and(|it| it.standing == NodeState::Drained);
    let nodes: BTreeSet<_> = before.replicas().map(|id| id.node()).collect();
    let mut gainers = after.replicas().map(|id| id.node()).filter(|node| !nodes.contains(node));
    let frees_a_seat = |node| group == METADATA_GROUP && seated.contains(&node);
    assert!(
        resumes || !gainers.any(|node| is_drained(old, node) && !frees_a_seat(node)),
        "a drained node was given a replica"
    );
    let is_fenced = |&disk| matches!(new.state_of(disk), Some(DiskState::Fenced(_)));
    assert!(
        group != METADATA_GROUP || !disks.iter().any(is_fenced),
        "the metadata group lists a fenced disk"
    );
}

fn check_version(old: &Map, cluster: &Cluster, commands: &[Command]) {
    let (new, seated) = (&cluster.map, seated_for_a_suspect(old, cluster, commands));
    let reports: BTreeSet<_> = (commands.iter())
        .flat_map(|command| if let Command::Done(reports) = command { &reports[..] } else { &[] })
        .collect();
    let resumes = |it: &Command| matches!(it, Command::Change { change: Change::Resume(_), .. });
    let resumes = commands.iter().any(resumes);
    let changed: BTreeSet<GroupId> = new.changed_since(old).into_iter().flatten().collect();
    for group in (0..new.groups()).chain([METADATA_GROUP]) {
        let moving = old.assignment(group).unwrap().moving;
        check_group(
            old,
            new,
            group,
            moving.is_some_and(|version| reports.contains(&(group, version))),
            resumes,
            &seated,
        );
        let same = old.assignment(group) == new.assignment(group);
        assert!(group == METADATA_GROUP || same != changed.contains(&group));
    }
    let spans: Vec<_> = new.spans().map(|span| (&span.assignment, &span.pins)).collect();
    assert!(spans.windows(2).all(|pair| pair[0] != pair[1]), "equal neighbours are not merged");
    assert_eq!(&postcard::from_bytes::<Map>(&postcard::to_stdvec(new).unwrap()).unwrap(), new);
}

/// With every node back, all work must finish.
fn check_recovery(mut cluster: Cluster) {
    cluster.conditions.down.clear();
    cluster.conditions.full.clear();
    let missing = cluster
        .map
        .nodes()
        .iter()
        .filter(|(_, record)| record.is_missing() && record.standing != NodeState::Retired);
    for (node, disk) in missing.map(|(&node, record)| (node, record.disk())).collect::<Vec<_>>() {
        if cluster.run(cluster.joining_on(node, disk)).is_err() {
            cluster.join(node);
        }
    }
    let drained =
        cluster.map.nodes().iter().filter(|(_, record)| record.standing == NodeState::Drained);
    let commands: Vec<_> = drained
        .map(|(&node, _)| Change::Resume(node).into())
        .chain([Change::PauseRebalancer(false).into()])
        .collect();
    cluster.run_all(&commands);
    cluster.settle();
    let map = &cluster.map;
    assert!(!map.is_rebalancing());
    assert!(
        map.spans().flat_map(|span| span.assignment.replicas()).all(|id| !map.needs_repair(id))
    );
    assert!(map.nodes().values().all(|record| record.standing != NodeState::Retiring));
    let staying = map.nodes().values().filter(|record| record.stays()).count();
    assert_eq!(map.metadata().wanted.len(), if staying < 5 { 3 } else { 5 });
}

/// Random commands seldom come to this.
#[test]
fn the_rules_hold_if_a_suspect_disk_comes_and_goes_within_a_batch() {
    let mut cluster = Cluster::new(4, 1, 0);
    cluster.join(5);
    cluster.run(Change::Drain(5).into()).unwrap();
    let commands = [command(&cluster, &Request::Destroy(1, 0)), Command::Suspect(4)];
    let old = cluster.map.clone();
    cluster.run_all(&commands);
    let listed: BTreeSet<_> = cluster.map.metadata().replicas().map(|id| id.node()).collect();
    assert_eq!(listed, [1, 2, 3, 5].into());
    check_version(&old, &cluster, &commands);
}

proptest! {
    #[test]
    fn the_rules_hold_under_any_commands(
        nodes in 3..10_u32, groups in prop_oneof![1..20_u64, 20..1500_u64], zones in 0..5_u32, events in events(),
        has_five in any::<bool>(),
    ) {
        let replicas = if nodes >= 5 && has_five { 5 } else { 3 };
        let mut cluster = Cluster::with_replicas(replicas, nodes, groups, zones);
        for event in &events {
            if let (Some(delta), commands) = propose(&mut cluster, event) {
                let old = cluster.map.clone();
                cluster.commit(&delta);
                check_version(&old, &cluster, &commands);
            }
        }
        check_recovery(cluster);
    }

    #[test]
    fn damaged_bytes_never_panic(
        events in events(), damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 40),
    ) {
        let damaged = |mut bytes: Vec<u8>, (index, byte): (prop::sample::Index, u8)| {
            *index.get_mut(&mut bytes) = byte >> (byte % 8);
            bytes
        };
        let exercise = |map: &Map| {
            let commands = [Command::GiveUp(1), Change::Retire(2).into(), Command::Move { groups: vec![0], from: 3, to: 0, move_id: None }];
            let _ = (map.bootstrap(0), map.loads(), map.neighbours(1));
            let _ = (plan(map, &commands, &Default::default()), rebalance(map, &Default::default()));
        };
        let mut cluster = Cluster::new(5, 12, 0);
        for (event, &damage) in events.iter().zip(&damage) {
            if let Ok(map) = postcard::from_bytes(&damaged(postcard::to_stdvec(&cluster.map).unwrap(), damage)) {
                exercise(&map);
            }
            let (Some(delta), _) = propose(&mut cluster, event) else { continue };
            if let Ok(delta) = postcard::from_bytes(&damaged(postcard::to_stdvec(&delta).unwrap(), damage)) {
                let mut map = cluster.map.clone();
                match map.apply(&delta) {
                    Ok(()) => exercise(&map),
                    Err(_) => assert_eq!(map, cluster.map),
                }
            }
            cluster.commit(&delta);
        }
    }
}
