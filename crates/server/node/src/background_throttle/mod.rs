//! The background throttle, a feedback controller. It takes bandwidth from hot groups, snapshots
//! and compaction while they make quiet requests slow. While compaction is so far behind that they
//! soon would, it takes it from the first two.
//!
//! Fixed limits suit one machine. On a slower one, or beside a compaction, the same limits would
//! fill the disk and the cores, and no queue discipline helps a quiet write then. On a faster
//! one they would refuse work for nothing. So hot groups may also get more, unless the operator has set their limit.

mod controller;
mod spare_bandwidth;
mod surge;
mod tail;
mod transfers;

pub(crate) use transfers::FIRST_SHARE as FIRST_MOVING_SHARE;

use crate::Node;
use controller::{Controller, MIN_BACKGROUND_SHARE};
use quillmark_model::Moment;
use quillmark_telemetry::Stage;
use spare_bandwidth::{Demand, SpareBandwidth};
use std::time::Duration;
use surge::Surge;
use tail::Tail;
use transfers::Transfers;

const INTERVAL: Duration = Duration::from_millis(90);
/// The p99 to keep a quiet request under, with its way from the client and back. The rest of the
/// promised 10 ms is for the control to act in, and for the waits in sockets and in the client, which
/// a node cannot see.
const TARGET: Duration = Duration::from_millis(6);
/// Those waits grow by about 2 ms when cores are short, and the target then falls by this much.
const UNSEEN_WAIT: Duration = Duration::from_millis(1);
/// Clients further away than this cannot have 10 ms, whatever heavy work gives up.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(4);
/// A wave of moves ends, and merges can wait for that. The store overrules this once it is in debt.
const YIELDING_SHARE: f64 = 0.05;
/// So many runs of debt halve the share of heavy work, once compaction is behind. Little of it is left
/// by the time that the node would refuse every write.
const RUNS_PER_HALVING: f64 = 4.0;

/// Where there is no limit, hot groups get this share before any [`SpareBandwidth`]: about 115,000
/// postings a second.
const AMPLE_SHARE: f64 = 1.85;
/// Hot groups that book this much of the time are held back by their limit.
const SATURATED: f64 = 0.9;

pub(crate) struct BackgroundThrottle {
    /// Whether the operator has limited hot groups.
    is_limited: bool,
    tail: Tail,
    controller: Controller,
    transfers: Transfers,
    spare_bandwidth: SpareBandwidth,
    surge: Surge,
    /// When that last had a reading.
    surge_read_at: Moment,
    looked_at: Moment,
    /// The time booked for hot work by then.
    hot_time: Duration,
}

/// The fractions of their limits that heavy work may have.
#[derive(Debug, PartialEq)]
struct Shares {
    hot: f64,
    /// For snapshots that are not urgent.
    moving: f64,
    /// For backups and scrubbing.
    copying: f64,
    /// For compaction, which has to work off what those write.
    merging: f64,
}

impl BackgroundThrottle {
    pub(crate) fn new(is_limited: bool) -> BackgroundThrottle {
        let (tail, transfers, spare_bandwidth, looked_at, hot_time) = Default::default();
        let controller = Controller::new(greatest_share(is_limited));
        let (surge, surge_read_at) = Default::default();
        BackgroundThrottle {
            is_limited,
            tail,
            controller,
            transfers,
            spare_bandwidth,
            surge,
            surge_read_at,
            looked_at,
            hot_time,
        }
    }

