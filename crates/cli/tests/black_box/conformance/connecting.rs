//! Which nodes a client will talk to.

use super::{clients, connected, driver::Driver, drivers};
use crate::addresses::found_another;
use crate::balancer::round_robin;
use crate::harness::{Cluster, TIMEOUT, run, until};
use crate::python::python;
use futures::future::join_all;
use quillmark_tls::{Authority, Permission, Role};
use serde_json::json;
use std::{fs, path::Path, time::Duration};

const BRIEF: Duration = Duration::from_secs(1);

/// Returns each client's message.
async fn none_connects(
    drivers: &[Driver],
    addresses: &[String],
    certs: Option<&Path>,
) -> Vec<String> {
    let fail = async |it: &Driver| match it.connect(addresses, BRIEF, certs).await {
        Ok(_) => panic!("{it} connected to {addresses:?} with {certs:?}"),
        Err(failure) => format!("{it}: {}", failure.message),
    };
    join_all(drivers.iter().map(fail)).await
}

#[track_caller]
fn all_name(messages: &[String], words: &str) {
    assert!(messages.iter().all(|it| it.contains(words)), "no `{words}` in one of {messages:#?}");
}

#[tokio::test]
async fn certificates_are_judged_on_both_sides() {
    let (cluster, drivers) = (Cluster::start_secure().await, drivers());
    let (certs, first) = (cluster.path("certs"), [cluster.address(1)]);
    let issue = |name| {
        Authority::open(&certs).unwrap().issue_to(name, Role::Client, Permission::Read).unwrap()
    };
    none_connects(&drivers, &first, None).await;

    let (foreign, distrustful) = (cluster.path("foreign"), issue("distrustful"));
    quillmark_tls::generate(&foreign, []).unwrap();
    fs::copy(foreign.join("authority.crt"), distrustful.join("authority.crt")).unwrap();
    none_connects(&drivers, &first, Some(&distrustful)).await;

    let reader = issue("reader");
    quillmark_tls::revoke(&reader, &certs.join("node-1.crt")).unwrap();
    none_connects(&drivers, &first, Some(&reader)).await;
    let aliases =
        run(python("clients/python/tests/aliases.py").arg(certs.join("node-1.crt"))).await;
    fs::write(reader.join("revoked"), aliases.succeeds()).unwrap();
    none_connects(&drivers, &first, Some(&reader)).await;
    for it in &drivers {
        it.connect(&cluster.nodes.client_addresses(), TIMEOUT, Some(&reader)).await.unwrap();
        it.gives(json!(["get", "alice", "balance"]), json!(null)).await;
        it.fails(json!(["put", "alice", "balance", "1"]), json!(["Denied"])).await;
    }

    for (file, broken) in
        [("revoked", "nonsense"), ("client.key", ""), ("client.crt", ""), ("authority.crt", "")]
    {
        let sound = fs::read(reader.join(file)).unwrap();
        fs::write(reader.join(file), broken).unwrap();
        all_name(&none_connects(&drivers, &[cluster.address(2)], Some(&reader)).await, file);
        fs::write(reader.join(file), sound).unwrap();
    }
}

#[tokio::test]
async fn no_authority_in_a_file_is_passed_over() {
    let cluster = Cluster::start_secure().await;
    let drivers = [super::Language::Go, super::Language::TypeScript].map(Driver::start);
    let (foreign, first) = (cluster.path("foreign"), [cluster.address(1)]);
    let authority = Authority::open(&cluster.path("certs")).unwrap();
    let certs = authority.issue_to("reader", Role::Client, Permission::Read).unwrap();
    quillmark_tls::generate(&foreign, []).unwrap();
    let [own, other] =
        [&certs, &foreign].map(|it| fs::read_to_string(it.join("authority.crt")).unwrap());
    let key = fs::read_to_string(foreign.join("client.key")).unwrap();
    let (own, other, key) = (own.trim(), other.trim(), key.trim());
    for text in [
        format!("\u{feff}{own}\n"),
        format!("\u{feff}{own}\n{other}\n").replace('\n', "\r\n"),
        format!("{other}\n\u{feff}{own}\n"),
        format!("{own}\u{feff}{other}"),
        format!("{own}{other}"),
        format!("{other}{own}"),
        format!("{other}\n{key}{own}"),
        format!("# {}\n{own}", other.replace('\n', "\n# ")),
    ] {
        fs::write(certs.join("authority.crt"), &text).unwrap();
        for it in &drivers {
            let outcome = it.connect(&first, TIMEOUT, Some(&certs)).await;
            assert!(outcome.is_ok(), "{it}: {outcome:?} with {text:?}");
        }
    }
    fs::write(certs.join("authority.crt"), format!("{own}\n{}", &other[..100])).unwrap();
    all_name(&none_connects(&drivers, &first, Some(&certs)).await, "authority.crt");
}

