use crate::cluster::{Cluster, nodes_of};
use quillmark_model::{GroupId, NodeId, ReplicaId};
use quillmark_placement::{
    Change, Command, MAX_GROUPS_PER_COMMAND, MAX_SPANS, Outcome, Progress, Refused, Removal, Span,
};
use std::time::Duration;

/// Groups 0 to 99 are on nodes 1, 2 and 3, in that order.
pub(crate) fn five_nodes() -> Cluster {
    Cluster::new(5, 6000, 0)
}

pub(crate) fn moving(groups: &[GroupId], from: NodeId, to: NodeId) -> Command {
    Command::Move { groups: groups.to_vec(), from, to, move_id: None }
}

fn named(groups: &[GroupId], from: NodeId, to: NodeId) -> Command {
    Command::Move { groups: groups.to_vec(), from, to, move_id: Some([9; 16]) }
}

/// A move with an id and nothing to do.
fn numbered(serial: u128) -> Command {
    Command::Move { groups: vec![], from: 1, to: 4, move_id: Some(serial.to_le_bytes()) }
}

fn removing(group: GroupId, replica: ReplicaId) -> Result<Outcome, Refused> {
    Ok(Outcome::Moving(vec![Removal { group, replica }]))
}

#[test]
fn a_replica_vanishes_only_when_its_own_move_is_done() {
    let mut cluster = five_nodes();
    let old = ReplicaId::new(2, 1);
    assert_eq!(cluster.run(moving(&[5, 5], 2, 4)), removing(5, old));
    assert_eq!(nodes_of(cluster.map.assignment(5).unwrap()), [1, 4, 3]);
    cluster.run(Command::Done(vec![(5, 1), (5, 3), (6, 2), (9999, 2)])).unwrap();
    assert_eq!(cluster.map.replica_on(5, 2), Some(old));
    cluster.run(Command::Done(vec![(5, 2)])).unwrap();
    assert_eq!(cluster.map.replica_on(5, 2), None);
}

#[test]
fn a_bad_move_changes_nothing() {
    let mut cluster = five_nodes();
    for (command, refused) in [
        (moving(&[0], 9, 4), Refused::UnknownNode(9)),
        (moving(&[0], 1, 9), Refused::UnknownNode(9)),
        (moving(&[0, 6000], 1, 4), Refused::UnknownGroup(6000)),
        (moving(&[0], 1, 1), Refused::SameNode),
        (moving(&[0, 100], 1, 4), Refused::AlreadyOnNode { group: 100, node: 4 }),
        (moving(&[0], 4, 5), Refused::NotOnNode { group: 0, node: 4 }),
        (moving(&[0; MAX_GROUPS_PER_COMMAND + 1], 1, 4), Refused::TooManyGroups),
    ] {
        assert_eq!(cluster.run(command), Err(refused));
    }
    assert_eq!(Cluster::new(3, 1, 0).run(moving(&[0], 1, 0)), Err(Refused::NowhereToPut(0)));
    cluster.conditions.down.extend([2, 4]);
    assert_eq!(cluster.run(moving(&[0], 1, 4)), Err(Refused::CostsMajority { group: 0, other: 4 }));
}

#[test]
fn a_moving_group_accepts_only_the_same_removal() {
    let mut cluster = five_nodes();
    let first = cluster.run(moving(&[0], 1, 4));
    assert_eq!(cluster.run(moving(&[0], 1, 4)), first);
    assert_eq!(cluster.run(moving(&[0], 1, 0)), first);
    for other in [moving(&[0], 1, 5), moving(&[0, 1], 2, 5), moving(&[0], 4, 1)] {
        assert_eq!(cluster.run(other), Err(Refused::AlreadyMoving(0)));
    }
    assert_eq!(cluster.map.version(), 2);
}

