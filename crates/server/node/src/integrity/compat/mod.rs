//! Work for replica data that version 0.2 stored, which has no content checksums.

pub(crate) mod adoption;
pub(crate) mod confirmation;
