//! A file that no rewrite can get through, on a disk that needs its room.

use crate::{
    custody::await_new_copy,
    full_disk::{VALUE_BYTES, put, start, unmount},
    full_disk_snapshots::free_mib,
    harness::{GROUPS, account_in, until},
    read_errors::is_any_ingested,
    scrub::assert_all_alike,
};
use quillmark_client::Op;
use std::{fs, os::unix::fs::FileExt};

const SHARING: u64 = 3;

#[tokio::test]
async fn a_file_whose_first_block_is_bad_leaves_a_disk_that_is_short_of_room() {
    let Some(mut cluster) = start(320).await else { return };
    let values = Vec::from_iter((0..SHARING).map(|_| [(); 8 << 10].map(|()| rand::random::<u8>())));
    for (group, value) in (0..).zip(&values) {
        let ops = [Op::put("key", value.to_vec())];
        cluster.client.execute(account_in(group, "a"), ops).await.unwrap();
    }
    cluster.shell("cluster wait").await.succeeds();
    // More than the buffer holds, so that the values are flushed.
    for round in 0..(20 << 20) / VALUE_BYTES {
        let filler = account_in(GROUPS - 1 - round as u64 % 20, "filling");
        until("there is room", async || put(&cluster, &filler, round).await).await;
    }
    let state = cluster.path("node-3/state");
    let places = |value: &[u8]| {
        let files = fs::read_dir(&state).unwrap().flatten().map(|it| it.path());
        let tables = files.filter(|it| it.extension() == Some("sst".as_ref()));
        Vec::from_iter(tables.filter_map(|table| {
            let place = fs::read(&table).ok()?.windows(32).position(|it| *it == value[100..132])?;
            Some((table, place as u64))
        }))
    };
    until("the values are in a table", async || is_any_ingested(&places(&values[2]))).await;
    cluster.kill(3).await;
    // The first value of the first group begins its file.
    let damaged = places(&values[0]);
    assert!(!damaged.is_empty());
    for (table, place) in &damaged {
        let file = fs::File::options().write(true).open(table).unwrap();
        file.write_all_at(&[!values[0][100]], *place).unwrap();
    }
    // It leaves less than twice the reserve.
    let ballast = vec![1; (free_mib(&cluster) as usize - 130) << 20];
    fs::write(cluster.path("node-3/.other-program"), ballast).unwrap();
    cluster.restart(3).await;

    cluster.scrub(3, 0).await;
    await_new_copy(&cluster, 3, 0).await;
    until("the file is gone", async || !damaged.iter().any(|(table, _)| table.exists())).await;
    for (group, value) in (0..).zip(&values) {
        assert_all_alike(&cluster, &[3, 1], group).await;
        let read = cluster.client.get(account_in(group, "a"), "key").await.unwrap();
        assert!(read.unwrap() == value[..]);
    }
    unmount(&cluster);
}
