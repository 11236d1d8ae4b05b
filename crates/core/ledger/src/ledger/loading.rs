//! Runs a write of a restore.

use super::Ledger;
use crate::{Load, history::Unloaded, keys::Account, promotion::promote, reply};
use quillmark_proto::{Aborted, OpResult, Refusal, Reply, aborted, refusal, reply::Outcome};

impl Ledger<'_> {
    /// All or nothing. Its reply is left in [`Ledger::encoded`].
    pub(super) fn load(&mut self, account: Account<'_>, load: &[u8]) {
        let start = self.savepoint();
        let load = Load::decode(load)
            .filter(|it| self.header.is_second || !it.is_piece())
            .ok_or(Unloaded::Malformed);
        let loaded = load.and_then(|load| match self.summary.tally.has_intents() {
            true => Err(Unloaded::Mismatch),
            false => {
                load.run(account, &mut self.history().1)?;
                let keys = load.records.iter().filter(|it| !it.0.is_empty());
                for (key, _) in keys.filter(|_| self.header.is_third) {
                    promote(account, key, &mut self.summary.numbers, &mut self.overlay);
                }
                Ok(load.time)
            }
        });
        if loaded.is_err() {
            self.roll_back(start);
        }
        let outcome = match loaded {
            Ok(time) => {
                self.summary.time = self.next_time().max(time + 1);
                self.summary.version += 1;
                Reply::done(OpResult::default(), 0).outcome
            }
            Err(Unloaded::Mismatch) => {
                let reason = aborted::Reason::Mismatch.into();
                Some(Outcome::Aborted(Aborted { reason, ..Aborted::default() }))
            }
            Err(Unloaded::Malformed) => {
                let refusal = Refusal::new(refusal::Reason::Invalid, "a load is malformed");
                return reply::replace(&mut self.encoded, refusal);
            }
        };
        let (version, time) = (self.summary.version, self.summary.time);
        reply::replace(&mut self.encoded, Reply { tag: 0, outcome, version, time });
    }
}
