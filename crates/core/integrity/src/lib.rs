//! End-to-end checksums of replica data, and the rules for repairing it.
//!
//! A *copy* is one replica's data. It carries running checksums of its contents, and two replicas
//! have agreed on all that is stored. So a copy that matches its checksums is right, wherever it
//! came from. The receiver of a snapshot feeds a [`ChecksumBuilder`], and gives up its own copy
//! only if the new one [matches](ChecksumBuilder::is_fit). A mistaken decision to replace a copy
//! therefore costs a transfer, and never data.
//!
//! The rest are decisions over [`CopyReport`]s, in which nodes [`describe`] their copies:
//!
//! | Module | Decides |
//! |---|---|
//! | [`repair_policy`] | When a damaged copy stops, and when it resumes |
//! | [`spare`] | When a copy may be deleted before another has taken its place |
//! | [`compat::adoption`] | Which sums a group gets that was stored before there were any |
//! | [`compat::confirmation`] | Whether a copy of such a group may be sent before that |
//! | [`mend`] | What is left when no copy is sound |
//!
//! A verification reads a whole copy. So a rule is first given reports without any, and names those
//! that it needs: see [`Unverified`].

mod checksum_builder;
pub mod compat;
pub mod mend;
pub mod repair_policy;
mod report;
pub mod spare;
mod undecodable;

pub use checksum_builder::ChecksumBuilder;
pub use quillmark_proto::{
    CopyReport,
    copy_report::{Finding, Standing},
};
pub use report::{Ruling, Unverified, adoption_in, describe, encode_adoption, has_failed};
pub use undecodable::UndecodableRecords;
