//! Groups of version 0.2 that are damaged, or need a snapshot, before they have sums.

use crate::{
    formats::{exported_from, start_on_sample},
    harness::{Cluster, GROUPS, quillmark, run, until},
    scrub::{alter, await_all_alike, hashes, total},
};
use quillmark_proto::group_of;

const FLAGS: [&str; 3] = ["--scrub-every=0s", "--allow-fault-injection", "--spool-size=0"];
const NODES: [u32; 3] = [1, 2, 3];

/// Returns the group of `alice`, and its nodes, the leader first.
async fn start_unadopted() -> (Cluster, u64, [u32; 3]) {
    let flags = [&FLAGS[..], &["--inject-late-adoption"]].concat();
    let (cluster, group) = (start_on_sample("disks-8", &flags).await, group_of(b"alice", GROUPS));
    let nodes: [u32; 3] = cluster
        .map(1)
        .await
        .spans
        .into_iter()
        .find(|it| group < it.end)
        .unwrap()
        .nodes
        .try_into()
        .unwrap();
    cluster.await_leader(nodes[0], group).await;
    assert!(await_all_alike(&cluster, &NODES, group).await.iter().all(|it| !it.is_adopted));
    (cluster, group, nodes)
}

async fn restart_and_adopt(cluster: &mut Cluster) {
    for node in NODES {
        // For its flush, which that returns after.
        cluster.shell(&format!("cluster discard-shelved {node} --yes")).await.succeeds();
    }
    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    cluster.restart_all().await;
}

#[tokio::test]
async fn a_copy_that_is_replaced_before_its_group_is_adopted_is_shelved_until_it_is_discarded() {
    let (mut cluster, group, [leader, laggard, third]) = start_unadopted().await;
    let export = format!("export --group {group} --node {laggard}");
    let old = cluster.shell(&export).await.succeeds();
    let await_missed = async |cluster: &Cluster, count| {
        until("they are missed", async || cluster.count(leader, "peers_down").await == count).await;
    };
    cluster.pause(laggard).await;
    await_missed(&cluster, 1).await;
    let add = format!("add alice count 1 --timeout 30s --address {}", cluster.address(leader));
    run(&mut quillmark(&add)).await.succeeds();
    cluster.pause(third).await;
    await_missed(&cluster, 2).await;
    cluster.nodes.resume(laggard).unwrap();
    run(&mut quillmark(&add)).await.succeeds();
    // Just after its pause it shows no copy.
    until("it is shelved", async || cluster.copy(laggard, group).await.shelved == 1).await;

    cluster.kill(third).await;
    let retire = |node| format!("cluster retire {node} --no-wait");
    cluster.shell(&retire(third)).await.fails_with("may keep shelved copies");
    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    cluster.restart_all().await;
    until("all are adopted", async || total(&cluster, "unadopted_copies").await == 0).await;
    await_all_alike(&cluster, &NODES, group).await;
    assert_eq!(cluster.shell("get alice count").await.succeeds(), "2\n");
    assert_eq!(cluster.shell(&format!("{export} --shelved")).await.stdout(), old);
    cluster.shell(&retire(laggard)).await.fails_with(&format!("discard-shelved {laggard}"));
    cluster.shell(&format!("cluster discard-shelved {laggard} --yes")).await.succeeds();
    assert_eq!(cluster.count(laggard, "state_shelved_copies").await, 0);
}

#[tokio::test]
async fn an_operator_names_the_right_copy_of_a_group_whose_three_copies_differ() {
    let (mut cluster, group, [leader, right, third]) = start_unadopted().await;
    cluster.garble(leader, group).await;
    alter(&cluster, third, group).await;
    restart_and_adopt(&mut cluster).await;
    let named = format!("the copies of these groups differ: {group};");
    until("`status` says so", async || cluster.shell("status").await.stdout().contains(&named))
        .await;
    let mend = format!("cluster mend {group}");
    cluster.shell(&mend).await.fails_with("has no sums yet");
    cluster.shell(&format!("{mend} --accept --yes")).await.fails_with("name one with --node");

    let sound = hashes(&cluster, &[right], group).await.remove(0);
    cluster.shell(&format!("{mend} --accept --node {right} --yes")).await.succeeds();
    let all = await_all_alike(&cluster, &NODES, group).await;
    assert!(all.iter().all(|it| it.is_adopted && it.hash == sound.hash));
    assert_eq!(cluster.shell("export").await.succeeds(), exported_from("disks-8"));
}
