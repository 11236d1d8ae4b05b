//! Account rules and holds, from the command line.

use crate::harness::{Cluster, run, scratch, until};
use serde_json::{Value, json};

async fn shown(cluster: &Cluster, account: &str) -> Value {
    cluster.shell(&format!("account show {account}")).await.succeeds().parse().unwrap()
}

#[tokio::test]
async fn rules_and_holds_bind_every_command_and_are_in_the_feed_and_in_backups() {
    let cluster = Cluster::start(3).await;
    for line in [
        "account open bank --currency EUR --no-floor",
        "account open alice --currency EUR --floor -20",
        "account open hotel --currency EUR",
        "account open dollars --currency USD",
        "transfer bank alice 100 --currency EUR",
        "hold alice stay 70 --currency EUR --for 7d",
        "hold alice brief 50 --currency EUR --for 1ms",
        "capture alice stay hotel 30 --currency EUR --key night-1 --keep-rest",
        "capture alice stay hotel 30 --currency EUR --key night-1 --keep-rest",
        "account set hotel --state no-debits",
    ] {
        cluster.shell(line).await.succeeds();
    }
    let alice =
        json!({"currency": "EUR", "state": "open", "floor": "-20", "balance": "70", "held": "40"});
    until("the brief hold has expired", async || shown(&cluster, "alice").await == alice).await;

    let now = cluster.client.now().await.unwrap().time;
    let feed = cluster.shell(&format!("changes --through {now}")).await.succeeds();
    for value in
        [r#""quillmark/rules","value":"EUR no-debits 0""#, r#"hold/stay","value":"open 70 30 "#]
    {
        assert!(feed.contains(value), "{feed}");
    }
    let directory = scratch();
    run(cluster.command("backup").arg(directory.path())).await.succeeds();
    check_rules(cluster, &alice).await;
    let restored = Cluster::start(3).await;
    run(restored.command("restore --no-wait").arg(directory.path())).await.succeeds();
    check_rules(restored, &alice).await;
}

async fn check_rules(cluster: Cluster, alice: &Value) {
    for (line, words) in [
        ("put alice balance 1000000", "currency is EUR"),
        ("add alice balance 1", "currency is EUR"),
        ("delete alice balance", "currency is EUR"),
        ("delete alice quillmark/rules", "reserved"),
        ("transfer alice hotel 1", "currency is EUR"),
        ("transfer alice hotle 1 --currency EUR", "never opened"),
        ("transfer alice dollars 1 --currency EUR", "currency is USD"),
        ("transfer alice bank 51 --currency EUR --no-floor", "floor"),
        ("transfer hotel bank 1 --currency EUR", "no-debits"),
        ("transact on alice currency EUR add balance 1", "sum to zero"),
        ("capture alice brief hotel 1 --currency EUR --key late", "expired"),
        ("capture alice stay hotel 41 --currency EUR --key night-2", "only 40"),
        ("account open hotel --currency EUR", "other rules"),
        ("account set alice --state closed", "cannot be closed"),
        ("account show hotle", "never opened"),
    ] {
        cluster.shell(line).await.exits_with(1, words);
    }
    assert_eq!(shown(&cluster, "alice").await, *alice);
    let paid: Value = cluster.shell("payment alice night-1").await.succeeds().parse().unwrap();
    let leg = |account, delta| json!({"account": account, "currency": "EUR", "delta": delta});
    assert_eq!(paid["legs"], json!([leg("alice", -30), leg("hotel", 30)]));
    let repeat = cluster.shell("capture alice stay hotel 30 --currency EUR --key night-1").await;
    assert_eq!(repeat.succeeds().trim(), paid["time"]);
    cluster.shell("payment alice night-2").await.exits_with(1, "no payment");
    assert!(
        cluster.shell("statement hotel").await.succeeds().contains(r#""first_account":"alice""#)
    );
    cluster.shell("void alice stay").await.succeeds();
    cluster.shell("transfer alice bank 90 --currency EUR").await.succeeds();
    assert_eq!(cluster.shell("trial-balance").await.succeeds().trim(), "0");
}
