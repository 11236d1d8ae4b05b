//! Disks that fill up.

use crate::harness::{Cluster, GROUPS, UNTHROTTLED, account_in, request, until};
use crate::read_errors::is_any_ingested;
use futures::future::join_all;
use nix::{
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
    sys::statvfs::statvfs,
};
use quillmark_client::Op;
use quillmark_proto::{
    GetStatusRequest, Request, limits::DEFAULT_DEADLINE_MICROS, replica_status::Role,
};
use std::{
    cell::Cell,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tokio::time::timeout;
use tonic::Code;

pub(crate) const VALUE_BYTES: usize = 64 << 10;
/// Beside a small disk of up to this size, the other nodes' disks are in memory too.
const MAX_IN_MEMORY_MIB: usize = 512;
/// How many leaders one write may lose.
const MAX_FAILOVERS: u32 = 2;
/// A node gives up on a write a little before its deadline.
const DEADLINE_MARGIN: Duration = Duration::from_millis(500);

/// Three nodes, of which only the third has a small disk, so most groups learn of it from a follower.
pub(crate) async fn start(disk_mib: usize) -> Option<Cluster> {
    start_with(3, disk_mib).await
}

pub(crate) async fn start_with(nodes: u32, disk_mib: usize) -> Option<Cluster> {
    start_with_flags(nodes, disk_mib, &["--memory=1GiB"]).await
}

pub(crate) async fn start_with_flags(
    nodes: u32,
    disk_mib: usize,
    flags: &[&str],
) -> Option<Cluster> {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        eprintln!("skipped, for lack of the right to mount: {error}");
        return None;
    }
    let nothing = None::<&str>;
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    let cluster = Cluster::launch(nodes, |options| {
        options.node_arguments = [UNTHROTTLED].iter().chain(flags).map(|&it| it.into()).collect();
        // A build's disk can stall for a second, and would take a majority with it. Writes in flight
        // then rightly have an unknown outcome, which `put` must never get from a full disk.
        if disk_mib <= MAX_IN_MEMORY_MIB {
            mount(
                Some("tmpfs"),
                &options.directory,
                Some("tmpfs"),
                MsFlags::empty(),
                Some("size=32g"),
            )
            .unwrap();
        }
        let (small, size) = (options.directory.join("node-3"), format!("size={disk_mib}m"));
        fs::create_dir(&small).unwrap();
        mount(Some("tmpfs"), &small, Some("tmpfs"), MsFlags::empty(), Some(&size[..])).unwrap();
    });
    Some(cluster.await)
}

/// The remedy for those who prefer room to history.
pub(crate) async fn keep_little_history(cluster: &Cluster) {
    cluster.shell("history keep 1s --yes").await.succeeds();
}

pub(crate) fn unmount(cluster: &Cluster) {
    umount2(&cluster.path("node-3"), MntFlags::MNT_DETACH).unwrap();
    _ = umount2(&cluster.path(""), MntFlags::MNT_DETACH);
}

#[tokio::test]
async fn a_disk_of_512_mib_takes_128_and_has_it_overwritten_twice() {
    fill_and_overwrite(512, 128).await;
}

#[tokio::test]
#[ignore = "it takes minutes, and 35 GiB"]
async fn a_disk_of_8_gib_takes_6_and_has_it_overwritten_twice() {
    fill_and_overwrite(8 << 10, 6 << 10).await;
}

async fn fill_and_overwrite(disk_mib: usize, data_mib: usize) {
    let Some(cluster) = start(disk_mib).await else { return };
    keep_little_history(&cluster).await;
    let accounts: Vec<_> = (0..GROUPS).map(|group| account_in(group, "filling")).collect();
    let rounds = (data_mib << 20).div_ceil(GROUPS as usize * VALUE_BYTES);
    for pass in 0..3 {
        let (began, refusals) = (Instant::now(), Cell::new(0));
        for round in 0..rounds {
            let write = async |account: &String| {
                let is_written = async || {
                    let is_written = put(&cluster, account, round).await;
                    refusals.update(|count| count + u64::from(!is_written));
                    is_written
                };
                until("there is room", is_written).await;
            };
            join_all(accounts.iter().map(write)).await;
        }
        println!("pass {pass} took {:.0?}, with {} refusals", began.elapsed(), refusals.get());
    }
    unmount(&cluster);
}

