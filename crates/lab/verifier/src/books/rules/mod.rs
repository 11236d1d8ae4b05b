//! Accounts with rules: debits, freezes, captures and expiries that race, their record, and its check.
//!
//! They share the groups and the connections of the other payments, but have a record of their own.

mod check;
mod load;
pub mod record;
#[cfg(test)]
mod tests;
mod wire;
mod work;

pub(super) use check::check;
pub(super) use work::{Work, names};
