//! Who may come in. Free of I/O and clocks.
//!
//! Credits keep every later queue short by construction. As the node fills, the heaviest users meet
//! a limit first: busy groups, then the connections with the most in flight, and only then everyone.

mod demand;
mod heat;
mod occupancy;
mod pressure;
#[cfg(test)]
mod tests;

use demand::Demand;
use heat::Heat;
use occupancy::Occupancy;
use pressure::Pressure;
use quillmark_proto::{HotSpot, Request, op::Kind};
use rustc_hash::FxHashMap;
use std::time::{Duration, Instant};

/// A group is backlogged above this heat: about 350 small requests a second, or a burst of 128.
const BACKLOGGED_HEAT: f32 = 65_536.0;
/// A group gives way to cooler ones above this heat, once the node is nearly full.
const WARM_HEAT: f32 = 8_192.0;
/// Even the smallest request takes memory and work.
const LEAST_CHARGE: usize = 512;
const GET_CHARGE: usize = 1 << 10;
const SCAN_CHARGE: usize = 16 << 10;
/// Larger writes, spread so thinly that no group is backlogged, can outrun compaction.
const SMALL_WRITE_BYTES: usize = 4 << 10;

/// How much may be in a node at once.
#[derive(Debug, Clone, Copy)]
pub struct Credits {
    /// For one group, which may always have one request, however large.
    pub group_bytes: u64,
    /// Shared evenly by the backlogged groups. It bounds what a quiet request can queue behind.
    pub backlogged_bytes: u64,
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
            group_bytes: 256 << 10,
            backlogged_bytes: 256 << 10,
            node_requests: 8_192,
            node_bytes: 64 << 20,
            target_delay: Duration::from_millis(8),
        }
    }
}

/// What a request asks of the node.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Weight {
    /// The credits, in bytes, for it and for the reply it may get.
    pub(crate) charge: u32,
    is_large_write: bool,
}

impl Weight {
    /// Weighs a valid request of `size` bytes.
    pub(crate) fn of(request: &Request, size: usize) -> Weight {
        let replies = request.ops.iter().map(|op| match op.kind {
            Some(Kind::Get(_)) => GET_CHARGE,
            Some(Kind::Scan(_)) => SCAN_CHARGE,
            _ => 0,
        });
        Weight {
            charge: (size + replies.sum::<usize>()).max(LEAST_CHARGE) as u32,
            is_large_write: size > SMALL_WRITE_BYTES && request.writes(),
        }
    }
}

/// A request at the door.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Applicant<'a> {
    pub(crate) connection: u64,
    pub(crate) group: u64,
    pub(crate) account: &'a [u8],
    pub(crate) weight: Weight,
}

/// Credits that are out, until given to [`Admission::release`].
#[derive(Debug)]
pub(crate) struct Grant {
    connection: u64,
    group: u64,
    charge: u32,
    generation: u32,
    pub(crate) backlogged: bool,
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
    /// The disk is far behind, and this write is not small.
    Disk,
}

impl Busy {
    pub(crate) fn retry_after_micros(self) -> u32 {
        match self {
            Busy::Group => 2_000, // About one commit, which frees the group's credits.
            Busy::HeavyGroup | Busy::HeavyConnection | Busy::Node => 10_000,
            Busy::Disk => 100_000,
        }
    }
}

/// Amounts held, by holder. Only holders with something out take room.
#[derive(Default)]
struct Holdings(FxHashMap<u64, u64>);

impl Holdings {
    fn of(&self, holder: u64) -> u64 {
        self.0.get(&holder).copied().unwrap_or(0)
    }

    /// `total` divided evenly between the holders, with `holder` among them.
    fn even_share(&self, total: u64, holder: u64) -> u64 {
        total / (self.0.len() as u64 + u64::from(!self.0.contains_key(&holder)))
    }

    fn add(&mut self, holder: u64, amount: u64) {
        *self.0.entry(holder).or_default() += amount;
    }

    fn remove(&mut self, holder: u64, amount: u64) {
        let held = self.0.get_mut(&holder).expect("credits are returned once");
        *held -= amount;
        if *held == 0 {
            self.0.remove(&holder);
        }
    }
}

