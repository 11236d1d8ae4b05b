//! Restoring to a point in time, and importing dated history.

use crate::harness::{Cluster, scratch};
use std::fs;

const ACCOUNTS: [&str; 4] = ["bank", "alice", "hotel", "notes"];

/// All that a cluster shows of the ledger as of a time.
async fn ledger(cluster: &Cluster, time: &str) -> Vec<String> {
    let statements = ACCOUNTS.map(|it| format!("statement {it} --through {time}"));
    let mut shown = Vec::new();
    for line in [format!("export --at {time}")].iter().chain(&statements) {
        shown.push(cluster.shell(line).await.succeeds());
    }
    shown
}

#[tokio::test]
async fn a_ledger_comes_back_at_any_time_from_its_backup_or_its_changes_or_both() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let [backup, changes, untidy, gapped] = ["backup", "changes", "untidy", "gapped"]
        .map(|it| directory.path().join(it).display().to_string());
    let (long, mut times) = ("x".repeat(40), Vec::new());
    for lines in [
        "account open bank --currency EUR --no-floor; account open alice --currency EUR; account open hotel --currency EUR".into(),
        format!("transfer bank alice 100 --currency EUR --key wage --memo May; put notes a {long}; put notes b 1"),
        format!("hold alice stay 70 --currency EUR --for 7d; put notes a short; backup {backup}"),
        "capture alice stay hotel 30 --currency EUR --key night --keep-rest; delete notes b; account set hotel --state frozen".into(),
        "transfer alice bank 5 --currency EUR --key mistake; transfer alice bank 6 --currency EUR".into(),
    ] {
        for line in lines.split("; ") {
            cluster.shell(line).await.succeeds();
        }
        times.push(cluster.client.now().await.unwrap().time.to_string());
    }
    let feed = cluster.shell(&format!("changes --through {}", times[4])).await.succeeds();
    fs::write(&changes, &feed).unwrap();
    fs::write(&untidy, format!("\u{feff}{}", Vec::from_iter(feed.lines().rev()).join("\r\n\r\n")))
        .unwrap();
    let without =
        |words: &str| Vec::from_iter(feed.lines().filter(|it| !it.contains(words))).join("\n");
    fs::write(&gapped, without(r#""value":"-95""#)).unwrap();
    let mut cases = Vec::new();
    for (words, time) in [
        (format!("{backup} --changes {untidy} {changes} --through {}", times[3]), &times[3]),
        (format!("--changes {untidy}"), &times[4]),
        (format!("{backup} --through {}", times[1]), &times[1]),
    ] {
        cases.push((words, time, ledger(&cluster, time).await));
    }
    drop(cluster);

    for (words, time, due) in cases {
        let cluster = Cluster::launch(3, |options| options.groups = 7).await;
        let refused = cluster.shell(&format!("restore {backup} --changes {gapped}")).await;
        refused.exits_with(1, "gapped, line");
        let early = cluster.shell(&format!("restore {backup} --through 2020-01-01T00:00")).await;
        early.exits_with(1, "the ledger had no account at that time");
        assert_eq!(cluster.shell("accounts").await.succeeds(), "");
        cluster.shell(&format!("restore --no-wait {words}")).await.succeeds();
        assert_eq!(ledger(&cluster, time).await, due, "{words}");
        assert_eq!(cluster.shell("export").await.succeeds(), due[0], "{words}");
        let paid = cluster.client.payment("alice", "mistake").await.unwrap();
        assert_eq!(paid.is_some(), *time == times[4], "{words}");
        cluster.shell("put alice balance 1").await.exits_with(1, "currency is EUR");
    }
}
