//! A node lists accounts as a client of its own address, at which another cluster may answer.

use crate::harness::{Cluster, find};
use quillmark_backup::{Server, Source};
use quillmark_model::Applied;
use quillmark_proto::{Credentials, ListAccountsRequest, unix_micros};
use std::{io, sync::Arc};
use tokio::runtime::Handle;

/// A node without copies, whose own name leads to `address`.
struct Node {
    cluster: String,
    address: String,
}

impl Source for Node {
    type Copy = ();

    fn freeze(&self, _: u64) -> Option<()> {
        None
    }

    async fn is_member(&self, _: u64, _: u64) -> bool {
        false
    }

    fn applied(&self, _: u64) -> Option<Applied> {
        None
    }

    fn verify_soon(&self, _: u64) {}

    fn may_serve(&self, _: u64, (): &()) -> bool {
        false
    }

    fn head((): &()) -> &Applied {
        unreachable!("it has no copy")
    }

    fn scan(
        (): &(),
        _: &[u8],
        _: &[u8],
        _: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        Ok(())
    }

    async fn pace(&self, _: usize) {}

    fn clock(&self) -> impl Fn() -> u64 + Send + Sync + 'static {
        unix_micros
    }

    fn own_port(&self) -> (Option<String>, Option<Credentials>) {
        (Some(self.address.clone()), None)
    }

    fn cluster(&self) -> String {
        self.cluster.clone()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_never_lists_the_accounts_of_another_cluster_at_its_own_address() {
    let cluster = Cluster::start(3).await;
    cluster.client.put("alice", "k", "v").await.unwrap();
    let server = Server::new(Handle::current());
    let list = async |name: &str| {
        let node = Node { cluster: name.into(), address: cluster.address(1) };
        server.list_accounts(Arc::new(node), ListAccountsRequest::default()).await
    };
    let is_refused = async || {
        let status = list("0123456789abcdef").await.expect_err("it listed a stranger's accounts");
        status.message().contains("another cluster").then_some(())
    };
    find("it says why", is_refused).await;

    let map = cluster.client.map();
    let page = find("it lists its own", async || list(map.cluster()).await.ok()).await;
    assert_eq!(page.accounts, ["alice"]);
}
