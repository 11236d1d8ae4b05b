//! Tells a surge's payments from the others, so that a full node refuses the surge first.
//!
//! Heat cannot tell, since every payment may have a leg in the same fee account. What payments hold in the node can:
//! a surge is sent faster than it is served, and so builds a queue. As in FQ-CoDel, the flows that build none go first.
//! There are two levels of flows. The first is the set of a payment's payees, and the second is its connection.

use rustc_hash::FxHashMap;

/// Payees that hold fewer places than this have no queue.
const LEAST_QUEUE: u64 = 32;

/// The payments of one connection to one set of payees.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Flow {
    /// A hash of them.
    pub(super) payees: u32,
    pub(super) connection: u64,
}

/// Only flows with something in the node take room.
#[derive(Default)]
pub(super) struct PaymentFlows {
    /// Over the sets of payees.
    all: Sums,
    /// Over each one's connections.
    by_payees: FxHashMap<u32, Sums>,
    by_flow: FxHashMap<Flow, u64>,
    surge_places: u64,
}

/// The places that some flows hold. The squares divided by the total are the size of the flow that an average place belongs to.
#[derive(Default, Clone, Copy)]
struct Sums {
    total: u64,
    squares: u64,
}

impl Sums {
    fn replace(&mut self, old: u64, new: u64) {
        self.total = self.total + new - old;
        self.squares = self.squares + new * new - old * old;
    }
}

impl PaymentFlows {
    /// Whether the flow's payees are among those that hold most, and its connection is among their heaviest.
    pub(super) fn is_surging(&self, flow: Flow) -> bool {
        let payees = self.by_payees.get(&flow.payees).copied().unwrap_or_default();
        let held = || self.by_flow.get(&flow).copied().unwrap_or(0);
        payees.total >= LEAST_QUEUE
            && 4 * payees.total * self.all.total >= 3 * self.all.squares
            && 2 * (held() + 1) * payees.total >= payees.squares
    }

    /// The places of the payments that were let in as part of a surge.
    pub(super) fn surge_places(&self) -> u64 {
        self.surge_places
    }

    pub(super) fn add(&mut self, flow: Flow, places: u64, is_surging: bool) {
        self.surge_places += if is_surging { places } else { 0 };
        self.change(flow, |held| held + places);
    }

    pub(super) fn remove(&mut self, flow: Flow, places: u64, was_surging: bool) {
        self.surge_places -= if was_surging { places } else { 0 };
        self.change(flow, |held| held - places);
    }

    fn change(&mut self, flow: Flow, change: impl Fn(u64) -> u64) {
        let held = self.by_flow.entry(flow).or_default();
        let payees = self.by_payees.entry(flow.payees).or_default();
        self.all.replace(payees.total, change(payees.total));
        payees.replace(*held, change(*held));
        *held = change(*held);
        if payees.total == 0 {
            self.by_payees.remove(&flow.payees);
        }
        if *held == 0 {
            self.by_flow.remove(&flow);
        }
    }
}
