//! Backups that can read only copies that differ.

use crate::backup::{export, files, replace};
use crate::backup_damage::back_up_nothing;
use crate::harness::{Cluster, GROUPS, account_in, scratch};
use crate::scrub::await_all_alike;
use quillmark_proto::InjectFaultRequest;
use std::fs;

async fn start() -> Cluster {
    Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await
}

/// Writes to a group that node 1 leads and to one that node 2 does, and returns the first.
async fn populate(cluster: &Cluster) -> u64 {
    let groups = [1, 2].map(|node| cluster.group_led_by(node));
    for group in groups {
        cluster.client.put(account_in(group, "shop"), "key", "value-0").await.unwrap();
        await_all_alike(cluster, &[1, 2, 3], group).await;
    }
    groups[0]
}

async fn garble(cluster: &Cluster, node: u32, group: u64) {
    let fault = InjectFaultRequest { garble_group: Some(group), ..<_>::default() };
    cluster.connect(node).await.admin().inject_fault(fault).await.unwrap();
}

#[tokio::test]
async fn nothing_takes_a_disputed_group_for_sound_until_a_third_copy_has_decided() {
    let (mut cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    let backup = format!("backup {path}");
    back_up_nothing(&cluster, directory.path()).await;
    let group = populate(&cluster).await;
    let (account, named) = (account_in(group, "shop"), format!("wrong values in groups [{group}]"));
    let sound = export(&cluster).await;
    garble(&cluster, 1, group).await;
    cluster.shell(&backup).await.succeeds();
    cluster.kill(3).await;
    for flag in ["", "", "--full", "--verify"] {
        cluster.shell(&format!("{backup} {flag}")).await.fails_with(&named);
    }
    let list = cluster.shell(&format!("{backup} --list")).await.succeeds();
    assert_eq!(list.matches(&named).count(), 3, "{list}");
    let disputed = list.lines().last().unwrap().split(' ').next().unwrap();
    // As if it had been interrupted at its very end.
    fs::remove_file(files(&directory.path().join(disputed), "/manifest").remove(0)).unwrap();
    cluster.shell(&format!("{backup} --resume")).await.fails_with(&named);
    // A write leaves the damage where it is.
    cluster.client.put(account.clone(), "other", "value").await.unwrap();
    cluster.shell(&format!("delete {account} other")).await.succeeds();
    cluster.shell(&backup).await.fails_with(&named);
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&backup).await.succeeds();

    let cluster = replace(cluster, 3, GROUPS).await;
    let restore = format!("restore --no-wait {path} --id {disputed}");
    cluster.shell(&restore).await.fails_with(&named);
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, sound);

    let cluster = replace(cluster, 3, 7).await;
    let output = cluster.shell(&format!("{restore} --accept-disputed")).await;
    let said = format!("{output:?}");
    output.succeeds();
    assert!(said.contains(&format!("Check `{account}`")), "{said}");
    assert_eq!(said.matches("Check `").count(), 1, "{said}");
    let restored = export(&cluster).await;
    assert_eq!(restored.lines().count(), 2);
    assert!(sound.lines().all(|line| line.contains(&account) || restored.contains(line)));
}

#[tokio::test]
async fn a_backup_that_refers_to_no_other_does_not_rest_on_one_copy() {
    let (mut cluster, series, elsewhere) = (start().await, scratch(), scratch());
    let [series, elsewhere] = [&series, &elsewhere].map(|it| it.path().display());
    let group = populate(&cluster).await;
    let sound = export(&cluster).await;
    cluster.shell(&format!("backup {series}")).await.succeeds();
    garble(&cluster, 1, group).await;
    cluster.shell(&format!("backup {series} --full")).await.succeeds();
    cluster.shell(&format!("backup {elsewhere}")).await.succeeds();
    for location in [series, elsewhere] {
        cluster = replace(cluster, 3, GROUPS).await;
        cluster.shell(&format!("restore --no-wait {location}")).await.succeeds();
        assert_eq!(export(&cluster).await, sound);
    }
}
