//! Where history begins.

use super::*;
use crate::{Beginning, Expiry, HistoryRpc, Scanner, Thresholds, UsedHead};

fn write(group: &mut Group, account: &'static str, op: Op) {
    group.apply(1, vec![Request { account: account.into(), ..request([op]) }]);
}

/// Its first write is to `alice`, and has made no change.
fn with_older_key() -> Group {
    let mut group = Group::default();
    write(&mut group, "alice", Op::put("balance", "1"));
    group.header = keeping().header;
    group
}

fn beginning(group: &Group) -> Beginning {
    let (copy, mut found) = (group.data.contents(0, CopyId::BOOTSTRAP), Beginning::default());
    let scan: Scanner<'_> = &|start, end, visit| {
        _ = copy.range(start.to_vec()..end.to_vec()).all(|(key, value)| visit(key, value));
    };
    let head = UsedHead::of(&group.head(), true).unwrap();
    found.note_head(&head);
    found.seek_older_data(&head, scan, usize::MAX);
    found.seek_first_change(scan, usize::MAX);
    found
}

#[test]
fn history_begins_with_the_first_change_if_any_key_is_older_even_one_that_has_been_deleted() {
    let mut group = with_older_key();
    write(&mut group, "bob", Op::put("key", "1"));
    assert_eq!(beginning(&group).time(), 99);
    write(&mut group, "alice", Op::delete("balance"));
    assert_eq!(beginning(&group).time(), 99);
}

#[test]
fn neither_an_expiry_nor_a_restores_bookmark_passes_for_older_data() {
    let mut group = keeping();
    write(&mut group, quillmark_proto::limits::RESTORE_ACCOUNT, Op::put("key", "1"));
    assert!(beginning(&group).is_empty());
    write(&mut group, "alice", Op::put("key", "1"));
    let expiry = HistoryRpc::Expire(Expiry::through(Thresholds { all: 500, plain: 0 }));
    group.apply(1, vec![expiry.into_request()]);
    assert_eq!(beginning(&group).time(), 0);
}

#[test]
fn a_beginning_is_exact_only_once_every_group_is_known_to_have_no_change() {
    let mut idle = Beginning { has_older_data: true, last_write: 10, ..Beginning::default() };
    let merged = |mut it: Beginning| {
        it.merge(Beginning { has_changes: true, recorded_after: Some(99), ..Beginning::default() });
        it.time()
    };
    assert_eq!(merged(idle), 99);
    assert_eq!(merged(Beginning { last_old_write: 200, ..idle }), 200);
    assert_eq!(merged(Beginning { last_old_write: u64::MAX, ..idle }), 99);
    idle.conclude();
    assert_eq!(merged(idle), 10);
}

#[test]
fn the_last_write_was_made_a_second_after_its_batchs_date() {
    let mut found = Beginning::default();
    found.note_head(&UsedHead::of(&with_older_key().head(), false).unwrap());
    assert_eq!(found.time(), 1_000_001_000);
}
