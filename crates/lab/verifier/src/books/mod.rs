//! Payments between accounts: a load, its record, and the check of the API's four rules of ledger time.
//!
//! It needs only the nodes' addresses, so `quillmark chaos` runs it beside its own load too.

mod check;
mod cuts;
mod feed;
pub(crate) mod lies;
pub mod record;
mod routes;
pub mod rules;
mod statements;
mod teller;
#[cfg(test)]
mod tests;
mod wire;
mod work;

pub use check::{check, writes_by_group};
pub use cuts::{Extract, printed_time};
pub use teller::Teller;
