//! One sick node is found, and nothing that befalls many makes any of them limp.

mod mesh;

use mesh::{Faults, Mesh, NONE, noise};
use proptest::prelude::*;
use quillmark_liveness::Duty;
use quillmark_model::NodeId;

#[derive(Debug, Clone, Copy)]
enum Sickness {
    /// So many in a hundred heartbeats wait for TCP to send them again.
    Loss(u64),
    Delay(u64),
    /// Stopped for the first time in each period of the second.
    Throttled(u64, u64),
}

fn sickness() -> impl Strategy<Value = Sickness> {
    prop_oneof![1 => (8..20_u64).prop_map(Sickness::Loss), 3 => slowness()]
}

fn slowness() -> impl Strategy<Value = Sickness> {
    prop_oneof![
        (10..100_u64).prop_map(Sickness::Delay),
        (50..95_u64).prop_map(|stop| Sickness::Throttled(stop, 100)),
        (100..400_u64).prop_map(|stop| Sickness::Throttled(stop, 450)),
    ]
}

impl Mesh {
    fn sicken(&mut self, sick: &[NodeId], sickness: Sickness, time: u64) -> Vec<Vec<NodeId>> {
        let delay = |from, to, now| match sickness {
            _ if !sick.contains(&from) && !sick.contains(&to) => Some(0),
            Sickness::Loss(percent) if noise((from, to, now), 100) < percent => Some(200),
            Sickness::Delay(delay) => Some(delay),
            _ => Some(0),
        };
        let is_stopped = |node, now| match sickness {
            Sickness::Throttled(stop, period) => {
                sick.contains(&node) && (now + noise((node, stop), period)) % period < stop
            }
            _ => false,
        };
        self.run(time, &Faults { delay: &delay, is_stopped: &is_stopped })
    }

    fn cut_off(&mut self, side: &[NodeId]) {
        let delay = |from, to, _| (side.contains(&from) == side.contains(&to)).then_some(0);
        self.run(1_500, &Faults { delay: &delay, ..NONE });
    }

