//! The manual's commands, taken from its pages and run on a cluster that was deployed as it says.

mod reader;

use crate::harness::{run, scratch};
use expect_test::expect_file;
use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use reader::{ROOT, Reader, blocks};
use std::{collections::BTreeSet, fs};
use tokio::process::Command;

const BACKUP: &str = "docs/operating/backup.md";
const CHANGE: &str = "docs/operating/change.md";
const RECOVER: &str = "docs/operating/recover.md";
const SECURE: &str = "docs/operating/secure.md";
const TROUBLESHOOT: &str = "docs/operating/troubleshoot.md";
const BOOKS_ARE_RIGHT: &str = "quillmark get alice balance # 69\nquillmark trial-balance # 0";

async fn after_the_first_payment() -> Reader {
    let mut reader = Reader::deploy().await;
    reader.enter(&blocks("README.md", "A first payment", "sh")[1]).await;
    reader
}

async fn add_a_node(reader: &mut Reader) {
    reader.follow(CHANGE, "Adding a node").await;
    reader.install(5).await;
    reader.wait_for("quillmark status | grep '^5 .*active'").await;
    reader.enter("quillmark cluster wait").await;
}

#[tokio::test]
async fn the_readmes_first_payment_and_tour_do_what_their_comments_say() {
    let mut reader = after_the_first_payment().await;
    let overdraft = "quillmark transfer alice shop 70 2>&1";
    reader.enter(&format!("{overdraft} | grep 'insufficient funds: the payer has 69'")).await;
    reader.follow("README.md", "A tour").await;
}

#[tokio::test]
async fn a_ledger_is_backed_up_restored_and_exported() {
    let mut old = after_the_first_payment().await;
    old.follow(BACKUP, "Backing up").await;
    let mut new = Reader::deploy().await;
    fs::rename(old.path("mnt"), new.path("mnt")).unwrap();
    drop(old);
    new.follow(BACKUP, "Restoring").await;
    new.follow(BACKUP, "Export, listing and trial balance").await;
    new.enter(BOOKS_ARE_RIGHT).await;
    new.follow(BACKUP, "Backing up").await;
}

#[tokio::test]
async fn a_running_cluster_is_secured_changed_and_upgraded() {
    let mut reader = after_the_first_payment().await;
    reader.follow(SECURE, "Certificates").await;
    reader.follow(SECURE, "Revoking").await;
    reader.enter("quillmark put alice name Eve --tls certs/reports # Exits 1").await;
    for heading in ["Moving replicas", "Draining a node", "A rolling restart"] {
        reader.follow(CHANGE, heading).await;
    }
    reader.follow("docs/operating/upgrade.md", "A rolling upgrade").await;
    reader.follow("docs/operating/deploy.md", "Zones").await;
    reader.follow(CHANGE, "Retiring a node").await;
    reader.enter(BOOKS_ARE_RIGHT).await;
}

#[tokio::test]
async fn a_disk_is_replaced() {
    let mut reader = after_the_first_payment().await;
    reader.stop(4, SIGTERM).await;
    reader.enter("rm -r /var/lib/quillmark/node-4\nsystemctl start quillmark@4").await;
    reader.follow(CHANGE, "Replacing a disk").await;
    reader.enter(BOOKS_ARE_RIGHT).await;
}

#[tokio::test]
async fn a_dead_node_is_taken_out() {
    let mut reader = after_the_first_payment().await;
    reader.stop(4, SIGKILL).await;
    reader.follow(TROUBLESHOOT, "A node is down").await;
    reader.enter(BOOKS_ARE_RIGHT).await;
}

#[tokio::test]
async fn groups_serve_after_a_power_cut_from_which_a_node_does_not_return() {
    let mut reader = after_the_first_payment().await;
    for node in [1, 3, 4, 2] {
        reader.stop(node, SIGKILL).await;
    }
    for node in [1, 3, 4] {
        reader.enter(&format!("systemctl start quillmark@{node}")).await;
    }
    reader.wait_for("quillmark status 2>&1 | grep 'do not answer: 2$'").await;
    for remedy in blocks(TROUBLESHOOT, "A group waits for a disk", "sh") {
        reader.enter(&remedy).await;
        reader.enter(BOOKS_ARE_RIGHT).await;
    }
}

#[tokio::test]
async fn a_cluster_that_has_grown_is_recovered_from_a_lost_majority() {
    let mut reader = after_the_first_payment().await;
    add_a_node(&mut reader).await;
    for node in [4, 5] {
        reader.stop(node, SIGKILL).await;
    }
    reader.follow(RECOVER, "A lost majority").await;
    reader.enter(&blocks(RECOVER, "No sound copy", "sh")[0]).await;
    reader.enter(BOOKS_ARE_RIGHT).await;
}

#[test]
fn the_example_of_a_scenario_is_valid() {
    let directory = scratch();
    let file = directory.path().join("own.toml");
    let example = blocks("docs/reference/benchmark.md", "A scenario of your own", "toml");
    fs::write(&file, example.concat()).unwrap();
    quillmark_bench::Scenario::load(file.to_str().unwrap()).unwrap();
}

/// A row of the table, from one family in Prometheus's text format.
fn metric_row(family: &str) -> String {
    let mut lines = family.lines();
    let (name, help) = lines.next().unwrap().split_once(' ').unwrap();
    let kind = lines.next().unwrap().rsplit(' ').next().unwrap();
    let pairs = lines.flat_map(|it| it.split(['{', ','])).filter_map(|it| it.split_once('='));
    let labels = pairs.filter(|it| it.0 != "le").map(|it| format!(", by `{}`", it.0));
    let labels = String::from_iter(BTreeSet::from_iter(labels));
    format!("| `{name}` | {kind}{labels} | {} |\n", help.trim_end_matches('.'))
}

#[tokio::test]
async fn the_reference_of_metrics_is_current_and_has_all_that_the_manual_and_the_alerts_name() {
    let mut reader = Reader::deploy().await;
    let curl = &blocks(SECURE, "Certificates", "sh")[1];
    reader.enter(&curl.replace("/livez", "/metrics >metrics")).await;
    let metrics = fs::read_to_string(reader.path("metrics")).unwrap();
    let rows = String::from_iter(metrics.split("# HELP ").skip(1).map(metric_row));
    expect_file![format!("{ROOT}/docs/reference/metrics.md")].assert_eq(&format!(
        "<!-- Generated by scripts/update-reference. Do not edit. -->\n\n# Metrics\n\n\
         Each node serves these at `/metrics` on its client port. They describe that node, unless \
         they say otherwise.\n[Monitor](../operating/monitor.md#metrics-and-alerts) says which to \
         watch first.\n\n| Metric | Type | Meaning |\n|---|---|---|\n{rows}"
    ));
    let pages = ["deploy/alerts.yml", "docs/operating", "docs/reference"];
    let mut search = Command::new("grep");
    search.args(["-rohE", "quillmark_[a-z_]+"]).args(pages).current_dir(ROOT);
    for name in run(&mut search).await.succeeds().lines() {
        assert!(metrics.split([' ', '{', '\n']).any(|it| it == name), "there is no metric {name}");
    }
}
