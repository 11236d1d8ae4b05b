//! The consumers of the feed, and the streams that nodes run for them.

use super::CallId;
use crate::event_queue::Micros;
use quillmark_feed::{Cursor, Stream, Token};
use quillmark_model::{IncarnationId, NodeId};
use quillmark_proto::FollowRequest;
use std::collections::BTreeMap;

pub(crate) struct Consumer {
    /// With which it would reconnect.
    pub(crate) request: FollowRequest,
    pub(crate) watermark: u64,
    pub(crate) stream: Option<Running>,
    /// It takes no batch until then.
    pub(crate) busy_until: Micros,
    /// When its stream is next looked at, if nothing comes first.
    pub(crate) timer: Micros,
    /// Only staged tests tie one to a node.
    pub(crate) only_node: Option<NodeId>,
}

pub(crate) struct Running {
    pub(crate) node: NodeId,
    pub(crate) incarnation: IncarnationId,
    pub(crate) stream: Stream,
    pub(crate) cursor: Cursor,
    pub(crate) calls: BTreeMap<CallId, Token>,
    /// By which the oracle knows it.
    pub(crate) number: usize,
}