#[tokio::test]
async fn repair_does_not_wait_for_a_full_disk() {
    let Some(mut cluster) = start_with(5, 320).await else { return };
    let free = cluster.status(3, &[]).await.disk_free_bytes as usize;
    fs::write(cluster.path("node-3").join(".other-program"), vec![1; free - (60 << 20)]).unwrap();
    until("the disk is full", async || cluster.status(3, &[]).await.disk_full).await;
    let held = cluster.status(3, &[]).await.replicas;

    cluster.kill(5).await;
    let destroyed = async || cluster.shell("cluster destroyed 5 --yes").await.is_success();
    until("its disk is missed", destroyed).await;
    until("every group has left node 5, and none waits for node 3", async || {
        let views = cluster.inspect(1).await.nodes;
        views[4].replicas + views[4].replicas_leaving == 0 && views[2].replicas <= held
    })
    .await;
    unmount(&cluster);
}

#[tokio::test]
async fn no_stop_is_safe_that_leaves_a_group_to_a_disk_that_takes_nothing() {
    let Some(cluster) = start(320).await else { return };
    let leave_mib = async |name: &str, mib: usize| {
        let disk = statvfs(&cluster.path("node-3")).unwrap();
        let free = (disk.blocks_available() * disk.fragment_size()) as usize;
        fs::write(cluster.path("node-3").join(name), vec![1; free - (mib << 20)]).unwrap();
    };
    leave_mib(".other-program", 60).await;
    until("the disk is full", async || cluster.status(3, &[]).await.disk_full).await;
    cluster.shell("cluster safe-to-stop --wait 2").await.succeeds();

    leave_mib(".yet-another", 8).await;
    until("it leads nothing", async || cluster.status(3, &[]).await.leaders == 0).await;
    cluster.shell("cluster safe-to-stop --wait 3").await.succeeds();
    cluster.shell("cluster safe-to-stop 2").await.fails_with("not safe to stop");
    unmount(&cluster);
}

#[tokio::test]
async fn the_cluster_is_not_well_while_a_full_disk_stops_its_writes() {
    let Some(cluster) = start(320).await else { return };
    cluster.shell("cluster wait").await.succeeds();
    let free = cluster.status(3, &[]).await.disk_free_bytes as usize;
    let ballast = cluster.path("node-3/.other-program");
    fs::write(&ballast, vec![1; free - (60 << 20)]).unwrap();
    let is_told = async || {
        let (code, body) = cluster.http_get(1, "/healthz").await;
        code == 503 && body.contains("node 3: its disk is full")
    };
    until("/healthz fails", is_told).await;
    assert!(!cluster.shell("status").await.is_success());
    assert_eq!(cluster.http_get(1, "/readyz").await.0, 503);

    fs::remove_file(ballast).unwrap();
    cluster.shell("cluster wait").await.succeeds();
    unmount(&cluster);
}

#[tokio::test]
async fn a_command_that_a_full_disk_refuses_names_that_disk() {
    let Some(cluster) = start_with(4, 320).await else { return };
    let roles = join_all((0..GROUPS).map(|group| cluster.role(3, group))).await;
    let [roomy, full] = [true, false].map(|is_absent| {
        let group = roles.iter().position(|&role| (role == Role::Absent) == is_absent);
        account_in(group.unwrap() as u64, "wallet")
    });
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let free = cluster.status(3, &[]).await.disk_free_bytes as usize;
    fs::write(cluster.path("node-3/.other-program"), vec![1; free - (60 << 20)]).unwrap();
    for words in [
        format!("add {full} n"),
        format!("transfer --no-floor {full} {roomy}"),
        format!("transfer --no-floor {roomy} {full}"),
    ] {
        until(&words, async || {
            let mut command = tokio::process::Command::new(crate::harness::QUILLMARK);
            command.args(words.split(' ')).args([
                "1",
                "--timeout=1s",
                "--address",
                &cluster.address(1),
            ]);
            let said = command.output().await.unwrap().stderr;
            String::from_utf8_lossy(&said).contains("the disk of node 3 is full")
        })
        .await;
    }
    unmount(&cluster);
}

#[tokio::test]
async fn a_group_with_no_data_gets_no_voter_on_a_full_disk() {
    let Some(cluster) = start_with(4, 320).await else { return };
    let free = cluster.status(3, &[]).await.disk_free_bytes as usize;
    fs::write(cluster.path("node-3").join(".other-program"), vec![1; free - (60 << 20)]).unwrap();
    until("the disk is full", async || cluster.status(3, &[]).await.disk_full).await;

    let roles = join_all((0..GROUPS).map(|group| cluster.role(3, group))).await;
    let group = roles.iter().position(|&role| role == Role::Absent).unwrap() as u64;
    let mut moving = cluster.command(&format!("move {group} --from 1 --to 3")).spawn().unwrap();
    // Nothing shows that the snapshot was refused, but an empty one that is taken ends the move at once.
    assert!(timeout(Duration::from_secs(5), moving.wait()).await.is_err());
    cluster.shell(&format!("put {} key value", account_in(group, "empty"))).await.succeeds();
    unmount(&cluster);
}

