//! History on disks that fill up.

use crate::{
    full_disk::{VALUE_BYTES, put, start, unmount},
    harness::{Cluster, GROUPS, UNTHROTTLED, account_in, find, request, until},
    transactions::post,
};
use futures::future::join_all;
use nix::{
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
    sys::statvfs::statvfs,
};
use quillmark_client::Op;
use quillmark_proto::Leg;
use std::fs;
use tonic::{Code, Status};

const DISKS: [&str; 3] = ["node-1", "node-2", "node-3"];

async fn start_on_small_disks(flags: &[&str]) -> Option<Cluster> {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        eprintln!("skipped, for lack of the right to mount: {error}");
        return None;
    }
    let nothing = None::<&str>;
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    let cluster = Cluster::launch(3, |options| {
        options.node_arguments =
            [UNTHROTTLED, "--memory=1GiB"].iter().chain(flags).map(|&it| it.into()).collect();
        for disk in DISKS.map(|it| options.directory.join(it)) {
            fs::create_dir(&disk).unwrap();
            mount(Some("tmpfs"), &disk, Some("tmpfs"), MsFlags::empty(), Some("size=192m"))
                .unwrap();
        }
    });
    Some(cluster.await)
}

fn random(bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    rand::fill(&mut value[..]);
    value
}

#[tokio::test]
async fn one_full_disk_costs_no_history_and_a_delete_there_leaves_its_change() {
    let Some(cluster) = start(320).await else { return };
    let (account, value) = (account_in(cluster.group_led_by(1), "kept"), random(VALUE_BYTES));
    let write = async |op| cluster.client.execute(account.clone(), [op]).await.unwrap().time;
    let written = write(Op::put("k", value.clone())).await;
    let (ballast, status) = (cluster.path("node-3/.other-program"), cluster.status(3, &[]).await);
    fs::write(&ballast, vec![1; status.disk_free_bytes as usize - (60 << 20)]).unwrap();
    let node = cluster.connect(1).await;
    let refusal = find("a write is refused", async || {
        let refusal = node.ledger().execute(request(&account, [Op::put("other", "v")])).await.err();
        refusal.filter(|it| it.message().contains("the disk of node 3 is full"))
    })
    .await;
    write(Op::delete("k")).await;
    fs::remove_file(ballast).unwrap();
    cluster.shell("cluster wait").await.succeeds();

    let at = async |time| cluster.client.get_at(account.clone(), "k", time).await;
    assert_eq!(at(written - 1).await, Ok(None));
    assert!(at(written).await == Ok(Some(value.into())));
    assert!(refusal.message().contains("history keep"), "{refusal}");
    unmount(&cluster);
}

#[tokio::test]
async fn expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may() {
    let Some(cluster) = start_on_small_disks(&[]).await else { return };
    let accounts = Vec::from_iter((0..GROUPS).step_by(4).map(|group| account_in(group, "payer")));
    for account in &accounts {
        cluster
            .client
            .transact([post(account, -1, None), post("shop", 1, None)], "")
            .await
            .unwrap();
    }
    let node = cluster.connect(1).await;
    let everywhere = async |ops: &dyn Fn() -> Vec<Op>| {
        let one = async |it: &String| node.ledger().execute(request(it, ops())).await.map(drop);
        join_all(accounts.iter().map(one)).await
    };
    let is_full = |it: &Result<(), Status>| {
        it.as_ref()
            .is_err_and(|it| it.code() == Code::ResourceExhausted && it.message().contains("full"))
    };
    let puts = || vec![Op::put("document", random(VALUE_BYTES))];
    let deletes = |count| move || Vec::from_iter((0..count).map(|_| Op::delete(random(250))));
    for ops in [&puts as &dyn Fn() -> _, &deletes(100), &deletes(2)] {
        until("the disks take no more of those", async || {
            while everywhere(ops).await.iter().any(Result::is_ok) {}
            everywhere(ops).await.iter().all(is_full)
        })
        .await;
    }

    let now = find("there is a time", async || cluster.client.now().await.ok()).await.time;
    cluster.shell(&format!("history expire --through {now} --yes")).await.succeeds();
    // The largest accounts resume last. Large puts to the others would meanwhile fill the disks with new history.
    let small_puts = || vec![Op::put("note", "")];
    until("writes resume", async || {
        everywhere(&small_puts).await.iter().all(Result::is_ok)
            && everywhere(&puts).await.iter().all(Result::is_ok)
    })
    .await;
    DISKS.iter().for_each(|it| umount2(&cluster.path(it), MntFlags::MNT_DETACH).unwrap());
}

