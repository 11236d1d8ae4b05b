//! Who may come in. Free of I/O and clocks.
//!
//! Credits keep every later queue short by construction. As the node fills, the heaviest users meet
//! a limit first: busy groups, then the connections with the most in flight, and only then everyone.
//! The groups that ask for least are let in on any connection, and payments to hot groups give way to all quiet requests.
//! Among those payments, a surge gives way to the rest.

mod concurrency_limit;
mod demand;
mod heat;
mod holdings;
mod hot_groups;
mod low_rate_exemption;
mod occupancy;
mod payment_flows;
mod probing;
mod shedding_order;
#[cfg(test)]
mod tests;
mod usual_load;
mod weight;
mod window;

pub(crate) use weight::Weight;

use demand::Demand;
use heat::Heat;
use holdings::Holdings;
use hot_groups::{HotGroups, Share};
use low_rate_exemption::LowRateExemption;
use occupancy::Occupancy;
use payment_flows::{Flow, PaymentFlows};
use quillmark_proto::{GroupWindow, HotSpot};
use rustc_hash::FxBuildHasher;
use shedding_order::SheddingOrder;
use std::{
    hash::BuildHasher,
    time::{Duration, Instant},
};
use usual_load::UsualLoad;
use window::Window;

/// A group is hot above this heat: about 350 small requests a second, or a burst of 128.
const MAX_QUIET_HEAT: f32 = 65_536.0;
/// A group gives way to cooler ones above this heat, once the node is nearly full.
const WARM_HEAT: f32 = 8_192.0;

/// While most payments take longer than this, the node lets fewer in.
const PAYMENT_DELAY: Duration = Duration::from_millis(60);
/// Beyond these mean delays the slowest requests may miss a deadline of a second, so no larger window is tried.
const LONGEST_DELAY: Duration = Duration::from_millis(300);
const LONGEST_PAYMENT_DELAY: Duration = Duration::from_millis(500);

/// How much may be in a node at once.
#[derive(Debug, Clone, Copy)]
pub struct Credits {
    /// For one group, which may always have one request, however large.
    pub group_bytes: u64,
    /// Shared evenly by the hot groups. They are paced, so it waits in their own queues.
    /// Those that get through it very fast may have up to twice this.
    pub hot_bytes: u64,
    /// For the node. A large request counts as several, in proportion to `node_bytes`.
    /// A failover brings up to a second of requests at once, and they must fit.
    pub node_requests: u64,
    /// For the node.
    pub node_bytes: u64,
    /// While most quiet requests take longer than this, the node lets less in.
    pub target_delay: Duration,
}

impl Default for Credits {
    fn default() -> Credits {
        Credits {
            group_bytes: 1 << 20,
            hot_bytes: 1 << 20,
            node_requests: 8_192,
            node_bytes: 64 << 20,
            target_delay: Duration::from_millis(8),
        }
    }
}

impl Credits {
    /// The last eighth of the node is for light users.
    fn widest_window(&self) -> u64 {
        self.node_requests * 7 / 8
    }
}

/// A request at the ingress.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Applicant<'a> {
    pub(crate) connection: u64,
    pub(crate) group: u64,
    pub(crate) account: &'a [u8],
    pub(crate) weight: Weight,
}

/// What is known of a payment's further legs. Any other request has none.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Legs {
    /// The heat that such legs have given the hottest of their groups.
    heat: f32,
    /// A hash of those groups, in any order.
    payees: u32,
}

/// Credits that are out, until given to [`Admission::release`].
#[derive(Debug)]
pub(crate) struct Grant {
    connection: u64,
    pub(crate) group: u64,
    pub(crate) charge: u32,
    generation: u32,
    pub(crate) hot: bool,
    /// Whether none of its groups is hot.
    is_quiet: bool,
    /// Whether it is a payment with a leg in a hot group. If so, it counts towards the flow of its `payees`.
    is_in_flow: bool,
    payees: u32,
    /// Whether that flow had a long queue in the node.
    pub(crate) is_surging: bool,
}

/// Why a request was not let in.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Refused {
    pub(crate) limit: Busy,
    /// If its group is hot.
    pub(crate) window: Option<GroupWindow>,
}

/// The limit that a refused request met.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Busy {
    /// Its group holds all the credits that it may.
    Group,
    /// The node is nearly full, and this group has asked for much lately.
    HeavyGroup,
    /// The node is nearly full, and this connection holds more than an even share.
    HeavyConnection,
    /// The node is full.
    Node,
}

impl Busy {
    pub(crate) fn retry_after_micros(self) -> u32 {
        match self {
            Busy::Group => 2_000, // About one commit, which frees the group's credits.
            Busy::HeavyGroup | Busy::HeavyConnection | Busy::Node => 10_000,
        }
    }
}

