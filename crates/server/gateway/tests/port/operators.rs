//! Health, metrics, reflection, roles and the limit on commands.

use crate::{execute::execute, harness::*};
use futures::future::try_join_all;
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use quillmark_gateway::Options;
use quillmark_proto::{
    admin_client::AdminClient,
    cluster_client::ClusterClient,
    refusal::Reason::{Busy, Denied},
    *,
};
use quillmark_tls::{Authority, Identity, Role};
use std::{path::Path, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::{
    Status, Streaming,
    transport::{Certificate, Channel, ClientTlsConfig},
};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1 as reflection;

async fn get(port: &Port, path: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(port.address).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    soon(socket.read_to_string(&mut response)).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.to_owned())
}

#[tokio::test]
async fn health_follows_the_node() {
    let port = Port::open().await;
    let mut health = HealthClient::new(port.channel());
    let mut changes = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    for (ready, status) in [(true, ServingStatus::Serving), (false, ServingStatus::NotServing)] {
        port.node.ready.store(ready, Relaxed);
        assert_eq!(get(&port, "/livez").await.0, 200);
        assert_eq!(get(&port, "/healthz").await.0, 503, "no node speaks for any group");
        assert_eq!(soon(changes.message()).await.unwrap().unwrap().status(), status);
    }
}

#[tokio::test]
async fn a_group_that_one_look_misses_does_not_fail_the_probe() {
    probe_after_a_look_that_misses(Duration::ZERO).await;
}

#[tokio::test]
async fn a_group_that_a_slow_look_misses_does_not_fail_the_probe() {
    probe_after_a_look_that_misses(Duration::from_millis(2_200)).await;
}

