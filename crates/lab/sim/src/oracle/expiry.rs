//! The one choice that the API leaves to the ledger.
//!
//! Once an outcome may be forgotten, a request with that deadline or an earlier one may be refused.
//! How soon is up to the ledger, so the oracle asks one which it refuses, and nothing else.

use super::reference::Reference;
use quillmark_ledger::{Batch, Command, EntryHeader};
use quillmark_model::Membership;

pub(super) struct Expiry(Reference);

impl Default for Expiry {
    fn default() -> Expiry {
        Expiry(Reference::new(0, Membership::bootstrap(Default::default()), None))
    }
}

impl Expiry {
    /// Whether each request in a group's next batch is refused.
    pub(super) fn refusals(&mut self, batch: &Batch) -> Vec<bool> {
        let mut refusals = Vec::new();
        let entry = Command::Writes(batch.clone()).to_entry(
            1,
            EntryHeader {
                agreed: None,
                is_short: false,
                is_second: false,
                is_third: false,
                time: 1,
            },
        );
        self.0
            .run(&entry, |_, reply| refusals.push(reply.is_some_and(|it| it.refusal().is_some())));
        refusals
    }
}
