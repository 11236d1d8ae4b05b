//! Closes ports to everyone. No proxy stands between a node and its own client port.

use std::process::Stdio;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    process::{Child, Command},
    time::{sleep, timeout},
};

/// The kernel drops its rules as this process ends, so no test can leave any behind.
pub(crate) struct Firewall(Child);

impl Firewall {
    /// `None` without `nft`, or the right to use it.
    pub(crate) async fn close(addresses: &[String]) -> Option<Firewall> {
        let firewall = Firewall::try_close(addresses).await;
        if firewall.is_none() {
            eprintln!("skipped: it needs root and nftables");
        }
        firewall
    }

    async fn try_close(addresses: &[String]) -> Option<Firewall> {
        let ports: Vec<_> = addresses.iter().filter_map(|it| it.rsplit(':').next()).collect();
        let rules = format!(
            "add table ip closed{} {{ flags owner; chain input {{ \
             type filter hook input priority 0; tcp dport {{ {} }} reject with tcp reset; }}; }}\n",
            ports[0],
            ports.join(", "),
        );
        let mut nft = Command::new("/usr/sbin/nft");
        nft.arg("--interactive").stdin(Stdio::piped()).stdout(Stdio::null()).kill_on_drop(true);
        let mut nft = nft.spawn().ok()?;
        nft.stdin.as_mut()?.write_all(rules.as_bytes()).await.ok()?;
        let is_closed = async {
            while TcpStream::connect(&addresses[0]).await.is_ok() {
                sleep(super::POLL_INTERVAL * 10).await;
            }
        };
        timeout(super::TIMEOUT / 5, is_closed).await.ok().map(|()| Firewall(nft))
    }

    pub(crate) async fn open(mut self) {
        self.0.kill().await.unwrap();
    }
}
