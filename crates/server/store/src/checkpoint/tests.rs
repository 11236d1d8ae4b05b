use super::*;
use crate::directory::Directory;
use quillmark_model::{Applied, CopyId, Data, EntryKind, Membership, Position, Tail};

const GROUP: GroupId = 7;
const REPLICA: ReplicaId = ReplicaId(1 << 20 | 1);

fn open() -> (tempfile::TempDir, State, Checkpointer) {
    let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
    let state = State::open(&Directory::open(path.path(), &options).unwrap(), &options).unwrap();
    (path, state.clone(), Checkpointer::new(state, &options))
}

fn tail(index: u64, bytes: usize) -> Tail {
    let entries = vec![Entry { term: 1, kind: EntryKind::Requests, data: vec![0; bytes].into() }];
    let hard_state = HardState { term: 1, vote: None, commit: index - 1 };
    Tail {
        replica: REPLICA,
        hard_state,
        restore: None,
        first_index: index,
        entries: entries.into(),
    }
}

fn fold(checkpointer: &mut Checkpointer, tail: Tail) {
    let records = Record::encode_all(&[Write::Record(GROUP, LogRecord::Tail(tail))]);
    checkpointer.fold(&Synced { index: checkpointer.index + 1, used_bytes: 0, records }).unwrap();
}

fn append(checkpointer: &mut Checkpointer, index: u64, bytes: usize) {
    fold(checkpointer, tail(index, bytes));
}

fn apply(state: &State, index: u64) {
    let applied = Applied {
        replica: REPLICA,
        copy: CopyId::BOOTSTRAP,
        position: Position { index, term: 1 },
        membership: Membership::bootstrap([REPLICA].into_iter().collect()),
        summary: Bytes::new(),
    };
    state.write(GROUP, &applied, &[]);
}

fn holds_entries_after_revisit(checkpointer: &mut Checkpointer) -> bool {
    checkpointer.revisit();
    !is_fully_applied(&checkpointer.groups[&GROUP].record)
}

#[test]
fn a_revisit_comes_back_for_large_entries_that_were_applied_late() {
    let (_path, state, mut checkpointer) = open();
    append(&mut checkpointer, 2, 100);
    apply(&state, 2);
    assert!(holds_entries_after_revisit(&mut checkpointer), "a small record is not worth a look");

    // This prunes the record at once, when the new entry cannot have been applied.
    append(&mut checkpointer, 3, PRUNE_BYTES);
    assert!(holds_entries_after_revisit(&mut checkpointer));
    apply(&state, 3);
    assert!(!holds_entries_after_revisit(&mut checkpointer));
}

#[test]
fn the_sample_of_an_entry_that_was_saved_apart_is_still_read() {
    let entry = Entry { term: 3, kind: EntryKind::Requests, data: Bytes::from_static(b"data") };
    let (key, value) = setting(Key::Entry(7, 300), &entry);
    assert_eq!((Key::group(&key), Key::index(&key)), (7, 300));
    assert_eq!([key, value.unwrap()].concat(), include_bytes!("../../tests/samples/entry-1"));
}

#[test]
fn a_record_that_has_been_applied_leaves_only_its_ballot() {
    let (_path, state, mut checkpointer) = open();
    apply(&state, 3);
    append(&mut checkpointer, 2, 100);
    let folded = checkpointer.groups.remove(&GROUP).unwrap();
    assert!(is_fully_applied(&folded.record));
    checkpointer.save_record(GROUP, folded);
    append(&mut checkpointer, 3, 100);
    assert!(checkpointer.groups.is_empty(), "the saved ballot still holds");

    let vote = HardState { term: 2, vote: Some(REPLICA), commit: 3 };
    fold(&mut checkpointer, Tail { hard_state: vote, entries: <_>::default(), ..tail(4, 0) });
    assert!(
        CompactHardState::of(&checkpointer.groups[&GROUP].record)
            == Some(CompactHardState::new(REPLICA, vote))
    );
    fold(&mut checkpointer, Tail { hard_state: vote, ..tail(4, 100) });
    assert!(!is_fully_applied(&checkpointer.groups[&GROUP].record));
}

#[test]
fn a_checkpoint_comes_early_only_to_share_a_flush_that_is_about_to_begin() {
    let (_path, state, mut checkpointer) = open();
    let interval = checkpointer.interval;
    let mut dues = || {
        [interval / 8, interval / 2, interval].map(|bytes| {
            checkpointer.bytes = bytes;
            checkpointer.is_due()
        })
    };
    assert_eq!(dues(), [false, false, true]);
    let flush_bytes = Options::new(1).buffer_bytes / 2;
    let fill =
        |part: usize| state.engine().set(Key::Value("filling"), &"x".repeat(flush_bytes / part));
    fill(2);
    assert_eq!(dues(), [false, false, true]);
    (0..15).for_each(|_| fill(32));
    assert_eq!(dues(), [false, true, true]);
    state.engine().flush();
    assert_eq!(dues(), [false, false, true]);
}
