//! Rules for replica data that version 0.2 stored, which has no content checksums.

pub mod adoption;
pub mod confirmation;
