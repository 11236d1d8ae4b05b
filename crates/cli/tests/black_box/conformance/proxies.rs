//! A proxy that speaks HTTP/2 may repeat a call, and show the client only the last copy's refusal.

use super::{
    connected,
    driver::{Driver, Language},
    drivers,
};
use crate::balancer::round_robin;
use crate::harness::{Cluster, TIMEOUT, account_in, request, until};
use bytes::Bytes;
use futures::future::join_all;
use http_body_util::{BodyExt, Full};
use prost::Message;
use quillmark_client::Op;
use quillmark_proto::{
    ClusterMap, DIRECT_MARK, Refusal, WIDE_DIRECT_MARK, ledger_client::LedgerClient,
    refusal::Reason, unix_micros,
};
use serde_json::json;
use std::{convert::Infallible, time::Duration};
use tokio::{io::AsyncReadExt, net::TcpListener, sync::watch};
use tonic::{
    Status,
    body::Body,
    codegen::http::{Request, Response},
    transport::{Endpoint, Server, server::TcpIncoming},
};
use tower::{ServiceExt, service_fn};

/// For a call that is meant to run out of time.
const BRIEF: Duration = Duration::from_secs(12);

pub(super) async fn pass_on(call: Request<Body>, node: &str) -> Response<Body> {
    let channel = Endpoint::from_shared(format!("http://{node}")).unwrap().connect_lazy();
    channel.oneshot(call).await.unwrap_or_else(|_| Status::unavailable("it is down").into_http())
}

/// Gives the calls of `method` to `handle`, and all others to `node`. In its map every node has the
/// address `shown`, or else the proxy's own, which is returned.
pub(super) fn proxy<F: Future<Output = Response<Body>> + Send + 'static>(
    (node, shown): (String, Option<String>),
    method: &'static str,
    handle: impl Fn(Request<Body>) -> F + Clone + Send + Sync + 'static,
) -> String {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    let shown = shown.unwrap_or(address.clone());
    let service = service_fn(move |call: Request<Body>| {
        let (node, shown, handle) = (node.clone(), shown.clone(), handle.clone());
        async move {
            Ok::<_, Infallible>(match call.uri().path() {
                path if path.ends_with(method) => handle(call).await,
                path if path.ends_with("GetMap") => {
                    readdress(pass_on(call, &node).await, shown).await
                }
                _ => pass_on(call, &node).await,
            })
        }
    });
    tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
    address
}

