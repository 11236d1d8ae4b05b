//! What all connections share: the credits, the counters, and the budget for unsent replies.

mod tally;
pub(crate) mod unsent;

use crate::admission::{Admission, Credits};
use parking_lot::Mutex;
use quillmark_proto::Refusal;
use quillmark_telemetry::Telemetry;
use std::{sync::Arc, time::Instant};
use tally::Tally;
use tonic::Status;
use unsent::Unsent;

pub(crate) struct Shared {
    pub(crate) admission: Arc<Mutex<Admission>>,
    pub(crate) telemetry: Arc<Telemetry>,
    pub(crate) tally: Tally,
    pub(crate) unsent: Unsent,
}

impl Shared {
    pub(crate) fn new(credits: Credits, telemetry: Arc<Telemetry>) -> Arc<Shared> {
        let admission = Arc::new(Mutex::new(Admission::new(credits, Instant::now())));
        let gauge = |name, help, read: fn(&Admission) -> u64| {
            let admission = admission.clone();
            telemetry.gauge_with(name, help, move || read(&admission.lock()));
        };
        gauge("admitted_bytes", "Credits held by unanswered requests", Admission::bytes);
        gauge(
            "admission_window",
            "Requests in flight at which shedding is full",
            Admission::window,
        );
        Arc::new(Shared {
            admission,
            tally: Tally::new(&telemetry),
            unsent: Unsent::new(&telemetry),
            telemetry,
        })
    }

    /// Counts a refusal that ends a call, and turns it into the call's status.
    pub(crate) fn refuse(&self, refusal: Refusal) -> Status {
        self.tally.refused([refusal.reason()]);
        refusal.into()
    }
}
