//! The one choice that the API leaves to the ledger.
//!
//! Once an outcome may be forgotten, a request with that deadline or an earlier one may be refused.
//! How soon is up to the ledger, so the oracle asks one which it refuses, and nothing else.

use quillmark_ledger::{Batch, Cache, Command, Heading, MemoryData, Stack};
use quillmark_model::{Applied, CopyId, Data, Membership, Position, ReplicaId};

#[derive(Default)]
pub(super) struct Expiry {
    data: MemoryData,
    cache: Cache,
}

impl Expiry {
    /// Whether each request in a group's next batch is refused.
    pub(super) fn refusals(&mut self, batch: &Batch) -> Vec<bool> {
        let stored = &self.data.applied(0).unwrap_or_else(|| Applied {
            replica: ReplicaId(0),
            copy: CopyId::BOOTSTRAP,
            position: Position::BOOTSTRAP,
            membership: Membership::bootstrap(Default::default()),
            summary: Default::default(),
        });
        let entry = Command::Writes(batch.clone()).to_entry(1, Heading { agreed: None, time: 1 });
        let stack = Stack { data: &self.data, group: 0, stored, drafts: &[], is_careful: false };
        let mut refusals = Vec::new();
        let drafted =
            stack.open(&mut self.cache).draft(stored.position.index + 1, &entry, |_, reply| {
                refusals.push(reply.is_ok_and(|it| it.decode().refusal().is_some()));
            });
        let (draft, _) = drafted.expect("the entry is whole");
        self.data.write_packed(0, &draft.applied, draft.changes());
        refusals
    }
}
