//! When a node gives up leading, because another cannot forward requests to its client port.

use crate::harness::{Cluster, SECOND};
use quillmark_control::Event;
use quillmark_model::{LeaderEligibility, ReplicaId, World};

pub(crate) fn is_unwilling(cluster: &Cluster) -> bool {
    let presence = cluster.view(3).unwrap().presence(ReplicaId::new(1, 1));
    presence.expect("it keeps its vote").leader_eligibility == LeaderEligibility::Unwilling
}

#[test]
fn a_node_that_nobody_reaches_is_unwilling_to_lead_until_it_is_called() {
    let mut cluster = Cluster::bootstrapped(3);
    for _ in 0..5 {
        cluster.give(2, Event::Unreached(1));
        cluster.run_for(SECOND);
    }
    for _ in 0..100 {
        assert!(is_unwilling(&cluster));
        cluster.run_for(SECOND);
    }
    cluster.give(1, Event::Called);
    cluster.run_until(SECOND, |it| !is_unwilling(it));
}

/// It is overloaded, or a firewall admits only clients.
#[test]
fn a_node_that_is_called_now_and_then_leads_whatever_the_others_say() {
    let mut cluster = Cluster::bootstrapped(3);
    for tenth in 0..600 {
        if tenth % 25 == 0 {
            cluster.give(1, Event::Called);
        }
        [2, 3].into_iter().for_each(|node| cluster.give(node, Event::Unreached(1)));
        cluster.run_for(SECOND / 10);
        assert!(!is_unwilling(&cluster));
    }
}

#[test]
fn a_short_spell_of_complaints_is_not_held_against_an_idle_node() {
    let mut cluster = Cluster::bootstrapped(3);
    for tenth in 0..600 {
        if tenth < 25 {
            cluster.give(2, Event::Unreached(1));
        }
        cluster.run_for(SECOND / 10);
        assert!(!is_unwilling(&cluster));
    }
}

/// Else two nodes that nobody reaches would pass their groups to and fro.
#[test]
fn only_a_node_that_has_complained_since_the_last_call_counts_as_better_reached() {
    let better = |cluster: &Cluster| {
        let presence = |node| cluster.view(1).unwrap().presence(ReplicaId::new(node, 1)).unwrap();
        [1, 2, 3].map(|node| presence(node).is_better_reached)
    };
    let mut cluster = Cluster::bootstrapped(3);
    cluster.give(3, Event::Unreached(1));
    cluster.run_for(SECOND);
    assert_eq!(better(&cluster), [false; 3]);
    cluster.give(1, Event::Called);
    for _ in 0..5 {
        cluster.give(2, Event::Unreached(1));
        cluster.run_for(SECOND);
    }
    assert_eq!(better(&cluster), [false, true, false]);
    cluster.give(1, Event::Called);
    cluster.run_until(SECOND, |it| better(it) == [false; 3]);
}
