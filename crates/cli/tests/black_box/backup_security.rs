//! What a node does for a caller who names a destination, and with certificates that are renewed.

use crate::harness::{Cluster, pipeline, quillmark, request, run, until};
use futures::TryStreamExt;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use quillmark_client::{NodeConnection, Op};
use quillmark_proto::{
    BackupDestination, ListAccountsRequest, ReadGroupsRequest, Request, WantedGroup,
};
use quillmark_tls::{Identity, Role};
use std::{
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

const KEYS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "caller"), ("AWS_SECRET_ACCESS_KEY", "hush-hush")];

/// A web server that gives every request the same answer.
struct Bucket {
    endpoint: String,
    heard: Arc<Mutex<String>>,
}

impl Bucket {
    async fn start(answer: &'static [&'static str]) -> Bucket {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let bucket = Bucket { endpoint, heard: Arc::default() };
        let heard = bucket.heard.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (mut socket, mut head) = (BufReader::new(socket), String::new());
                while socket.read_line(&mut head).await.is_ok_and(|bytes| bytes > 2) {}
                heard.lock().unwrap().push_str(&head);
                for piece in answer {
                    let _ = socket.write_all(piece.as_bytes()).await;
                    // So that they are likely to arrive apart.
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        });
        bucket
    }

    /// Tells node 1 to write here, and returns why it could not.
    async fn order(&self, cluster: &Cluster, keys: &[(&str, &str)]) -> String {
        let settings = keys.iter().copied().chain([("AWS_ENDPOINT", &self.endpoint[..])]);
        let settings = settings.map(|(name, value)| (name.into(), value.into())).collect();
        let (location, backup) = ("s3://elsewhere/ledger".into(), "000001-00000000".into());
        let destination = Some(BackupDestination { location, settings, backup, ..<_>::default() });
        let groups = vec![WantedGroup::default()];
        let request = ReadGroupsRequest { groups, destination, ..<_>::default() };
        let pieces = cluster.connect(1).await.archive().read_groups(request).await.unwrap();
        pieces.into_inner().try_collect::<Vec<_>>().await.unwrap_err().message().into()
    }
}

fn audit(cluster: &Cluster, node: u32) -> String {
    fs::read_to_string(cluster.nodes.data_directory(node).join("audit.jsonl")).unwrap_or_default()
}

#[tokio::test]
async fn a_destination_gets_no_secret_of_the_nodes_and_its_pages_do_not_reach_the_caller() {
    let forbidden = &["HTTP/1.0 403 Forbidden\r\n\r\ninternal-page"];
    let (own, foreign) = (Bucket::start(forbidden).await, Bucket::start(forbidden).await);
    let environment = [
        ("AWS_ACCESS_KEY_ID", "key-of-the-node"),
        ("AWS_SECRET_ACCESS_KEY", "secret-of-the-node"),
        ("AWS_SESSION_TOKEN", "token-of-the-node"),
        ("AWS_ENDPOINT", &own.endpoint),
    ];
    let environment = environment.map(|(name, value)| (name.into(), value.into())).into();
    let cluster = Cluster::launch(3, |options| options.node_environment = environment).await;
    let told = foreign.order(&cluster, &[]).await + &foreign.order(&cluster, &KEYS).await;
    let heard = foreign.heard.lock().unwrap().clone();
    assert!(heard.contains("Credential=caller/") && !heard.contains("of-the-node"), "{heard}");
    assert!(told.contains("403") && !told.contains("internal-page"), "{told}");
    own.order(&cluster, &[]).await;
    assert!(own.heard.lock().unwrap().contains("token-of-the-node"));
}

#[tokio::test]
async fn a_destination_cannot_end_a_node_by_claiming_a_size() {
    let answer = &[
        "HTTP/1.1 200 OK\r\nETag: \"a\"\r\nLast-Modified: Tue, 05 Jan 2027 16:00:00 GMT\r\n\
         Content-Length: 9999999999999999\r\n\r\nabc",
        "def",
        "ghi",
    ];
    let (bucket, cluster) = (Bucket::start(answer).await, Cluster::start(3).await);
    bucket.order(&cluster, &KEYS).await;
    cluster.status(1, &[]).await;
}

#[tokio::test]
async fn a_destination_is_audited_once_and_without_its_keys() {
    let bucket = || Bucket::start(&["HTTP/1.0 403 Forbidden\r\n\r\n"]);
    let (first, second, cluster) = (bucket().await, bucket().await, Cluster::start(3).await);
    for bucket in [&first, &first, &second] {
        bucket.order(&cluster, &KEYS).await;
    }
    until("both are audited", async || audit(&cluster, 1).contains(&second.endpoint)).await;
    let audit = audit(&cluster, 1);
    assert_eq!(audit.matches("s3://elsewhere/ledger").count(), 2, "{audit}");
    assert!(audit.contains(&first.endpoint) && !audit.contains("hush-hush"), "{audit}");
}

#[tokio::test]
async fn accounts_are_listed_after_the_certificate_of_the_first_listing_has_ended() {
    let cluster = Cluster::start_secure().await;
    let (certs, old) = (cluster.path("certs"), cluster.path("old.crt"));
    cluster.client.put("alice", "name", "Alice").await.unwrap();
    let is_listed = async || {
        let page = cluster.connect(1).await.accounts().list(ListAccountsRequest::default()).await;
        page.is_ok_and(|page| page.get_ref().accounts == ["alice"])
    };
    let reload = async |times| {
        for node in 1..=3 {
            kill(Pid::from_raw(cluster.nodes.pid(node).unwrap() as i32), Signal::SIGHUP).unwrap();
            let reloads = || audit(&cluster, node).matches("reloaded").count();
            until("it has reloaded", async || reloads() >= times).await;
        }
    };
    until("alice is listed", is_listed).await;
    fs::rename(certs.join("node-1.crt"), &old).unwrap();
    fs::remove_file(certs.join("node-1.key")).unwrap();
    quillmark_tls::generate(&certs, 1..=3).unwrap();
    reload(1).await;
    run(quillmark("certs --revoke").args([&old, &certs])).await.succeeds();
    reload(2).await;
    until("alice is listed again", is_listed).await;
}

#[tokio::test]
async fn an_application_cannot_stop_backups_by_writing_to_the_account_of_restores() {
    let cluster = Cluster::start_secure().await;
    let credentials = Identity::load(&cluster.path("certs"), Role::Client).unwrap().credentials();
    let write = request("quillmark/unfinished-restore", [Op::put("key", "value")]);
    // Two of them would forward it under their own certificates.
    for node in 1..=3 {
        let node = NodeConnection::open(&cluster.address(node), Some(&credentials)).await.unwrap();
        let refusal = node.ledger().execute(write.clone()).await.unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::PermissionDenied, "{refusal}");
        let reply = pipeline(&node, write.clone()).await.unwrap();
        assert!(reply.refusal().unwrap().message.contains("admin role"));
        let last = Request { account: "shop".into(), restore_epoch: u64::MAX, ..write.clone() };
        let reply = pipeline(&node, last).await.unwrap();
        assert!(reply.refusal().unwrap().message.contains("admin role"));
    }
    let (backups, certificates) = (cluster.path("backups"), cluster.path("certs"));
    for command in ["backup", "restore --no-wait"] {
        let line = format!("{command} {} --tls {}", backups.display(), certificates.display());
        cluster.shell(&line).await.succeeds();
    }
}
