//! Hot groups and leader zones. Real writes at such rates would take too long, so the load is only declared.

use crate::simulation::Simulation;
use quillmark_model::{GroupId, NodeId};
use quillmark_placement::Change;
use quillmark_replica::Role;
use std::time::Duration;

impl Simulation {
    /// The hot groups that `node` leads, and the percent of its bandwidth that each gets. They take equal turns.
    pub(crate) fn hot_shares(&self, node: NodeId) -> Vec<(GroupId, u64)> {
        let leads = |group| self.status(node, group).is_some_and(|it| it.role == Role::Leader);
        let demands = self.scenario.hot_demands.iter().map(|(&group, &percent)| (group, percent));
        let mut shares: Vec<_> = demands.filter(|&(group, _)| leads(group)).collect();
        shares.sort_by_key(|&(_, percent)| percent);
        let mut left = 100;
        for (rivals, (_, share)) in (1..=shares.len() as u64).rev().zip(&mut shares) {
            *share = (left / rivals).min(*share);
            left -= *share;
        }
        shares
    }

    /// What they have booked since the last call.
    pub(crate) fn take_hot_work(&mut self, node: NodeId) -> Vec<(GroupId, Duration)> {
        let now = self.event_queue.now();
        let elapsed = now - self.process(node).hot_work_taken_at.replace(now).unwrap_or(now);
        let booked = |(group, percent)| (group, Duration::from_micros(elapsed * percent / 100));
        self.hot_shares(node).into_iter().map(booked).collect()
    }

    /// Now and then, other groups get hot, or the operator names other zones.
    pub(crate) fn steer_leaders(&mut self) {
        if !self.scenario.steers_leaders {
            return;
        }
        if self.rng.percent(20) {
            let group = self.rng.within(0..self.scenario.groups);
            if self.scenario.hot_demands.remove(&group).is_none() {
                self.scenario.hot_demands.insert(group, self.rng.within(1..200));
            }
        }
        if let Some(count) = self.scenario.zones.filter(|_| self.rng.percent(20)) {
            let zones = (0..count).filter(|_| self.rng.percent(40)).map(|it| format!("zone{it}"));
            let change = Change::PreferLeaders(zones.collect());
            self.command("commands: prefer leaders", change.into());
        }
        if let Some(map) = self.oracle.maps.latest().filter(|_| self.scenario.hot_demands.len() < 2)
        {
            let node = self.rng.within(1..u64::from(self.scenario.initial_nodes) + 1) as NodeId;
            let led = map.spans().filter(|it| it.assignment.wanted[0].node() == node);
            self.scenario.hot_demands =
                led.flat_map(|it| it.groups.clone()).map(|it| (it, 100)).collect();
        }
    }
}
