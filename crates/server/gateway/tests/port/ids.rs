//! A write needs a request id, unless no proxy can have repeated it.

use crate::harness::{Port, done, refusal, write};
use quillmark_gateway::Options;
use quillmark_proto::{
    Op, Request, endpoint, ledger_client::LedgerClient, refusal::Reason::Invalid, unix_micros,
};
use std::time::Duration;

#[tokio::test]
async fn a_write_without_an_id_is_taken_only_from_a_connection_that_is_marked_as_direct() {
    let mut port = Port::with_exactly(Options::default()).await;
    let unary = LedgerClient::new(port.channel()).execute(write(1, "a")).await;
    assert_eq!(refusal(unary), Some(Invalid));

    let deadline_unix_micros = unix_micros() + 59_000_000;
    let bare = |tag| Request { deadline_unix_micros, ..write(tag, "a") };
    let mut unmarked = port.pipeline().await;
    unmarked.send([bare(2)]);
    assert_eq!(unmarked.verdict().await, (2, Some(Invalid)));

    let endpoint = endpoint(&port.address.to_string(), None, Duration::from_secs(60)).unwrap();
    let marked = port.pipeline_on(endpoint.connect_lazy()).await.unwrap();
    for (pipeline, request) in [
        (&unmarked, Request { request_id: vec![3; 16].into(), ..bare(3) }),
        (&unmarked, Request { ops: vec![Op::get("key")], ..bare(4) }),
        (&marked, bare(5)),
    ] {
        pipeline.send([request.clone()]);
        let (taken, ticket) = port.take().await;
        assert_eq!(taken.tag, request.tag);
        ticket.reply(done());
    }
}
