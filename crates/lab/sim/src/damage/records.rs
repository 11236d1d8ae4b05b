//! Damage to what a copy holds, as bad memory would do it: beneath the ledger, and with no error.
//!
//! The same damage on two copies is the stated limit of the guarantees. So a key that may be dropped,
//! put back or garbled belongs to one node for good. On any other it can only get a new, unique value.

use crate::{oracle::ACCOUNT, simulation::Simulation, world::Contents};
use bytes::Bytes;
use quillmark_ledger::{Flaw, entry_key};
use quillmark_model::{Applied, Change, Data, GroupId, NodeId, section::OUTCOMES};

impl Simulation {
    /// Makes a stored record wrong, or with `flaw` has the store be wrong about it.
    pub(crate) fn damage_record(&mut self, node: NodeId, group: GroupId, flaw: Option<Flaw>) {
        let data = &self.process(node).data;
        let applied = data.applied(group).expect("only a copy is damaged");
        let contents = data.contents(group, applied.copy);
        let change = self.draw_change(node, group, &contents);
        self.impose(node, group, flaw, change);
    }

    pub(crate) fn impose(
        &mut self,
        node: NodeId,
        group: GroupId,
        flaw: Option<Flaw>,
        change: Change,
    ) {
        let (key, value) =
            (change.0.escape_ascii(), change.1.as_ref().map(|it| it.slice(..it.len().min(24))));
        trace!(self, "  node {node} has {value:?} for {key} in group {}: {flaw:?}", group as i64);
        let data = &self.process(node).data;
        let applied = data.applied(group).expect("only a copy is damaged");
        match flaw {
            None => data.write(group, &applied, &[change]),
            Some(flaw) => data.add_flaw(group, flaw, change),
        }
        if matches!(flaw, None | Some(Flaw::OneWrite)) {
            self.oracle.copies.note_damage(group, &applied);
        }
    }

    /// A running applier has its own head, so this one matters to proofs, snapshots and a restart.
    pub(crate) fn damage_head(&mut self, node: NodeId, group: GroupId) {
        let mut applied = self.process(node).data.applied(group).expect("only a copy is damaged");
        if applied.summary.is_empty() {
            return;
        }
        self.oracle.copies.note_damage(group, &applied);
        applied.summary = self.garbled(&applied.summary);
        self.process(node).data.write(group, &applied, &[]);
        if self.rng.percent(50) {
            self.machine(node).disk.flushed = self.process(node).data.clone();
            self.crash(node);
        }
    }

    /// That of a group which has never been written has no state hash, and is left alone.
    pub(super) fn garble_head(&mut self, applied: &mut Applied) {
        let Applied { position, membership, summary, .. } = applied;
        match self.rng.within(0..8) {
            _ if summary.is_empty() => {}
            0 => position.index ^= 1 << self.rng.within(0..6),
            1 => position.term ^= 1 << self.rng.within(0..3),
            2 => _ = membership.voters.pop(),
            _ => *summary = self.garbled(summary),
        }
    }

    /// With one bit flipped, if it has any.
    pub(super) fn garbled(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        if !bytes.is_empty() {
            let bit = self.rng.within(0..8 * bytes.len() as u64);
            bytes[bit as usize / 8] ^= 1 << (bit % 8);
        }
        bytes.into()
    }

    pub(super) fn draw_change(
        &mut self,
        node: NodeId,
        group: GroupId,
        contents: &Contents,
    ) -> Change {
        // Outcomes would crowd out the rest.
        let takes_outcomes = self.rng.percent(25);
        let keys = contents.keys().filter(|key| takes_outcomes || key[0] != OUTCOMES);
        let Some(key) = self.rng.pick_from(keys).filter(|_| self.rng.percent(85)).cloned() else {
            return self.new_record();
        };
        let is_repeatable = key[0] == OUTCOMES || self.rng.percent(60);
        if !is_repeatable
            || *self.damages.owners.entry((group, key.clone())).or_insert(node) != node
        {
            self.counts.note("damage: changed values");
            return if key[0] == OUTCOMES { self.new_record() } else { (key, Some(self.noise())) };
        }
        let older = self.older_version(node, group, &key).filter(|it| *it != contents[&key]);
        let (name, value) = match self.rng.within(0..3) {
            0 | 1 if older.is_some() => ("damage: older versions", older),
            0 => ("damage: flipped bits", Some(self.garbled(&contents[&key]))),
            _ => ("damage: dropped keys", None),
        };
        self.counts.note(name);
        (key, value)
    }

    /// In the account that clients scan, or in one that only a proof reads.
    fn new_record(&mut self) -> Change {
        self.counts.note("damage: added keys");
        let account = self.rng.pick(&[ACCOUNT, "stray"]);
        (entry_key(account.as_bytes(), &self.noise()), Some(self.noise()))
    }

    /// It can pass for a balance.
    fn noise(&mut self) -> Bytes {
        self.rng.within(1 << 20..1 << 60).to_string().into()
    }

    fn older_version(&mut self, node: NodeId, group: GroupId, key: &[u8]) -> Option<Bytes> {
        let disk = self.rng.pick_from(self.machines[node as usize - 1].backups.iter())?;
        disk.flushed.contents(group, disk.flushed.applied(group)?.copy).remove(key)
    }
}
