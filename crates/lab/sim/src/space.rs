//! Disks of a limited size. Groups hold next to nothing here, so their sizes are only declared.

use crate::{oracle::ACCOUNT, simulation::Simulation};
use quillmark_model::{Data, GroupId, NodeId, World};
use quillmark_placement::{AccountSize, Space};
use quillmark_proto::{account_hash, group_of};

/// What a group takes, without the merchant.
pub(crate) const GROUP_BYTES: u64 = 1 << 20;

impl Simulation {
    /// What `node` would find on its disk now.
    pub(crate) fn space_of(&self, node: NodeId) -> Space {
        let Some(size) = self.machines[node as usize - 1].disk_bytes else {
            return Space { free_bytes: 1 << 50, ..Space::default() };
        };
        let held = (0..self.scenario.groups).filter(|&group| self.has_copy(node, group));
        let bytes =
            self.scenario.merchant_bytes * u64::from(self.has_copy(node, self.merchants_group()));
        let merchant = AccountSize { hash: account_hash(ACCOUNT.as_bytes()), bytes };
        let data_bytes = held.count() as u64 * GROUP_BYTES + merchant.bytes;
        let view = self.running(node).and_then(|it| it.view.as_ref());
        let space = Space {
            data_bytes,
            free_bytes: size.saturating_sub(data_bytes),
            is_full: data_bytes >= size,
            replicas: view.map_or(0, |view| view.map().settled_replicas(node)),
            ..Space::default()
        };
        space.with_accounts([merchant])
    }

    /// Every group has an account of the same name here. It counts as large in the one that it hashes to.
    pub(crate) fn merchants_group(&self) -> GroupId {
        group_of(ACCOUNT.as_bytes(), self.scenario.groups)
    }

    fn has_copy(&self, node: NodeId, group: GroupId) -> bool {
        let Some(process) = self.running(node) else { return false };
        let own = process.view.as_ref().and_then(|view| view.own_replica(group));
        own.is_some_and(|id| id.version() == 1 || process.data.applied(group).is_some())
    }

    /// During a storm, other programs take and free the room on the disk of `node`, now and then.
    pub(crate) fn resize_disk(&mut self, node: NodeId) {
        if !self.scenario.has_small_disks {
            return;
        }
        if !self.is_raging() {
            self.machine(node).disk_bytes = None;
        } else if self.machine(node).disk_bytes.is_none() || self.rng.percent(2) {
            let groups = self.rng.within(0..4 * self.scenario.groups + 1);
            self.machine(node).disk_bytes = Some(groups * GROUP_BYTES);
            let space = self.space_of(node);
            self.counts.add("disks: filling up", space.is_filling().into());
            self.counts.add("disks: full", space.is_full.into());
        }
    }
}