#[tokio::test]
async fn a_full_disk_refuses_new_data_until_some_is_deleted() {
    fill_and_delete(start(320).await).await;
}

#[tokio::test]
async fn it_does_so_with_the_default_memory_too() {
    fill_and_delete(start_with_flags(3, 320, &[]).await).await;
}

async fn fill_and_delete(cluster: Option<Cluster>) {
    let Some(cluster) = cluster else { return };
    keep_little_history(&cluster).await;
    let accounts: Vec<_> = (0..GROUPS).map(|group| account_in(group, "filling")).collect();

    let mut rounds = 0;
    while join_all(accounts.iter().map(|it| put(&cluster, it, rounds))).await.contains(&true) {
        rounds += 1;
    }
    assert!(rounds * GROUPS as usize * VALUE_BYTES > 128 << 20, "full after {rounds} rounds");
    let node = cluster.client.node(3).await.unwrap();
    let status = node.cluster().get_status(GetStatusRequest::default()).await.unwrap();
    assert_eq!(status.into_inner().disk_bytes, 320 << 20);

    for account in &accounts {
        assert!(cluster.client.get(account.clone(), "0").await.unwrap().is_some());
        let deletes = (0..rounds).map(|round| Op::delete(round.to_string()));
        cluster.client.execute(account.clone(), deletes).await.unwrap();
    }
    // More than the margin by which a disk stops being full.
    for round in 0..rounds / 2 {
        for account in &accounts {
            until("writes resume", async || put(&cluster, account, round).await).await;
        }
    }
    unmount(&cluster);
}

#[tokio::test]
async fn a_full_node_that_has_missed_more_than_it_can_hold_is_emptied_by_deletes() {
    let Some(mut cluster) = start(192).await else { return };
    keep_little_history(&cluster).await;
    let (account, mut keys) = (account_in(0, "filling"), 0);
    while join_all((keys..keys + 8).map(|key| put(&cluster, &account, key))).await.contains(&true) {
        keys += 8;
    }
    cluster.kill(3).await;
    // More than its reserve.
    let missed = Vec::from_iter(keys..keys + (96 << 20) / VALUE_BYTES);
    for some in missed.chunks(8) {
        let write = async |key: &usize| {
            let mut value = vec![0; VALUE_BYTES];
            rand::fill(&mut value[..]);
            let put = || [Op::put(key.to_string(), value.clone())];
            let is_written = async || cluster.client.execute(account.clone(), put()).await.is_ok();
            until("the others write", is_written).await;
        };
        join_all(some.iter().map(write)).await;
    }
    cluster.nodes.restart(3).await.unwrap();
    let free_mib = async || {
        let node = cluster.client.node(3).await.ok()?;
        let status = node.cluster().get_status(GetStatusRequest::default()).await.ok()?;
        Some(status.into_inner().disk_free_bytes >> 20)
    };
    until("node 3 has used up its reserve", async || matches!(free_mib().await, Some(..40))).await;
    for some in Vec::from_iter(0..keys + missed.len()).chunks(256) {
        let deletes = || some.iter().map(|key| Op::delete(key.to_string()));
        let is_done = async || cluster.client.execute(account.clone(), deletes()).await.is_ok();
        until("deletes are taken", is_done).await;
    }
    until("node 3 is emptied", async || free_mib().await > Some(96)).await;
    unmount(&cluster);
}

#[tokio::test]
async fn a_full_node_that_lags_in_every_group_is_emptied_by_deletes() {
    let Some(mut cluster) = start(192).await else { return };
    keep_little_history(&cluster).await;
    let accounts: Vec<_> = (0..GROUPS).map(|group| account_in(group, "filling")).collect();
    let mut rounds = 0;
    while join_all(accounts.iter().map(|it| put(&cluster, it, rounds))).await.contains(&true) {
        rounds += 1;
    }
    cluster.kill(3).await;
    // More than its reserve.
    let missed = rounds..rounds + (80 << 20) / (GROUPS as usize * VALUE_BYTES);
    for round in missed.clone() {
        let write = async |account: &String| {
            let mut value = vec![0; VALUE_BYTES];
            rand::fill(&mut value[..]);
            let ops = [Op::put(round.to_string(), value)];
            let is_written =
                async || cluster.client.execute(account.clone(), ops.clone()).await.is_ok();
            until("the others write", is_written).await;
        };
        join_all(accounts.iter().map(write)).await;
    }
    cluster.nodes.restart(3).await.unwrap();
    let free_mib = async || {
        let node = cluster.client.node(3).await.ok()?;
        let status = node.cluster().get_status(GetStatusRequest::default()).await.ok()?;
        Some(status.into_inner().disk_free_bytes >> 20)
    };
    until("node 3 has used up its reserve", async || matches!(free_mib().await, Some(..40))).await;
    let empty = async |account: &String| {
        let deletes = || (0..missed.end).map(|round| Op::delete(round.to_string()));
        let is_done = async || cluster.client.execute(account.clone(), deletes()).await.is_ok();
        until("deletes are taken", is_done).await;
    };
    join_all(accounts.iter().map(empty)).await;
    until("node 3 is emptied", async || free_mib().await > Some(96)).await;
    unmount(&cluster);
}

