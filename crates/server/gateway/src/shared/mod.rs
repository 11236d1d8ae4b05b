//! What all connections share: the credits, the counters, and the budgets of memory.

mod counters;
pub(crate) mod eviction;
pub(crate) mod pool;
pub(crate) mod reserved_part;
pub(crate) mod unsent;

use crate::{
    Options, access::Access, admission::Admission, connection::backlog::Waiting,
    connection::caller::Caller,
};
use counters::Counters;
use parking_lot::Mutex;
use pool::Pool;
use quillmark_proto::{RELAY_HEADER, Refusal, refusal::Reason};
use quillmark_telemetry::Telemetry;
use std::{sync::Arc, time::Instant};
use tonic::Status;
use unsent::Unsent;

/// Room for two of the largest batches, so that flow control never paces a healthy stream.
const MAX_STREAM_WINDOW: u64 = 2 << 20;
const MIN_STREAM_WINDOW: u64 = 128 << 10;
/// The memory for calls is to hold so many full windows.
const WINDOWS: u64 = 128;
const MEMORY_RETRY_MICROS: u32 = 100_000;

pub(crate) struct Shared {
    pub(crate) admission: Arc<Mutex<Admission>>,
    pub(crate) telemetry: Arc<Telemetry>,
    pub(crate) counters: Counters,
    pub(crate) unsent: Unsent,
    /// Bytes, with a reservation for each connection.
    pub(crate) calls: Arc<Pool>,
    /// The `Execute` calls in the backlogs of all connections.
    pub(crate) waiting: Waiting,
    /// How much a client may send on a stream before the node reads it.
    pub(crate) stream_window: usize,
}

impl Shared {
    pub(crate) fn new(options: &Options, telemetry: Arc<Telemetry>) -> Arc<Shared> {
        let admission = Arc::new(Mutex::new(Admission::new(options.credits, Instant::now())));
        let gauge = |name, help, read: fn(&Admission) -> u64| {
            let admission = admission.clone();
            telemetry.gauge_with(name, help, move || read(&admission.lock()));
        };
        gauge(
            "admitted_bytes",
            "Bytes of admitted requests that are not yet answered",
            Admission::bytes,
        );
        gauge(
            "admission_window",
            "Requests in flight at which shedding is full",
            Admission::window,
        );
        let calls = Pool::with_reserve(options.call_bytes, options.call_bytes / 2);
        let pool = calls.clone();
        telemetry.gauge_with("open_call_bytes", "Memory held by open calls", move || pool.held());
        let window = (options.call_bytes / WINDOWS).clamp(MIN_STREAM_WINDOW, MAX_STREAM_WINDOW);
        Arc::new(Shared {
            calls,
            waiting: Waiting::default(),
            stream_window: window as usize,
            admission,
            counters: Counters::new(&telemetry),
            unsent: Unsent::new(options.unsent_bytes, &telemetry),
            telemetry,
        })
    }

    /// Counts a refusal that ends a call, and turns it into the call's status.
    pub(crate) fn refuse(&self, refusal: Refusal) -> Status {
        self.counters.refused([refusal.reason()]);
        refusal.into()
    }

    pub(crate) fn out_of_memory(&self) -> Status {
        let message = "this caller's open calls hold as much memory as they may".into();
        self.refuse(Refusal { message, ..Refusal::busy(MEMORY_RETRY_MICROS) })
    }

    /// Other nodes have slots here, so the caller may still go through one of them.
    pub(crate) fn no_place(&self) -> Status {
        let mut status =
            self.refuse(Refusal::new(Reason::Busy, "this node has as many clients as it may"));
        status.metadata_mut().insert(RELAY_HEADER, 1.into());
        status
    }

    /// Refuses a `command` whose caller lacks the role that is `needed`, and tells the audit log.
    pub(crate) fn deny(
        &self,
        caller: &Caller,
        needed: Access,
        command: impl std::fmt::Debug,
    ) -> Status {
        caller.audit(command, false);
        let why = match needed {
            Access::Node => "only nodes may send this",
            Access::Client => crate::tenancy::NOT_FOR_TENANTS,
            _ => "this needs the admin role",
        };
        self.refuse(Refusal::new(Reason::Denied, why))
    }
}
