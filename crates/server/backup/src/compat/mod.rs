//! Code that is needed only for the groups and the backups of earlier releases.

pub(super) mod first_owner;
pub(super) mod unadopted;
