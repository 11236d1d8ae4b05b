//! Which connections may stay on a crowded port.
//!
//! A connection asks for a place with its calls, since on a plain port only those tell an application
//! from an operator. Until it has one it waits in the lobby, from which a full port turns the oldest
//! out. It is answered there too, but for requests to the ledger, which are refused as busy.

use crate::{
    Options,
    connection::{EXECUTE_PATH, PIPELINE_PATH, caller::Caller},
    peers::{FORWARDED_HEADER, TIME_LEFT_HEADER},
    shared::pool::{Lease, Pool},
};
use axum::extract::Request;
use parking_lot::Mutex;
use std::{mem, sync::Arc};
use tokio_util::sync::CancellationToken;

/// One in so many connections never has a place, so that a newcomer can always be heard.
const CONNECTIONS_PER_NEWCOMER: usize = 16;
/// What applications call as a matter of course.
const APPLICATIONS_CALLS: [&str; 4] = [
    "/quillmark.v1.Ledger/",
    "/quillmark.v1.Accounts/",
    "/quillmark.v1.Cluster/GetMap",
    "/quillmark.v1.Cluster/GetStatus",
];

/// One port's places.
pub(super) struct Places {
    common: Arc<Pool>,
    /// For operators and other nodes.
    kept: Arc<Pool>,
}

/// One connection's standing.
pub(super) struct Place<'a> {
    places: &'a Places,
    caller: &'a Caller,
    held: Mutex<Held>,
    evicted: CancellationToken,
    /// Cancelled once it may leave the lobby.
    pub(super) taken: CancellationToken,
    /// Cancelled once it has no reason to stay.
    pub(super) refused: CancellationToken,
}

#[derive(Default)]
struct Held {
    common: Option<Lease>,
    kept: Option<Lease>,
    has_had_pipeline: bool,
}

/// What the listener attaches to each call.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pass {
    /// The connection's first pipeline, whose memory comes with the place. Otherwise the idle
    /// pipelines of a full port would take all that calls may have.
    Included,
    Ordinary,
    Refused,
}

impl Places {
    pub(super) fn new(options: &Options) -> Places {
        let kept = options.kept_connections.min(options.connections / 8);
        let common = options.connections - kept - options.connections / CONNECTIONS_PER_NEWCOMER;
        Places { common: Pool::new(common as u64), kept: Pool::new(kept as u64) }
    }

    pub(super) fn of<'a>(&'a self, caller: &'a Caller, evicted: CancellationToken) -> Place<'a> {
        let (held, taken, refused) = Default::default();
        Place { places: self, caller, held, evicted, taken, refused }
    }
}

impl Place<'_> {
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

    /// Returns whether it then has a place from which `call` may be made.
    fn take(&self, held: &mut Held, call: &Request) -> bool {
        let from = |pool: &Arc<Pool>| {
            Some(pool.lease(self.caller.owner(), &self.evicted)).filter(|it| it.try_grow(1))
        };
        if self.is_privileged(call) {
            held.kept = held.kept.take().or_else(|| from(&self.places.kept));
            if held.kept.is_some() {
                return true;
            }
        }
        held.common = from(&self.places.common);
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
