//! How much each group has asked for lately, in a table of fixed size.
//!
//! A group has a few possible cells, and takes over the coldest. Quiet groups thus only push each
//! other out, and none is ever blamed for a neighbour's heat.

use bytes::Bytes;
use quillmark_proto::HotSpot;
use std::time::Instant;

const SET_BITS: u32 = 10;
const CELLS_PER_SET: usize = 4;
/// The time in which heat falls to 1/e. A steady rate settles at this many seconds' worth.
const MEMORY_SECONDS: f32 = 0.36;

#[derive(Clone)]
struct Cell {
    group: u64,
    updated: Instant,
    bytes: f32,
    requests: f32,
    /// The winner so far of a majority vote between the group's accounts, and its lead.
    account: Vec<u8>,
    lead: u8,
}

impl Cell {
    fn decay(&self, now: Instant) -> f32 {
        (-(now - self.updated).as_secs_f32() / MEMORY_SECONDS).exp()
    }

    fn cool(&mut self, now: Instant) {
        let decay = self.decay(now);
        self.bytes *= decay;
        self.requests *= decay;
        self.updated = self.updated.max(now);
    }

    fn vote(&mut self, account: &[u8]) {
        if self.lead == 0 {
            account.clone_into(&mut self.account);
        }
        self.lead = self.lead.saturating_add_signed(if self.account == account { 1 } else { -1 });
    }
}

pub(super) struct Heat(Box<[[Cell; CELLS_PER_SET]]>);

impl Heat {
    pub(super) fn new(updated: Instant) -> Heat {
        let cell = Cell { group: 0, updated, bytes: 0.0, requests: 0.0, account: vec![], lead: 0 };
        Heat(vec![std::array::from_fn(|_| cell.clone()); 1 << SET_BITS].into())
    }

    /// Counts a request, and returns the group's heat before it.
    pub(super) fn add(&mut self, group: u64, account: &[u8], bytes: u32, now: Instant) -> f32 {
        let cell = self.cell(group, now);
        cell.cool(now);
        cell.vote(account);
        let before = cell.bytes;
        cell.bytes += bytes as f32;
        cell.requests += 1.0;
        before
    }

    pub(super) fn hottest(&self, count: usize, now: Instant) -> Vec<HotSpot> {
        let rate = |cell: &Cell| (cell.requests * cell.decay(now) / MEMORY_SECONDS).round() as u64;
        // One request alone looks like a few a second for a moment.
        let repeated = self.0.iter().flatten().filter(|cell| cell.requests > 2.0);
        let mut cells: Vec<_> = repeated.map(|cell| (rate(cell), cell)).collect();
        cells.retain(|&(rate, _)| rate > 0);
        cells.sort_unstable_by_key(|&(rate, _)| std::cmp::Reverse(rate));
        let spot = |(requests_per_second, cell): (u64, &Cell)| HotSpot {
            group: cell.group,
            account: Bytes::copy_from_slice(&cell.account),
            requests_per_second,
        };
        cells.into_iter().take(count).map(spot).collect()
    }

    fn cell(&mut self, group: u64, now: Instant) -> &mut Cell {
        // Multiplying by 2^64 over the golden ratio scatters runs and strides of groups.
        let set =
            &mut self.0[(group.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SET_BITS)) as usize];
        if let Some(own) = set.iter().position(|cell| cell.group == group) {
            return &mut set[own];
        }
        set.iter_mut().for_each(|cell| cell.cool(now));
        let coldest = set.iter_mut().min_by(|a, b| a.bytes.total_cmp(&b.bytes));
        let cell = coldest.expect("a set has cells");
        (cell.group, cell.bytes, cell.requests, cell.lead) = (group, 0.0, 0.0, 0);
        cell
    }
}
