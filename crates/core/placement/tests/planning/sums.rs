//! The map's running sum.

use crate::cluster::Cluster;
use quillmark_placement::{Change, Command, Damage, Map};
use std::{collections::BTreeSet, time::Duration};

const GROUPS: u64 = 6_000;

/// Its sum is worked out from nothing, and its tree has another shape.
fn decoded(map: &Map) -> Map {
    postcard::from_bytes(&postcard::to_stdvec(map).unwrap()).unwrap()
}

/// Starts or finishes the moves of scattered groups, so that leaves split and vanish.
fn edit(cluster: &mut Cluster, round: u64) {
    let map = &cluster.map;
    let groups = (round % 7..GROUPS).step_by(3 + round as usize % 5);
    let command = |group| match map.assignment(group).unwrap() {
        moving if moving.moving.is_some() => Command::Done(vec![(group, moving.moving.unwrap())]),
        still => {
            let move_id = Some(u128::from(round << 32 | group).to_be_bytes());
            Command::Move { groups: vec![group], from: still.wanted[0].node(), to: 0, move_id }
        }
    };
    let commands: Vec<_> = groups.take(400).map(command).collect();
    cluster.conditions.now += Duration::from_secs(1_000);
    assert!(cluster.run_all(&commands).iter().any(Result::is_ok));
}

#[test]
fn equal_maps_have_equal_sums_whatever_their_history_and_others_do_not() {
    let (mut cluster, mut sums) = (Cluster::new(5, GROUPS, 0), BTreeSet::new());
    for round in 0..30 {
        match round % 10 {
            3 => cluster.join(6 + round as u32 / 10),
            6 => drop(cluster.run(Change::PauseRebalancer(round == 6 || round == 26).into())),
            _ => edit(&mut cluster, round),
        }
        assert!(cluster.map.is_sound());
        assert_eq!(cluster.map.sum(), decoded(&cluster.map).sum());
        assert!(sums.insert(cluster.map.sum()));
    }
    let leapt = cluster.map.leap(&[], false, Duration::ZERO).unwrap();
    assert!(leapt.is_sound() && leapt.sum() == decoded(&leapt).sum());
}

#[test]
fn damage_shows_where_it_is_and_no_edit_beside_it_hides_it() {
    let mut cluster = Cluster::new(5, GROUPS, 0);
    edit(&mut cluster, 0);
    let (sound, group) = (cluster.map.clone(), 601);
    let node = sound.assignment(group).unwrap().wanted[1].node();
    cluster.map.damage(Damage::Replica(group, node));
    assert!(!cluster.map.is_sound_for(group) && cluster.map.is_sound_for(GROUPS - 1));
    assert!(sound.is_sound(), "the two share nothing that was damaged");

    let mut twin = Cluster::new(5, GROUPS, 0);
    twin.map = sound;
    for beside in (570..630).filter(|it| it % 3 == 0) {
        let epoch = twin.map.assignment(beside).unwrap().moving.unwrap();
        for cluster in [&mut cluster, &mut twin] {
            cluster.run(Command::Done(vec![(beside, epoch)])).unwrap();
        }
        assert!(!cluster.map.is_sound_for(group));
    }

    twin.map.damage(Damage::Node(2));
    twin.join(6);
    assert!(!twin.map.is_head_sound());
}

#[test]
fn a_wrong_edit_adds_up_but_not_to_the_sum_of_the_others() {
    let sound = Cluster::new(3, 60, 0).map;
    let mut wrong = sound.clone();
    wrong.damage(Damage::Edit(7));
    assert!(wrong.is_sound() && wrong.sum() != sound.sum());
}