async fn probe_after_a_look_that_misses(look_time: Duration) {
    use quillmark_model::{Condition::Leaderless, METADATA_GROUP, ReplicaId};
    // The one node bears itself out.
    let census_from = |first: u64| {
        let ready = Leaderless([ReplicaId::new(1, 1)].into_iter().collect());
        let groups = (first..crate::harness::GROUPS).chain([METADATA_GROUP]);
        quillmark_health::census(groups.map(|group| (group, ready.clone())))
    };
    let (missed, whole) = (census_from(1), census_from(0));
    for (second, code) in [(whole, 200), (missed.clone(), 503)] {
        let port = Port::open().await;
        port.node.censuses.lock().extend([missed.clone(), second]);
        *port.node.census_time.lock() = look_time;
        assert_eq!(get(&port, "/healthz").await.0, code);
    }
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the lock is what holds the survey up")]
async fn a_scrape_that_cannot_wait_for_a_survey_gets_no_old_counts_and_the_next_gets_new_ones() {
    let port = Port::open().await;
    let has_counts = async || get(&port, "/metrics").await.1.contains("groups_unavailable");
    port.node.censuses.lock().push_back(Census::default());
    soon(async { while !has_counts().await {} }).await;
    // The age that the counts may have.
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    let held = port.node.census_time.lock();
    assert!(!has_counts().await);
    // More than the survey under way takes.
    port.node.censuses.lock().extend(vec![Census::default(); 5]);
    drop(held);
    soon(async {
        while port.node.censuses.lock().len() > 1 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    soon(async { while !has_counts().await {} }).await;
}

#[tokio::test]
async fn what_was_served_shows_in_metrics_and_status() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send((0..100).map(|tag| write(tag, "merchant")));
    for _ in 0..100 {
        port.take().await.1.reply(done());
        pipeline.verdict().await;
    }
    let status: serde_json::Value = get(&port, "/status.json").await.1.parse().unwrap();
    assert_eq!(status["hottest"][0]["account"], "merchant");
    assert_eq!(status["nodes"][0]["health"], "healthy");
    assert!(status["resident_bytes"].as_u64() > Some(0));

    let metrics = get(&port, "/metrics").await.1;
    assert!(metrics.contains("quillmark_requests_admitted_total 100\n"));
    assert!(metrics.contains(r#"_count{stage="total",class="quiet"} 100"#));
    let page = get(&port, "/").await.1;
    assert!(page.contains("Quiet p99") && !page.contains("http"), "it needs nothing from outside");
    assert_eq!(get(&port, "/elsewhere").await.0, 404);
}

#[tokio::test]
async fn payments_are_timed_and_counted_by_their_outcomes_though_they_are_not_in_the_total() {
    use quillmark_proto::{Leg, Op, Refusal, Reply, Request, refusal::Reason, reply::Outcome};
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    let legs = ["payer", "shop"].map(|account| Leg::new(account, [Op::add("balance", 1, None)]));
    let declined = Reply { outcome: Some(Outcome::Aborted(<_>::default())), ..Reply::default() };
    let lost = Refusal::new(Reason::OutcomeUnknown, "").into();
    for (tag, reply) in (0..).zip([done(), done(), declined, lost, Refusal::busy(1).into()]) {
        let ops = vec![Op::transact(legs.clone(), "")];
        let request_id = vec![tag as u8; 16].into();
        let deadline_unix_micros = quillmark_proto::unix_micros() + 55_000_000;
        pipeline.send([Request { ops, request_id, deadline_unix_micros, ..write(tag, "payer") }]);
        let mut ticket = port.take().await.1;
        ticket.leave_untimed();
        ticket.reply(reply);
        pipeline.verdict().await;
    }
    let metrics = get(&port, "/metrics").await.1;
    for line in [
        r#"payments_total{outcome="committed"} 2"#,
        r#"payments_total{outcome="declined"} 1"#,
        r#"payments_total{outcome="unknown"} 1"#,
        r#"payments_total{outcome="refused"} 0"#,
        r#"stage_wait_seconds_count{stage="payment",class="quiet"} 4"#,
        r#"stage_wait_seconds_count{stage="total",class="quiet"} 0"#,
    ] {
        assert!(metrics.contains(&format!("quillmark_{line}\n")), "{line} is not in {metrics}");
    }
}

#[tokio::test]
async fn a_large_write_that_waits_for_its_pace_is_not_timed_as_a_quiet_request() {
    use quillmark_proto::{Op, Request};
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    for (tag, (bytes, is_waiting)) in (0..).zip([(3_000, true), (3_000, false), (100, true)]) {
        let ops = vec![Op::put("key", vec![0; bytes])];
        pipeline.send([Request { ops, ..write(tag, "account") }]);
        let mut ticket = port.take().await.1;
        if is_waiting {
            ticket.note_bulk_waiting(2 << 10);
        }
        ticket.reply(done());
        pipeline.verdict().await;
    }
    let metrics = get(&port, "/metrics").await.1;
    for (class, count) in [("quiet", 2), ("hot", 1)] {
        let line = format!(r#"stage_wait_seconds_count{{stage="total",class="{class}"}} {count}"#);
        assert!(metrics.contains(&format!("quillmark_{line}\n")), "{line} is not in {metrics}");
    }
}

#[tokio::test]
async fn reflection_lists_the_services() {
    use reflection::{
        server_reflection_client::ServerReflectionClient, server_reflection_request::MessageRequest,
    };
    let port = Port::open().await;
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let request = reflection::ServerReflectionRequest { message_request, host: String::new() };
    let mut client = ServerReflectionClient::new(port.channel());
    let answers = client.server_reflection_info(futures::stream::iter([request])).await;
    let listed = format!("{:?}", answers.unwrap().into_inner().message().await);
    for service in ["v1.Ledger", "v1.Cluster", "v1.Admin", "v1.Health"] {
        assert!(listed.contains(service), "{listed}");
    }
}

/// Starts `count` moves on a connection of their own. Each is open until it is dropped.
async fn open_moves(port: &Port, count: usize) -> Result<Vec<Streaming<Removed>>, Status> {
    let mut cluster = ClusterClient::new(port.channel());
    let mut moves = Vec::new();
    for _ in 0..count {
        moves.push(cluster.r#move(MoveRequest::default()).await?.into_inner());
    }
    Ok(moves)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn commands_beyond_the_limit_are_busy_until_one_ends() {
    let port = Port::open().await;
    let connections = (0..32).map(|_| open_moves(&port, 16_384 / 32));
    let mut open = soon(try_join_all(connections)).await.unwrap();

    let mut admin = AdminClient::new(port.channel());
    assert_eq!(refusal(soon(open_moves(&port, 1)).await), Some(Busy));
    assert_eq!(refusal(soon(admin.change(ChangeRequest::default())).await), Some(Busy));
    soon(admin.inspect(InspectRequest {})).await.expect("a question is no command");

    open[0].pop();
    soon(async { while admin.change(ChangeRequest::default()).await.is_err() {} }).await;
    soon(open_moves(&port, 1)).await.expect("the change gave its room back");
}

async fn secure_port(certificates: &Path, node: u32) -> Port {
    secure_port_with(certificates, node, Options::default()).await
}

pub(crate) async fn secure_port_with(certificates: &Path, node: u32, options: Options) -> Port {
    quillmark_tls::generate(certificates, [node]).unwrap();
    let tls = Some(Identity::load(certificates, Role::Node(node)).unwrap());
    Port::with(Options { tls, ..options }).await
}

pub(crate) fn dial(port: &Port, tls: Credentials) -> Channel {
    let timeout = Duration::from_secs(60);
    endpoint(&port.address.to_string(), Some(&tls), timeout).unwrap().connect_lazy()
}

pub(crate) fn dial_as(port: &Port, certificates: &Path, role: Role) -> Channel {
    dial(port, Identity::load(certificates, role).unwrap().credentials())
}

#[tokio::test]
async fn only_admins_and_nodes_may_change_the_cluster() {
    let certificates = tempfile::tempdir().unwrap();
    let port = secure_port(certificates.path(), 1).await;
    for role in [Role::Client, Role::Admin, Role::Node(1)] {
        let channel = dial_as(&port, certificates.path(), role);
        let (mut cluster, mut admin) =
            (ClusterClient::new(channel.clone()), AdminClient::new(channel));
        cluster.get_map(GetMapRequest::default()).await.unwrap();
        cluster.get_status(GetStatusRequest::default()).await.unwrap();
        admin.inspect(InspectRequest {}).await.unwrap();
        for result in [
            cluster.r#move(MoveRequest::default()).await.map(drop),
            admin.change(ChangeRequest::default()).await.map(drop),
            admin.inject_fault(InjectFaultRequest::default()).await.map(drop),
        ] {
            assert_eq!(result.is_err(), role == Role::Client);
            assert_eq!(refusal(result), (role == Role::Client).then_some(Denied));
        }
    }
}

#[tokio::test]
async fn strangers_are_not_served() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let port = secure_port(ours.path(), 1).await;
    let authority = std::fs::read(ours.path().join("authority.crt")).unwrap();
    quillmark_tls::generate(theirs.path(), []).unwrap();
    std::fs::write(theirs.path().join("authority.crt"), &authority).unwrap();
    Authority::open(ours.path()).unwrap().issue_expired(Role::Client).unwrap();
    let anonymous = ClientTlsConfig::new()
        .domain_name(quillmark_tls::SERVER_NAME)
        .ca_certificate(Certificate::from_pem(authority));

    for (stranger, channel) in [
        ("plain", port.channel()),
        ("anonymous", dial(&port, anonymous.into())),
        ("foreign", dial_as(&port, theirs.path(), Role::Admin)),
        ("expired", dial_as(&port, ours.path(), Role::Client)),
    ] {
        let served = soon(ClusterClient::new(channel).get_map(GetMapRequest::default())).await;
        assert!(served.is_err(), "served a {stranger} client");
    }
}

#[tokio::test]
async fn silent_strangers_give_way_to_a_client() {
    let certificates = tempfile::tempdir().unwrap();
    quillmark_tls::generate(certificates.path(), [1]).unwrap();
    let tls = Some(Identity::load(certificates.path(), Role::Node(1)).unwrap());
    let stall_timeout = Duration::from_secs(3_600);
    let port =
        Port::with(Options { tls, connections: 8, stall_timeout, ..Options::default() }).await;
    let mut early = ClusterClient::new(dial_as(&port, certificates.path(), Role::Client));
    early.get_map(GetMapRequest::default()).await.unwrap();
    let mut strangers =
        try_join_all((0..20).map(|_| TcpStream::connect(port.address))).await.unwrap();
    let late = ClusterClient::new(dial_as(&port, certificates.path(), Role::Client));
    for mut client in [late, early] {
        soon(client.get_map(GetMapRequest::default())).await.unwrap();
    }
    assert_eq!(soon(strangers[0].read(&mut [0])).await.unwrap(), 0);
}

#[tokio::test]
async fn forwarding_works_under_tls() {
    let certificates = tempfile::tempdir().unwrap();
    let mut leader = secure_port(certificates.path(), 1).await;
    let mut follower = secure_port(certificates.path(), 2).await;
    follower.node.peers.lock().push(leader.address);
    let call = execute(dial_as(&follower, certificates.path(), Role::Client), write(1, "a"));
    tokio::spawn(async move {
        loop {
            follower.take().await.1.reply(Refusal::not_leader(1).into());
        }
    });
    leader.take().await.1.reply(done());
    assert!(call.await.unwrap().is_ok());
}

#[tokio::test]
async fn a_revoked_node_is_not_called_again() {
    let home = tempfile::tempdir().unwrap();
    let certificates = home.path();
    let mut leader = secure_port(certificates, 1).await;
    quillmark_tls::generate(certificates, [2]).unwrap();
    let identity = Identity::load(certificates, Role::Node(2)).unwrap();
    let mut follower =
        Port::with(Options { tls: Some(identity.clone()), ..Options::default() }).await;
    follower.node.peers.lock().push(leader.address);
    let channel = dial_as(&follower, certificates, Role::Client);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                (_, ticket) = follower.take() => ticket.reply(Refusal::not_leader(1).into()),
                (_, ticket) = leader.take() => ticket.reply(done()),
            }
        }
    });
    assert!(execute(channel.clone(), write(1, "a")).await.unwrap().is_ok());
    quillmark_tls::revoke(certificates, &certificates.join("node-1.crt")).unwrap();
    identity.reload().unwrap();
    assert!(execute(channel, write(2, "a")).await.unwrap().is_err());
}

#[tokio::test]
async fn no_status_that_a_server_sends_ends_its_caller() {
    use axum::{body::Body, http::HeaderMap, response::IntoResponse};
    use http_body_util::{BodyExt, Empty};
    let fields = [("grpc-status", "2"), ("grpc-status-details-bin", "!")];
    let status =
        HeaderMap::from_iter(fields.map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap())));
    let trailers = std::future::ready(Some(Ok(status.clone())));
    let in_trailers = Body::new(Empty::<bytes::Bytes>::new().with_trailers(trailers));
    for answer in [status.into_response(), in_trailers.into_response()] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("http://{}", listener.local_addr().unwrap());
        let answer = parking_lot::Mutex::new(Some(answer));
        let once = move |_| std::future::ready(answer.lock().take().ok_or("it has answered"));
        tokio::spawn(async move {
            let socket = TokioIo::new(listener.accept().await.unwrap().0);
            let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            server.serve_connection(socket, hyper::service::service_fn(once)).await
        });
        let channel = Channel::from_shared(address).unwrap().connect_lazy();
        let mut caller = AdminClient::new(ClusterName::default().on(channel));
        let failure = soon(caller.inspect(InspectRequest {})).await.unwrap_err();
        assert_eq!(failure.code(), tonic::Code::Unknown);
    }
}

