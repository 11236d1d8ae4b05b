//! Accepts connections, and hands what arrives on them to the node.

use crate::{
    Bulk,
    bulk::Timeouts,
    connection::{Stream, adopt, identify, say},
    outgoing::{ReturnPath, Writer},
    reader::read_frames,
    shared::Shared,
    wire::hello::{Hello, Purpose},
};
use quillmark_tls::{HandshakeQueue, PendingConnection};
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};

/// The most incoming bulk streams at once.
const BULK_LIMIT: usize = 256;
/// The same for hot links and lanes' links together, and for the feed's streams.
pub(crate) const SIDE_LINK_LIMIT: usize = 64;
/// A failure to accept usually means that descriptors ran out, which takes time to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
struct Acceptor {
    shared: Arc<Shared>,
    bulk_slots: Arc<Semaphore>,
    side_slots: Arc<Semaphore>,
    feed_slots: Arc<Semaphore>,
}

pub(crate) async fn listen(listener: TcpListener, shared: Arc<Shared>) {
    let slots = Arc::new(Semaphore::new(shared.options.connection_limit));
    let bulk_slots = Arc::new(Semaphore::new(BULK_LIMIT.min(shared.options.connection_limit)));
    // A peer can do without those, so they never crowd out the main links.
    let [side_slots, feed_slots] = [SIDE_LINK_LIMIT.min(shared.options.connection_limit / 4); 2]
        .map(Semaphore::new)
        .map(Arc::new);
    let acceptor = Acceptor { shared, bulk_slots, side_slots, feed_slots };
    let handshake_queue = HandshakeQueue::default();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept on the peer port");
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        if slots.available_permits() == 0 && !handshake_queue.evict_one() {
            acceptor.shared.metrics.refusals.add(1);
            continue;
        }
        let slot = slots.clone().acquire_owned().await.expect("it is never closed");
        let (acceptor, pending_connection) =
            (acceptor.clone(), handshake_queue.enter(address.ip()));
        tokio::spawn(async move {
            if let Err(error) = acceptor.serve(socket, pending_connection).await {
                let refused = matches!(
                    error.kind(),
                    io::ErrorKind::InvalidData | io::ErrorKind::ResourceBusy
                );
                acceptor.shared.metrics.refusals.add(refused.into());
                tracing::debug!(%address, %error, "an incoming peer connection ended");
            }
            drop(slot);
        });
    }
}

impl Acceptor {
    async fn serve(
        &self,
        socket: TcpStream,
        pending_connection: PendingConnection,
    ) -> io::Result<()> {
        let options = &self.shared.options;
        let identified = pending_connection.prove(identify(socket, &self.shared));
        let (mut stream, hello) = timeout(options.handshake_timeout, identified).await???;
        let slots = match hello.purpose {
            // The node keeps only one stream of steps from each peer.
            Purpose::Link | Purpose::Steps => None,
            Purpose::Bulk => Some(&self.bulk_slots),
            Purpose::Feed => Some(&self.feed_slots),
            Purpose::HotLink | Purpose::LaneLink(_) => Some(&self.side_slots),
        };
        let slot = slots
            .map(|slots| slots.clone().try_acquire_owned())
            .transpose()
            .map_err(|_| io::ErrorKind::ResourceBusy)?;
        timeout(options.handshake_timeout, say(&mut stream, hello.answer(), &self.shared))
            .await??;
        match hello.purpose {
            Purpose::Link => match self.serve_link(stream, hello).await? {},
            Purpose::HotLink | Purpose::LaneLink(_) => {
                let runtime = self.shared.runtime_for(hello.purpose);
                match runtime.spawn(self.clone().serve_side_link(stream, hello)).await?? {}
            }
            Purpose::Bulk | Purpose::Steps | Purpose::Feed => {
                let bulk = Bulk::new(
                    stream,
                    Timeouts { timeout: options.bulk_timeout, hung_up: None },
                    self.shared.metrics.bytes_received.clone(),
                    slot,
                );
                match hello.purpose {
                    Purpose::Steps => self.shared.inbound().steps(hello.from, bulk),
                    Purpose::Feed => self.shared.inbound().feed(bulk),
                    _ => self.shared.inbound().bulk(hello.from, bulk),
                }
                Ok(())
            }
        }
    }

    /// The dialer closes an idle link. This end only clears away those whose dialer vanished.
    fn longest_silence(&self) -> Duration {
        self.shared.options.idle_timeout * 3
    }

    async fn serve_side_link(self, mut stream: Stream, hello: Hello) -> io::Result<Infallible> {
        adopt(&mut stream)?;
        if hello.purpose != Purpose::HotLink {
            return self.serve_link(stream, hello).await;
        }
        let (incoming, _) = tokio::io::split(stream);
        read_frames(incoming, hello.from, self.longest_silence(), &self.shared, |_| ()).await
    }

    async fn serve_link(&self, stream: Stream, hello: Hello) -> io::Result<Infallible> {
        let Hello { from, purpose, .. } = hello;
        let (shared, silence) = (&*self.shared, self.longest_silence());
        let (incoming, outgoing) = tokio::io::split(stream);
        let writer = Writer::new(outgoing);
        if from > shared.node {
            let greeting = writer.greet(shared.inbound().stamp(), &shared.metrics);
            timeout(shared.options.handshake_timeout, greeting).await??;
            return read_frames(incoming, from, silence, shared, |_| ()).await;
        }
        let path = Arc::new(ReturnPath::new(writer));
        let reading = read_frames(incoming, from, silence, shared, |incarnation| {
            if path.note_frame() {
                shared.return_paths.insert((from, incarnation, purpose), path.clone());
            }
        });
        let _ended_with_this_task = shared.return_paths.ending(&path);
        let outcome = path.ended.run_until_cancelled(reading).await;
        outcome.unwrap_or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}
