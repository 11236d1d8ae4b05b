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
};
use quillmark_client::Op;
use std::fs;
use tonic::{Code, Status};

const DISKS: [&str; 3] = ["node-1", "node-2", "node-3"];

async fn start_on_small_disks() -> Option<Cluster> {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        eprintln!("skipped, for lack of the right to mount: {error}");
        return None;
    }
    let nothing = None::<&str>;
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    let cluster = Cluster::launch(3, |options| {
        options.node_arguments = [UNTHROTTLED, "--memory=1GiB"].map(Into::into).into();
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
    let Some(cluster) = start_on_small_disks().await else { return };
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
    until("writes resume", async || everywhere(&puts).await.iter().all(Result::is_ok)).await;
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
