//! What nodes ask of a group's history.

use super::{Expiry, TimeRange};
use crate::encoding::Writer;
use crate::{Promotion, Step};
use bytes::Bytes;
use quillmark_proto::{OpResult, Reply, Request, reply::Outcome};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Enough for a vote, or for the terms of a standing prepare.
const USUAL_RESULT_BYTES: usize = 64;

/// It travels as a [`Step`], but needs no transaction coordinator, since no intent holds it up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryRpc {
    /// A write. Its result is the next step, if any.
    Expire(Expiry),
    /// A read. Its result is an [`Excerpt`](super::Excerpt).
    Read(TimeRange),
    /// A write that only raises the group's time.
    Pass,
    /// A write that changes only where some keys are stored. Its result is `()`.
    Promote(Promotion),
}

impl HistoryRpc {
    /// A request without a deadline, for any group.
    pub fn into_request(self) -> Request {
        Step::HistoryRpc(self).to_request(Bytes::new())
    }

    /// The result in a reply, unless that is a refusal.
    pub fn result_in<T: DeserializeOwned>(reply: &Reply) -> Option<T> {
        let Some(Outcome::Done(done)) = &reply.outcome else { return None };
        postcard::from_bytes(done.results.first()?.value.as_ref()?).ok()
    }

    /// The reverse.
    pub(crate) fn reply(result: &impl Serialize, time: u64) -> Reply {
        let mut value = Vec::with_capacity(USUAL_RESULT_BYTES);
        value.value(result);
        Reply::done(OpResult { value: Some(value.into()), ..OpResult::default() }, time)
    }
}

impl Step {
    /// Whether it is a [`HistoryRpc::Expire`].
    pub fn is_expiry(&self) -> bool {
        matches!(self, Step::HistoryRpc(HistoryRpc::Expire(_)))
    }
}
