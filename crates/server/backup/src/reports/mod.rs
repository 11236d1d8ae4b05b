//! What reads the whole ledger and changes nothing: listing, export, trial balance and audit.

pub(super) mod audit;
pub(super) mod export;
pub(super) mod lines;
pub(super) mod listing;
pub(super) mod trial_balance;
