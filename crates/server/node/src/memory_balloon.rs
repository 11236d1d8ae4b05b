//! Lends the store the memory that the node's other parts are not using, as a balloon does for virtual machines.
//!
//! Each part's share is the most that it may hold, and hardly any holds that for long. The loan follows the
//! process's resident size, so it is called in when they grow.
//!
//! Memory is given back in the order of what its loss costs. Freed pages go first, then cached blocks, and
//! filters last, since without those every posting reads the disk.

use crate::Node;
use quillmark_gateway::resident_bytes;
use quillmark_store::Borrowed;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// A node is near its limit within an eighth of it, or within this. So the smallest always is.
const MIN_MARGIN_BYTES: u64 = 256 << 20;

/// The memory that the process may use, and how much of it can be given back.
#[derive(Debug, Clone)]
pub struct MemoryLimit {
    bytes: u64,
    borrowed: Arc<AtomicU64>,
    freed: Arc<AtomicU64>,
}

impl MemoryLimit {
    /// Nothing is lent yet.
    pub fn new(bytes: u64) -> MemoryLimit {
        MemoryLimit { bytes, borrowed: Arc::default(), freed: Arc::default() }
    }

    /// The limit itself.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The resident size from which the node is near its limit. A loan may take half of the margin, since it can be called in.
    pub fn near(&self) -> u64 {
        let borrowed = self.borrowed.load(Relaxed).min(self.margin() / 2);
        (self.bytes + borrowed).saturating_sub(self.margin())
    }

    /// The resident size from which the node gives back all that it can, whatever that costs.
    pub fn critical(&self) -> u64 {
        self.bytes.saturating_sub(self.margin() / 4)
    }

    /// Takes in how much of the resident size is freed pages, which the allocator keeps for reuse.
    pub fn note_freed(&self, bytes: u64) {
        self.freed.store(bytes, Relaxed);
    }

    fn margin(&self) -> u64 {
        MIN_MARGIN_BYTES.max(self.bytes / 8)
    }

    /// The next loan. It holds still in a band beneath each ceiling, since what is given up must be read again.
    fn revise(&self, loan: u64, borrowed: Borrowed, resident: u64) -> u64 {
        let used = resident.saturating_sub(self.freed.load(Relaxed).min(self.margin() / 2));
        let under = |ceiling: u64| {
            let fitting = (borrowed.held + ceiling).saturating_sub(used + self.margin() / 8);
            if used > ceiling { fitting } else { fitting.max(loan.min(borrowed.held)) }
        };
        let for_filters = under(self.critical()).min(borrowed.wanted_by_filters);
        under(self.bytes.saturating_sub(self.margin() / 2)).max(for_filters)
    }
}

#[derive(Default)]
pub(crate) struct Balloon {
    loan: u64,
}

impl Balloon {
    /// Call it at least ten times a second.
    pub(crate) fn review(&mut self, node: &Node) {
        let (limit, tables) = (&node.settings.memory, node.state.tables());
        let Some(borrowed) = tables.borrowed_memory() else { return };
        limit.borrowed.store(borrowed.held.min(self.loan), Relaxed);
        // A size that the system will not tell reads as 0.
        let resident = Some(resident_bytes()).filter(|&it| it > 0).unwrap_or(u64::MAX / 2);
        self.loan = limit.revise(self.loan, borrowed, resident);
        tables.lend_memory(self.loan);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The loan after each size of the other parts, in MiB, to a store that takes all that it can.
    /// Its filters need so much of that.
    fn loans_for<const N: usize>(limit: &MemoryLimit, filters: u64, others: [u64; N]) -> [u64; N] {
        let mut loan = 0;
        others.map(|others| {
            let borrowed = Borrowed { held: loan, wanted_by_filters: filters * MIB };
            loan = limit.revise(loan, borrowed, others * MIB + loan);
            loan / MIB
        })
    }

    fn loans<const N: usize>(limit: u64, others: [u64; N]) -> [u64; N] {
        loans_for(&MemoryLimit::new(limit * MIB), 0, others)
    }

    #[test]
    fn filters_keep_their_loan_until_the_size_is_critical() {
        let limit = MemoryLimit::new(768 * MIB);
        assert_eq!(loans_for(&limit, 100, [400, 560, 600, 640, 560]), [208, 100, 100, 32, 100]);
    }

    #[test]
    fn freed_pages_call_in_no_loan() {
        let limit = MemoryLimit::new(768 * MIB);
        limit.note_freed(100 * MIB);
        assert_eq!(loans_for(&limit, 0, [500, 500]), [208, 208]);
    }

    #[test]
    fn a_loan_takes_what_is_unused_and_is_called_in_as_the_rest_grows() {
        assert_eq!(loans(768, [400, 500, 700, 400]), [208, 108, 0, 208]);
        assert_eq!(loans(256, [150]), [0]);
    }

    #[test]
    fn small_swings_of_the_rest_take_no_filter_away() {
        assert_eq!(loans(768, [400, 430, 400, 430]), [208; 4]);
    }

    #[test]
    fn a_loan_alone_does_not_bring_a_node_near_its_limit() {
        let limit = MemoryLimit::new(768 * MIB);
        assert_eq!(limit.near(), 512 * MIB);
        limit.borrowed.store(208 * MIB, Relaxed);
        assert_eq!(limit.near(), 640 * MIB);
    }
}
