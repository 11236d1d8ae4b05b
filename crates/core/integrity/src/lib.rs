//! Whoever takes a copy proves it, and gives up its own only then.
//!
//! Two copies have agreed on all that is stored, so one that adds up to its sums is right, wherever it
//! came from. A receiver keeps a [`Tally`] of a snapshot, and takes it only if it [adds up](Tally::is_fit).
//! A mistaken decision to replace a copy therefore costs a transfer, and never data.
//!
//! The rest are decisions over [`CopyReport`]s, in which nodes [`describe`] their copies:
//!
//! | Module | Decides |
//! |---|---|
//! | [`care`] | When a damaged copy stops, and when it resumes |
//! | [`spare`] | When a copy may be deleted before another has taken its place |
//! | [`adoption`] | Which sums a group gets that was stored before there were any |
//! | [`confirmation`] | Whether a copy of such a group may be sent before that |
//! | [`mend`] | What is left when no copy is sound |
//!
//! A proof reads a whole copy. So a rule is first given reports without any, and names those that it
//! needs: see [`Unproved`].

pub mod adoption;
pub mod care;
pub mod confirmation;
mod debris;
pub mod mend;
mod report;
pub mod spare;
mod tally;

pub use debris::Debris;
pub use quillmark_proto::{
    CopyReport,
    copy_report::{Finding, Standing},
};
pub use report::{Ruling, Unproved, adoption_in, describe, encode_adoption, has_failed};
pub use tally::Tally;
