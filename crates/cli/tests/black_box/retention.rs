//! What an operator has said of history outlasts stale maps, restores and the loss of the metadata group.

use crate::backup::replace;
use crate::harness::{Cluster, GROUPS, scratch, until};
use crate::revival::destroy;
use quillmark_client::Op;

pub(crate) async fn lines(cluster: &Cluster, account: &str) -> usize {
    cluster.shell(&format!("statement {account}")).await.succeeds().lines().count()
}

#[tokio::test]
async fn a_node_that_is_cut_off_gives_its_old_setting_to_no_backup_and_no_operator() {
    let (cluster, directory) = (Cluster::launch(4, |it| it.proxied = true).await, scratch());
    let path = directory.path().display();
    cluster.shell("cluster wait").await.succeeds();
    for other in 2..=4 {
        cluster.nodes.network().cut(1, other);
        cluster.nodes.network().cut(other, 1);
    }
    cluster.shell("history keep 30d").await.succeeds();
    assert_eq!(cluster.inspect(1).await.keep_history_seconds, 86_400);
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let shown = cluster.shell("history keep").await.succeeds();
    let shortened = cluster.shell("history keep 2d").await;

    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!([cluster.shell("history keep").await.succeeds(), shown], ["720h\n"; 2]);
    shortened.fails_with("will be deleted");
}

#[tokio::test]
async fn a_restored_cluster_finishes_an_expiry_that_was_acknowledged_before_its_backup() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    cluster.client.put("alice", "state", "erased").await.unwrap();
    let through = cluster.client.now().await.unwrap().time;
    cluster.client.put("alice", "state", "kept").await.unwrap();
    // So the nodes have yet to carry it out.
    cluster.client.hold_history(0).await.unwrap();
    cluster.shell(&format!("history expire --through {through} --yes")).await.succeeds();
    cluster.shell(&format!("backup {path}")).await.succeeds();

    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    until("the older change has gone", async || lines(&cluster, "alice").await == 1).await;
    assert_eq!(cluster.client.now().await.unwrap().kept_after, through);
}

#[tokio::test]
async fn a_cluster_with_history_and_no_keys_is_backed_up() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    cluster.client.put("alice", "state", "open").await.unwrap();
    cluster.client.execute("alice", [Op::delete("state")]).await.unwrap();
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(lines(&cluster, "alice").await, 2);
}

#[tokio::test]
async fn no_history_expires_by_a_revived_setting_until_an_operator_has_confirmed_it() {
    const ADVICE: &str = "`quillmark history keep DURATION`";
    let (mut cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    cluster.shell("history keep 1s --yes").await.succeeds();
    until("node 3 has it", async || cluster.inspect(3).await.keep_history_seconds == 1).await;
    destroy(&mut cluster, [1, 2]).await;
    let recovered = cluster.shell("cluster recover --yes").await;
    assert!(recovered.is_success() && recovered.stderr().contains(ADVICE), "{recovered:?}");
    for node in [1, 2] {
        cluster.restart(node).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    // A change that only makes keys would not expire by age.
    cluster.client.execute("alice", [Op::put("state", "open"), Op::delete("draft")]).await.unwrap();
    assert!(cluster.shell("status").await.succeeds().contains(ADVICE));
    cluster.shell(&format!("backup {path}")).await.succeeds();

    // Nodes that have just joined expire nothing anyway, but those of a new cluster do.
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell("history keep 1s --yes").await.succeeds();
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    let now = async || cluster.client.now().await.unwrap().time;
    let overdue = now().await + 5_000_000_000;
    until("it is overdue", async || now().await > overdue).await;
    assert!(cluster.shell("status").await.succeeds().contains(ADVICE));
    assert_eq!(lines(&cluster, "alice").await, 1);

    cluster.shell("history keep 1s").await.succeeds();
    until("it has expired", async || lines(&cluster, "alice").await == 0).await;
    assert!(!cluster.shell("status").await.succeeds().contains(ADVICE));
}

#[tokio::test]
async fn a_restore_that_is_refused_changes_no_setting() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    cluster.client.put("alice", "state", "open").await.unwrap();
    cluster.shell(&format!("backup {path}")).await.succeeds();
    cluster.client.execute("alice", [Op::delete("state")]).await.unwrap();
    cluster.shell("history keep 1h --yes").await.succeeds();
    cluster.shell(&format!("restore --no-wait {path}")).await.fails_with("is not empty");
    assert_eq!(cluster.shell("history keep").await.succeeds(), "1h\n");
}

#[tokio::test]
async fn month_end_outlasts_the_expiry_of_plain_changes() {
    let cluster = Cluster::start(3).await;
    let shell = async |line: &str| cluster.shell(line).await.succeeds();
    let month_end = shell("transfer bank usd/alice 100 --no-floor").await.trim().to_owned();
    let at = |command| format!("{command} --at {month_end}");
    shell("put usd/bob name Bob").await;
    for _ in 0..2 {
        shell("put settings mode quiet").await;
        shell("add eur/till balance 5").await;
    }
    shell("history keep 1s --yes").await;
    for account in ["settings", "eur/till"] {
        until("its changes have expired", async || lines(&cluster, account).await == 0).await;
    }
    assert_eq!(shell(&format!("statement usd/bob --after {month_end}")).await.lines().count(), 1);
    assert_eq!(shell(&at("trial-balance --prefix usd/")).await, "100\n");
    assert_eq!(shell(&at("trial-balance --prefix settings")).await, "0\n");
    cluster.shell(&at("trial-balance")).await.fails_with("`eur/till` keeps its balances only from");
}