#[tokio::test]
async fn a_node_with_no_room_even_for_deletes_lets_others_lead() {
    let Some(cluster) = start(192).await else { return };
    let free_bytes = async || {
        let node = cluster.client.node(3).await.unwrap();
        let status = node.cluster().get_status(GetStatusRequest::default()).await.unwrap();
        status.into_inner().disk_free_bytes
    };
    // It leaves less than 3/8 of the reserve.
    let ballast = vec![1; free_bytes().await as usize - (24 << 20)];
    fs::write(cluster.path("node-3").join(".ballast"), ballast).unwrap();
    until("node 3 has noticed", async || free_bytes().await < 26 << 20).await;
    for account in (0..GROUPS).map(|group| account_in(group, "emptying")) {
        let delete = async || cluster.client.execute(account.clone(), [Op::delete("0")]).await;
        until("a delete is taken", async || delete().await.is_ok()).await;
    }
    unmount(&cluster);
}

#[tokio::test]
async fn small_writes_with_large_replies_stop_no_node() {
    let Some(cluster) = start(320).await else { return };
    let accounts: Vec<_> = (0..GROUPS).map(|group| account_in(group, "reading")).collect();
    for account in &accounts {
        assert!(put(&cluster, account, 0).await);
    }
    // Each is 150 bytes, and its outcome nearly 1 MiB.
    let ops = [vec![Op::delete("none")], vec![Op::get("0"); 15]].concat();
    let node = cluster.client.node(1).await.unwrap();
    let write = async |number: usize| {
        let request = Request {
            account: accounts[number % accounts.len()].clone().into(),
            ops: ops.clone(),
            request_id: (number as u128).to_be_bytes().to_vec().into(),
            deadline_unix_micros: quillmark_proto::unix_micros() + 10_000_000,
            ..Request::default()
        };
        node.ledger().execute(request).await.is_ok()
    };
    let is_full = async || {
        let small = cluster.client.node(3).await.expect("node 3 runs");
        let status = small.cluster().get_status(GetStatusRequest::default()).await;
        status.expect("node 3 runs").into_inner().disk_full
    };
    let mut done = 0;
    for first in (0..4_000).step_by(400) {
        done += join_all((first..first + 400).map(&write)).await.iter().filter(|&&it| it).count();
        if is_full().await {
            break;
        }
    }
    assert!(done > 0);
    until("the outcomes are forgotten", async || !is_full().await).await;
    cluster.shell("cluster wait").await.succeeds();
    until("writes resume", async || put(&cluster, &accounts[0], 1).await).await;
    unmount(&cluster);
}

#[tokio::test]
async fn data_that_was_set_aside_makes_way_for_the_rebuild() {
    let Some(mut cluster) = start(320).await else { return };
    let accounts: Vec<_> = (0..GROUPS).map(|group| account_in(group, "filling")).collect();
    // Over half of what the disk holds.
    for round in 0..(128 << 20) / (GROUPS as usize * VALUE_BYTES) {
        let write = async |account: &String| {
            until("there is room", async || put(&cluster, account, round).await).await;
        };
        join_all(accounts.iter().map(write)).await;
    }
    cluster.kill(3).await;
    fs::write(cluster.path("node-3/state/CURRENT"), "damaged").unwrap();
    cluster.restart(3).await;
    assert!(fs::read_to_string(cluster.nodes.log_path(3)).unwrap().contains("setting it aside"));

    until("it is deleted", async || !cluster.path("node-3/set-aside-1").exists()).await;
    cluster.await_votes(3, GROUPS).await;
    for account in &accounts {
        until("writes go on", async || put(&cluster, account, 0).await).await;
    }
    unmount(&cluster);
}

