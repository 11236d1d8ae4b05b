//! Lends the store the memory that the node's other parts are not using, as a balloon does for virtual machines.
//!
//! Each part's share is the most that it may hold, and hardly any holds that for long. The loan follows the
//! process's resident size, so it is called in when they grow.

use crate::Node;
use quillmark_gateway::resident_bytes;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// A node is near its limit within an eighth of it, or within this. So the smallest always is.
const MIN_MARGIN_BYTES: u64 = 256 << 20;

/// The memory that the process may use, and how much of it the store has borrowed.
#[derive(Debug, Clone)]
pub struct MemoryLimit {
    bytes: u64,
    borrowed: Arc<AtomicU64>,
}

impl MemoryLimit {
    /// Nothing is lent yet.
    pub fn new(bytes: u64) -> MemoryLimit {
        MemoryLimit { bytes, borrowed: Arc::default() }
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

    fn margin(&self) -> u64 {
        MIN_MARGIN_BYTES.max(self.bytes / 8)
    }

    /// The next loan. It holds still in a band beneath the ceiling, since each filter that is given up must be read again.
    fn revise(&self, loan: u64, borrowed: u64, resident: u64) -> u64 {
        let ceiling = self.bytes.saturating_sub(self.margin() / 2);
        let fitting = (borrowed + ceiling).saturating_sub(resident + self.margin() / 8);
        if resident > ceiling { fitting } else { fitting.max(loan.min(borrowed)) }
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
        limit.borrowed.store(borrowed.min(self.loan), Relaxed);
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
    fn loans<const N: usize>(limit: u64, others: [u64; N]) -> [u64; N] {
        let (limit, mut loan) = (MemoryLimit::new(limit * MIB), 0);
        others.map(|others| {
            loan = limit.revise(loan, loan, others * MIB + loan);
            loan / MIB
        })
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
