use super::*;
use crate::directory::Directory;
use quillmark_model::{Applied, CopyId, Data, EntryKind, Membership, Position, Tail};

const GROUP: GroupId = 7;
const REPLICA: ReplicaId = ReplicaId(1 << 20 | 1);

fn append(checkpointer: &mut Checkpointer, index: u64, bytes: usize) {
    let entry = Entry { term: 1, kind: EntryKind::Requests, data: vec![0; bytes].into() };
    let tail = Tail {
        replica: REPLICA,
        hard_state: HardState { term: 1, vote: None, commit: index - 1 },
        restore: None,
        first_index: index,
        entries: vec![entry],
    };
    let writes = vec![Write::Record(GROUP, LogRecord::Tail(tail))];
    checkpointer.fold(index, Commit { writes, ..Commit::default() });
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

fn holds_entries_after_sweep(checkpointer: &mut Checkpointer) -> bool {
    checkpointer.sweep();
    !is_settled(&checkpointer.groups[&GROUP].record)
}

#[test]
fn a_sweep_comes_back_for_large_entries_that_were_applied_late() {
    let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
    let directory = Directory::open(path.path(), &options).unwrap();
    let state = State::open(&directory, &options).unwrap();
    let stream = Arc::new(Stream::open(&directory, &options).unwrap());
    let mut checkpointer = Checkpointer::new(state.clone(), stream, &options);

    append(&mut checkpointer, 2, 100);
    apply(&state, 2);
    assert!(holds_entries_after_sweep(&mut checkpointer), "a small record is not worth a look");

    // This prunes the record at once, when the new entry cannot have been applied.
    append(&mut checkpointer, 3, PRUNE_BYTES);
    assert!(holds_entries_after_sweep(&mut checkpointer));
    apply(&state, 3);
    assert!(!holds_entries_after_sweep(&mut checkpointer));
}

#[test]
fn the_sample_of_an_entry_that_was_saved_apart_is_still_read() {
    let entry = Entry { term: 3, kind: EntryKind::Requests, data: Bytes::from_static(b"data") };
    let (key, value) = setting(Key::Entry(7, 300), &entry);
    assert_eq!((Key::group(&key), Key::index(&key)), (7, 300));
    assert_eq!([key, value.unwrap()].concat(), include_bytes!("../../tests/samples/entry-1"));
}
