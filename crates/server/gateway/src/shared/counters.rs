//! The gateway's counters.

use crate::admission::Busy;
use quillmark_proto::{Reply, refusal::Reason};
use quillmark_recorder::Outcome;
use quillmark_telemetry::{Counter, Series, Telemetry};

pub(crate) struct Counters {
    pub(crate) admitted: Counter,
    pub(crate) forwarded: Counter,
    refusals: [Counter; 7],
    /// In the order of [`Busy`].
    limits: [Counter; 4],
    /// In the order of [`Outcome`].
    payments: [Counter; 4],
}

impl Counters {
    pub(crate) fn new(telemetry: &Telemetry) -> Counters {
        let refusals = |reason| {
            let series = Series::labelled("refusals_total", "reason", reason);
            telemetry.counter(series, "Requests answered with a refusal")
        };
        let limits = |reason| {
            let series = Series::labelled("requests_shed_total", "reason", reason);
            telemetry.counter(series, "Requests not admitted, by the limit that they met")
        };
        let payments = |outcome| {
            let series = Series::labelled("payments_total", "outcome", outcome);
            telemetry
                .counter(series, "Answers to admitted payments. One that is resent counts again")
        };
        Counters {
            payments: ["committed", "declined", "refused", "unknown"].map(payments),
            admitted: telemetry.counter("requests_admitted_total", "Requests let in"),
            forwarded: telemetry.counter("requests_forwarded_total", "Calls sent on to a leader"),
            refusals: [
                "busy",
                "expired",
                "not_leader",
                "invalid",
                "denied",
                "outcome_unknown",
                "too_old",
            ]
            .map(refusals),
            limits: ["group_full", "heavy_group", "heavy_connection", "node_full"].map(limits),
        }
    }

    pub(crate) fn refused(&self, reasons: impl IntoIterator<Item = Reason>) {
        let index = |reason| match reason {
            Reason::Busy => 0,
            Reason::Expired => 1,
            Reason::NotLeader => 2,
            Reason::Invalid => 3,
            Reason::Denied => 4,
            Reason::OutcomeUnknown | Reason::Unspecified => 5,
            Reason::TooOld => 6,
        };
        count(&self.refusals, reasons.into_iter().map(index));
    }

    pub(crate) fn paid<'a>(&self, replies: impl Iterator<Item = &'a Reply>) {
        count(&self.payments, replies.map(|reply| Outcome::of(reply) as usize));
    }

    pub(crate) fn shed(&self, limits: impl Iterator<Item = Busy>) {
        count(&self.limits, limits.map(|limit| limit as usize));
    }
}

/// Touches each counter once at most, since threads share them.
fn count<const N: usize>(counters: &[Counter; N], indices: impl Iterator<Item = usize>) {
    let mut counts = [0; N];
    indices.for_each(|index| counts[index] += 1);
    for (counter, count) in counters.iter().zip(counts).filter(|&(_, count)| count > 0) {
        counter.add(count);
    }
}
