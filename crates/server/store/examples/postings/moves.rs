//! What it costs to read groups out, and to remove them. The fill shows what it costs to take them in.

use crate::{
    Arguments, CHUNK_BYTES,
    usage::{Usage, size},
};
use bytesize::ByteSize;
use quillmark_model::Data;
use quillmark_store::State;
use std::{
    iter, thread,
    time::{Duration, Instant},
};

pub(crate) fn send(state: &State, groups: u64) {
    let (started, before) = (Instant::now(), Usage::now());
    let chunks = |group| {
        let mut snapshot = state.snapshot(group).expect("the group was filled");
        iter::from_fn(move || snapshot.next_chunk(CHUNK_BYTES).expect("the disk is sound"))
    };
    let bytes: usize = (0..groups).flat_map(chunks).map(|it| it.len()).sum();
    let rate = bytes as f64 / 1e6 / started.elapsed().as_secs_f64();
    println!("sent {groups} groups at {rate:.0} MB/s on one thread: {}", cost(before, groups));
}

/// Gives up after `--seconds`.
pub(crate) fn remove(state: &State, groups: u64, arguments: &Arguments) {
    let (started, before, full) = (Instant::now(), Usage::now(), size(&arguments.directory));
    (0..groups).step_by(arguments.one_in).for_each(|group| state.destroy(group));
    while state.cleanup().cleanups_pending() > 0 && started.elapsed().as_secs() < arguments.seconds
    {
        thread::sleep(Duration::from_millis(250));
    }
    let freed = ByteSize(full.saturating_sub(size(&arguments.directory)));
    let (removed, time) = (groups.div_ceil(arguments.one_in as u64), started.elapsed());
    println!("removed {removed} groups, {freed} freed in {time:.1?}: {}", cost(before, removed));
}

fn cost(before: Usage, groups: u64) -> String {
    let used = Usage::now().since(before);
    let millis = used.cpu.as_secs_f64() * 1e3 / groups as f64;
    let [read, written] = [used.read_bytes, used.written_bytes].map(|bytes| (bytes / groups) >> 10);
    format!("{millis:.2} ms of CPU, {read} KiB read and {written} KiB written for each")
}
