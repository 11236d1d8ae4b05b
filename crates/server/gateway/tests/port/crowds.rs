//! More clients than a port has places for.

use crate::{
    harness::*,
    operators::{dial_as, secure_port_with},
};
use futures::future::try_join_all;
use quillmark_gateway::Options;
use quillmark_proto::{
    admin_client::AdminClient, cluster_client::ClusterClient, ledger_client::LedgerClient,
    refusal::Reason::Busy, *,
};
use quillmark_tls::Role;
use tokio::net::TcpStream;
use tonic::transport::Channel;

/// Of 64 connections, 8 are kept, and 4 are for newcomers.
const PLACES: usize = 52;

/// Its memory for calls would hold only 20 pipelines.
fn small() -> Options {
    Options { connections: 64, kept_connections: 8, call_bytes: 1 << 20, ..Options::default() }
}

async fn crowd(port: &Port, dial: impl Fn() -> Channel) -> Vec<Pipeline> {
    let mut placed = Vec::new();
    for _ in 0..2 * PLACES {
        match port.pipeline_on(dial()).await {
            Ok(pipeline) => placed.push(pipeline),
            refused => assert_eq!(refusal(refused), Some(Busy)),
        }
    }
    assert_eq!(placed.len(), PLACES);
    placed
}

#[tokio::test]
async fn the_excess_is_refused_as_busy_and_the_rest_are_served() {
    let mut port = Port::with(small()).await;
    let mut placed = crowd(&port, || port.channel()).await;
    let mut late = LedgerClient::new(port.channel());
    assert_eq!(refusal(late.execute(write(1, "a")).await), Some(Busy));
    until(|| port.counter("client_connections") == PLACES as u64).await;
    for pipeline in &mut placed {
        pipeline.send([write(2, "a")]);
        port.take().await.1.reply(done());
        assert_eq!(pipeline.verdict().await, (2, None));
    }
    placed.pop();
    soon(async { while port.pipeline_on(port.channel()).await.is_err() {} }).await;
}

#[tokio::test]
async fn operators_and_nodes_keep_their_places_on_a_full_plain_port() {
    let mut port = Port::with(small()).await;
    let _placed = crowd(&port, || port.channel()).await;
    let mut operator = ClusterClient::new(port.channel());
    operator.get_map(GetMapRequest::default()).await.unwrap();
    let mut moving = operator.r#move(MoveRequest::default()).await.unwrap().into_inner();
    let mut forwarded = tonic::Request::new(write(1, "a"));
    forwarded.metadata_mut().insert("quillmark-forwarded", 1.into());
    let mut node = LedgerClient::new(port.channel());
    let forwarded = tokio::spawn(async move { node.execute(forwarded).await });
    port.take().await.1.reply(done());
    forwarded.await.unwrap().unwrap();

    let _silent = try_join_all((0..64).map(|_| TcpStream::connect(port.address))).await.unwrap();
    AdminClient::new(port.channel()).inspect(InspectRequest {}).await.unwrap();
    assert!(futures::poll!(Box::pin(moving.message())).is_pending());
}

#[tokio::test]
async fn no_call_gets_an_application_a_kept_place() {
    let certificates = tempfile::tempdir().unwrap();
    let secure = secure_port_with(certificates.path(), 1, small()).await;
    let plain = Port::with(small()).await;
    let ports: [(_, &dyn Fn() -> Channel); 2] = [
        (&secure, &|| dial_as(&secure, certificates.path(), Role::Client)),
        (&plain, &|| plain.channel()),
    ];
    for (port, dial) in ports {
        let (_placed, channel) = (crowd(port, dial).await, dial());
        AdminClient::new(channel.clone()).inspect(InspectRequest {}).await.unwrap();
        assert_eq!(refusal(port.pipeline_on(channel).await), Some(Busy));
    }
}
