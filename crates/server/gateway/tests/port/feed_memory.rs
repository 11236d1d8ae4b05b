//! The feed's streams stay within their memory.

use crate::harness::Port;
use quillmark_gateway::Options;
use quillmark_proto::{FollowRequest, changes_client::ChangesClient};
use tonic::Code;

#[tokio::test]
async fn a_stream_that_is_larger_than_all_the_feeds_memory_is_refused() {
    let port = Port::with(Options { feed_bytes: 1_000, ..Options::default() }).await;
    let mut client = ChangesClient::new(port.channel());
    let taking = |first_hash| FollowRequest { first_hash, ..FollowRequest::default() };
    assert_eq!(client.follow(taking(1_001)).await.unwrap_err().code(), Code::ResourceExhausted);
    client.follow(taking(1_000)).await.unwrap();
}
