use super::*;
use crate::{
    Options,
    directory::Directory,
    state::{State, file::BOTTOM},
};
use quillmark_model::{
    Applied, CopyId, Data, GroupId, Membership, Position, ReplicaId, section::ENTRIES,
};
use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const SPEED: Speed = Speed::BytesPerSecond(MAX_BYTES_PER_SECOND);

fn put(state: &State, group: GroupId, bytes: usize) {
    let replica = ReplicaId::new(1, 1);
    let applied = Applied {
        replica,
        copy: CopyId::BOOTSTRAP,
        position: Position { index: 2, term: 1 },
        membership: Membership::bootstrap([replica].into_iter().collect()),
        summary: <_>::default(),
    };
    let value = Vec::from_iter((0..bytes).map(|_| rand::random::<u8>()));
    state.write(group, &applied, &[(vec![ENTRIES, 1], Some(value.into()))]);
    state.engine().flush();
}

/// Groups 1 to 3 have a key each. A sound file ends with a version of the second, and a damaged one
/// begins with another.
fn bound_files() -> (TempDir, Directory, State) {
    let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
    let directory = Directory::open(path.path(), &options).unwrap();
    let state = State::open(&directory, &options).unwrap();
    [(1, 200 << 10), (2, 10), (3, 10)]
        .into_iter()
        .for_each(|(group, bytes)| put(&state, group, bytes));
    let snapshot = state.tables().database.db.snapshot();
    put(&state, 2, 20);
    let files = || state.tables().compaction.files(Table::Entries);
    assert!(state.tables().compact(&Vec::from_iter(&*files()), BOTTOM, 100 << 10, SPEED).unwrap());
    drop(snapshot);

    let [sound, damaged] = &files()[..] else { panic!("{:?}", files()) };
    assert_eq!(sound.last, damaged.first);
    let table = state.tables().database.db.path().join(damaged.name.trim_start_matches('/'));
    fs::File::options().write(true).open(table).unwrap().write_all_at(b"damage", 5).unwrap();
    (path, directory, state)
}

/// Purges the first copies of `groups`, and returns those that are stuck.
fn purge(state: &State, groups: &[GroupId]) -> Vec<GroupId> {
    let numbers = Numbers::from_iter(groups.iter().map(|group| group + 1));
    let (state, (sender, outcome)) = (state.clone(), mpsc::channel());
    thread::spawn(move || sender.send(state.cleanup().purge(&numbers, &Numbers::new())));
    let stuck = outcome.recv_timeout(Duration::from_secs(55)).expect("the purge ends");
    stuck.unwrap().iter().map(|number| number - 1).collect()
}

#[test]
fn a_sound_file_that_shares_a_key_with_a_damaged_one_holds_up_no_purge_and_goes_with_it() {
    let (_path, _directory, state) = bound_files();
    let files = || state.tables().compaction.files(Table::Entries).len();
    assert_eq!(purge(&state, &[1]), [1]);
    assert_eq!(files(), 2);
    assert_eq!(state.get(2, CopyId::BOOTSTRAP, &[ENTRIES, 1]).unwrap().len(), 20);
    assert_eq!(purge(&state, &[1, 2, 3]), [0; 0]);
    assert_eq!(files(), 0);
}

fn flip(table: &Path, place: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(table).unwrap(), [0]);
    file.read_exact_at(&mut byte, place).unwrap();
    file.write_all_at(&[!byte[0]], place).unwrap();
}

fn path_of(state: &State, file: &File) -> PathBuf {
    state.tables().database.db.path().join(file.name.trim_start_matches('/'))
}

#[test]
fn a_file_that_once_failed_to_open_has_no_other_reported_as_damaged() {
    let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
    let directory = Directory::open(path.path(), &options).unwrap();
    let state = State::open(&directory, &options).unwrap();
    (1..=3).for_each(|group| put(&state, group, 10));
    let file = state.tables().compaction.files(Table::Entries)[1].clone();
    let table = path_of(&state, &file);
    drop(state);
    flip(&table, file.bytes - 3);
    let state = State::open(&directory, &options).unwrap();
    flip(&table, file.bytes - 3);

    let files = state.tables().compaction.files(Table::Entries);
    let is_merged = state.tables().compact(&Vec::from_iter(&*files), BOTTOM, u64::MAX, SPEED);
    assert_eq!((is_merged, state.tables().damaged_files()), (Some(true), 1));
    assert!((1..=3).all(|group| state.get(group, CopyId::BOOTSTRAP, &[ENTRIES, 1]).is_some()));
}

#[test]
fn a_file_of_heads_that_once_could_not_be_read_is_tried_again() {
    let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
    let directory = Directory::open(path.path(), &options).unwrap();
    let state = State::open(&directory, &options).unwrap();
    put(&state, 1, 10);
    state.tables().merge_whole(Table::Meta).unwrap();
    let files = || state.tables().compaction.files(Table::Meta);
    let file = files().last().unwrap().clone();
    flip(&path_of(&state, &file), 5);
    assert_eq!(state.tables().compact(&[&file], file.level, u64::MAX, SPEED), Some(false));
    assert_eq!(state.tables().damaged_files(), 1);
    flip(&path_of(&state, &file), 5);

    let (threads, began) = (state.start().unwrap(), Instant::now());
    while state.tables().database.has_damage(&files()) {
        assert!(began.elapsed() < Duration::from_secs(55), "it still counts as damaged");
        thread::sleep(Duration::from_millis(10));
    }
    assert!(state.applied(1).is_some());
    state.close();
    threads.into_iter().for_each(|it| it.join().unwrap());
}
