//! A store in memory that counts its reads, and whose own work is not counted.

use crate::Shared;
use bytes::Bytes;
use quillmark_ledger::MemoryData;
use quillmark_model::{Applied, CopyId, Data, GroupId, PackedChanges};
use std::rc::Rc;

pub(crate) struct Store {
    data: MemoryData,
    shared: Rc<Shared>,
}

impl Store {
    pub(crate) fn new(shared: Rc<Shared>) -> Store {
        Store { data: MemoryData::default(), shared }
    }

    fn read<T>(&self, read: impl FnOnce() -> T) -> T {
        self.shared.count(|counts| counts.store_reads += 1);
        self.shared.uncounted(read)
    }
}

impl Data for Store {
    fn applied(&self, group: GroupId) -> Option<Applied> {
        self.read(|| self.data.applied(group))
    }

    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        self.read(|| self.data.get(group, copy, key))
    }

    fn scan(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        // What the ledger does with each record is its own work.
        self.shared.count(|counts| counts.store_reads += 1);
        self.data.scan(group, copy, start, end, visit);
    }

    fn is_unreadable(&self, _: GroupId) -> bool {
        false
    }

    fn set_unreadable(&self, group: GroupId, is_unreadable: bool) {
        assert!(!is_unreadable, "group {group} is taken for damaged");
    }

    fn write_packed(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) {
        self.shared.uncounted(|| self.data.write_packed(group, applied, changes));
    }

    fn install(&self, group: GroupId, applied: &Applied) {
        self.data.install(group, applied);
    }

    fn destroy(&self, group: GroupId) {
        self.data.destroy(group);
    }
}
