//! The feed's streams share their memory.

use crate::harness::Port;
use quillmark_gateway::Options;
use quillmark_proto::{FollowRequest, changes_client::ChangesClient};
use tonic::Code;

#[tokio::test]
async fn a_stream_that_is_larger_than_all_the_feeds_memory_runs_alone() {
    let port = Port::with(Options { feed_bytes: 1_000, ..Options::default() }).await;
    let mut client = ChangesClient::new(port.channel());
    let taking = |first_hash| FollowRequest { first_hash, ..FollowRequest::default() };
    let _running = client.follow(taking(1_001)).await.unwrap();
    assert_eq!(client.follow(taking(1)).await.unwrap_err().code(), Code::ResourceExhausted);
}
