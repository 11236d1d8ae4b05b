//! What scans cost a store that steps over deleted keys.

use super::*;
use quillmark_model::GroupId;
use std::cell::Cell;

/// Takes an empty value for a deleted key, and counts those that scans step over.
struct Uncompacted(MemoryData, Cell<usize>);

impl Uncompacted {
    fn shows(&self, key: &[u8], value: &[u8], visit: Visit<'_>) -> bool {
        self.1.update(|count| count + usize::from(value.is_empty()));
        value.is_empty() || visit(key, value)
    }
}

type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

impl Data for Uncompacted {
    fn scan(&self, group: GroupId, copy: CopyId, start: &[u8], end: &[u8], visit: Visit<'_>) {
        self.0.scan(group, copy, start, end, &mut |key, value| self.shows(key, value, visit));
    }

    fn scan_reverse(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: Visit<'_>,
    ) {
        self.0
            .scan_reverse(group, copy, start, end, &mut |key, value| self.shows(key, value, visit));
    }

    fn applied(&self, _: GroupId) -> Option<Applied> {
        None
    }

    fn get(&self, _: GroupId, _: CopyId, _: &[u8]) -> Option<Bytes> {
        None
    }

    fn set_unreadable(&self, _: GroupId, _: bool) {}

    fn note_malformed(&self, group: GroupId, what: &'static str) {
        self.0.note_malformed(group, what);
    }

    fn is_unreadable(&self, _: GroupId) -> bool {
        false
    }

    fn write_packed(&self, _: GroupId, _: &Applied, _: quillmark_model::PackedChanges<'_>) {}

    fn install(&self, _: GroupId, _: &Applied) {}

    fn destroy(&self, _: GroupId) {}
}

#[test]
fn the_scans_of_a_turn_step_over_each_deleted_key_only_once() {
    let (mut group, key) = (Group::default(), |number: usize| format!("{number:04}"));
    let puts = (0..1_000).map(|it| Op::put(key(it), if it % 333 == 0 { "live" } else { "" }));
    group.run(puts.collect::<Vec<_>>());
    let store = Uncompacted(group.data, Cell::new(0));
    let mut ledger = Ledger::open(&store, 0, CopyId::BOOTSTRAP, &group.summary, &mut group.cache);
    for first in (1..250).rev() {
        let scans = [Op::scan(key(first), "", 1), Op::scan_reverse("", key(999 - first), 2)];
        let entries = last_result(ledger.read(&request(scans))).entries;
        assert_eq!(Vec::from_iter(entries.into_iter().map(|it| it.key)), ["0666", "0333"]);
    }
    assert!(store.1.get() <= 1_000, "{} steps", store.1.get());
}

#[test]
fn a_record_of_the_map_can_be_read_whatever_its_size() {
    let (data, mut cache) = (MemoryData::default(), Cache::default());
    let mut ledger =
        Ledger::open(&data, quillmark_model::METADATA_GROUP, CopyId::BOOTSTRAP, &[], &mut cache);
    let write = request([Op::put("delta", vec![7; 3 << 20])]);
    ledger.apply(&Batch::new(1, vec![write]), drop);
    let found = last_result(ledger.read(&request([Op::scan("", "", 64)])));
    assert_eq!(found.entries[0].value.len(), 3 << 20);
}
