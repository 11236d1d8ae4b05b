//! With mutual TLS, only the cluster's own certificates get in, and each only as its role.

use crate::harness::{
    Cluster, Load, Move, TIMEOUT, pipeline, quillmark, request, run, scratch, until,
};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use quillmark_client::{Client, NodeConnection, Op};
use quillmark_proto::{change_request::Change, *};
use quillmark_tls::{Authority, SERVER_NAME};
use std::{fs, path::Path};
use tonic::Code;
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

/// Trusts the cluster's authority, and presents no certificate.
fn anonymous(cluster: &Cluster) -> ClientTlsConfig {
    let authority = fs::read(cluster.path("certs/authority.crt")).unwrap();
    ClientTlsConfig::new().domain_name(SERVER_NAME).ca_certificate(Certificate::from_pem(authority))
}

fn as_client(cluster: &Cluster, certificates: &Path) -> Credentials {
    let read = |name| fs::read(certificates.join(name)).unwrap();
    anonymous(cluster).identity(Identity::from_pem(read("client.crt"), read("client.key"))).into()
}

async fn can_write(cluster: &Cluster, tls: Option<Credentials>) -> bool {
    let Ok(node) = NodeConnection::open(&cluster.address(1), tls.as_ref()).await else {
        return false;
    };
    node.ledger().execute(request("alice", [Op::add("writes", 1, None)])).await.is_ok()
}

#[tokio::test]
async fn only_a_valid_certificate_of_this_cluster_gets_in() {
    let cluster = Cluster::start_secure().await;
    let (own, foreign) = (cluster.path("certs"), cluster.path("foreign"));
    quillmark_tls::generate(&foreign, []).unwrap();
    cluster.client.put("alice", "writes", "0").await.unwrap();

    assert!(can_write(&cluster, Some(as_client(&cluster, &own))).await);
    assert!(!can_write(&cluster, None).await, "without TLS");
    assert!(!can_write(&cluster, Some(anonymous(&cluster).into())).await, "without a certificate");
    assert!(!can_write(&cluster, Some(as_client(&cluster, &foreign))).await, "foreign");
    Authority::open(&own).unwrap().issue_expired(quillmark_tls::Role::Client).unwrap();
    assert!(!can_write(&cluster, Some(as_client(&cluster, &own))).await, "expired");
    assert_eq!(cluster.client.get("alice", "writes").await.unwrap().unwrap(), "1");
}

#[tokio::test]
async fn a_client_may_use_the_ledger_and_not_change_the_cluster() {
    let cluster = Cluster::start_secure().await;
    let tls = as_client(&cluster, &cluster.path("certs"));
    let node = NodeConnection::open(&cluster.address(1), Some(&tls)).await.unwrap();
    pipeline(&node, request("alice", [Op::get("key")])).await.unwrap();
    node.cluster().get_map(GetMapRequest::default()).await.unwrap();
    node.admin().inspect(InspectRequest {}).await.unwrap();

    let pause = ChangeRequest { change: Some(Change::PauseRebalancer(true)), ..Default::default() };
    let destroyed =
        ChangeRequest { change: Some(Change::Destroyed(Default::default())), ..pause.clone() };
    let refusals = [
        Move::new(&[0], 1, 0).ask(node.clone()).await.unwrap_err(),
        node.admin().change(pause).await.unwrap_err(),
        node.admin().change(destroyed).await.unwrap_err(),
        node.admin().inject_fault(InjectFaultRequest::default()).await.unwrap_err(),
    ];
    assert_eq!(refusals.map(|status| status.code()), [Code::PermissionDenied; 4]);
    let mut admin = cluster.command("cluster pause-rebalancer");
    run(admin.arg("--tls").arg(cluster.path("certs"))).await.succeeds();
}

#[tokio::test]
async fn a_secure_cluster_fails_over_and_takes_a_node_back() {
    let mut cluster = Cluster::start_secure().await;
    let load = Load::everywhere(&cluster);
    cluster.kill(1).await;
    load.advance().await;
    cluster.restart(1).await;
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    load.finish().await;
}

#[tokio::test]
async fn certs_adds_nodes_to_an_existing_authority() {
    let directory = scratch();
    let authority = || fs::read(directory.path().join("authority.crt")).unwrap();
    run(quillmark("certs --nodes 3").arg(directory.path())).await.succeeds();
    let first = authority();
    run(quillmark("certs --nodes 4").arg(directory.path())).await.succeeds();
    assert_eq!(authority(), first);
    quillmark_tls::Identity::load(directory.path(), quillmark_tls::Role::Node(4)).unwrap();
}

pub(crate) fn hang_up(cluster: &Cluster, node: u32) {
    kill(Pid::from_raw(cluster.nodes.pid(node).unwrap() as i32), Signal::SIGHUP).unwrap();
}

pub(crate) async fn await_audit(cluster: &Cluster, words: &[&str]) {
    let has_words = |line: &str| words.iter().all(|word| line.contains(word));
    let log = || {
        fs::read_to_string(cluster.nodes.data_directory(1).join("audit.jsonl")).unwrap_or_default()
    };
    until(&format!("the audit log says {words:?}"), async || log().lines().any(has_words)).await;
}

#[tokio::test]
async fn only_an_application_with_that_permission_may_set_rules() {
    let cluster = Cluster::start_secure().await;
    let certs = cluster.path("certs");
    let open = Op::transact([Leg::new("alice", [Op::open_account("EUR", None)])], "");
    for (name, flag, refusal) in
        [("billing", "", Some(refusal::Reason::Denied)), ("opener", " --set-rules", None)]
    {
        run(quillmark(&format!("certs --application {name}{flag}")).arg(&certs)).await.succeeds();
        let tls = Some(as_client(&cluster, &certs.join(name)));
        let options = quillmark_client::Options { tls, timeout: TIMEOUT, ..<_>::default() };
        let client = Client::connect([cluster.address(1)], options).await.unwrap();
        let reply = client.request(request("alice", [open.clone()])).await;
        assert_eq!(reply.refusal().map(|it| it.reason()), refusal);
        assert_eq!(client.account("alice").await.unwrap().is_some(), refusal.is_none());
    }
}

