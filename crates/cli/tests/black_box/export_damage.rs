//! Exports and listings of groups of which one copy is damaged.

use crate::backup::export;
use crate::backup_damage::{FLAGS, await_sound, garble_balance, start};
use crate::backup_recovery::{declare_destroyed, destroy};
use crate::harness::{Cluster, Filling, GROUPS, UNTHROTTLED, account_in};
use crate::scrub::await_all_alike;
use bytes::Bytes;
use quillmark_proto::{InjectFaultRequest, account_hash};

#[tokio::test]
async fn an_export_gives_100_though_the_leaders_copy_has_101() {
    let cluster = start().await;
    let (_, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    assert!(sound.contains(r#""value":"100""#), "{sound}");
    assert_eq!(export(&cluster).await, sound);
}

#[tokio::test]
async fn an_export_of_one_nodes_bad_copy_prints_it_and_fails() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let copy = cluster.shell(&format!("export --group {group} --node 1")).await;
    assert_eq!(copy.stdout(), sound.replace("\"100\"", "\"101\""));
    copy.fails_with("fails its proof");
}

#[tokio::test]
async fn an_export_takes_another_copy_of_a_group_that_is_too_large_to_hold_back() {
    let cluster = Cluster::start_with(3, &[FLAGS[0], FLAGS[1], UNTHROTTLED]).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 70).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    let sound = export(&cluster).await;
    cluster.garble(1, group).await;
    assert!(export(&cluster).await == sound);
}

/// Gives each of some groups two accounts of one key, and returns all their names in order.
async fn open_accounts(cluster: &Cluster, groups: u64) -> Vec<String> {
    let mut names = Vec::new();
    for group in 0..groups {
        for name in ["a", "b"].map(|prefix| account_in(group, prefix)) {
            cluster.client.put(name.clone(), "key", "value").await.unwrap();
            names.push(name);
        }
        await_all_alike(cluster, &[1, 2, 3], group).await;
    }
    names.sort_by_key(|name| account_hash(name.as_bytes()));
    names
}

#[tokio::test]
async fn a_listing_has_an_account_that_one_copy_has_lost_and_none_that_only_one_has_kept() {
    let cluster = start().await;
    let mut names = open_accounts(&cluster, GROUPS / 5).await;
    for group in 0..GROUPS / 5 {
        let node = cluster.client.map().nodes_of(group)[group as usize % 3];
        let (mut fault, damaged) = (InjectFaultRequest::default(), Some(group));
        match group / 3 {
            0 => fault.stale_group = damaged,
            1 => fault.alter_group = damaged,
            _ => fault.drop_group = damaged,
        }
        cluster.inject(node, fault).await;
        if fault.stale_group.is_some() {
            let closed = account_in(group, "a");
            cluster.shell(&format!("delete {closed} key")).await.succeeds();
            names.retain(|name| *name != closed);
        }
    }
    let (mut listed, mut token) = (Vec::new(), Some(Bytes::new()));
    while let Some(start) = token {
        let page = cluster.client.list_accounts(start, 3).await.unwrap();
        assert!(page.accounts.len() <= 3);
        listed.extend(page.accounts);
        token = Some(page.next_page_token).filter(|next| !next.is_empty());
    }
    assert_eq!(listed, names);
    assert_eq!(cluster.shell("accounts").await.succeeds(), names.join("\n") + "\n");
}

#[tokio::test]
async fn a_listing_proves_no_copy_while_there_is_a_second() {
    let mut cluster = start().await;
    let names = open_accounts(&cluster, 1).await;
    cluster.kill(3).await;
    // Neither would pass.
    for node in [1, 2] {
        cluster.garble(node, 0).await;
    }
    assert_eq!(cluster.shell("accounts").await.succeeds(), names.join("\n") + "\n");
}

#[tokio::test]
async fn the_last_copy_of_a_group_is_listed_only_if_it_passes_its_proof() {
    let mut cluster = start().await;
    let names = open_accounts(&cluster, 2).await;
    await_sound(&cluster, 1).await;
    destroy(&mut cluster, &[1, 2]).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    assert_eq!(cluster.shell("accounts").await.succeeds(), names.join("\n") + "\n");
    cluster.inject(3, InjectFaultRequest { drop_group: Some(1), ..<_>::default() }).await;
    cluster.shell_within("accounts", "3s").await.fails_with("no copy of group 1 could be proved");
}
