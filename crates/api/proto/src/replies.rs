//! Shorthand for building replies.

use crate::{
    Done, LegResult, OpResult, Refusal, Reply, limits::RESULT_BYTES, refusal::Reason,
    reply::Outcome,
};
use prost::Message;

impl crate::KeyChange {
    /// What the write added to the key, in one add or several, if that was all that it did to it.
    pub fn added(&self) -> Option<i64> {
        self.delta.or(self.delta_sum)
    }
}

impl crate::Aborted {
    /// Whether the account's currency or state is the reason, or that it has no rules. Its balance has no part in those.
    pub fn is_by_rule(&self) -> bool {
        use crate::aborted::Reason::*;
        matches!(self.reason(), NoRules | WrongCurrency | NoDebits | Frozen | Closed)
    }

    /// How many operations of its leg have read their keys. Such a rule declines one before that.
    pub fn ops_that_read(&self) -> usize {
        self.op as usize + usize::from(!self.is_by_rule())
    }
}

impl Reply {
    /// For a request of one operation, which has no version.
    pub fn done(result: OpResult, time: u64) -> Reply {
        let outcome = Some(Outcome::Done(Done { results: vec![result] }));
        Reply { outcome, time, ..Reply::default() }
    }
}

impl LegResult {
    /// Has the last scans stop sooner, after one entry or more, until all fit in one reply.
    pub fn fit(legs: &mut [LegResult]) -> Result<(), Refusal> {
        let mut bytes: usize = legs.iter().map(Message::encoded_len).sum();
        for result in legs.iter_mut().flat_map(|leg| &mut leg.results).rev() {
            while bytes > RESULT_BYTES && result.entries.len() > 1 {
                bytes -= result.entries.pop().map_or(0, |entry| entry.encoded_len());
                result.more = true;
            }
        }
        match bytes {
            ..=RESULT_BYTES => Ok(()),
            _ => Err(Refusal::new(Reason::Invalid, "the results would exceed 1 MiB")),
        }
    }
}
