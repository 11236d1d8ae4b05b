//! What each earlier release left on its disks, in the states that an upgrade may find it in.
//! `samples/README.md` says what each sample holds.

use crate::{
    backup::export,
    formats::{SAMPLES, exported_from, start_on_sample, stopped_on_sample, unpack},
    harness::{Cluster, GROUPS, Load, Move, TIMEOUT, account_in, run, scratch, until},
    scrub::{await_all_alike, holders, total},
};
use quillmark_model::{METADATA_GROUP, Versions};
use quillmark_proto::copy_report::{Finding, Standing};
use std::{collections::BTreeMap, fs, time::Duration};
use tokio::time::sleep;

/// Nothing may depend on the scrubber's coming by.
const FLAGS: [&str; 1] = ["--scrub-every=0s"];
const LATE: [&str; 3] = [FLAGS[0], "--allow-fault-injection", "--inject-late-adoption"];

#[tokio::test]
async fn disks_of_format_5_that_were_stopped_are_migrated_whole() {
    migrate("disks-5-stopped").await;
}

#[tokio::test]
async fn disks_of_format_8_that_were_stopped_are_migrated_whole() {
    migrate("disks-8-stopped").await;
}

#[tokio::test]
async fn disks_of_format_5_that_were_killed_amid_writes_and_moves_are_migrated_whole() {
    migrate("disks-5-killed").await;
}

#[tokio::test]
async fn disks_of_format_8_that_were_killed_amid_writes_and_moves_are_migrated_whole() {
    migrate("disks-8-killed").await;
}

#[tokio::test]
async fn copies_that_were_condemned_or_silently_damaged_are_replaced_and_never_win() {
    migrate_and_check("disks-8-damaged", async |cluster| {
        for (group, node) in [(0, 1), (30, 2), (31, 2)] {
            assert_ne!(cluster.copy(node, group).await.copy, 0, "group {group} kept its bad copy");
        }
        assert_eq!(cluster.copy(2, 31).await.shelved, 1, "the condemned copy is kept");
    })
    .await;
}

#[tokio::test]
async fn a_silently_damaged_leader_gives_no_wrong_answer_before_its_group_is_adopted() {
    let mut cluster = stopped_on_sample("disks-8-damaged", &LATE).await;
    cluster.restart_all().await;
    cluster.reconnect().await;
    let name = cluster.client.get(account_in(0, "still"), "name").await.unwrap();
    assert_eq!(name.unwrap(), "Group 0 \u{e9}");
    assert_holds(&cluster, "disks-8-damaged").await;
}

/// That node is down, and its copy of group 30 is damaged.
async fn adopted_without_node_2() -> Cluster {
    let mut cluster = start_on_sample("disks-8-damaged", &LATE).await;
    cluster.kill(2).await;
    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    assert!(cluster.nodes.terminate(3, TIMEOUT).await.unwrap().success());
    cluster.restart(3).await;
    until("it is adopted", async || cluster.copy(3, 30).await.is_adopted).await;
    cluster
}

#[tokio::test]
async fn a_damaged_copy_that_has_missed_its_groups_adoption_is_replaced_when_it_returns() {
    let mut cluster = adopted_without_node_2().await;
    cluster.restart(2).await;
    await_all_alike(&cluster, &[1, 2, 3], 30).await;
    assert_holds(&cluster, "disks-8-damaged").await;
}

#[tokio::test]
async fn a_damaged_copy_whose_node_crashes_between_adoption_and_proof_is_replaced() {
    let mut cluster = adopted_without_node_2().await;
    // In this boot it never gets as far as the proof.
    cluster.nodes.set_node_arguments(LATE.map(Into::into).into());
    cluster.restart(2).await;
    until("it has stored the adoption", async || cluster.copy(2, 30).await.is_adopted).await;
    let own = cluster.hashed_copy(2, 30).await;
    assert_eq!((own.standing(), own.finding()), (Standing::Serving, Finding::Unsound));
    cluster.flush(2).await;
    cluster.kill(2).await;
    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    cluster.restart(2).await;
    await_all_alike(&cluster, &[1, 2, 3], 30).await;
    assert_holds(&cluster, "disks-8-damaged").await;
}

/// In both groups, version 0.2 had already sent the leader's damage to a second copy.
#[tokio::test]
async fn the_last_right_copy_stays_on_the_shelf_or_keeps_its_group_from_being_adopted() {
    let mut cluster = stopped_on_sample("disks-8-shelved", &FLAGS).await;
    cluster.restart_all().await;
    cluster.reconnect().await;
    let right = exported_from("disks-8-shelved");
    let is_right = |exported: &str| {
        exported.lines().count() > 0
            && exported.lines().all(|it| right.lines().any(|known| known == it))
    };
    let named = "the copies of these groups differ: 2;";
    until(named, async || cluster.shell("status").await.stdout().contains(named)).await;
    cluster.shell("cluster mend 2 --accept --node 3 --yes").await.succeeds();
    await_adoption(&cluster).await;
    await_all_alike(&cluster, &[1, 2, 3], 2).await;
    assert!(is_right(&cluster.shell("export --group 2 --node 1").await.succeeds()));

    // There the third copy had been replaced too.
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    assert!(!is_right(&cluster.shell("export --group 1 --node 1").await.succeeds()));
    assert!(is_right(cluster.shell("export --group 1 --node 3 --shelved").await.stdout()));
    Load::everywhere(&cluster).finish().await;
    await_alike_everywhere(&cluster).await;
    assert_eq!(total(&cluster, "scrub_damaged_total").await, 0);
    cluster.shell("cluster retire 3 --no-wait").await.fails_with("discard-shelved 3");
}

