//! The metadata group, which holds the map: asking it for an edit, and making edits where it is led.

pub(crate) mod absences;
mod backoff;
pub(crate) mod client;
pub(crate) mod job;
pub(crate) mod layout;
mod load_reports;
pub(crate) mod map_freshness;
mod move_progress;
pub(crate) mod pending_requests;
pub(crate) mod placement_driver;
pub(crate) mod read_confirmations;
pub(crate) mod relay_routes;
pub(crate) mod space_reports;
