//! What a request asks of the node.

/// Even the smallest request takes memory and work.
pub(super) const LEAST_CHARGE: usize = 512;
const GET_CHARGE: usize = 1 << 10;
const SCAN_CHARGE: usize = 16 << 10;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Weight {
    /// The credits, in bytes, for it and for the reply it may get.
    pub(crate) charge: u32,
}

impl Weight {
    pub(crate) fn of(bytes: usize, gets: usize, scans: usize) -> Weight {
        let replies = gets * GET_CHARGE + scans * SCAN_CHARGE;
        Weight { charge: (bytes + replies).max(LEAST_CHARGE) as u32 }
    }
}