#[tokio::test]
async fn a_leader_that_falls_silent_in_the_handshake_is_dialled_again() {
    let certificates = tempfile::tempdir().unwrap();
    let mut follower = secure_port(certificates.path(), 2).await;
    let leader = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    follower.node.peers.lock().push(leader.local_addr().unwrap());
    let channel = dial_as(&follower, certificates.path(), Role::Client);
    tokio::spawn(async move {
        loop {
            follower.take().await.1.reply(Refusal::not_leader(1).into());
        }
    });
    tokio::spawn(async move {
        loop {
            drop(execute(channel.clone(), write(1, "a")).await);
        }
    });
    let _silent = soon(leader.accept()).await.unwrap();
    soon(leader.accept()).await.unwrap();
}

#[tokio::test]
async fn a_request_without_pages_gets_the_exact_map_or_an_error_that_names_them() {
    let port = Port::open().await;
    // One group in every four has moved.
    let spans = (0..GROUPS).step_by(4).flat_map(|start| {
        let stayed = Span {
            start,
            end: start + 3,
            nodes: vec![1, 2, 3 + (start * 2 / GROUPS) as u32],
            interim_leader: 0,
        };
        [stayed, Span { start: start + 3, end: start + 4, nodes: vec![5, 2, 3], interim_leader: 0 }]
    });
    *port.node.spans.lock() = spans.collect();
    let mut usual = ClusterClient::new(port.channel());
    let mut roomy = usual.clone().max_decoding_message_size(usize::MAX);
    let paged = roomy.get_map(GetMapRequest { start: 0, max_spans: u32::MAX }).await;
    let mut exact = paged.unwrap().into_inner();
    assert!(!exact.approximate && exact.spans == *port.node.spans.lock());

    // The largest map that a client takes by default, and then one byte more.
    exact.spans.truncate(200_000);
    while exact.encoded_len() < 4 << 20 {
        let room = (4 << 20) - exact.encoded_len();
        exact.spans.iter_mut().take(room).for_each(|span| span.nodes.push(1));
    }
    port.node.spans.lock().clone_from(&exact.spans);
    assert!(usual.get_map(GetMapRequest::default()).await.unwrap().into_inner() == exact);
    port.node.spans.lock()[0].nodes.push(1);
    let refused = usual.get_map(GetMapRequest::default()).await.map(drop).unwrap_err();
    assert_eq!(refused.code(), tonic::Code::ResourceExhausted);
    assert!(refused.message().contains("pages"), "{refused}");
}
