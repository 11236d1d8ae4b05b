//! Calls whose messages are compressed, missing or cut short.

use crate::{execute::patient, harness::*, wire::framed};
use quillmark_proto::{REFUSAL_TRAILER, RequestBatch};
use tokio::net::TcpStream;

/// The refusal and the message with which such a call ends.
async fn answer(method: &str, encoding: &str, body: Vec<u8>) -> [String; 2] {
    let port = Port::open().await;
    let socket = TcpStream::connect(port.address).await.unwrap();
    let (mut calls, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let head = hyper::Request::post(format!("http://node/quillmark.v1.Ledger/{method}"))
        .header("content-type", "application/grpc")
        .header("grpc-encoding", encoding);
    let (response, mut stream) = calls.send_request(head.body(()).unwrap(), false).unwrap();
    stream.send_data(body.into(), true).unwrap();
    let response = soon(response).await.unwrap();
    assert!(port.submitted.is_empty());
    [REFUSAL_TRAILER, "grpc-message"].map(|name| response.headers()[name].to_str().unwrap().into())
}

#[tokio::test]
async fn compression_is_refused_as_invalid() {
    let (plain, batch) = (framed(patient()), framed(RequestBatch { requests: vec![patient()] }));
    let flagged = [&[1], &plain[1..]].concat();
    for (method, encoding, body) in [
        ("Execute", "gzip", flagged.clone()),
        ("Execute", "gzip", plain),
        ("Execute", "identity", flagged),
        ("Pipeline", "gzip", batch),
    ] {
        let [refusal, message] = answer(method, encoding, body).await;
        assert!(refusal == "INVALID" && message.contains("compressed"), "{refusal}: {message}");
    }
}

#[tokio::test]
async fn a_message_that_is_missing_or_cut_short_is_refused_as_invalid() {
    for length in [0, 3, 9] {
        let body = framed(patient())[..length].to_vec();
        assert_eq!(answer("Execute", "identity", body).await[0], "INVALID");
    }
}