#[tokio::test]
async fn no_client_trusts_an_authority_that_is_commented_out() {
    let (cluster, drivers) = (Cluster::start_secure().await, drivers());
    let (foreign, first) = (cluster.path("foreign"), [cluster.address(1)]);
    let authority = Authority::open(&cluster.path("certs")).unwrap();
    let certs = authority.issue_to("reader", Role::Client, Permission::Read).unwrap();
    quillmark_tls::generate(&foreign, []).unwrap();
    let [own, other] =
        [&certs, &foreign].map(|it| fs::read_to_string(it.join("authority.crt")).unwrap());
    for mark in ["#", "-- ", "-", "-----", " // ", "- old: "] {
        fs::write(certs.join("authority.crt"), format!("{mark}{own}{other}")).unwrap();
        eprintln!("with {mark:?}");
        none_connects(&drivers, &first, Some(&certs)).await;
    }
}

#[tokio::test]
async fn one_live_address_is_enough_but_a_mistyped_one_is_named() {
    let (mut cluster, drivers) = (Cluster::start(3).await, drivers());
    let (dead, live) = (cluster.address(1), cluster.address(2));
    none_connects(&drivers, &[], None).await;
    for typo in [format!("{dead}x"), format!("{dead}000000"), format!("{dead},{live}")] {
        all_name(&none_connects(&drivers, &[live.clone(), typo.clone()], None).await, &typo);
    }
    cluster.kill(1).await;
    let addresses = [dead, format!(" {live} ")];
    join_all(drivers.map(async |it| {
        let it = connected(it, &addresses, TIMEOUT, None).await;
        it.gives(json!(["add", it.to_string(), "n", "1"]), json!("1")).await;
    }))
    .await;
}

#[tokio::test]
async fn nothing_is_written_to_another_cluster_that_takes_the_addresses() {
    let mut cluster = Cluster::start(3).await;
    let clients = clients(&cluster, 2 * BRIEF).await;
    cluster.nodes.kill_all().await.unwrap();
    let _other = found_another(&cluster, &[1, 2, 3]).await;
    join_all(clients.iter().map(async |it| {
        let call = json!(["put", "alice", "k", "v"]);
        let knows = async || it.call(&call).await.unwrap_err().error == json!(["OtherCluster"]);
        until(&format!("{it} names the other cluster"), knows).await;
    }))
    .await;
    cluster.reconnect().await;
    assert_eq!(cluster.client.get("alice", "k").await, Ok(None));
}

#[tokio::test]
async fn a_load_balancer_will_do_for_an_address_though_a_certificate_is_revoked() {
    let cluster = Cluster::start_secure().await;
    let certs = cluster.path("certs");
    quillmark_tls::generate(&certs, [4]).unwrap();
    quillmark_tls::revoke(&certs, &certs.join("node-4.crt")).unwrap();
    join_all(drivers().map(async |it| {
        let balancer = [round_robin(cluster.nodes.client_addresses()).await];
        let it = connected(it, &balancer, TIMEOUT, Some(&certs)).await;
        it.gives(json!(["add", it.to_string(), "n", "1"]), json!("1")).await;
    }))
    .await;
}
