//! A shop's or a payer's group is revived from a copy that lacks its last entries.

use super::{GROUPS, sale};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
};
use quillmark_model::NodeId;
use quillmark_placement::Command;

impl Simulation {
    fn revive_without(&mut self, lost: &[NodeId]) {
        self.lose(lost);
        self.run_for(SECOND);
        self.network.filters.clear();
        self.recover_once();
        self.replace_and_repair();
        self.oracle.check_legs(GROUPS, &mut self.counts);
    }

    /// Without the payment to all accounts by which the repair was checked.
    fn revived_shops_balance(&mut self) -> i64 {
        self.shops_balance_within(5 * SECOND) + GROUPS as i64 - 1
    }
}

#[test]
fn a_revived_shop_gets_back_the_credits_of_the_deposits_renewals_and_payers_that_it_has_lost() {
    let mut simulation = sale(|_| {});
    let (nodes, (_, [payer, latecomer])) = (simulation.nodes_of(0), simulation.far_payers());
    simulation.open_prepares(&[payer]);
    simulation.starve(0, nodes[2]);
    simulation.open_prepares(&[latecomer]);
    for _ in 0..15 {
        simulation.pay_under_prepare(latecomer, 7);
        simulation.run_for(100 * MILLISECOND);
    }
    simulation.revive_without(&nodes[..2]);
    // The latecomer's first payment took the other path, and its leg is lost.
    assert_eq!(simulation.revived_shops_balance(), 1 + 15 * 7);
}

#[test]
fn a_payment_that_a_revived_payer_has_lost_before_its_deposit_is_lost_whole() {
    let mut simulation = sale(|_| {});
    let shops = simulation.nodes_of(0);
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    assert!(nodes[..2].iter().filter(|it| shops.contains(it)).count() < 2);
    simulation.open_prepares(&[payer]);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 10);
    simulation.run_for(20 * MILLISECOND);
    simulation.starve(payer, nodes[2]);
    simulation.pay_under_prepare(payer, 100);
    simulation.revive_without(&nodes[..2]);
    assert_eq!(simulation.revived_shops_balance(), 11);
}

#[test]
fn a_recovery_passes_over_a_payer_whose_only_living_replica_is_empty() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    let to = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
    simulation.open_prepares(&[payer]);
    simulation.starve(payer, to);
    simulation
        .command_at(to, Command::Move { groups: vec![payer], from: nodes[2], to, move_id: None });
    simulation.run_for(200 * MILLISECOND);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 7);
    simulation.lose(&nodes);
    simulation.run_for(SECOND);
    simulation.network.filters.clear();
    assert!(simulation.run_recover().is_err(), "the payer's group has a copy");
    assert!(simulation.nodes_of(payer).contains(&to) && simulation.log_of(to, payer).is_none());
    simulation.run_for(20 * SECOND);
    assert_eq!(simulation.shops_balance_within(5 * SECOND), 1);
}
