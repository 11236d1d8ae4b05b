//! Code that is needed only for copies that earlier releases stored.

pub(super) mod lapsed_repair;
pub(crate) mod legacy;
