//! Membership changes, by learners and joint consensus.

pub(super) mod learners;
pub(super) mod reconfigure;