async fn readdress(answer: Response<Body>, address: String) -> Response<Body> {
    let (head, body) = answer.into_parts();
    let body = body.collect().await.unwrap();
    let trailers = body.trailers().cloned().map(Ok);
    let mut map = ClusterMap::decode(body.to_bytes().split_off(5)).unwrap();
    map.nodes.iter_mut().for_each(|it| it.client_address = address.clone());
    let message = [&[0], &(map.encoded_len() as u32).to_be_bytes()[..], &map.encode_to_vec()];
    let body = Full::new(Bytes::from(message.concat())).with_trailers(async { trailers });
    Response::from_parts(head, Body::new(body))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_ran_is_not_called_refused_when_a_proxy_repeats_it() {
    let mut cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    let (account, is_down) = (account_in(group, "a"), watch::Sender::new(false));
    let (first, last, outage) = (cluster.address(1), cluster.address(3), is_down.subscribe());
    let repeat = move |call: Request<Body>| {
        let (first, last, mut outage) = (first.clone(), last.clone(), outage.clone());
        async move {
            let (head, body) = call.into_parts();
            let body = Full::new(body.collect().await.unwrap_or_default().to_bytes());
            let copy = Request::from_parts(head, body);
            _ = pass_on(copy.clone().map(Body::new), &first).await.collect().await;
            _ = outage.wait_for(|is_down| *is_down).await;
            pass_on(copy.map(Body::new), &last).await
        }
    };
    let nowhere = tokio::net::TcpSocket::new_v4().unwrap();
    nowhere.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let shown = Some(nowhere.local_addr().unwrap().to_string());
    let repeating = [proxy((cluster.address(3), shown), "Execute", repeat)];
    let forwarded_port = [round_robin(vec![cluster.address(3)]).await];
    let behind = join_all(drivers().map(|it| connected(it, &repeating, BRIEF, None))).await;
    let direct = [Language::Go, Language::TypeScript].map(Driver::start);
    let direct = join_all(direct.map(|it| connected(it, &forwarded_port, BRIEF, None))).await;

    let endings = async |clients: &[Driver]| {
        join_all(clients.iter().map(async |it| {
            it.call(&json!(["add", account, "count", "1"])).await.unwrap_err().error[0].take()
        }))
        .await
    };
    let (repeated, refused) = tokio::join!(endings(&behind), async {
        let have_run =
            async || cluster.client.get(account.clone(), "count").await == Ok(Some("4".into()));
        until("every write has run", have_run).await;
        cluster.kill(2).await;
        cluster.kill(1).await;
        until("the last node refuses writes", async || {
            let mut write = request(&account, [Op::delete("other")]);
            write.deadline_unix_micros = unix_micros() + 500_000;
            let outcome = cluster.connect(3).await.ledger().execute(write).await;
            outcome.is_err_and(|it| Refusal::from(it).reason() == Reason::NotLeader)
        })
        .await;
        is_down.send_replace(true);
        endings(&direct).await
    });
    assert_eq!(repeated, ["OutcomeUnknown"; 4], "of {:?}", Language::ALL);
    assert_eq!(refused, ["NotRun"; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_goes_on_a_stream_that_a_proxy_may_still_repeat() {
    let cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    let (account, leader) = (account_in(group, "a"), cluster.address(1));
    let repeat = move |stream| {
        let leader = leader.clone();
        async move {
            pass_on(stream, &leader).await.frame().await;
            Status::from(Refusal::not_leader(0)).into_http()
        }
    };
    let repeating = [proxy((cluster.address(1), None), "Pipeline", repeat)];
    join_all([Language::Rust, Language::Python].map(async |language| {
        let it = connected(Driver::start(language), &repeating, BRIEF / 4, None).await;
        it.call(&json!(["put", account, it.to_string(), "v"])).await.unwrap_err();
        assert_eq!(cluster.client.get(account.clone(), it.to_string()).await, Ok(None), "{it}");
    }))
    .await;
}

/// The reply to a write that a proxy has sent to two nodes, and what its key then holds.
async fn repeat_a_write(
    cluster: &Cluster,
    write: quillmark_proto::Request,
) -> (Result<(), Status>, Option<Bytes>) {
    let nodes = [1, 2].map(|node| cluster.address(node));
    let repeat = move |call: Request<Body>| {
        let [first, second] = nodes.clone();
        async move {
            let (head, body) = call.into_parts();
            let copy =
                Request::from_parts(head, Full::new(body.collect().await.unwrap().to_bytes()));
            _ = pass_on(copy.clone().map(Body::new), &first).await.collect().await;
            pass_on(copy.map(Body::new), &second).await
        }
    };
    let address = proxy((cluster.address(1), None), "Execute", repeat);
    // The caller's own mark ends at the proxy.
    let channel = quillmark_proto::endpoint(&address, None, TIMEOUT).unwrap().connect_lazy();
    let (account, mut call) = (write.account.clone(), tonic::Request::new(write));
    call.set_timeout(TIMEOUT);
    let outcome = LedgerClient::new(channel).execute(call).await.map(drop);
    (outcome, cluster.client.get(account, "count").await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_runs_no_write_twice_unless_the_nodes_allow_writes_without_an_id() {
    let bare = quillmark_proto::Request {
        account: "alice".into(),
        ops: vec![Op::add("count", 1, None)],
        ..<_>::default()
    };
    let allow = "--allow-writes-without-id".to_owned();
    let (strict, lenient) = tokio::join!(
        Cluster::launch(3, |it| it.groups = 1),
        Cluster::launch(3, |it| {
            it.groups = 1;
            it.node_arguments.push(allow);
        }),
    );
    let (outcome, count) = repeat_a_write(&strict, bare.clone()).await;
    let refusal = Refusal::from(outcome.unwrap_err());
    assert_eq!((refusal.reason(), count), (Reason::Invalid, None));
    assert!(refusal.message.contains("`request_id`"), "{refusal:?}");

    let with_id = quillmark_proto::Request {
        request_id: vec![7; 16].into(),
        deadline_unix_micros: unix_micros() + 50_000_000,
        ..bare.clone()
    };
    let (outcome, count) = repeat_a_write(&strict, with_id).await;
    assert_eq!((outcome.map_err(Refusal::from), count), (Ok(()), Some("1".into())));
    assert_eq!(repeat_a_write(&lenient, bare).await.1, Some("2".into()));
}

#[tokio::test]
async fn every_client_marks_its_connections() {
    join_all(drivers().map(async |it| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = [listener.local_addr().unwrap().to_string()];
        let read_settings = async {
            let ((mut socket, _), mut start) = (listener.accept().await.unwrap(), [0; 24 + 9]);
            socket.read_exact(&mut start).await.unwrap();
            let mut settings = vec![0; start[24 + 2].into()];
            socket.read_exact(&mut settings).await.unwrap();
            settings
        };
        let settings = tokio::select! {
            settings = read_settings => settings,
            outcome = it.connect(&address, TIMEOUT, None) => panic!("{it}: {outcome:?}"),
        };
        let mark = if it.to_string() == "TypeScript" { WIDE_DIRECT_MARK } else { DIRECT_MARK };
        assert!(settings.chunks(6).any(|it| it[2..] == mark.to_be_bytes()), "{it}");
    }))
    .await;
}
