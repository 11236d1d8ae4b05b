//! Far more `Execute` calls at once than a node has room for.

use crate::{
    execute::{execute, patient},
    harness::*,
    wire::*,
};
use quillmark_gateway::Options;
use quillmark_proto::Request;
use std::io::Write;
use tokio::net::TcpStream;

const CONNECTIONS: usize = 48;
const CALLS: u32 = 500;

#[tokio::test]
async fn every_call_of_a_flood_is_refused_and_no_connection_is_closed() {
    // Were they all to wait, they would take half as much again.
    let mut port = Port::with(Options { call_bytes: 32 << 20, ..Options::default() }).await;
    let late = Request { deadline_unix_micros: 1, ..patient() };
    let call = |stream| [open(stream, "Ledger/Execute"), message(stream, late.clone())].concat();
    let flood: Vec<_> = (0..CALLS).flat_map(|number| call(2 * number + 1)).collect();
    let mut sockets = Vec::new();
    for _ in 0..CONNECTIONS {
        sockets.push(Wire::to(&port).await.0.into_std().unwrap());
    }
    // The node shares this thread, and so finds them all at once.
    sockets.iter_mut().for_each(|socket| socket.write_all(&flood).unwrap());

    let light = execute(port.channel(), patient());
    port.take().await.1.reply(done());
    soon(light).await.unwrap().unwrap();
    for socket in sockets {
        let mut wire = Wire(TcpStream::from_std(socket).unwrap());
        for _ in 0..CALLS {
            wire.skip_to(HEADERS, END_HEADERS | END_STREAM).await;
        }
    }
    assert!(port.submitted.is_empty(), "a late one was started");
}
