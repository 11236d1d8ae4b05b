//! The failures that both a node and its caller name.

use quillmark_proto::Refusal;
use tonic::Status;

/// A failure that no retry would cure, with the refusal that the API gives for it.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message)]
pub(crate) struct Final(pub(crate) Refusal);

pub(crate) fn refuted(group: u64) -> Status {
    Status::data_loss(format!("its copy of group {group} fails its proof"))
}
