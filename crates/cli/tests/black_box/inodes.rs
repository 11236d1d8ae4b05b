//! A disk that is running out of inodes is full, however many bytes it has free.

use crate::{
    full_disk::{start, unmount},
    harness::{account_in, request, until},
};
use nix::{
    mount::{MsFlags, mount},
    sys::statvfs::statvfs,
};
use quillmark_proto::{Leg, Op};
use tonic::Code;

#[tokio::test]
async fn a_disk_with_few_inodes_takes_deletes_but_no_new_data() {
    let Some(cluster) = start(512).await else { return };
    let accounts = [0, 1].map(|group| account_in(group, "documents"));
    for account in &accounts {
        cluster.client.put(account.clone(), "old", vec![7; 10_000]).await.unwrap();
    }
    let leave_inodes = |count: u64| {
        let (disk, nothing) = (cluster.path("node-3"), None::<&str>);
        let used = statvfs(&disk).map(|it| it.files() - it.files_free()).unwrap();
        let limit = format!("nr_inodes={}", used + count);
        mount(nothing, &disk, nothing, MsFlags::MS_REMOUNT, Some(&limit[..])).unwrap();
    };
    let node = cluster.connect(1).await;
    let put = async |account| {
        let outcome = node.ledger().execute(request(account, [Op::put("new", "value")])).await;
        outcome.err().map(|status| status.code())
    };

    leave_inodes(400);
    for account in &accounts {
        until("it is refused", async || put(account).await == Some(Code::ResourceExhausted)).await;
    }
    assert!(cluster.status(3, &[]).await.disk_full);
    cluster.client.execute(accounts[1].clone(), [Op::delete("old")]).await.unwrap();
    assert_eq!(cluster.client.get(accounts[1].clone(), "old").await.unwrap(), None);

    let legs = accounts.clone().map(|account| Leg::new(account, [Op::delete("old")]));
    cluster.client.transact(legs, "").await.unwrap();
    assert_eq!(cluster.client.get(accounts[0].clone(), "old").await.unwrap(), None);

    leave_inodes(10_000);
    until("writes resume", async || put(&accounts[0]).await.is_none()).await;
    unmount(&cluster);
}
