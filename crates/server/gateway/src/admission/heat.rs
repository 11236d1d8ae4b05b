//! How much each group has asked for lately, in a table of fixed size.
//!
//! A group has a few possible cells, and takes over the coldest. Quiet groups thus only push each
//! other out, and none is ever blamed for a neighbour's heat.
//!
//! Old heat is not made to decay. New heat is weighted up instead (forward decay), so counting a
//! request is two additions in one cache line.

use bytes::Bytes;
use quillmark_proto::HotSpot;
use std::time::{Duration, Instant};

const SET_BITS: u32 = 13;
const CELLS_PER_SET: usize = 4;
const VOTES: usize = 1 << 9;
/// The time in which heat falls to 1/e. A steady rate settles at this many seconds' worth.
const MEMORY_SECONDS: f32 = 0.36;
/// The weights are reset this often, long before they could overflow.
const EPOCH: Duration = Duration::from_secs(10);
/// Fewer recent requests than this are no hot spot: one alone looks like a few a second.
const MIN_REPEATS: f32 = 2.0;

#[derive(Clone, Copy, Default)]
struct Cell {
    group: u64,
    bytes: f32,
    requests: f32,
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Set([Cell; CELLS_PER_SET]);

/// The winner so far of a majority vote between the accounts of a few groups, and its lead.
#[derive(Clone, Default)]
struct Vote {
    group: u64,
    account: Vec<u8>,
    lead: u8,
}

impl Vote {
    fn cast(&mut self, group: u64, account: &[u8]) {
        if self.lead == 0 {
            self.group = group;
            account.clone_into(&mut self.account);
        }
        self.lead = self.lead.saturating_add_signed(if self.account == account { 1 } else { -1 });
    }
}

pub(super) struct Heat {
    sets: Box<[Set]>,
    votes: Box<[Vote]>,
    epoch: Instant,
    /// What a request counts for now.
    weight: f32,
}

impl Heat {
    pub(super) fn new(now: Instant) -> Heat {
        Heat {
            sets: vec![Set::default(); 1 << SET_BITS].into(),
            votes: vec![Vote::default(); VOTES].into(),
            epoch: now,
            weight: 1.0,
        }
    }

    /// Reads the group's cells, and does not wait for them.
    pub(super) fn touch(&self, group: u64) {
        std::hint::black_box(self.sets[set_of(group)].0[0].group);
    }

    /// Counts a request, and returns the group's heat before it.
    pub(super) fn add(&mut self, group: u64, account: &[u8], bytes: u32) -> f32 {
        let weight = self.weight;
        let cell = self.cell(group);
        let before = *cell;
        cell.bytes += bytes as f32 * weight;
        cell.requests += weight;
        if before.requests > weight {
            self.votes[set_of(group) % VOTES].cast(group, account);
        }
        before.bytes / weight
    }

    pub(super) fn hottest(&self, count: usize, now: Instant) -> Vec<HotSpot> {
        let weight = self.weight_at(now);
        let cells = self.sets.iter().flat_map(|set| &set.0);
        let mut cells: Vec<_> = cells.filter(|cell| cell.requests > MIN_REPEATS * weight).collect();
        if cells.len() > count {
            cells.select_nth_unstable_by(count, |a, b| b.requests.total_cmp(&a.requests));
            cells.truncate(count);
        }
        cells.sort_unstable_by(|a, b| b.requests.total_cmp(&a.requests));
        let spot = |&Cell { group, requests, .. }| {
            let vote = Some(&self.votes[set_of(group) % VOTES]).filter(|vote| vote.group == group);
            HotSpot {
                group,
                account: vote.map_or_else(Bytes::new, |vote| vote.account.clone().into()),
                requests_per_second: (requests / weight / MEMORY_SECONDS).round() as u64,
                legs_per_second: 0,
            }
        };
        cells.into_iter().map(spot).collect()
    }

    /// After a long silence it is infinite, which makes all earlier heat nothing.
    fn weight_at(&self, now: Instant) -> f32 {
        ((now - self.epoch).as_secs_f32() / MEMORY_SECONDS).exp()
    }

    pub(super) fn advance(&mut self, now: Instant) {
        self.weight = self.weight_at(now);
        if now - self.epoch >= EPOCH {
            // Heat too faint to matter is dropped, since arithmetic on subnormal numbers is slow.
            let rebase =
                |heat: f32| if heat > self.weight * 1e-6 { heat / self.weight } else { 0.0 };
            for cell in self.sets.iter_mut().flat_map(|set| &mut set.0) {
                (cell.bytes, cell.requests) = (rebase(cell.bytes), rebase(cell.requests));
            }
            (self.epoch, self.weight) = (now, 1.0);
        }
    }

    fn cell(&mut self, group: u64) -> &mut Cell {
        let Set(cells) = &mut self.sets[set_of(group)];
        if let Some(own) = cells.iter().position(|cell| cell.group == group) {
            return &mut cells[own];
        }
        let coldest = cells.iter_mut().min_by(|a, b| a.bytes.total_cmp(&b.bytes));
        let cell = coldest.expect("a set has cells");
        *cell = Cell { group, ..Cell::default() };
        cell
    }
}

/// Multiplying by 2^64 over the golden ratio scatters runs and strides of groups.
fn set_of(group: u64) -> usize {
    (group.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SET_BITS)) as usize
}
