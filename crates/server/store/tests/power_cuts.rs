//! The state store on a file system of its own, which fills up and loses power while tables overwrite spares.
//!
//! The store runs in a child process, since a failed write ends it.

#[expect(dead_code, reason = "it is made for the other tests")]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use quillmark_launcher::{PowerSwitch, Volume};
use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

const DIRECTORY: &str = "QUILLMARK_TEST_DIRECTORY";
const DURABLE_ROUND: &str = "QUILLMARK_TEST_DURABLE_ROUND";
const FILLS_DISK: &str = "QUILLMARK_TEST_FILLS_DISK";
const CUTS: u64 = 6;

#[test]
fn every_flushed_round_survives_whole() {
    if let Some(directory) = env::var_os(DIRECTORY) {
        return run_store(directory.as_ref());
    }
    let scratch = tempfile::tempdir().unwrap();
    if let Err(error) = PowerSwitch::claim(scratch.path()) {
        return eprintln!("skipped, for lack of power cuts: {error}");
    }
    let (disk, mut durable) = (scratch.path().join("disk"), 0);
    let volume = Volume::create(&disk).unwrap();
    // Each child checks what the cut before it has left.
    for cut in 0..=CUTS {
        volume.place_canary().unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg("--nocapture").stdout(Stdio::piped()).env(DIRECTORY, &disk);
        command
            .env(DURABLE_ROUND, durable.to_string())
            .envs((cut == 2).then_some((FILLS_DISK, "")));
        let mut child = command.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut rounds = lines.filter_map(|it| it.strip_prefix("durable ")?.parse::<u64>().ok());
        durable = rounds.nth(2).expect("the store opens whole");
        // This only chooses the moment, and any will do.
        thread::sleep(Duration::from_millis(rand::random_range(0..60)));
        volume.cut().unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
        volume.recover().unwrap();
    }
}

/// Checks what the last cut has left. Once spares are in use, it reports each round that is durable.
fn run_store(disk: &Path) {
    let directory = disk.join("store");
    let node = Node::open_with(&directory, keeping_spares()).unwrap();
    assert!(node.checked_round() >= env::var(DURABLE_ROUND).unwrap().parse().unwrap());
    eventually(|| node.overwrite() > 0 && node.state.tables().reused_bytes() > 2 << 20);
    if env::var_os(FILLS_DISK).is_some() {
        fill_for_a_while(&node, disk, &directory);
    }
    loop {
        println!("\ndurable {}", node.overwrite());
    }
}

/// Another program leaves half of the reserve.
fn fill_for_a_while(node: &Node, disk: &Path, directory: &Path) {
    eventually(|| node.overwrite() > 0 && !spares(directory).is_empty());
    let (ballast, figures) = (disk.join("ballast"), rustix::fs::statvfs(disk).unwrap());
    let bytes = figures.f_bavail * figures.f_frsize - node.state.disk_space().reserve_bytes / 2;
    let flags = rustix::fs::FallocateFlags::empty();
    rustix::fs::fallocate(File::create(&ballast).unwrap(), flags, 0, bytes).unwrap();
    eventually(|| node.state.disk_space().is_full && spares(directory).is_empty());
    (0..10).for_each(|_| _ = node.overwrite());
    eventually(|| spares(directory).is_empty());
    node.checked_round();

    fs::remove_file(ballast).unwrap();
    let before = node.state.tables().reused_bytes();
    eventually(|| node.overwrite() > 0 && node.state.tables().reused_bytes() > before);
}
