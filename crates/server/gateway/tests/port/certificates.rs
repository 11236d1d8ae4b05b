//! Certificates that were once good.

use crate::{
    execute::{execute, patient},
    harness::*,
    operators::{dial_as, secure_port_with},
};
use quillmark_client::NodeConnection;
use quillmark_gateway::Options;
use quillmark_proto::{
    ChangeRequest, MoveRequest, admin_client::AdminClient, refusal::Reason::Denied,
};
use quillmark_proto::{ledger_client::LedgerClient, refusal::Reason};
use quillmark_tls::{Authority, Identity, Role};

#[tokio::test]
async fn a_connection_ends_when_its_certificate_runs_out() {
    let certificates = tempfile::tempdir().unwrap();
    let port = secure_port_with(certificates.path(), 1, Options::default()).await;
    let authority = Authority::open(certificates.path()).unwrap();
    // On a crowded machine it may run out before the stream is open.
    for seconds in 2.. {
        authority.issue_brief(Role::Client, seconds).unwrap();
        let channel = dial_as(&port, certificates.path(), Role::Client);
        if let Ok(mut pipeline) = port.pipeline_on(channel).await {
            return assert_eq!(refusal(pipeline.next().await), None);
        }
    }
}

#[tokio::test]
async fn a_retired_node_may_neither_write_nor_give_commands() {
    let certificates = tempfile::tempdir().unwrap();
    let port = secure_port_with(certificates.path(), 1, Options::default()).await;
    quillmark_tls::generate(certificates.path(), [RETIRED]).unwrap();
    let retired = dial_as(&port, certificates.path(), Role::Node(RETIRED));
    let change = AdminClient::new(retired.clone()).change(ChangeRequest::default()).await;
    assert_eq!(refusal(change), Some(Denied));
    assert_eq!(refusal(execute(retired, patient()).await.unwrap()), Some(Denied));
}

#[tokio::test]
async fn what_a_retired_node_passes_on_is_refused_so_that_its_client_tries_another() {
    let certificates = tempfile::tempdir().unwrap();
    let port = secure_port_with(certificates.path(), 1, Options::default()).await;
    quillmark_tls::generate(certificates.path(), [RETIRED]).unwrap();
    let retired = dial_as(&port, certificates.path(), Role::Node(RETIRED));
    for header in ["quillmark-forwarded", quillmark_proto::RELAY_HEADER] {
        let mut call = tonic::Request::new(patient());
        call.metadata_mut().insert(header, 1.into());
        let reply = LedgerClient::new(retired.clone()).execute(call).await;
        assert_eq!(refusal(reply), Some(Reason::NotLeader), "{header}");
    }
    assert!(port.submitted.is_empty());
}

/// Opens a stream to node 1, and waits until the caller has ended it.
async fn a_call_ends(port: &Port, caller: Identity, withdraw: impl FnOnce(Identity)) -> Option<()> {
    let node =
        NodeConnection::open(&port.address.to_string(), Some(&caller.credentials())).await.ok()?;
    let mut removals = node.cluster().r#move(MoveRequest::default()).await.ok()?.into_inner();
    withdraw(caller);
    soon(removals.message()).await.unwrap_err();
    assert!(node.admin().change(ChangeRequest::default()).await.is_err());
    Some(())
}

#[tokio::test]
async fn a_call_ends_when_the_certificate_of_the_node_that_answers_runs_out() {
    let home = tempfile::tempdir().unwrap();
    quillmark_tls::generate(home.path(), [1, 2]).unwrap();
    // On a crowded machine it may run out before the stream is open.
    for seconds in 2.. {
        Authority::open(home.path()).unwrap().issue_brief(Role::Node(1), seconds).unwrap();
        let [own, caller] = [1, 2].map(|it| Identity::load(home.path(), Role::Node(it)).unwrap());
        let port = Port::with(Options { tls: Some(own), ..Options::default() }).await;
        if a_call_ends(&port, caller, drop).await.is_some() {
            return;
        }
    }
}

#[tokio::test]
async fn a_call_ends_when_the_node_that_answers_retires_is_revoked_or_loses_its_authority() {
    for way in ["retirement", "revocation", "authority"] {
        let home = tempfile::tempdir().unwrap();
        let certificates = &home.path().join("certs");
        let port = secure_port_with(certificates, 1, Options::default()).await;
        let withdraw = |caller: Identity| {
            match way {
                "retirement" => caller.note_retired([1]),
                "revocation" => drop(
                    quillmark_tls::revoke(certificates, &certificates.join("node-1.crt")).unwrap(),
                ),
                _ => {
                    std::fs::remove_dir_all(certificates).unwrap();
                    quillmark_tls::generate(certificates, []).unwrap();
                }
            }
            caller.reload().unwrap();
        };
        let caller = Identity::load(certificates, Role::Admin).unwrap();
        a_call_ends(&port, caller, withdraw).await.expect(way);
    }
}
