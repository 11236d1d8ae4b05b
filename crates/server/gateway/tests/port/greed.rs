//! Callers that take all the memory, or all the places, that they can.

use crate::{
    execute::{execute, patient},
    harness::*,
    operators::{dial_as, secure_port_with},
    wire::*,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use quillmark_gateway::{Options, Ticket};
use quillmark_proto::{
    admin_client::AdminClient,
    archive_client::ArchiveClient,
    cluster_client::ClusterClient,
    ledger_client::LedgerClient,
    refusal::Reason::{Busy, Denied, Invalid},
    *,
};
use quillmark_tls::Role;
use tokio::io::AsyncWriteExt;
use tonic::{Code, transport::Endpoint};

const CALL_BYTES: u64 = 32 << 20;
const EVICTED: &str = "client_connections_evicted_total";

fn small() -> Options {
    Options { call_bytes: CALL_BYTES, ..Options::default() }
}

async fn assert_serves(port: &mut Port) {
    let large = Request { ops: vec![Op::put("key", vec![0; 60_000])], ..patient() };
    let call = execute(port.channel(), large);
    port.take().await.1.reply(done_with(1_000_000));
    soon(call).await.unwrap().unwrap();
}

/// Makes 100 calls whose replies are large, and are not read.
async fn leave_unread(port: &mut Port, op: Op) -> Vec<Ticket> {
    let deaf = Endpoint::from_shared(format!("http://{}", port.address)).unwrap();
    let deaf = deaf.initial_stream_window_size(0).connect_lazy();
    let mut tickets = Vec::new();
    for tag in 0..100 {
        let account = tag.to_string().into();
        drop(execute(deaf.clone(), Request { account, ops: vec![op.clone()], ..patient() }));
        tickets.push(port.take().await.1);
    }
    tickets
}

#[tokio::test]
async fn unread_results_of_reads_become_busy_and_harm_nobody_else() {
    let mut port = Port::with(small()).await;
    let tickets = leave_unread(&mut port, Op::get("key")).await;
    tickets.into_iter().for_each(|ticket| ticket.reply(done_with(1_000_000)));
    until(|| port.counter(r#"refusals_total{reason="busy"}"#) > 80).await;
    assert_serves(&mut port).await;
    assert_eq!(port.counter(EVICTED), 0);
}

#[tokio::test]
async fn unread_results_of_writes_cost_their_connection_and_are_never_refused() {
    let mut port = Port::with(small()).await;
    let mut other = port.pipeline().await;
    let tickets = leave_unread(&mut port, Op::put("key", "value")).await;
    tickets.into_iter().for_each(|ticket| ticket.reply(done_with(1_000_000)));
    until(|| port.counter(EVICTED) == 1).await;
    other.send([write(1, "a")]);
    port.take().await.1.reply(done());
    assert_eq!(other.verdict().await, (1, None));
    assert_eq!(port.counter(r#"refusals_total{reason="busy"}"#), 0);
    drop(other);
    until(|| port.counter("open_call_bytes") == 0).await;
}

#[tokio::test]
async fn unfinished_requests_on_many_connections_do_not_shut_out_another_caller() {
    for method in ["Ledger/Execute", "Ledger/Pipeline", "Cluster/GetStatus"] {
        let (mut port, mut wires) = (Port::with(small()).await, Vec::new());
        for _ in 0..20 {
            let mut wire = Wire::to(&port).await;
            for stream in (1..100).step_by(2) {
                let head = open_with(stream, method, ["te", "trailers"]);
                let length = frame(DATA, 0, stream, &[0, 0, 8, 0, 0]);
                _ = wire.0.write_all(&[head, length].concat()).await;
            }
            wires.push(wire);
        }
        until(|| port.counter("open_call_bytes") > CALL_BYTES / 4).await;
        assert_serves(&mut port).await;
        assert!(port.counter("open_call_bytes") <= CALL_BYTES);
    }
}

#[tokio::test]
async fn a_flood_of_calls_is_refused_as_busy_and_keeps_its_connection() {
    let port = Port::with(small()).await;
    let request = Request { ops: vec![Op::put("key", vec![0; 60_000])], ..patient() };
    let (channel, mut calls) = (port.channel(), FuturesUnordered::new());
    for tag in 0..3_000 {
        let account = tag.to_string().into();
        calls.push(execute(channel.clone(), Request { account, ..request.clone() }));
    }
    // Those that are let in are never answered.
    for _ in 0..2_800 {
        assert_eq!(refusal(soon(calls.next()).await.unwrap().unwrap()), Some(Busy));
    }
    soon(AdminClient::new(channel).get_census(GetCensusRequest::default())).await.unwrap();
    assert_eq!(port.counter(EVICTED), 0);
}

#[tokio::test]
async fn every_list_has_a_bound_and_a_long_command_is_refused_before_it_is_decoded() {
    let certificates = tempfile::tempdir().unwrap();
    let port = secure_port_with(certificates.path(), 1, small()).await;
    let [client, admin] =
        [Role::Client, Role::Admin].map(|it| dial_as(&port, certificates.path(), it));
    let revive = async |channel, count| {
        let survivors = vec![Survivor::default(); count];
        refusal(
            AdminClient::new(channel).revive(ReviveRequest { survivors, ..<_>::default() }).await,
        )
    };
    assert_eq!(revive(client.clone(), 100_000).await, Some(Denied));
    assert_eq!(revive(admin.clone(), 100_000).await, Some(Invalid));
    assert_eq!(revive(admin.clone(), 10_000).await, None);

    let all = MoveRequest { groups: (100_000..400_000).collect(), ..<_>::default() };
    ClusterClient::new(admin).r#move(all).await.unwrap();
    let status = GetStatusRequest { groups: vec![1; limits::DESCRIBED_GROUPS + 1] };
    assert_eq!(refusal(ClusterClient::new(client).get_status(status).await), Some(Invalid));
}

#[tokio::test]
async fn a_pipeline_that_gives_way_answers_what_it_has_started_and_is_no_refusal() {
    let mut port = Port::with(Options { pipelines: 3, ..Options::default() }).await;
    let (greedy, mut open) = (port.channel(), Vec::new());
    for _ in 0..3 {
        open.push(port.pipeline_on(greedy.clone()).await.unwrap());
    }
    assert_eq!(refusal(port.pipeline_on(greedy).await), Some(Busy));
    open[0].send([write(1, "a")]);
    let (_, started) = port.take().await;

    let _other = port.pipeline().await;
    assert!(!started.is_withdrawn());
    started.reply(done());
    assert_eq!(open[0].verdict().await, (1, None));
    let end = open[0].next().await.unwrap_err();
    assert_eq!((end.code(), refusal::<()>(Err(end))), (Code::Unavailable, None));
}

#[tokio::test]
async fn a_certificate_that_has_every_connection_gives_one_up() {
    let certificates = tempfile::tempdir().unwrap();
    let options = Options { connections: 32, ..Options::default() };
    let port = secure_port_with(certificates.path(), 1, options).await;
    let mut open = Vec::new();
    for _ in 0..40 {
        let mut ledger = LedgerClient::new(dial_as(&port, certificates.path(), Role::Client));
        open.extend(ledger.pipeline(futures::stream::pending()).await);
    }
    let mut admin = AdminClient::new(dial_as(&port, certificates.path(), Role::Admin));
    soon(async { while admin.inspect(InspectRequest {}).await.is_err() {} }).await;
}

#[tokio::test]
async fn a_client_that_reads_groups_gives_way_to_a_backup() {
    let certificates = tempfile::tempdir().unwrap();
    let options = Options { group_reads: 4, frozen_bytes: 800, ..Options::default() };
    let port = secure_port_with(certificates.path(), 1, options).await;
    let [client, admin] = [Role::Client, Role::Admin]
        .map(|role| ArchiveClient::new(dial_as(&port, certificates.path(), role)));
    let read =
        async |mut caller: ArchiveClient<_>| caller.read_groups(ReadGroupsRequest::default()).await;
    let room = |index: usize| port.node.reads.lock()[index].upgrade();

    let _idle = join_all([(); 4].map(|()| read(client.clone()))).await;
    assert_eq!(refusal(read(client).await), Some(Busy));
    let _huge = room(3).unwrap()(1 << 30).expect("any one copy fits");
    assert!(room(2).unwrap()(1 << 30).is_none());

    let _backup = read(admin).await.unwrap();
    until(|| room(0).is_none()).await;
    assert!(room(4).unwrap()(1 << 30).is_some());
    until(|| room(3).is_none()).await;
}

#[tokio::test]
async fn a_caller_that_has_every_listing_gives_one_up() {
    let port = Port::open().await;
    let list = async |channel, page_token: &'static str| {
        let request = ListAccountsRequest { page_token: page_token.into(), ..<_>::default() };
        accounts_client::AccountsClient::new(channel).list(request).await
    };
    let greedy = port.channel();
    let mut open = FuturesUnordered::from_iter([(); 9].map(|()| list(greedy.clone(), "later")));
    assert_eq!(refusal(soon(open.next()).await.unwrap()), Some(Busy));
    list(port.channel(), "").await.unwrap();
    assert_eq!(refusal(soon(open.next()).await.unwrap()), Some(Busy));
}