/// Shrinks every disk at once.
fn leave_free(cluster: &Cluster, mebibytes: u64) {
    for disk in DISKS.map(|it| cluster.path(it)) {
        let figures = statvfs(&disk).unwrap();
        let used = (figures.blocks() - figures.blocks_free()) * figures.fragment_size();
        let (size, nothing) = (format!("size={}", used + (mebibytes << 20)), None::<&str>);
        mount(nothing, &disk, nothing, MsFlags::MS_REMOUNT, Some(&size[..])).unwrap();
    }
}

/// Stores large values in a group that `node` leads. Returns a transaction that deletes them, and has its home elsewhere.
async fn deletion_at(cluster: &Cluster, node: u32, values: usize) -> [Leg; 2] {
    let [home, account] = [(node % 3 + 1, "home"), (node, "documents")]
        .map(|(leader, name)| account_in(cluster.group_led_by(leader), name));
    let keys = Vec::from_iter((0..values).map(|it| it.to_string()));
    for keys in keys.chunks(3) {
        let puts = Vec::from_iter(keys.iter().map(|it| Op::put(it.clone(), random(VALUE_BYTES))));
        let put = async || cluster.client.execute(account.clone(), puts.clone()).await.is_ok();
        until("values are stored", put).await;
    }
    [
        Leg::new(home, [Op::delete("index")]),
        Leg::new(account, Vec::from_iter(keys.into_iter().map(Op::delete))),
    ]
}

async fn await_commit(cluster: &Cluster, legs: &[Leg; 2]) {
    until("it commits", async || cluster.client.transact(legs.clone(), "").await.is_ok()).await;
}

async fn await_end(cluster: &Cluster, [_, leg]: &[Leg; 2]) {
    let read = async || cluster.client.get(leg.account.clone(), "0").await.ok();
    assert_eq!(find("its keys can be read", read).await, None);
}

#[tokio::test]
async fn a_transaction_ends_though_the_disks_fill_once_it_has_been_acknowledged() {
    let Some(cluster) = start_on_small_disks(&["--inject-fsync-delay=150ms"]).await else { return };
    let legs = deletion_at(&cluster, 1, 120).await;
    await_commit(&cluster, &legs).await;
    leave_free(&cluster, 50);
    await_end(&cluster, &legs).await;
    DISKS.iter().for_each(|it| umount2(&cluster.path(it), MntFlags::MNT_DETACH).unwrap());
}

#[tokio::test]
async fn full_disks_take_large_deleting_transactions_from_all_leaders_at_once() {
    let Some(cluster) = start_on_small_disks(&["--inject-fsync-delay=50ms"]).await else { return };
    let all = join_all([1, 2, 3].map(|node| deletion_at(&cluster, node, 60))).await;
    let node = cluster.connect(1).await;
    until("the disks are full", async || {
        leave_free(&cluster, 68);
        let put = node.ledger().execute(request("other", [Op::put("key", "")])).await;
        put.is_err_and(|it| it.message().contains("is full"))
    })
    .await;
    join_all(all.iter().map(|legs| await_commit(&cluster, legs))).await;
    join_all(all.iter().map(|legs| await_end(&cluster, legs))).await;
    DISKS.iter().for_each(|it| umount2(&cluster.path(it), MntFlags::MNT_DETACH).unwrap());
}

#[tokio::test]
async fn an_account_that_fills_a_disk_with_its_history_is_refused_first() {
    let Some(cluster) = start(512).await else { return };
    let merchant = account_in(0, "merchant");
    cluster.client.transact([post(&merchant, 1, None), post("payer", -1, None)], "").await.unwrap();
    let replace = async || join_all((0..4).map(|key| put(&cluster, &merchant, key))).await;
    while !replace().await.contains(&false) {}
    until("status names it", async || {
        replace().await;
        let status = cluster.shell("status").await;
        status.is_success() && status.succeeds().contains(&format!("account \"{merchant}\""))
    })
    .await;
    for group in 0..GROUPS {
        assert!(put(&cluster, &account_in(group, "quiet"), 0).await, "group {group}");
    }
    unmount(&cluster);
}