#[tokio::test]
async fn an_application_can_be_read_only_and_be_revoked_without_a_restart() {
    let cluster = Cluster::start_secure().await;
    let certs = cluster.path("certs");
    for flags in ["--application billing", "--application reports --read-only"] {
        run(quillmark(&format!("certs {flags}")).arg(&certs)).await.succeeds();
    }
    let open = async |name| {
        let tls = as_client(&cluster, &certs.join(name));
        NodeConnection::open(&cluster.address(1), Some(&tls)).await.unwrap()
    };
    let (billing, reports) = (open("billing").await, open("reports").await);
    let (read, write) = (request("alice", [Op::get("key")]), request("alice", [Op::delete("key")]));
    billing.ledger().execute(write.clone()).await.unwrap();
    reports.ledger().execute(read.clone()).await.unwrap();
    let refused = reports.ledger().execute(write.clone()).await.unwrap_err();
    assert_eq!(refused.code(), Code::PermissionDenied);
    let reply = pipeline(&reports, write).await.unwrap();
    assert_eq!(reply.refusal().unwrap().reason(), refusal::Reason::Denied);

    let revoke = format!("certs --revoke {}", certs.join("billing/client.crt").display());
    run(quillmark(&revoke).arg(&certs)).await.succeeds();
    hang_up(&cluster, 1);
    await_audit(&cluster, &["refused a certificate", "billing", "revoked"]).await;
    assert!(billing.ledger().execute(read.clone()).await.is_err(), "its open connection lasted");
    assert!(!can_write(&cluster, Some(as_client(&cluster, &certs.join("billing")))).await);

    fs::write(certs.join("revoked"), "nonsense").unwrap();
    hang_up(&cluster, 1);
    await_audit(&cluster, &["kept the old certificates"]).await;
    assert!(!can_write(&cluster, Some(as_client(&cluster, &certs.join("billing")))).await);
    reports.ledger().execute(read).await.unwrap();
}

#[tokio::test]
async fn the_audit_log_says_who_gave_each_command_and_which_certificates_were_refused() {
    let cluster = Cluster::start_secure().await;
    let (certs, foreign) = (cluster.path("certs"), cluster.path("foreign"));
    run(quillmark("certs --operator ada").arg(&certs)).await.succeeds();
    run(cluster.command("cluster pause-rebalancer").arg("--tls").arg(certs.join("ada")))
        .await
        .succeeds();
    await_audit(&cluster, &["ada (admin", "PauseRebalancer(true)", "\"allowed\":true"]).await;

    let node = NodeConnection::open(&cluster.address(1), Some(&as_client(&cluster, &certs)))
        .await
        .unwrap();
    Move::new(&[0], 1, 0).ask(node).await.unwrap_err();
    await_audit(&cluster, &["(client", "MoveRequest", "\"allowed\":false"]).await;
    quillmark_tls::generate(&foreign, []).unwrap();
    assert!(!can_write(&cluster, Some(as_client(&cluster, &foreign))).await);
    await_audit(&cluster, &["refused a certificate", "invalid peer certificate"]).await;
}

#[tokio::test]
async fn both_clients_refuse_a_node_that_their_list_revokes() {
    let cluster = Cluster::start_secure().await;
    let (certs, program) = (cluster.path("certs"), cluster.path("secure.py"));
    let source = "import sys, quillmark as q\n\
        with q.Client([sys.argv[1]], q.credentials(sys.argv[2]), 10) as c: c.put('a', 'k', 'v')";
    fs::write(&program, source).unwrap();
    let are_served = async || {
        let address = cluster.address(1);
        let mut by_rust = quillmark(&format!("put a k v --timeout 10s --address {address} --tls"));
        let mut by_python = crate::python::python(program.to_str().unwrap());
        let (rust, python) =
            tokio::join!(by_rust.arg(&certs).output(), by_python.arg(address).arg(&certs).output());
        [rust, python].map(|it| it.unwrap().status.success())
    };
    // The nodes are not told, so they go on answering.
    quillmark_tls::generate(&certs, [4]).unwrap();
    quillmark_tls::revoke(&certs, &certs.join("node-4.crt")).unwrap();
    assert_eq!(are_served().await, [true; 2]);
    quillmark_tls::revoke(&certs, &certs.join("node-1.crt")).unwrap();
    assert_eq!(are_served().await, [false; 2]);
}

#[tokio::test]
async fn the_python_client_does_not_take_a_link_to_a_missing_list_for_no_list() {
    let directory = scratch();
    let (certs, program) = (directory.path(), directory.path().join("load.py"));
    quillmark_tls::generate(certs, [1]).unwrap();
    let source = "import sys, quillmark\n\
        try: quillmark.credentials(sys.argv[1]); print('loaded')\n\
        except OSError: print('refused')";
    fs::write(&program, source).unwrap();
    let load = async || run(crate::python::python(program.to_str().unwrap()).arg(certs)).await;
    assert_eq!(load().await.succeeds(), "loaded\n");
    std::os::unix::fs::symlink("missing", certs.join("revoked")).unwrap();
    assert_eq!(load().await.succeeds(), "refused\n");
}

#[tokio::test]
async fn a_hangup_does_not_stop_a_node_without_tls() {
    let mut cluster = Cluster::start(3).await;
    hang_up(&cluster, 1);
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    cluster.nodes.check_alive().unwrap();
}