#[tokio::test]
async fn a_backup_by_each_earlier_release_is_restored_whole() {
    for disks in ["disks-5", "disks-8"] {
        let (series, cluster) =
            (unpack(&format!("backup-1-of-{disks}")).await, Cluster::start(3).await);
        run(cluster.command("backup --verify").arg(series.path())).await.succeeds();
        run(cluster.command("restore --no-wait").arg(series.path())).await.succeeds();
        assert_eq!(export(&cluster).await, exported_from(&format!("{disks}-stopped")));
    }
}

#[tokio::test]
async fn crashes_throughout_the_migration_of_format_5_lose_nothing() {
    migrate_through_crashes("disks-5-killed").await;
}

#[tokio::test]
async fn crashes_throughout_the_migration_of_format_8_lose_nothing() {
    migrate_through_crashes("disks-8-killed").await;
}

#[tokio::test]
async fn crashes_throughout_the_migration_let_no_damaged_copy_win() {
    migrate_through_crashes("disks-8-damaged").await;
}

async fn migrate_through_crashes(sample: &str) {
    let mut cluster = stopped_on_sample(sample, &FLAGS).await;
    crash_during_starts(&mut cluster).await;
    await_adoption(&cluster).await;
    cluster.reconnect().await;
    Load::everywhere(&cluster).finish().await;
    assert_holds(&cluster, sample).await;
    await_alike_everywhere(&cluster).await;
}

/// Each start gets about half as far again as the last, from opening the directory to serving. The last one lasts.
pub(crate) async fn crash_during_starts(cluster: &mut Cluster) {
    for round in 0..14 {
        for node in cluster.nodes.ids() {
            if cluster.nodes.pid(node).is_none() {
                cluster.nodes.restart(node).await.unwrap();
            }
        }
        let life =
            Duration::from_millis(10).mul_f64(1.5_f64.powi(round) * rand::random_range(1.0..1.5));
        let victims =
            cluster.nodes.ids().into_iter().filter(|_| round < 7 || rand::random_bool(0.7));
        let victims = Vec::from_iter(victims);
        eprintln!("killing {victims:?} after {life:?}");
        sleep(life).await;
        for node in victims {
            cluster.kill(node).await;
        }
    }
    cluster.restart_all().await;
}

/// All that an operator might do after an upgrade, starting with writes before any group is adopted.
async fn migrate(sample: &str) {
    migrate_and_check(sample, async |_| {}).await;
}

async fn migrate_and_check(sample: &str, check: impl AsyncFnOnce(&Cluster)) {
    let mut cluster = stopped_on_sample(sample, &FLAGS).await;
    cluster.restart_all().await;
    cluster.reconnect().await;
    let load = Load::everywhere(&cluster);
    assert_holds(&cluster, sample).await;
    await_adoption(&cluster).await;
    let version = cluster.inspect(1).await.cluster_version;
    assert_eq!(version, u32::from(Versions::BASE));

    let nodes = holders(&cluster, 7).await;
    let spare = (1..=4).find(|node| !nodes.contains(node)).unwrap();
    Move::new(&[7], nodes[0], spare).finish(&cluster).await;
    load.finish().await;
    await_alike_everywhere(&cluster).await;
    assert_holds(&cluster, sample).await;
    check(&cluster).await;

    let (series, exported) = (scratch(), export(&cluster).await);
    run(cluster.command("backup").arg(series.path())).await.succeeds();
    // Or two tests could each hold the room for one cluster, and wait for the other's.
    drop(cluster);
    let restored = Cluster::start(3).await;
    run(restored.command("restore --no-wait").arg(series.path())).await.succeeds();
    assert_eq!(export(&restored).await, exported);
}

async fn await_adoption(cluster: &Cluster) {
    cluster.shell("cluster wait").await.succeeds();
    for gauge in ["unadopted_copies", "damaged_copies"] {
        until(gauge, async || total(cluster, gauge).await == 0).await;
    }
}

/// Write to every group first. Version 0.2 had two ways to say that one was never written.
async fn await_alike_everywhere(cluster: &Cluster) {
    cluster.shell("cluster wait").await.succeeds();
    for group in 0..GROUPS {
        let copies = await_all_alike(cluster, &holders(cluster, group).await, group).await;
        assert!(copies.iter().all(|it| it.is_adopted), "group {group}");
    }
    await_all_alike(cluster, &cluster.inspect(1).await.metadata, METADATA_GROUP).await;
}

/// A posting that was under way at the kill may have run, but only as a whole.
async fn assert_holds(cluster: &Cluster, sample: &str) {
    let (mut still, mut busy) = (String::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
    for line in export(cluster).await.lines().filter(|line| !line.contains("\"quiet-")) {
        let [account, key, value] = serde_json::from_str::<BTreeMap<String, String>>(line)
            .map(|record| ["account", "key", "value"].map(|field| record[field].clone()))
            .unwrap();
        match account.starts_with("busy-") {
            true => drop(busy.entry(account).or_default().insert(key, value)),
            false => still += &format!("{line}\n"),
        }
    }
    assert_eq!(still, exported_from(sample));
    let acknowledged = fs::read_to_string(format!("{SAMPLES}/{sample}.acknowledged"));
    for (account, count) in
        acknowledged.iter().flat_map(|it| it.lines()).flat_map(|it| it.split_once(' '))
    {
        let after = |count: u64| {
            let entries = (0..count).map(|number| (format!("entry/{number:08}"), "posted".into()));
            BTreeMap::from_iter(entries.chain([("balance".into(), count.to_string())]))
        };
        let (count, found) = (count.parse().unwrap(), busy.remove(account).unwrap());
        assert!(
            found == after(count) || found == after(count + 1),
            "{account}: {count}, {found:?}"
        );
    }
    assert_eq!(busy, BTreeMap::new());
}
