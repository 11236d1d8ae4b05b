//! A TCP load balancer in front of the nodes.

use crate::{
    harness::{Cluster, run},
    python::python,
};
use std::fs;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

/// Gives each connection to the next of `nodes`, and returns its own address.
pub(crate) async fn round_robin(nodes: Vec<String>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        for node in nodes.iter().cycle() {
            let (mut caller, _) = listener.accept().await.unwrap();
            let mut node = TcpStream::connect(node).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut caller, &mut node).await });
        }
    });
    address
}

#[tokio::test]
async fn a_python_client_with_a_list_starts_through_it_and_believes_no_revoked_node() {
    let cluster = Cluster::start_secure().await;
    let (certs, program) = (cluster.path("certs"), cluster.path("start.py"));
    let source = "import sys, quillmark as q\n\
        try: q.Client([sys.argv[1]], q.credentials(sys.argv[2]), 50).close(); print('started')\n\
        except q.NotRun: print('refused')";
    fs::write(&program, source).unwrap();
    let start = async |nodes: Vec<u32>| {
        let seed = round_robin(nodes.into_iter().map(|it| cluster.address(it)).collect()).await;
        run(python(program.to_str().unwrap()).arg(seed).arg(&certs)).await.succeeds()
    };
    quillmark_tls::generate(&certs, [4]).unwrap();
    quillmark_tls::revoke(&certs, &certs.join("node-4.crt")).unwrap();
    assert_eq!(start(vec![1, 2, 3]).await, "started\n");
    assert_eq!(start(vec![1, 2]).await, "started\n");

    // The nodes are not told. Only the client's first look finds a sound one.
    quillmark_tls::revoke(&certs, &certs.join("node-3.crt")).unwrap();
    assert_eq!(start([vec![1], vec![3; 1_000]].concat()).await, "refused\n");
}

#[tokio::test]
async fn new_python_clients_with_a_list_pay_though_they_reach_nothing_else() {
    let cluster = Cluster::start_secure().await;
    let certs = cluster.path("certs");
    quillmark_tls::generate(&certs, [4]).unwrap();
    quillmark_tls::revoke(&certs, &certs.join("node-4.crt")).unwrap();
    let seed = round_robin(cluster.nodes.client_addresses()).await;
    run(python("clients/python/tests/balanced.py").arg(seed).arg(certs)).await.succeeds();
}