pub(crate) struct Admission {
    credits: Credits,
    /// Of the latest request.
    now: Instant,
    heat: Heat,
    /// What this node's payments ask of the groups of their further legs, wherever those are led.
    leg_heat: Heat,
    demand: Demand,
    exemption: LowRateExemption,
    shedding_order: SheddingOrder,
    payment_flows: PaymentFlows,
    /// It goes by quiet requests, and binds all.
    window: Window,
    /// It goes by payments, and binds only those. They wait for other groups, so their delay must not shut out the rest.
    payment_window: Window,
    usual_load: UsualLoad,
    occupancy: Occupancy,
    bytes: u64,
    group_bytes: Holdings,
    hot_groups: HotGroups,
    connection_places: Holdings,
}

impl Admission {
    pub(crate) fn new(credits: Credits, now: Instant) -> Admission {
        Admission {
            credits,
            now,
            heat: Heat::new(now),
            leg_heat: Heat::new(now),
            demand: Demand::new(now),
            exemption: LowRateExemption::new(now),
            shedding_order: SheddingOrder::new(now),
            payment_flows: PaymentFlows::default(),
            window: Window::new(credits.widest_window(), credits.target_delay..LONGEST_DELAY, now),
            payment_window: Window::new(
                credits.widest_window(),
                PAYMENT_DELAY..LONGEST_PAYMENT_DELAY,
                now,
            ),
            usual_load: UsualLoad::new(now),
            occupancy: Occupancy::new(now),
            bytes: 0,
            group_bytes: Holdings::default(),
            hot_groups: HotGroups::new(now),
            connection_places: Holdings::default(),
        }
    }

