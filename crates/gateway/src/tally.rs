//! What the gateway keeps count of.

use crate::admission::Busy;
use quillmark_proto::refusal::Reason;
use quillmark_telemetry::{Counter, Telemetry};

pub(crate) struct Tally {
    pub(crate) admitted: Counter,
    pub(crate) forwarded: Counter,
    /// By the reason's number, from 1.
    refusals: [Counter; 6],
    /// In the order of [`Busy`].
    limits: [Counter; 5],
}

impl Tally {
    pub(crate) fn new(telemetry: &Telemetry) -> Tally {
        let refusals = |reason| {
            let help = format!("Requests answered with the refusal {reason}");
            telemetry.counter(&format!("refusals_{reason}_total"), &help)
        };
        let limits = |(limit, when)| {
            let help = format!("Requests not admitted because {when}");
            telemetry.counter(&format!("shed_{limit}_total"), &help)
        };
        Tally {
            admitted: telemetry.counter("requests_admitted_total", "Requests let in"),
            forwarded: telemetry.counter("requests_forwarded_total", "Calls sent on to a leader"),
            refusals: ["busy", "expired", "not_leader", "invalid", "denied", "outcome_unknown"]
                .map(refusals),
            limits: [
                ("group_full", "their group held all its credits"),
                ("heavy_group", "the node was nearly full and their group was busy"),
                ("heavy_connection", "the node was nearly full and their connection was busy"),
                ("node_full", "the node was full"),
                ("disk_behind", "they were large writes and compaction was far behind"),
            ]
            .map(limits),
        }
    }

    pub(crate) fn refused(&self, reason: Reason) {
        let reason = if reason == Reason::Unspecified { Reason::OutcomeUnknown } else { reason };
        self.refusals[reason as usize - 1].add(1);
    }

    pub(crate) fn shed(&self, limit: Busy) {
        self.limits[limit as usize].add(1);
    }
}