    fn seconds_until_none_limps(&mut self) -> usize {
        (1..1_000).find(|_| self.run(1_000, &NONE)[9].is_empty()).expect("it returns")
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn one_sick_node_limps_within_ten_seconds_and_until_it_is_well(
        nodes in 3..8_u32, sick in 1..4_u32, sickness in sickness(),
    ) {
        let mut mesh = Mesh::new(nodes, None);
        let seen = mesh.sicken(&[sick], sickness, 60_000);
        prop_assert!(seen.concat().iter().all(|&it| it == sick));
        prop_assert!(seen[100..].iter().all(|it| *it == [sick]));
        prop_assert!(mesh.seconds_until_none_limps() < 30);
    }

    #[test]
    fn no_node_limps_while_all_are_slow(nodes in 3..8_u32, slowness in slowness()) {
        let all: Vec<_> = (1..=nodes).collect();
        prop_assert_eq!(Mesh::new(nodes, None).sicken(&all, slowness, 120_000).concat(), []);
    }

    #[test]
    fn nodes_that_stall_together_do_not_blame_the_one_that_runs(
        nodes in 3..8_u32, stop in 10..95_u64, period in prop_oneof![Just(1_u64), 2..5_u64],
    ) {
        let is_stopped = |node, now| node != 1 && now % (100 * period) < stop * period;
        let seen = Mesh::new(nodes, None).run(60_000, &Faults { is_stopped: &is_stopped, ..NONE });
        prop_assert_eq!(seen.concat(), []);
    }

    #[test]
    fn a_zone_that_becomes_distant_does_not_limp(
        nodes in 3..8_u32, distance in 5..100_u64, time in 1_000..20_000_u64,
    ) {
        let delay = |from, to, now| match (from % 3 == 0) == (to % 3 == 0) {
            true => Some(0),
            false => Some(distance + noise((from, to, now), distance / 5)),
        };
        let mut mesh = Mesh::new(nodes, Some(3));
        prop_assert_eq!(mesh.run(time, &Faults { delay: &delay, ..NONE }).concat(), []);
        prop_assert_eq!(mesh.run(10_000, &NONE).concat(), []);
    }

    #[test]
    fn one_bad_link_is_held_against_neither_end(nodes in 3..8_u32, delay in 10..200_u64) {
        let delay = |from, to, now| match from + to {
            3 => (now % 15_000 > 1_500).then_some(delay),
            _ => Some(0),
        };
        let seen = Mesh::new(nodes, None).run(60_000, &Faults { delay: &delay, ..NONE });
        prop_assert_eq!(seen.concat(), []);
    }

    #[test]
    fn slowness_that_moves_on_with_the_load_never_puts_two_nodes_out(
        nodes in 3..8_u32, sickness in sickness(),
    ) {
        let (mut mesh, mut loaded) = (Mesh::new(nodes, None), nodes);
        for _ in 0..100 {
            prop_assert!(mesh.sicken(&[loaded], sickness, 1_000).iter().all(|it| it.len() <= 1));
            loaded = mesh.limping().first().map_or(loaded, |out| (out + nodes - 2) % nodes + 1);
        }
    }
}

/// Of 100 clusters that have had two minutes of `trouble`, how many ever put a node out. In a few
/// of 1,000, chance has it befall only one node in its first seconds.
fn misjudged(trouble: impl Fn(&mut Mesh, u64, u64) -> Vec<Vec<NodeId>>) -> usize {
    let errs = |&trial: &u64| {
        let mut mesh = Mesh::new([3, 3, 4, 5, 7][trial as usize % 5], None);
        mesh.run(trial * 100, &NONE);
        !trouble(&mut mesh, trial / 5 % 20 + 1, 120_000).concat().is_empty()
    };
    (0..100).filter(errs).count()
}

#[test]
fn loss_on_the_whole_network_is_not_held_against_the_unluckiest_node() {
    let all = [1, 2, 3, 4, 5, 6, 7];
    assert!(misjudged(|mesh, percent, time| mesh.sicken(&all, Sickness::Loss(percent), time)) <= 1);
}

#[test]
fn a_machine_that_stalls_every_node_at_random_puts_none_out() {
    let stall = |mesh: &mut Mesh, level, time| {
        let is_stopped = |node, now| noise((node, now / 40), 200) < level;
        mesh.run(time, &Faults { is_stopped: &is_stopped, ..NONE })
    };
    assert!(misjudged(stall) <= 1);
}

#[test]
fn one_stall_of_three_seconds_is_forgiven() {
    let mut mesh = Mesh::new(5, None);
    mesh.sicken(&[1], Sickness::Throttled(300, 450), 3_000);
    assert_eq!(mesh.run(20_000, &NONE).concat(), []);
}

#[test]
fn a_node_stays_out_twice_as_long_each_time_up_to_a_limit_until_it_has_long_been_well() {
    let mut mesh = Mesh::new(3, None);
    let mut out_after = |well| {
        mesh.run(well, &NONE);
        mesh.sicken(&[1], Sickness::Delay(20), 10_000);
        mesh.seconds_until_none_limps() / 10 * 10
    };
    let seconds = [0, 0, 0, 0, 0, 0, 600_000].map(&mut out_after);
    assert_eq!(seconds, [20, 40, 80, 160, 320, 320, 20]);
}

#[test]
fn a_node_that_fails_again_and_again_stays_out_for_longer_each_time() {
    let failures: [fn(&mut Mesh); 3] = [
        |mesh| mesh.cut_off(&[2]),
        |mesh| drop(mesh.run(1_500, &Faults { is_stopped: &|node, _| node == 2, ..NONE })),
        |mesh| mesh.start(2),
    ];
    for fail in failures {
        let mut mesh = Mesh::new(5, None);
        let seconds = [(); 4].map(|()| {
            mesh.run(4_000, &NONE);
            fail(&mut mesh);
            mesh.seconds_until_none_limps() / 10 * 10
        });
        assert_eq!(seconds, [0, 20, 40, 80]);
    }
}

#[test]
fn clean_restarts_are_not_held_against_a_node() {
    let mut mesh = Mesh::new(5, None);
    for _ in 0..4 {
        mesh.monitors.get_mut(&2).unwrap().set_duty(Duty::Leaving);
        mesh.run(200, &NONE);
        mesh.start(2);
        assert_eq!(mesh.run(5_000, &NONE).concat(), []);
    }
}

#[test]
fn a_partition_that_comes_and_goes_is_held_against_nobody() {
    let mut mesh = Mesh::new(5, None);
    for _ in 0..4 {
        mesh.cut_off(&[1, 2]);
        assert_eq!(mesh.run(5_000, &NONE).concat(), []);
    }
}

#[test]
fn silences_amid_overload_are_not_held_against_a_node() {
    let is_stopped = |node, now| node == 2 && now % 5_000 < 700 || noise((node, now / 150), 9) == 0;
    let seen = Mesh::new(5, None).run(60_000, &Faults { is_stopped: &is_stopped, ..NONE });
    assert_eq!(seen.concat(), []);
}
