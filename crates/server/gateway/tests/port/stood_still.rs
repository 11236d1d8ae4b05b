//! Requests that lay in a socket while the node stood still, with newer bytes behind them.

use crate::{harness::*, operators::secure_port_with, wire::*};
use quillmark_gateway::Options;
use quillmark_proto::{RequestBatch, limits::DEFAULT_DEADLINE_MICROS, unix_micros};
use quillmark_tls::{Identity, Role, shake_hands};
use std::time::Duration;
use tempfile::TempDir;
use tokio::{io::AsyncReadExt, net::TcpStream, runtime::Builder};
use tokio_rustls::rustls::ClientConnection;

const NO_TIMEOUT: [&str; 2] = ["te", "trailers"];

fn batch(stream: u32, account: &str) -> Vec<u8> {
    let mut frame = message(stream, RequestBatch { requests: vec![write(1, account)] });
    frame[4] &= !END_STREAM;
    frame
}

/// Stops the node, which shares this thread, and sends more just before it goes on.
async fn stand_still(wire: &mut Wire) {
    std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
    wire.send([frame(PING, 0, 0, &[0; 8])]).await;
}

async fn assert_expired(port: &Port, count: u64) {
    let is_refused = || port.counter(r#"refusals_total{reason="expired"}"#) == count;
    until(|| is_refused() || !port.submitted.is_empty()).await;
    assert!(port.submitted.is_empty(), "it was started");
}

#[tokio::test]
async fn newer_bytes_do_not_make_a_batch_look_fresh() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    wire.send([batch(1, "late")]).await;
    stand_still(&mut wire).await;
    assert_expired(&port, 1).await;

    // Only what was waiting is aged.
    wire.await_reading().await;
    wire.await_reading().await;
    wire.send([batch(1, "later")]).await;
    assert_eq!(wire.served(&mut port).await.account, "later");
}

#[tokio::test]
async fn newer_bytes_do_not_make_a_call_look_fresh() {
    let port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    let execute = |stream, field| {
        [open_with(stream, "Ledger/Execute", field), message(stream, write(1, "late"))].concat()
    };
    wire.send([execute(1, NO_TIMEOUT), execute(3, ["grpc-timeout", "5S"])]).await;
    stand_still(&mut wire).await;
    tokio::select! {
        () = assert_expired(&port, 2) => {}
        _ = wire.ping(0) => panic!("it would be started once its caller had answered"),
    }
}

#[tokio::test]
async fn nor_on_a_connection_that_was_yet_to_be_accepted() {
    let port = Port::open().await;
    // Then it is serving.
    Wire::to(&port).await;
    let mut socket = std::net::TcpStream::connect(port.address).unwrap();
    let (preface, settings) = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frame(SETTINGS, 0, 0, &[]));
    let call = open_with(1, "Ledger/Pipeline", NO_TIMEOUT);
    let frames = [preface.into(), settings, call, batch(1, "late")].concat();
    std::io::Write::write_all(&mut socket, &frames).unwrap();
    std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
    std::io::Write::write_all(&mut socket, &frame(PING, 0, 0, &[0; 8])).unwrap();
    assert_expired(&port, 1).await;
}

#[tokio::test]
async fn a_connection_that_was_only_idle_has_nothing_refused() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    let began = unix_micros();
    until(|| unix_micros() > began + DEFAULT_DEADLINE_MICROS + 1_000_000).await;
    wire.send([batch(1, "sound")]).await;
    assert_eq!(wire.served(&mut port).await.account, "sound");
}

/// A client whose TLS handshake lacks only its own last message.
struct Greeter {
    wire: Wire,
    tls: ClientConnection,
    _certificates: TempDir,
}

impl Greeter {
    async fn with_port() -> (Greeter, Port) {
        let certificates = tempfile::tempdir().unwrap();
        let options = Options { stall_timeout: Duration::from_secs(120), ..Options::default() };
        let port = secure_port_with(certificates.path(), 1, options).await;
        let config = Identity::load(certificates.path(), Role::Client).unwrap().client_config();
        let tls = ClientConnection::new(config, Role::Node(1).server_name()).unwrap();
        let wire = Wire(TcpStream::connect(port.address).await.unwrap());
        wire.0.set_nodelay(true).unwrap();
        let mut greeter = Greeter { wire, tls, _certificates: certificates };
        greeter.send(&[]).await;
        while greeter.tls.is_handshaking() {
            let byte = soon(greeter.wire.0.read_u8()).await.unwrap();
            greeter.tls.read_tls(&mut &[byte][..]).unwrap();
            greeter.tls.process_new_packets().unwrap();
        }
        (greeter, port)
    }

    async fn send(&mut self, plain: &[u8]) {
        std::io::Write::write_all(&mut self.tls.writer(), plain).unwrap();
        let mut records = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut records).unwrap();
        }
        self.wire.send([records]).await;
    }

    /// Sends that message, and with it a write that has no deadline.
    async fn finish(&mut self, account: &str) {
        let (preface, settings) = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frame(SETTINGS, 0, 0, &[]));
        let call = open_with(1, "Ledger/Pipeline", NO_TIMEOUT);
        self.send(&[preface.into(), settings, call, batch(1, account)].concat()).await;
    }
}

#[tokio::test]
async fn a_handshake_that_was_only_slow_has_nothing_refused() {
    let (mut greeter, mut port) = Greeter::with_port().await;
    let began = unix_micros();
    until(|| unix_micros() > began + DEFAULT_DEADLINE_MICROS + 1_000_000).await;
    greeter.finish("sound").await;
    let is_refused = || port.counter(r#"refusals_total{reason="expired"}"#) > 0;
    until(|| is_refused() || !port.submitted.is_empty()).await;
    assert!(!is_refused(), "it was aged by the handshake");
    assert_eq!(port.take().await.0.account, "sound");
}

#[tokio::test]
async fn a_stall_during_a_handshake_ages_what_came_with_its_last_message() {
    let (mut greeter, port) = Greeter::with_port().await;
    // Then the handshake has looked at its socket while it waited.
    tokio::time::sleep(Duration::from_millis(1_200)).await;
    greeter.finish("late").await;
    std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
    greeter.send(&frame(PING, 0, 0, &[0; 8])).await;
    assert_expired(&port, 1).await;
}

#[test]
fn a_port_that_ends_during_a_handshake_leaves_the_thread_for_handshakes_alive() {
    let runtime = || Builder::new_current_thread().enable_all().build().unwrap();
    let (release, released) = std::sync::mpsc::channel::<()>();
    let (first, certificates) = (runtime(), tempfile::tempdir().unwrap());
    let _open = first.block_on(async {
        let port = secure_port_with(certificates.path(), 1, Options::default()).await;
        tokio::spawn(shake_hands(None, async move { _ = released.recv() }));
        let stranger = TcpStream::connect(port.address).await.unwrap();
        // Then its first step waits for that thread. A longer hold would look like a stall to others.
        tokio::time::sleep(Duration::from_millis(30)).await;
        (port, stranger)
    });
    drop(first);
    drop(release);
    runtime().block_on(shake_hands(None, async {}));
}