    /// Call it at least ten times a second.
    pub(crate) fn adjust(&mut self, node: &Node) {
        let now = node.clock.now();
        if now - self.looked_at < INTERVAL {
            return;
        }
        let demand = self.demand(node, now);
        (self.looked_at, self.hot_time) = (now, node.budget.hot_time());
        let metrics = &node.metrics;
        let round_trip = Duration::from_micros(metrics.client_round_trip.get());
        let unseen = UNSEEN_WAIT.mul_f64(node.lanes.shortage_of_cores());
        let target = TARGET - (round_trip + unseen).min(MAX_ROUND_TRIP);
        match self.tail.advance(metrics.telemetry.stage(Stage::Total, false)) {
            tail::Reading::Pending => {}
            tail::Reading::Idle => {
                self.controller = Controller::new(greatest_share(self.is_limited));
                self.transfers = Transfers::default();
                self.spare_bandwidth.observe(Duration::ZERO, target, None, demand);
                self.pace_payments(node, None, target);
            }
            tail::Reading::P99(tail) => {
                self.controller.observe(tail, target, now);
                self.spare_bandwidth.observe(tail, target, self.controller.unloaded(), demand);
                self.transfers.observe(tail, target, node.snapshots.were_active());
                self.pace_payments(node, Some(tail), target);
            }
        }
        if !node.budget.has_hot_work(now) {
            self.controller.note_unused(self.transfers.usual(), target, now);
        }
        let Shares { hot, moving, copying, merging } =
            self.shares(node.state.tables().runs_behind());
        node.budget.set_hot_share(hot);
        node.budget.set_bulk_rate(node.state.tables().bulk_bytes_per_second());
        node.snapshots.set_shares(moving, copying);
        node.state.tables().set_compaction_share(merging, node.budget.is_bulk_waiting(now));
        metrics.heavy_share.set((hot.min(1.0) * 100.0) as u64);
        metrics.hot_bandwidth.set((hot * node.settings.usual_hot_bytes_per_second() as f64) as u64);
        metrics.tolerated_latency.set(self.controller.tolerated(target).as_micros() as u64);
    }

    fn pace_payments(&mut self, node: &Node, p99: Option<Duration>, target: Duration) {
        let holder = &node.payments.holder;
        let period = self.looked_at - std::mem::replace(&mut self.surge_read_at, self.looked_at);
        self.surge.observe(p99, target, holder.take_load(), period);
        holder.set_pace(self.surge.pace());
    }

    /// Since the last look.
    fn demand(&self, node: &Node, now: Moment) -> Demand {
        let booked =
            (node.budget.hot_time() - self.hot_time).div_duration_f64(now - self.looked_at);
        let may_have_more = self.controller.share() >= AMPLE_SHARE
            && node.state.tables().runs_behind().is_none()
            && !self.transfers.are_held_back();
        match may_have_more && booked >= SATURATED {
            false => Demand::Met,
            true if node.budget.is_hot_group_alone(now) => Demand::Lone,
            true => Demand::Several,
        }
    }

    fn shares(&self, runs_behind: Option<u32>) -> Shares {
        let halved = |runs| MIN_BACKGROUND_SHARE * (-f64::from(runs) / RUNS_PER_HALVING).exp2();
        let most = runs_behind.map_or(f64::INFINITY, halved);
        let hot = (self.controller.share() * self.spare_bandwidth.factor()).min(most);
        let background = self.controller.background_share();
        let copying = background.min(most);
        let moving = self.transfers.share().min(hot.max(FIRST_MOVING_SHARE)).min(copying);
        let merging = if self.transfers.are_held_back() { YIELDING_SHARE } else { background };
        Shares { hot, moving, copying, merging }
    }
}

fn greatest_share(is_limited: bool) -> f64 {
    if is_limited { 1.0 } else { AMPLE_SHARE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_writes_yield_to_compaction_while_the_store_is_behind() {
        let [hot, moving, copying] = [MIN_BACKGROUND_SHARE; 3];
        assert_eq!(
            BackgroundThrottle::new(false).shares(Some(0)),
            Shares { hot, moving, copying, merging: 1.0 }
        );
    }

    #[test]
    fn heavy_work_has_all_but_stopped_before_the_store_refuses_quiet_writes() {
        let Shares { hot, moving, .. } = BackgroundThrottle::new(false).shares(Some(13));
        assert!(hot < 0.05 && moving < 0.05, "{hot} {moving}");
    }

    #[test]
    fn hot_groups_never_get_more_than_a_limit_that_the_operator_has_set() {
        let shares =
            [true, false].map(|is_limited| BackgroundThrottle::new(is_limited).shares(None));
        let others = |hot| Shares { hot, moving: 1.0, copying: 1.0, merging: 1.0 };
        assert_eq!(shares, [1.0, AMPLE_SHARE].map(others));
    }

    #[test]
    fn merges_wait_for_moves_that_are_held_back() {
        let (mut throttle, p99) = (BackgroundThrottle::new(false), Duration::from_millis(4));
        let mut merging_after = |readings, is_moving| {
            (0..readings).for_each(|_| throttle.transfers.observe(p99, TARGET, is_moving));
            throttle.shares(None).merging
        };
        assert_eq!(merging_after(1, false), 1.0);
        assert_eq!(merging_after(10, true), YIELDING_SHARE);
        assert_eq!(merging_after(200, true), 1.0);
    }
}
