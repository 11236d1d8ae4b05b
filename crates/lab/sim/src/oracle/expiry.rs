//! The one choice that the API leaves to the ledger.
//!
//! Once an outcome may be forgotten, a request with that deadline or an earlier one may be refused.
//! How soon is up to the ledger, so the oracle asks one which it refuses, and nothing else.

use bytes::Bytes;
use quillmark_ledger::{Batch, Cache, Ledger, MemoryData};
use quillmark_model::{Applied, CopyId, Data, Membership, Position, ReplicaId};

#[derive(Default)]
pub(super) struct Expiry {
    data: MemoryData,
    summary: Bytes,
    cache: Cache,
}

impl Expiry {
    /// Whether each request in a group's next batch is refused.
    pub(super) fn refusals(&mut self, batch: &Batch) -> Vec<bool> {
        let copy = CopyId::BOOTSTRAP;
        let mut ledger = Ledger::open(&self.data, 0, copy, &self.summary, &mut self.cache);
        let mut refusals = Vec::new();
        ledger.apply(batch, |reply| refusals.push(reply.map_or(true, |it| it.refusal().is_some())));
        let (summary, changes) = ledger.close();
        let applied = Applied {
            replica: ReplicaId(0),
            copy,
            position: Position::BOOTSTRAP,
            membership: Membership::bootstrap(Default::default()),
            summary,
        };
        self.data.write(0, &applied, &changes);
        self.summary = applied.summary;
        refusals
    }
}