#[test]
fn a_late_copy_cannot_undo_a_later_move() {
    let mut cluster = five_nodes();
    cluster.run(named(&[0, 1], 1, 4)).unwrap();
    assert_eq!(cluster.run(named(&[0], 1, 4)), removing(0, ReplicaId::new(1, 1)));
    assert_eq!(cluster.run(named(&[2], 1, 4)), Err(Refused::MoveIdReused(2)));
    cluster.complete_moves();
    cluster.run(moving(&[0], 4, 1)).unwrap();
    cluster.complete_moves();
    cluster.conditions.now += Duration::from_secs(3600);
    assert_eq!(cluster.run(named(&[0], 1, 4)), removing(0, ReplicaId::new(1, 1)));

    // A clock that jumps a day ahead, and comes back, makes the map forget nothing.
    let (now, day) = (cluster.conditions.now, Duration::from_secs(86_400));
    for (serial, time) in [(0, now + day), (1, now)] {
        cluster.conditions.now = time;
        cluster.run(numbered(serial)).unwrap();
        assert_eq!(cluster.run(named(&[0], 1, 4)), removing(0, ReplicaId::new(1, 1)));
    }

    // Only an id that is over an hour old, and has been followed by many others, is forgotten.
    cluster.run_all(&(2..1100).map(numbered).collect::<Vec<_>>());
    assert_eq!(cluster.run(named(&[0], 1, 4)), removing(0, ReplicaId::new(1, 1)));
    cluster.conditions.now += Duration::from_secs(1);
    cluster.run(numbered(1100)).unwrap();
    assert_eq!(cluster.run(named(&[0], 1, 4)), removing(0, ReplicaId::new(1, 4)));
}

#[test]
fn the_planner_spreads_a_move_over_nodes_that_are_up() {
    let held = |cluster: &Cluster| -> Vec<GroupId> {
        cluster.map.spans_of(1).flat_map(|span| span.groups.clone()).step_by(3).collect()
    };
    let mut cluster = five_nodes();
    cluster.run(moving(&held(&cluster), 1, 0)).unwrap();
    assert!(cluster.map.loads().values().skip(1).all(|load| (200..=400).contains(&load.arriving)));

    let mut cluster = Cluster::new(60, 120_000, 3);
    cluster.conditions.down.insert(4);
    cluster.run(moving(&held(&cluster), 1, 0)).unwrap();
    assert_eq!(cluster.map.loads()[&4].arriving, 0);
    assert_eq!(cluster.least_spread(), 3);
    assert!(cluster.most_peers() <= 12, "{} peers", cluster.most_peers());
}

#[test]
fn many_small_moves_in_one_edit_are_spread_like_a_large_one() {
    let mut cluster = five_nodes();
    let held = cluster.map.spans_of(1).flat_map(|span| span.groups.clone()).step_by(3);
    let mut commands: Vec<_> = held.map(|group| moving(&[group], 1, 0)).collect();
    // Neither a refusal nor a move of another kind may leave the planner's counts wrong.
    commands.insert(400, moving(&[1, 6000], 1, 0));
    commands.insert(800, moving(&[1], 1, 4));
    let answers = cluster.run_all(&commands);
    assert_eq!(answers.iter().filter(|answer| answer.is_err()).count(), 1);
    assert!(cluster.map.loads().values().skip(1).all(|load| (200..=400).contains(&load.arriving)));
}

#[test]
fn the_planner_chooses_knowing_every_earlier_command_of_the_edit() {
    let targets = |between: &[Command]| {
        let mut cluster = five_nodes();
        let commands = [&[moving(&[0], 1, 0)], between, &[moving(&[1], 1, 0)]].concat();
        let answers = cluster.run_all(&commands);
        assert!(answers.iter().all(Result::is_ok), "{answers:?}");
        [0, 1].map(|group| nodes_of(cluster.map.assignment(group).unwrap())[0])
    };
    assert_eq!(targets(&[]), [4, 5]);
    for against_five in [
        moving(&[2, 3], 1, 5),
        Change::Drain(5).into(),
        Change::Retire(5).into(),
        Command::GiveUp(5),
    ] {
        assert_eq!(targets(&[against_five]), [4, 4]);
    }
}

#[test]
fn a_removal_is_gone_once_its_move_is_done_and_called_off_if_its_target_is_lost() {
    let mut cluster = Cluster::new(4, 100, 0);
    let [done, lost] = [0, 1].map(|group| Removal { group, replica: ReplicaId::new(1, 1) });
    cluster.run(moving(&[0], 1, 4)).unwrap();
    assert_eq!(done.progress(&cluster.map), Progress::UnderWay);
    cluster.complete_moves();
    assert_eq!(done.progress(&cluster.map), Progress::Gone);

    cluster.run(moving(&[1], 1, 4)).unwrap();
    assert!(cluster.map.is_in_cluster(4));
    cluster.run(Command::GiveUp(4)).unwrap();
    assert!(!cluster.map.is_in_cluster(4));
    cluster.settle();
    assert_eq!(lost.progress(&cluster.map), Progress::CalledOff);
    assert_eq!(done.progress(&cluster.map), Progress::Gone, "a successor is another replica");
}

