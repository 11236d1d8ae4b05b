//! What a web page can make a browser send.

use crate::harness::*;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::codegen::http::Request;
use tower::ServiceExt;

const CALLS: [&str; 5] =
    ["Ledger/Execute", "Ledger/Pipeline", "Admin/Change", "Cluster/Move", "Accounts/List"];
/// One gRPC message, of no bytes.
const MESSAGE: &str = "\0\0\0\0\0";

async fn status_of(port: &Port, head: &str) -> u16 {
    let mut socket = TcpStream::connect(port.address).await.unwrap();
    let request = format!("{head}\r\ncontent-length: 5\r\n\r\n{MESSAGE}");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut line = [0; 12];
    soon(socket.read_exact(&mut line)).await.unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn no_call_is_taken_from_a_web_page() {
    let port = Port::open().await;
    for call in CALLS {
        let path = format!("/quillmark.v1.{call}");
        for (origin, kind, status) in [
            (Some("http://other.example"), "text/plain", 403),
            (Some("http://other.example"), "application/grpc", 403),
            (None, "text/plain", 415),
        ] {
            let mut head = format!("POST {path} HTTP/1.1\r\ncontent-type: {kind}");
            let mut request = Request::post(&path).header("content-type", kind);
            if let Some(origin) = origin {
                head += &format!("\r\norigin: {origin}");
                request = request.header("origin", origin);
            }
            assert_eq!(status_of(&port, &head).await, status, "{head}");
            let by_http_2 = port.channel().oneshot(request.body(Default::default()).unwrap());
            assert_eq!(soon(by_http_2).await.unwrap().status(), status, "{head}");
        }
    }
}

#[tokio::test]
async fn a_plain_loopback_port_shows_nothing_under_the_name_of_a_site() {
    let port = Port::open().await;
    for (host, status) in [
        ("other.example:7101", 403),
        ("localhost.other.example", 403),
        ("localhost:7101", 200),
        ("127.0.0.1:7101", 200),
        ("[::1]:7101", 200),
    ] {
        for page in ["/", "/status.json", "/metrics"] {
            let head = format!("GET {page} HTTP/1.1\r\nhost: {host}");
            assert_eq!(status_of(&port, &head).await, status, "{head}");
        }
    }
}
