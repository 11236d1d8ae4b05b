use crate::fixture::*;
use quillmark_store::{OpenError, Options, set_aside};
use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};
use tempfile::tempdir;

#[test]
fn refuses_a_directory_that_is_not_its_to_use() {
    let directory = tempdir().unwrap();
    let error = |options| Node::open_with(&directory, options).err().unwrap();
    fs::write(directory.path().join("thesis.txt"), "").unwrap();
    assert!(matches!(error(small()), OpenError::Foreign { .. }));
    fs::remove_file(directory.path().join("thesis.txt")).unwrap();

    let node = Node::open(&directory);
    assert!(matches!(error(small()), OpenError::InUse));
    drop(node);
    assert!(matches!(error(Options { node: 2, ..small() }), OpenError::OtherNode { owner: 1 }));

    fs::write(directory.path().join("identity"), "quillmark 12\n").unwrap();
    assert!(matches!(error(small()), OpenError::UnknownFormat { found: 12 }));
}

#[test]
fn a_store_of_the_next_format_is_left_alone() {
    let directory = tempdir().unwrap();
    Node::open(&directory).append(1, 2, 10);
    set_format(&directory, format_of(&directory) + 1);
    assert_left_alone(&directory);
}

#[test]
fn a_store_of_format_10_gets_the_new_format_and_keeps_its_log_and_its_date() {
    let directory = tempdir().unwrap();
    Node::open(&directory).append(1, 2, 10);
    set_format(&directory, 10);
    let identity = fs::File::open(directory.path().join("identity")).unwrap();
    identity.set_modified(UNIX_EPOCH + Duration::from_secs(7)).unwrap();

    let node = Node::open(&directory);
    assert_eq!((format_of(&directory), node.recovered.groups.len()), (11, 1));
    assert_eq!(node.store.formatted_unix_nanos(), Some(7_000_000_000));
    assert!(!node.store.state().legacy().is_inherited());
}

/// A release refuses a directory only by its format, and would stop at a record that it does not know.
/// So if this fails, add a row with a format of the directory that no release has had.
#[test]
fn no_kind_of_record_gets_a_new_version_unless_the_directory_gets_a_new_format() {
    let sources = [
        "core/ledger/src/format.rs",
        "core/control/src/codec.rs",
        "server/store/src/log/batch.rs",
        "server/store/src/state/record.rs",
        "server/store/src/state/engine/cross_check.rs",
    ];
    let rows = [(6, [2, 2, 1, 1, 2]), (9, [3, 2, 1, 1, 2]), (10, [3, 2, 2, 1, 2])];

    let latest_version = |source| {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(source);
        let text = fs::read_to_string(path).unwrap();
        let values = ["VERSION: u8 = ", "FORMAT: u8 = "].map(|name| text.split(name).skip(1));
        let number = |rest: &str| rest.split_once(';').unwrap().0.parse::<u8>().unwrap();
        values.into_iter().flatten().map(number).max().unwrap()
    };
    let directory = tempdir().unwrap();
    drop(Node::open(&directory));
    let (since_format, versions) = rows[rows.len() - 1];
    assert_eq!(sources.map(latest_version), versions);
    assert!(format_of(&directory) >= since_format && rows.is_sorted_by(|a, b| a.0 < b.0));
}

#[test]
fn the_sample_of_an_identity_is_still_read() {
    let samples = [
        include_str!("../samples/identity-6"),
        include_str!("../samples/identity-7"),
        include_str!("../samples/identity-8"),
        include_str!("../samples/identity-9"),
        include_str!("../samples/identity-10"),
        include_str!("../samples/identity-11"),
    ];
    for sample in samples {
        let directory = tempdir().unwrap();
        fs::write(directory.path().join("identity"), sample).unwrap();
        let error = Node::open_with(&directory, small()).err();
        assert!(matches!(error, Some(OpenError::OtherNode { owner: 7 })), "{error:?}");
    }
}

#[test]
fn a_flipped_bit_in_the_identity_is_damage_and_not_another_node_or_format() {
    let directory = tempdir().unwrap();
    drop(Node::open(&directory));
    let path = directory.path().join("identity");
    let sound = fs::read(&path).unwrap();
    for offset in 0..memchr::memmem::find(&sound, b"checksum").unwrap() {
        let mut damaged = sound.clone();
        damaged[offset] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert_damaged(&directory);
    }
}

#[test]
fn a_first_start_that_was_cut_short_begins_again() {
    let directory = tempdir().unwrap();
    drop(Node::open(&directory));
    fs::rename(directory.path().join("identity"), directory.path().join("identity.new")).unwrap();
    fs::remove_file(directory.path().join("state/CURRENT")).unwrap();
    Node::open(&directory).append(1, 2, 10);
}

#[test]
fn what_is_set_aside_is_kept_until_dropped() {
    let directory = tempdir().unwrap();
    Node::open(&directory).append(1, 2, 10);
    set_aside(&directory).unwrap();
    assert!(directory.path().join("set-aside-1/log").exists());

    let node = Node::open(&directory);
    assert!(node.recovered.groups.is_empty());
    node.append(1, 2, 10);
    set_aside(&directory).unwrap();
    drop(node);
    // As if the process had died half way through the moves.
    fs::rename(directory.path().join("log"), directory.path().join("setting-aside/log")).unwrap();

    let node = Node::open(&directory);
    assert_eq!((node.recovered.groups.len(), node.recovered.values.len()), (0, 0));
    assert!(directory.path().join("set-aside-2/state").exists());
    node.store.drop_set_aside();
    eventually(|| files(&directory, "").len() == 3);
}

