//! Probes, metrics and the status page.

pub(crate) mod coalesce;
pub(crate) mod health;
pub(crate) mod latency_history;
pub(crate) mod overview;
pub(crate) mod probe_port;
pub(crate) mod process;
pub(crate) mod slow;
pub(crate) mod surveyor;
pub(crate) mod web;
