//! Nodes whose wall clocks a test can set.

use super::{Cluster, run, scratch};
use quillmark_proto::InjectFaultRequest;
use std::{fs, os::unix::fs::symlink};
use tokio::process::Command;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/harness/wrong_clock.c");

impl Cluster {
    pub(crate) async fn start_with_clocks(nodes: u32) -> Cluster {
        let directory = scratch();
        let built = directory.path().join("clock.so");
        let mut compile = Command::new("cc");
        run(compile.args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(&built)).await.succeeds();
        Cluster::launch(nodes, |options| {
            let library = options.directory.join("clock.so");
            fs::copy(built, &library).unwrap();
            options.node_environment = vec![("LD_PRELOAD".into(), library.into())];
        })
        .await
    }

    /// Raises the ledger time of a `node` that allows faults to be injected.
    pub(crate) async fn push_ledger_time(&self, node: u32, ledger_time: u64) {
        let fault = InjectFaultRequest { ledger_time, ..<_>::default() };
        self.connect(node).await.admin().inject_fault(fault).await.unwrap();
    }

    /// Makes the clock of `node` wrong by so many `seconds`, at once.
    pub(crate) fn set_clock(&self, node: u32, seconds: i64) {
        symlink(seconds.to_string(), self.path("next.clock")).unwrap();
        let link = self.nodes.data_directory(node).with_extension("clock");
        fs::rename(self.path("next.clock"), link).unwrap();
    }
}