/// Every path under `directory`, with the contents of those that are files.
pub(crate) fn tree(directory: impl AsRef<Path>) -> Vec<(PathBuf, Vec<u8>)> {
    let expand = |path: PathBuf| {
        let below = if path.is_dir() { tree(&path) } else { Vec::new() };
        below.into_iter().chain([(path.clone(), fs::read(path).unwrap_or_default())])
    };
    files(directory, "").into_iter().flat_map(expand).collect()
}

fn plant(directory: impl AsRef<Path>, file: &str) {
    let path = directory.as_ref().join(file);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "not Quillmark's").unwrap();
}

/// It is refused, not as damaged, and nothing in it changes.
#[track_caller]
fn assert_left_alone(directory: impl AsRef<Path>) {
    let before = tree(&directory);
    let error = Node::open_with(&directory, small()).err();
    assert!(!matches!(error, None | Some(OpenError::Damaged(_))), "{error:?}");
    assert!(tree(&directory) == before, "{error:?} came after a change");
}

#[test]
fn a_strangers_files_under_the_stores_own_names_are_left_alone() {
    let cases: [&[&str]; 7] = [
        &["log/app.log"],
        &["state/CURRENT"],
        &["identity"],
        &["identity.new"],
        &["identity.new", "log/app.log"],
        &["setting-aside/notes", "log/app.log"],
        &["set-aside-notes/notes"],
    ];
    for case in cases {
        let directory = tempdir().unwrap();
        case.iter().for_each(|file| plant(&directory, file));
        assert_left_alone(&directory);
        let before = tree(&directory);
        assert!(set_aside(&directory).is_err() && tree(&directory) == before, "{case:?}");
    }
}

#[test]
fn a_part_that_is_not_mounted_or_is_another_stores_is_not_damage() {
    let other = tempdir().unwrap();
    Node::open(&other).append(1, 2, 10);
    for part in ["log", "log/0", "state"] {
        let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
        Node::open(&directory).append(1, 2, 10);
        let (path, away) = (directory.path().join(part), elsewhere.path().join("part"));
        fs::rename(&path, &away).unwrap();
        assert_left_alone(&directory);
        fs::create_dir(&path).unwrap();
        assert_left_alone(&directory);
        copy_tree(other.path().join(part), &path);
        assert_left_alone(&directory);

        fs::remove_dir_all(&path).unwrap();
        symlink(&away, &path).unwrap();
        assert!(set_aside(&directory).is_err(), "a link would be moved, and not the data");
        assert_eq!(Node::open(&directory).recovered_tail(1).entries.len(), 1);
    }
}

#[test]
fn a_strangers_files_in_a_store_are_never_moved_or_deleted() {
    let directory = tempdir().unwrap();
    let beside = ["lost+found/#12", ".hidden"];
    beside.iter().for_each(|file| plant(&directory, file));
    drop(Node::open(&directory));
    let inside =
        ["log/app.log", "log/0/my.spare", "log/0/my.raftlog", "log/0/my.commits", "state/notes"];
    for file in inside {
        plant(&directory, file);
        drop(Node::open(&directory));
        assert!(set_aside(&directory).is_err(), "{file}");
        fs::remove_file(directory.path().join(file)).unwrap();
    }

    for _ in 0..2 {
        set_aside(&directory).unwrap();
        drop(Node::open(&directory));
    }
    let later = ["set-aside-0/log/app.log", "set-aside-1/notes", "set-aside-1.copy/identity"];
    later.iter().for_each(|file| plant(&directory, file));
    let node = Node::open(&directory);
    node.store.drop_set_aside();
    eventually(|| !directory.path().join("set-aside-2").exists());
    for file in beside.iter().chain(&later) {
        assert!(directory.path().join(file).exists(), "{file}");
    }
}

#[test]
fn a_new_store_takes_an_empty_disk_for_any_part_and_closes_it_to_others() {
    for part in ["log", "log/0", "state"] {
        let (directory, disk) = (tempdir().unwrap(), tempdir().unwrap());
        let (path, identity) = (directory.path().join(part), directory.path().join("identity"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        symlink(disk.path().join("part"), &path).unwrap();
        let error = Node::open_with(&directory, small()).err();
        assert!(matches!(error, Some(OpenError::Dangling { .. })), "{error:?}");
        fs::create_dir_all(disk.path().join("part/lost+found")).unwrap();

        drop(Node::open(&directory));
        fs::rename(&identity, identity.with_extension("new")).unwrap();
        Node::open(&directory).append(1, 2, 10);
        assert_eq!(Node::open(&directory).recovered_tail(1).entries.len(), 1);
        assert!(path.is_symlink() && path.join("lost+found").exists());
        for used in ["log/0", "state"] {
            let mode = fs::metadata(directory.path().join(used)).unwrap().permissions().mode();
            assert_eq!(mode & 0o007, 0, "{used}");
        }
    }
}

#[test]
fn a_new_store_never_clears_a_disk_that_holds_part_of_another() {
    let other = tempdir().unwrap();
    Node::open(&other).append(1, 2, 10);
    for part in ["log", "log/0", "state"] {
        let directory = tempdir().unwrap();
        let (path, identity) = (directory.path().join(part), directory.path().join("identity"));
        drop(Node::open(&directory));
        fs::remove_dir_all(&path).unwrap();
        symlink(other.path().join(part), &path).unwrap();
        fs::rename(&identity, identity.with_extension("new")).unwrap();
        assert_left_alone(&directory);
        fs::remove_file(identity.with_extension("new")).unwrap();
        assert_left_alone(&directory);
    }
}
