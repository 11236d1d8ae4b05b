//! Which connections may stay on a crowded port.
//!
//! A connection asks for a slot with its calls, since on a plain port only the calls tell an
//! application from an operator. Until it has a slot it waits in the handshake queue, whose oldest
//! connection a full port closes. Its calls are answered meanwhile, except for requests to the
//! ledger, which are refused as busy.

use crate::{
    Options,
    connection::{EXECUTE_PATH, PIPELINE_PATH, caller::Caller},
    peers::{FORWARDED_HEADER, TIME_LEFT_HEADER},
    shared::pool::{Pool, Reservation},
};
use axum::extract::Request;
use parking_lot::Mutex;
use std::{mem, sync::Arc};
use tokio_util::sync::CancellationToken;

/// One in so many connections never has a slot, so that a newcomer can always be heard.
const CONNECTIONS_PER_NEWCOMER: usize = 16;
/// What applications call as a matter of course.
const APPLICATIONS_CALLS: [&str; 4] = [
    "/quillmark.v1.Ledger/",
    "/quillmark.v1.Accounts/",
    "/quillmark.v1.Cluster/GetMap",
    "/quillmark.v1.Cluster/GetStatus",
];

/// One port's slots.
pub(super) struct Slots {
    common: Arc<Pool>,
    /// For operators and other nodes.
    kept: Arc<Pool>,
}

/// The slot that one connection has, or waits for.
pub(super) struct Slot<'a> {
    slots: &'a Slots,
    caller: &'a Caller,
    held: Mutex<Held>,
    evicted: CancellationToken,
    /// Cancelled once it may leave the handshake queue.
    pub(super) taken: CancellationToken,
    /// Cancelled once it has no reason to stay.
    pub(super) refused: CancellationToken,
}

#[derive(Default)]
struct Held {
    common: Option<Reservation>,
    kept: Option<Reservation>,
    has_had_pipeline: bool,
}

/// What the listener attaches to each call.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pass {
    /// The connection's first pipeline, whose memory comes with the slot. Otherwise the idle
    /// pipelines of a full port would take all that calls may have.
    Included,
    Ordinary,
    Refused,
}

impl Slots {
    pub(super) fn new(options: &Options) -> Slots {
        let kept = options.kept_connections.min(options.connections / 8);
        let common = options.connections - kept - options.connections / CONNECTIONS_PER_NEWCOMER;
        Slots { common: Pool::new(common as u64), kept: Pool::new(kept as u64) }
    }

    pub(super) fn of<'a>(&'a self, caller: &'a Caller, evicted: CancellationToken) -> Slot<'a> {
        let (held, taken, refused) = Default::default();
        Slot { slots: self, caller, held, evicted, taken, refused }
    }
}

impl Slot<'_> {
    pub(super) fn admit(&self, call: &Request) -> Pass {
        let (mut held, path) = (self.held.lock(), call.uri().path());
        if held.common.is_none() {
            if self.take(&mut held, call) {
                self.taken.cancel();
            } else if [EXECUTE_PATH, PIPELINE_PATH].contains(&path) {
                held.kept.is_none().then(|| self.refused.cancel());
                return Pass::Refused;
            }
        }
        match path == PIPELINE_PATH && !mem::replace(&mut held.has_had_pipeline, true) {
            true => Pass::Included,
            false => Pass::Ordinary,
        }
    }

    /// Returns whether it then has a slot from which `call` may be made.
    fn take(&self, held: &mut Held, call: &Request) -> bool {
        let from = |pool: &Arc<Pool>| {
            Some(pool.reserve(self.caller.owner(), &self.evicted)).filter(|it| it.try_grow(1))
        };
        if self.is_privileged(call) {
            held.kept = held.kept.take().or_else(|| from(&self.slots.kept));
            if held.kept.is_some() {
                return true;
            }
        }
        held.common = from(&self.slots.common);
        held.kept.take_if(|_| held.common.is_some());
        held.common.is_some()
    }

    fn is_privileged(&self, call: &Request) -> bool {
        match self.caller.holder {
            Some(_) => self.caller.is_admin(),
            None => {
                [FORWARDED_HEADER, TIME_LEFT_HEADER]
                    .iter()
                    .any(|it| call.headers().contains_key(*it))
                    || !APPLICATIONS_CALLS.iter().any(|it| call.uri().path().starts_with(it))
            }
        }
    }
}