pub(crate) struct Admission {
    credits: Credits,
    heat: Heat,
    demand: Demand,
    pressure: Pressure,
    occupancy: Occupancy,
    bytes: u64,
    group_bytes: Holdings,
    backlogged_bytes: Holdings,
    connection_places: Holdings,
}

impl Admission {
    pub(crate) fn new(credits: Credits, now: Instant) -> Admission {
        Admission {
            credits,
            heat: Heat::new(now),
            demand: Demand::new(now),
            pressure: Pressure::new(credits.target_delay, now),
            occupancy: Occupancy::new(now),
            bytes: 0,
            group_bytes: Holdings::default(),
            backlogged_bytes: Holdings::default(),
            connection_places: Holdings::default(),
        }
    }

    /// Refused requests add heat too, so that a group is judged by what it asks for.
    pub(crate) fn admit(
        &mut self,
        applicant: Applicant<'_>,
        disk_is_swamped: bool,
        now: Instant,
    ) -> Result<Grant, Busy> {
        let Applicant { connection, group, account, weight } = applicant;
        let Weight { charge, is_large_write } = weight;
        self.pressure.advance(now);
        self.occupancy.advance(now);
        self.demand.add(connection, now);
        let heat = self.heat.add(group, account, charge, now);
        let backlogged = heat > BACKLOGGED_HEAT;
        if disk_is_swamped && is_large_write {
            return Err(Busy::Disk);
        }
        self.check_group(&applicant, backlogged)?;
        self.check_node(&applicant, heat > WARM_HEAT)?;

        let places = self.places(charge);
        self.bytes += u64::from(charge);
        self.group_bytes.add(group, charge.into());
        if backlogged {
            self.backlogged_bytes.add(group, charge.into());
        }
        self.connection_places.add(connection, places);
        Ok(Grant { connection, group, charge, generation: self.occupancy.add(places), backlogged })
    }

    /// Takes credits back. `took` is how long the request was in the node, if it ran.
    pub(crate) fn release(&mut self, grant: Grant, took: Option<Duration>) {
        let Grant { connection, group, charge, generation, backlogged } = grant;
        let places = self.places(charge);
        self.bytes -= u64::from(charge);
        self.group_bytes.remove(group, charge.into());
        self.connection_places.remove(connection, places);
        self.occupancy.remove(generation, places);
        if backlogged {
            // It queued behind its own group, which says nothing about the node.
            self.backlogged_bytes.remove(group, charge.into());
        } else if let Some(took) = took {
            self.pressure.observe(took);
        }
    }

    pub(crate) fn hottest(&self, count: usize, now: Instant) -> Vec<HotSpot> {
        self.heat.hottest(count, now)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How many requests heavy users may fill the node to. The last eighth is for light ones.
    pub(crate) fn window(&self) -> u64 {
        self.pressure.scale(self.credits.node_requests * 7 / 8).max(1)
    }

    fn check_group(&self, applicant: &Applicant<'_>, backlogged: bool) -> Result<(), Busy> {
        let mut limit = self.credits.group_bytes;
        if backlogged {
            let pool = self.pressure.scale(self.credits.backlogged_bytes);
            limit = limit.min(self.backlogged_bytes.even_share(pool, applicant.group));
        }
        let held = self.group_bytes.of(applicant.group);
        if held > 0 && held + u64::from(applicant.weight.charge) > limit {
            return Err(Busy::Group);
        }
        Ok(())
    }

    fn check_node(&self, applicant: &Applicant<'_>, warm: bool) -> Result<(), Busy> {
        let Applicant { connection, group, weight: Weight { charge, .. }, .. } = *applicant;
        let (occupied, window) = (self.occupancy.places(), self.window());
        // A warm group's only request may go further, so that no group is starved by its peers.
        let warm_limit = if self.group_bytes.of(group) == 0 { 7 } else { 6 };
        if warm && occupied * 8 >= window * warm_limit {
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
                && occupied * 16 < self.credits.node_requests * 15
                && self.demand.is_modest(connection)
        };
        if occupied >= window && held >= share && !may_burst() {
            return Err(Busy::HeavyConnection);
        }
        Ok(())
    }

    /// How many of the node's `node_requests` places a request takes.
    fn places(&self, charge: u32) -> u64 {
        (u64::from(charge) * self.credits.node_requests).div_ceil(self.credits.node_bytes)
    }
}
