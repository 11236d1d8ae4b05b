//! The metadata group, which holds the map: asking it for an edit, and making edits where it is led.

pub(crate) mod absences;
mod arrivals;
pub(crate) mod client;
pub(crate) mod currency;
pub(crate) mod detours;
mod heats;
pub(crate) mod job;
pub(crate) mod layout;
pub(crate) mod pending_requests;
pub(crate) mod placement_driver;
pub(crate) mod spaces;
pub(crate) mod vouchers;