#[test]
fn a_move_that_was_called_off_for_one_group_is_still_followed_for_the_others() {
    let mut cluster = Cluster::new(4, 100, 0);
    let first = cluster.run(named(&[0, 1], 1, 4)).unwrap();
    cluster.run(Command::Done(vec![(0, cluster.map.version())])).unwrap();
    cluster.run(Command::GiveUp(4)).unwrap();
    assert_eq!(cluster.run(named(&[0, 1], 1, 4)).as_ref(), Ok(&first));
    let Outcome::Moving(removals) = first else { panic!("{first:?}") };
    let progress = Vec::from_iter(removals.iter().map(|it| it.progress(&cluster.map)));
    assert_eq!(progress, [Progress::Gone, Progress::CalledOff]);
}

#[test]
fn spans_merge_again_as_scattered_reports_arrive() {
    let mut cluster = five_nodes();
    let bootstrapped = cluster.map.clone();
    let groups: Vec<GroupId> =
        (0..1200).filter(|&group| bootstrapped.replica_on(group, 5).is_none()).collect();
    cluster.run(moving(&groups, 1, 5)).unwrap();
    for parity in [0, 1] {
        let reports = groups.iter().filter(|&group| group % 2 == parity).map(|&group| (group, 2));
        cluster.run(Command::Done(reports.collect())).unwrap();
    }
    assert_eq!(cluster.map.spans().count(), 60);
    assert_eq!(
        cluster.map.changed_since(&bootstrapped).into_iter().flatten().collect::<Vec<_>>(),
        groups
    );
}

#[test]
fn a_move_is_not_finished_once_most_of_its_new_voters_are_destroyed() {
    let mut cluster = five_nodes();
    cluster.run(moving(&[5], 2, 4)).unwrap();
    let disk = |node| quillmark_model::Disk { node, id: cluster.map.node(node).unwrap().disk() };
    // No node is left to take the place of any of them.
    cluster.run(Command::Destroy([5, 4, 3, 1].map(disk).into())).unwrap();
    let epoch = cluster.map.assignment(5).unwrap().moving.unwrap();
    cluster.run(Command::Done(vec![(5, epoch)])).unwrap();
    assert_eq!(cluster.map.assignment(5).unwrap().moving, Some(epoch));
}

#[test]
fn scattered_moves_go_on_within_as_many_spans_as_a_node_has_memory_for() {
    let mut cluster = Cluster::new(4, 80_000_000, 0);
    let is_movable = |span: &&Span| !nodes_of(&span.assignment).contains(&4);
    let runs = Vec::from_iter(cluster.map.spans().filter(is_movable).map(|it| it.groups.clone()));
    let untouched = runs.last().unwrap().end / 64 * 64 - 1_024;
    let mut every_other = runs.into_iter().flatten().step_by(2);
    let mut moves = Vec::new();
    for _ in 0..31 {
        let groups = Vec::from_iter(every_other.by_ref().take(MAX_GROUPS_PER_COMMAND));
        cluster.run(moving(&groups, 1, 4)).unwrap();
        moves.push((groups, cluster.map.version()));
    }
    assert!(cluster.map.spans().count() as u64 <= MAX_SPANS);

    // By now a move takes its block of 64 groups along, and that is one span when all have finished.
    for (first, to) in [(untouched, 4), (untouched + 128, 0)] {
        let Ok(Outcome::Moving(removals)) = cluster.run(moving(&[first + 5, first + 9], 1, to))
        else {
            panic!("the move was refused")
        };
        assert!(removals.iter().map(|it| it.group).eq([first + 5, first + 9]));
        let version = cluster.map.version();
        for half in 0..2 {
            let groups = (first + half..first + 64).step_by(2);
            cluster.run(Command::Done(groups.map(|it| (it, version)).collect())).unwrap();
        }
        let span = cluster.map.spans().find(|it| it.groups.contains(&first)).unwrap();
        assert_eq!((span.groups.clone(), span.assignment.moving), (first..first + 64, None));
        assert!(!nodes_of(&span.assignment).contains(&1));
    }

    // Only moves that have finished in part can still fill the map, and then no further cut is made.
    while cluster.map.spans().count() as u64 <= MAX_SPANS {
        let (groups, version) = moves.pop().unwrap();
        cluster.run(Command::Done(groups.iter().map(|&it| (it, version)).collect())).unwrap();
    }
    assert_eq!(cluster.run(moving(&[untouched + 256], 1, 4)), Err(Refused::TooManySpans));
    cluster.run(moving(&[untouched], 4, 1)).unwrap();

    let (first, version) = moves.swap_remove(0);
    cluster.run(Command::Done(first.iter().map(|&it| (it, version)).collect())).unwrap();
    cluster.run(moving(&first, 4, 1)).unwrap();
}
