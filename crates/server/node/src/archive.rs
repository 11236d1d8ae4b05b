//! The node as backups, exports and listings see it.

use crate::{Node, integrity::report::describe_copy};
use quillmark_backup::Source;
use quillmark_integrity::compat::adoption::is_independent;
use quillmark_model::{Applied, Data};
use quillmark_proto::{Credentials, WantedGroup};
use quillmark_store::SnapshotReader;
use quillmark_tls::Identity;
use std::{collections::BTreeSet, io, iter};

impl Source for Node {
    type Copy = SnapshotReader;

    fn freeze(&self, group: u64) -> Option<SnapshotReader> {
        (group < self.settings.cluster.groups).then(|| self.state.snapshot(group))?
    }

    fn freeze_shelved(&self, group: u64, place: usize) -> Option<SnapshotReader> {
        let shelved = self.state.legacy().shelved(group).into_iter().nth(place)?;
        (group < self.settings.cluster.groups)
            .then(|| self.state.legacy().snapshot_shelved(group, shelved.applied.copy))?
    }

    fn is_independent(&self, group: u64, copy: &SnapshotReader) -> bool {
        let report = describe_copy(self, group, copy.applied());
        report.is_some_and(|it| is_independent(&it, iter::once(&it)))
    }

    async fn is_member(&self, group: u64, through: u64) -> bool {
        crate::membership::confirm(self, group, through).await
    }

    async fn barrier(&self, group: u64) -> Option<WantedGroup> {
        crate::membership::barrier(self, group).await
    }

    async fn closed(&self, groups: BTreeSet<u64>, through: u64) -> BTreeSet<u64> {
        crate::feed::closed(self, groups, through).await
    }

    fn applied(&self, group: u64) -> Option<Applied> {
        self.state.applied(group)
    }

    fn data(&self) -> Option<&dyn Data> {
        Some(&self.state)
    }

    fn may_show(&self, group: u64, head: &Applied) -> bool {
        group < self.settings.cluster.groups && Node::may_show(self, group, head).is_ok()
    }

    fn has_head_in_memory(&self, group: u64) -> bool {
        self.state.engine().has_head_in_memory(group)
    }

    fn verify_soon(&self, group: u64) {
        quillmark_runtime::Io::verify_soon(self, group);
    }

    fn may_serve(&self, group: u64, copy: &SnapshotReader) -> bool {
        let is_shelved =
            || self.state.legacy().shelved(group).iter().any(|it| it.applied == *copy.applied());
        let may_show_current =
            || self.state.applied(group).is_some_and(|it| self.may_show(group, &it).is_ok());
        self.may_show(group, copy.applied()).is_ok() || is_shelved() && may_show_current()
    }

    fn memory_bytes(copy: &SnapshotReader) -> usize {
        copy.memory_bytes()
    }

    fn head(copy: &SnapshotReader) -> &Applied {
        copy.applied()
    }

    fn scan(
        copy: &SnapshotReader,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        copy.scan(start, end, visit).map_err(io::Error::other)
    }

    fn reads_under_way() -> Vec<(usize, u64)> {
        quillmark_store::reads_under_way()
    }

    async fn pace(&self, bytes: usize) {
        self.snapshots.pace_archiving(bytes).await;
    }

    fn clock(&self) -> impl Fn() -> u64 + Send + Sync + 'static {
        let node = self.this.clone();
        move || node.upgrade().map_or(0, |node| node.agreed_unix_micros())
    }

    fn own_port(&self) -> (Option<String>, Option<Credentials>) {
        let tls = self.identity.as_ref().map(Identity::credentials);
        (self.client_address(self.settings.id), tls)
    }

    fn cluster(&self) -> String {
        self.cluster_name()
    }

    fn reloads(&self) -> u64 {
        self.identity.as_ref().map_or(0, Identity::generation)
    }
}