    /// Has the processor fetch at once what admitting these would wait for in turn.
    pub(crate) fn expect(&self, applicants: &[Applicant<'_>]) {
        applicants.iter().for_each(|applicant| self.heat.touch(applicant.group));
    }

    /// Counts one of a payment's further legs, and adds it to `legs`.
    pub(crate) fn count_leg(&mut self, legs: &mut Legs, group: u64, account: &[u8], now: Instant) {
        self.leg_heat.advance(now.max(self.now));
        legs.heat = legs.heat.max(self.leg_heat.add(group, account, weight::LEAST_CHARGE as u32));
        legs.payees = legs.payees.wrapping_add(FxBuildHasher.hash_one(group) as u32);
    }

    /// Refused requests add heat too, so that a group is judged by what it asks for.
    ///
    /// A full node judges a payment by its hottest further leg, however quiet its payer is.
    pub(crate) fn admit(
        &mut self,
        applicant: Applicant<'_>,
        Legs { heat: leg_heat, payees }: Legs,
        now: Instant,
    ) -> Result<Grant, Refused> {
        let Applicant { connection, group, account, weight } = applicant;
        let Weight { charge } = weight;
        if now > self.now {
            self.advance(now);
        }
        self.demand.add(connection);
        let heat = self.heat.add(group, account, charge);
        let hot = heat > MAX_QUIET_HEAT;
        let heat = heat.max(leg_heat);
        let is_quiet = heat <= MAX_QUIET_HEAT;
        let goes_first = is_quiet && self.shedding_order.add(charge);
        let is_light = self.exemption.add(heat) && !hot;
        let share = hot.then(|| self.share(group, connection));
        let payment_window = (leg_heat > 0.0).then(|| self.payment_window.size());
        let usual_room = if is_quiet { self.usual_load.add() } else { 0 };
        let window = self.window().max(usual_room.min(self.credits.widest_window()));
        let size = window.min(payment_window.unwrap_or(u64::MAX));
        let (flow, is_in_flow) = (Flow { payees, connection }, leg_heat > MAX_QUIET_HEAT);
        let is_surging = is_in_flow && self.payment_flows.is_surging(flow);
        // The surge makes room, since it then finds the node full.
        let overtaken = match is_in_flow && !is_surging && !hot {
            true => self.payment_flows.surge_places(),
            false => 0,
        };
        let verdict = if !self.group_has_room(group, share.as_ref(), charge.into()) {
            Err(Busy::Group)
        } else {
            let check =
                |light| self.check_node(&applicant, (size, overtaken), heat > WARM_HEAT, light);
            match check(goes_first) {
                Err(_) if is_light => check(true).inspect(|()| self.exemption.spend()),
                verdict => verdict,
            }
        };
        if matches!(verdict, Err(Busy::HeavyGroup | Busy::HeavyConnection)) {
            if payment_window == Some(size) {
                self.payment_window.note_refusal();
            }
            if is_quiet && window == size {
                self.window.note_refusal();
            }
        }
        let window = |share: Share| GroupWindow { group, requests: share.window(charge.into()) };
        verdict.map_err(|limit| Refused { limit, window: share.map(window) })?;

        let places = self.places(charge);
        self.bytes += u64::from(charge);
        self.group_bytes.add(group, charge.into());
        if hot {
            self.hot_groups.add(group, connection, charge.into());
        }
        if is_in_flow {
            self.shedding_order.note_payment(charge);
            self.payment_flows.add(flow, places, is_surging);
        }
        self.connection_places.add(connection, places);
        Ok(Grant {
            connection,
            group,
            charge,
            generation: self.occupancy.add(places),
            hot,
            is_quiet,
            is_in_flow,
            payees,
            is_surging,
        })
    }

    /// Takes credits back. `took` is how long the request was in the node, if it ran. Returns
    /// the window to tell its client, if its group is hot.
    pub(crate) fn release(&mut self, grant: Grant, took: Option<Duration>) -> Option<GroupWindow> {
        let Grant { connection, group, charge, generation, hot, is_quiet, .. } = grant;
        let places = self.places(charge);
        if grant.is_in_flow {
            let flow = Flow { payees: grant.payees, connection };
            self.payment_flows.remove(flow, places, grant.is_surging);
        }
        self.bytes -= u64::from(charge);
        self.group_bytes.remove(group, charge.into());
        self.connection_places.remove(connection, places);
        self.occupancy.remove(generation, places);
        self.exemption.note_answer();
        if is_quiet {
            self.shedding_order.note_answer(charge);
        }
        if hot {
            // It queued behind its own group, which says nothing about the node.
            self.hot_groups.remove(group, connection, charge.into());
            self.hot_groups.note_done(took.map_or(0, |_| charge.into()));
        } else if let Some(took) = took {
            self.window.observe(took);
        }
        hot.then(|| GroupWindow {
            group,
            requests: self.share(group, connection).window(charge.into()),
        })
    }

    /// Notes how long a payment was in the node.
    pub(crate) fn observe_payment(&mut self, took: Duration) {
        self.payment_window.observe(took);
    }

    pub(crate) fn hottest(&self, count: usize, now: Instant) -> Vec<HotSpot> {
        let (own, mut legs) = (self.heat.hottest(count, now), self.leg_heat.hottest(count, now));
        legs.iter_mut().for_each(|it| it.legs_per_second = it.requests_per_second);
        let ranked = HotSpot::ranked(own.iter().chain(&legs).map(|it| ((), it)));
        ranked.into_iter().take(count).map(|it| it.1).collect()
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How many requests heavy users may fill the node to.
    pub(crate) fn window(&self) -> u64 {
        self.window.size()
    }

    fn advance(&mut self, now: Instant) {
        self.now = now;
        self.window.advance(now);
        self.payment_window.advance(now);
        self.usual_load.advance(self.window.is_widest(), self.window.delay(), now);
        self.occupancy.advance(now);
        self.demand.advance(now);
        self.heat.advance(now);
        self.hot_groups.advance(now);
        self.exemption.advance(now);
        self.shedding_order.advance(now);
    }

    fn share(&self, group: u64, connection: u64) -> Share {
        let Credits { hot_bytes, group_bytes, .. } = self.credits;
        let pool = self.hot_groups.pool(hot_bytes);
        let share = self.hot_groups.group_share(self.window.concurrency_limit.scale(pool), group);
        let limit = share.min(group_bytes + (pool - hot_bytes));
        self.hot_groups.share(group, connection, self.group_bytes.of(group), limit)
    }

    fn group_has_room(&self, group: u64, share: Option<&Share>, charge: u64) -> bool {
        if let Some(share) = share {
            return share.has_room_for(charge);
        }
        let held = self.group_bytes.of(group);
        held == 0 || held + charge <= self.credits.group_bytes
    }

    /// The places that the applicant has `overtaken` do not count against the `window`, as long as the node has a reserve.
    fn check_node(
        &self,
        applicant: &Applicant<'_>,
        (window, overtaken): (u64, u64),
        warm: bool,
        light: bool,
    ) -> Result<(), Busy> {
        let Applicant { connection, group, weight: Weight { charge }, .. } = *applicant;
        let occupied = self.occupancy.places();
        let has_reserve = occupied * 16 < self.credits.node_requests * 15;
        let is_spared = light && has_reserve;
        let ahead = occupied.saturating_sub(if has_reserve { overtaken } else { 0 });
        // A warm group's only request may go further, so that no group is starved by its peers.
        let warm_limit = if self.group_bytes.of(group) == 0 { 7 } else { 6 };
        if warm && !is_spared && ahead * 8 >= window * warm_limit {
            return Err(Busy::HeavyGroup);
        }
        if occupied >= self.credits.node_requests
            || self.bytes + u64::from(charge) > self.credits.node_bytes
        {
            return Err(Busy::Node);
        }
        let held = self.connection_places.of(connection);
        let share = self.connection_places.even_share(window, connection).max(1);
        let may_burst = || {
            held < (4 * share).max(self.credits.node_requests / 16)
                && has_reserve
                && self.demand.is_modest(connection)
        };
        if ahead >= window && held >= share && !is_spared && !may_burst() {
            return Err(Busy::HeavyConnection);
        }
        Ok(())
    }

    /// How many of the node's `node_requests` places a request takes.
    fn places(&self, charge: u32) -> u64 {
        (u64::from(charge) * self.credits.node_requests).div_ceil(self.credits.node_bytes)
    }
}