#[tokio::test]
async fn data_that_was_set_aside_is_kept_while_it_has_the_last_sound_copy() {
    let Some(mut cluster) = start(192).await else { return };
    let (account, mut value) = (account_in(0, "precious"), vec![0; VALUE_BYTES]);
    rand::fill(&mut value[..]);
    cluster.client.execute(account.clone(), [Op::put("k", value.clone())]).await.unwrap();
    // More than the buffer holds, so that the value is flushed.
    for round in 0..(20 << 20) / VALUE_BYTES {
        let filler = account_in(1, "filling");
        until("there is room", async || put(&cluster, &filler, round).await).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    let states = [1, 2].map(|node| cluster.nodes.data_directory(node).join("state"));
    let places = |state: &Path| {
        let files = fs::read_dir(state).unwrap().flatten().map(|it| it.path());
        let find = |table: PathBuf| {
            let place = fs::read(&table).ok()?.windows(32).position(|it| *it == value[100..132])?;
            Some((table, place as u64))
        };
        Vec::from_iter(files.filter(|it| it.extension() == Some("sst".as_ref())).filter_map(find))
    };
    for (node, state) in (1..).zip(&states) {
        until("the value is in a table", async || is_any_ingested(&places(state))).await;
        cluster.kill(node).await;
        for (table, place) in places(state) {
            let file = fs::File::options().write(true).open(table).unwrap();
            file.write_all_at(&[!value[100]], place).unwrap();
        }
        cluster.restart(node).await;
        cluster.shell("cluster wait").await.succeeds();
    }
    cluster.kill(3).await;
    for node in [1, 2] {
        let connection = cluster.connect(node).await;
        let is_found = async || {
            let read = request(&account, [Op::get("k")]);
            _ = timeout(Duration::from_secs(1), connection.ledger().execute(read)).await;
            cluster.is_stopped(node, 0).await
        };
        until("the damage is found", is_found).await;
    }

    fs::write(cluster.path("node-3/state/CURRENT"), "damaged").unwrap();
    // It leaves less than twice the reserve.
    let disk = statvfs(&cluster.path("node-3")).unwrap();
    let ballast = (disk.blocks_available() * disk.fragment_size()).saturating_sub(128 << 20);
    fs::write(cluster.path("node-3/.ballast"), vec![1; ballast as usize]).unwrap();
    cluster.nodes.restart(3).await.unwrap();
    let log = || fs::read_to_string(cluster.nodes.log_path(3)).unwrap();
    let is_decided = |line: &str| {
        // A snapshot of the next group may begin in the same block.
        let is_damaged_group = line.ends_with("group=0") || line.ends_with("group=1");
        line.contains("set aside is deleted") || line.contains("no two") && is_damaged_group
    };
    until("it has decided", async || log().lines().any(is_decided)).await;
    assert!(!log().contains("set aside is deleted") && cluster.path("node-3/set-aside-1").exists());
    unmount(&cluster);
}

/// Whether the machine has lately had more work than cores.
fn is_overloaded() -> bool {
    let averages = fs::read_to_string("/proc/loadavg").unwrap();
    let load: f64 = averages.split_once(' ').unwrap().0.parse().unwrap();
    load > std::thread::available_parallelism().unwrap().get() as f64
}

/// Whether there was room.
pub(crate) async fn put(cluster: &Cluster, account: &str, round: usize) -> bool {
    let mut value = vec![0; VALUE_BYTES];
    rand::fill(&mut value[..]);
    let ops = vec![Op::put(round.to_string(), value)];
    let request = Request { account: account.to_owned().into(), ops, ..Request::default() };
    let mut failovers = 0;
    loop {
        let deadline = Instant::now() + Duration::from_micros(DEFAULT_DEADLINE_MICROS);
        match cluster.client.node(1).await.unwrap().ledger().execute(request.clone()).await {
            Ok(_) => return true,
            // A leader that is kept off its core for half a second is deposed, and rightly says this
            // of its writes in flight. Neither a full disk nor a write that hangs may pass for that.
            Err(status) if status.code() == Code::Unknown && failovers < MAX_FAILOVERS => {
                assert!(Instant::now() + DEADLINE_MARGIN < deadline, "it hung: {status}");
                assert!(!cluster.status(3, &[]).await.disk_full, "on a full disk: {status}");
                assert!(is_overloaded(), "on a machine with time to spare: {status}");
                failovers += 1;
            }
            Err(status) if status.message().contains("the disk of node 3 is full") => {
                assert_eq!(status.code(), Code::ResourceExhausted);
                return false;
            }
            Err(status) => assert_eq!(status.code(), Code::ResourceExhausted, "{status}"),
        }
    }
}
