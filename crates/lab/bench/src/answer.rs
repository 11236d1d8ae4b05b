//! How a request ended, whichever system it went to.

use quillmark_proto::{OpResult, Reply, refusal::Reason, reply::Outcome};

#[derive(Debug)]
pub(crate) enum Answer {
    Done {
        results: Vec<OpResult>,
        /// Of the group, in a system that has groups.
        version: Option<u64>,
    },
    Busy,
    /// It had no effect and never will.
    Refused,
    Unknown,
    /// No correct system answers this workload so.
    Unexpected(String),
}

impl From<Reply> for Answer {
    fn from(Reply { outcome, version, .. }: Reply) -> Answer {
        match outcome {
            Some(Outcome::Done(done)) => {
                Answer::Done { results: done.results, version: Some(version) }
            }
            Some(Outcome::Refusal(refusal)) => match refusal.reason() {
                Reason::Busy => Answer::Busy,
                Reason::Expired | Reason::NotLeader => Answer::Refused,
                Reason::OutcomeUnknown => Answer::Unknown,
                _ => Answer::Unexpected(format!("{refusal:?}")),
            },
            // A new entry can only exist already if a posting ran twice, or ran though refused.
            other => Answer::Unexpected(format!("{other:?}")),
        }
    }
}
