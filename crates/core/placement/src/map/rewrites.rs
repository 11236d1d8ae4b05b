//! What the map says of the work that changes the ledger's past: restores, and acceptances of damaged copies.
//!
//! Each is recorded before it begins, and stays until it has ended, whatever becomes of its command.
//! Both edits void the feed's cursors, and no cursor is made between them.

use crate::{Map, Refused, Retention, map::edit::MapEdit};
use quillmark_model::GroupId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range};

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rewrites {
    restore_edits: u32,
    resendable_until_unix_micros: u64,
    accepting: BTreeSet<GroupId>,
}

impl Map {
    /// How often a restore has begun or ended.
    pub fn restore_edits(&self) -> u32 {
        self.rebalancer.rewrites.restore_edits
    }

    /// Whether a restore is unfinished, so that the cluster may hold only part of a ledger.
    pub fn is_restoring(&self) -> bool {
        self.restore_edits() % 2 == 1
    }

    /// The latest deadline of a write that came with a restore, and so without its id. 0 if there is none.
    pub fn resendable_until_unix_micros(&self) -> u64 {
        self.rebalancer.rewrites.resendable_until_unix_micros
    }

    /// The ledger time at which the history that a restore has brought ends. 0 if there is none.
    ///
    /// No clock bounds it, since it refuses no write.
    pub fn restored_through(&self) -> u64 {
        self.rebalancer.restored_through
    }

    /// Those of `groups` in which the acceptance of a damaged copy is unfinished.
    pub fn accepting(&self, groups: Range<GroupId>) -> impl Iterator<Item = GroupId> {
        self.rebalancer.rewrites.accepting.range(groups).copied()
    }
}

impl MapEdit<'_> {
    pub(crate) fn begin_restore(
        &mut self,
        edits: u32,
        resendable_until: u64,
    ) -> Result<(), Refused> {
        if !self.map.is_restoring() {
            self.count_restore_edit(edits)?;
            self.map.rebalancer.rewrites.resendable_until_unix_micros = resendable_until;
        }
        Ok(())
    }

    pub(crate) fn end_restore(
        &mut self,
        edits: u32,
        saved: Retention,
        through: u64,
    ) -> Result<(), Refused> {
        if self.map.is_restoring() {
            self.count_restore_edit(edits)?;
            self.map.rebalancer.retention.inherit(saved);
            self.map.rebalancer.restored_through = self.map.restored_through().max(through);
        }
        Ok(())
    }

    fn count_restore_edit(&mut self, edits: u32) -> Result<(), Refused> {
        if edits != self.map.restore_edits() {
            return Err(Refused::RestoreOvertaken);
        }
        self.rewrite(|it| it.restore_edits = edits.wrapping_add(1));
        Ok(())
    }

    pub(crate) fn note_acceptance(&mut self, group: GroupId, is_over: bool) -> Result<(), Refused> {
        if group >= self.map.groups() {
            return Err(Refused::UnknownGroup(group));
        }
        self.rewrite(|Rewrites { accepting, .. }| {
            _ = if is_over { accepting.remove(&group) } else { accepting.insert(group) };
        });
        Ok(())
    }

    fn rewrite(&mut self, edit: impl FnOnce(&mut Rewrites)) {
        edit(&mut self.map.rebalancer.rewrites);
        self.map.rebalancer.note_recovery();
    }
}
