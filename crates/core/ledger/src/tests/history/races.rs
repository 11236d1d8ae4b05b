//! The feed's bulk read, while its group is written.

use super::*;
use crate::{Place, TimeRange};
use quillmark_model::{Applied, GroupId, PackedChanges, section::FINALIZED_VALUES};
use std::{cell::Cell, ops::Range};

/// A store that goes from one state to another after so many reads.
pub(super) struct Overtaken<'a> {
    pub(super) states: [&'a MemoryData; 2],
    pub(super) reads_left: Cell<usize>,
}

type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

impl Overtaken<'_> {
    fn read(&self) -> &MemoryData {
        let left = self.reads_left.replace(self.reads_left.get().saturating_sub(1));
        self.states[usize::from(left == 0)]
    }
}

impl Data for Overtaken<'_> {
    fn applied(&self, group: GroupId) -> Option<Applied> {
        self.read().applied(group)
    }

    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        assert_ne!(key[0], NUMBERS, "it could cache a stale number");
        self.read().get(group, copy, key)
    }

    fn scan(&self, _: GroupId, _: CopyId, _: &[u8], _: &[u8], _: Visit<'_>) {
        panic!("it could note a gap that hides a put");
    }

    fn scan_aside(&self, group: GroupId, copy: CopyId, range: Range<&[u8]>, visit: Visit<'_>) {
        self.read().scan(group, copy, range.start, range.end, visit);
    }

    fn is_unreadable(&self, _: GroupId) -> bool {
        false
    }

    fn set_unreadable(&self, _: GroupId, _: bool) {
        panic!("it has taken a write for damage");
    }

    fn install(&self, _: GroupId, _: &Applied) {
        unreachable!("it only reads");
    }

    fn destroy(&self, _: GroupId) {
        unreachable!("it only reads");
    }

    fn write_packed(&self, _: GroupId, _: &Applied, _: PackedChanges<'_>) {
        unreachable!("it only reads");
    }
}

#[test]
fn a_bulk_read_finds_a_value_whenever_that_is_replaced_and_fills_no_cache() {
    let mut group = keeping();
    let put =
        |byte| Request { account: "shop".into(), ..request([Op::put("key", vec![byte; 99])]) };
    let through = group.apply(1, vec![put(7)])[0].time;
    let at_its_key = group.data.clone();
    group.post(1, 5);
    group.apply(1, vec![put(8)]);
    let in_a_standing = group.data.clone();
    assert!(group.sections().contains(&FINALIZED_VALUES));
    group.apply(1, vec![resolve(1, None)]);
    assert!(group.sections().contains(&PREIMAGES));
    let time_range = TimeRange { after: 0, through, hashes: 0..=u64::MAX, from: Place::default() };
    let (first, second, third) = (&at_its_key, &in_a_standing, &group.data);
    for states in [[first, second], [second, third], [first, third]] {
        for reads in 0.. {
            let data = Overtaken { states, reads_left: Cell::new(reads) };
            let excerpt = time_range.read_stored(&data, 0, group.head().replica).unwrap();
            assert!(excerpt.changes.windows(99).any(|it| it == [7; 99]), "after {reads} reads");
            if data.reads_left.get() > 0 {
                break;
            }
        }
    }
}
