//! A client that shares no code with Quillmark: Python's grpcio.

use crate::harness::{Cluster, account_in, run};
use std::path::Path;
use tokio::process::Command;

pub(crate) fn python(script: &str) -> Command {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let interpreter = root.join(".venv/bin/python");
    assert!(interpreter.exists(), "run scripts/setup first");
    let mut command = Command::new(interpreter);
    command.arg(root.join(script));
    command
}

#[tokio::test]
async fn an_outside_client_can_use_the_whole_api() {
    let cluster = Cluster::start(4).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    let mut client = python("crates/cli/tests/black_box/outside_client.py");
    let account = account_in(group, "python");
    run(client.args([cluster.address(1), account, group.to_string()])).await.succeeds();
}

#[tokio::test]
async fn the_python_client_fetches_only_the_pages_of_the_map_that_it_uses() {
    run(&mut python("clients/python/tests/aged_map.py")).await.succeeds();
}
