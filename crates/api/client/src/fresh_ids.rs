//! Getting a write's fresh id before any copy of it is sent.
//!
//! Behind a proxy, a write may not take the one that it is offered, since a hidden copy may have run.
//! So after such an offer, a request that cannot write goes ahead of each write, and is offered one in its place.

use crate::wire;
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Op, Refusal, Request, limits::ID_BYTES};
use std::time::Duration;
use tokio::time::Instant;

const KEY: &str = "quillmark/fresh-id";
/// Only some groups may offer ids, so one that does not proves little until this long after the last offer.
const LULL: Duration = Duration::from_secs(60);

/// When an indirect refusal last offered an id, unless that is over.
#[derive(Default)]
pub(crate) struct Offers(Option<Instant>);

impl Offers {
    pub(crate) fn are_expected(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn note(&mut self, refusal: &Refusal, now: Instant) {
        if refusal.indirect && !refusal.fresh_id.is_empty() {
            self.0 = Some(now);
        }
    }

    /// A request for an id has been offered none.
    pub(crate) fn note_none(&mut self, now: Instant) {
        self.0.take_if(|last| now - *last > LULL);
    }
}

/// It has the group and deadline of `write`, and counts as a write, but always aborts.
pub(crate) fn request_for_id(write: Bytes) -> Bytes {
    wire::encode_untagged(Request {
        ops: vec![Op::expect_missing(KEY), Op::expect(KEY, "0"), Op::delete(KEY)],
        request_id: rand::random::<[u8; ID_BYTES]>().to_vec().into(),
        ..Request::decode(write).expect("it was encoded here")
    })
}
