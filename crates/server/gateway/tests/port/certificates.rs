//! Certificates that were once good.

use crate::{
    execute::{execute, patient},
    harness::*,
    operators::{dial_as, secure_port_with},
};
use quillmark_gateway::Options;
use quillmark_proto::{ChangeRequest, admin_client::AdminClient, refusal::Reason::Denied};
use quillmark_proto::{ledger_client::LedgerClient, refusal::Reason};
use quillmark_tls::{Authority, Role};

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
