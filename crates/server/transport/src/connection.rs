//! Opens connections, from either end, and establishes who is at the other.

use crate::{
    Options,
    duplex::Duplex,
    revocation,
    shared::Shared,
    wire::{
        Violation,
        frame::Deframer,
        hello::{Hello, Purpose},
    },
};
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_model::{NodeId, Versions};
use quillmark_proto::dial;
use quillmark_tls::{Holder, Identity, Role, audit, shake_hands};
use socket2::SockRef;
use std::{io, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{MissedTickBehavior, interval, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// TCP repeats a lost SYN only after a second. Overlapping attempts find a healed network sooner,
/// and unlike a short timeout they still work over a long round trip.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
/// The most unsent bytes that a link leaves in its socket, where nothing can overtake them.
const UNSENT_LIMIT: u32 = 16 << 10;

/// A connection, plain or encrypted.
pub(crate) type Stream = Box<dyn Duplex>;

/// From now on the caller's runtime watches the socket, and its packets wake no other.
pub(crate) fn adopt(stream: &mut Stream) -> io::Result<()> {
    let socket = stream.socket();
    *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
    Ok(())
}

/// Connects to `address`, and succeeds once the node that `hello` names has accepted.
pub(crate) async fn dial(address: &str, hello: Hello, shared: &Shared) -> io::Result<Stream> {
    greet(reach(address, &shared.options).await?, hello, shared).await
}

/// The first half of a [`dial()`].
pub(crate) async fn reach(address: &str, options: &Options) -> io::Result<TcpStream> {
    timeout(options.stall_timeout, connect(address)).await?
}

/// The second.
pub(crate) async fn greet(socket: TcpStream, hello: Hello, shared: &Shared) -> io::Result<Stream> {
    let options = &shared.options;
    socket.set_nodelay(true)?;
    tune(SockRef::from(&socket), hello.purpose, options)?;
    timeout(options.handshake_timeout, introduce(socket, hello, shared)).await?
}

fn tune(socket: SockRef<'_>, purpose: Purpose, options: &Options) -> io::Result<()> {
    if matches!(purpose, Purpose::Link | Purpose::LaneLink(_)) {
        socket.set_tcp_notsent_lowat(UNSENT_LIMIT)?;
    }
    if purpose != Purpose::Bulk {
        socket.set_tcp_user_timeout(Some(options.stall_timeout))?;
    }
    Ok(())
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    // If it is slow, its answer serves a later dial.
    let addresses = dial::resolve(address).await?;
    let mut attempts = FuturesUnordered::from_iter([dial::connect(&addresses)]);
    let mut pace = interval(ATTEMPT_INTERVAL);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    pace.reset();
    loop {
        tokio::select! {
            Some(outcome) = attempts.next() => return outcome,
            _ = pace.tick() => attempts.push(dial::connect(&addresses)),
        }
    }
}

async fn introduce(socket: TcpStream, hello: Hello, shared: &Shared) -> io::Result<Stream> {
    let mut stream: Stream = match &shared.options.tls {
        None => Box::new(socket),
        Some(identity) => {
            let connector = TlsConnector::from(identity.client_config());
            let (twin, to) = (SockRef::from(&socket).try_clone()?, socket.peer_addr()?);
            let name = Role::Node(hello.to).server_name();
            let stream =
                shake_hands(None, async move { connector.connect(name, socket).await }).await?;
            let holder = identity.admit_even_if_retired(stream.get_ref().1.peer_certificates());
            let holder = holder
                .and_then(|it| confirm_for(hello.purpose, it, identity))
                .inspect_err(|why| audit::refusal("peer", to, why))
                .map_err(|_| Violation::Identity)?;
            Box::new(revocation::watch(TlsStream::from(stream), twin, to, identity.clone(), holder))
        }
    };
    say(&mut stream, hello, shared).await?;
    let (answer, versions) = hear(&mut stream).await?;
    if answer != hello.answer() {
        return Err(Violation::Identity.into());
    }
    meet(hello.to, versions, shared)?;
    Ok(stream)
}

/// Learns who has dialed this node. The caller accepts them by saying [`Hello::answer`].
pub(crate) async fn identify(
    mut socket: TcpStream,
    shared: &Shared,
) -> io::Result<(Stream, Hello)> {
    let (node, options) = (shared.node, &shared.options);
    socket.set_nodelay(true)?;
    // The stream hides its socket, whose purpose is not yet known.
    let twin = SockRef::from(&socket).try_clone()?;
    let ((hello, versions), mut stream): (_, Stream) = match &options.tls {
        None => (hear(&mut socket).await?, Box::new(socket)),
        Some(identity) => {
            let from = socket.peer_addr()?;
            let tls = TlsAcceptor::from(identity.server_config());
            let stream = shake_hands(Some(from.ip()), tls.accept(socket)).await;
            let stream =
                stream.inspect_err(|error| audit::handshake_failure("peer", from, error))?;
            let holder = identity.admit_even_if_retired(stream.get_ref().1.peer_certificates());
            let holder = holder.and_then(|holder| match holder.role {
                Role::Node(_) => Ok(holder),
                _ => Err(format!("{holder} is not a node")),
            });
            let refuse = |why| {
                audit::refusal("peer", from, why);
                Violation::Identity
            };
            let (mut stream, holder) = (TlsStream::from(stream), holder.map_err(refuse));
            let heard @ (hello, _) = hear(&mut stream).await?;
            let holder = confirm_for(hello.purpose, holder?, identity).map_err(refuse)?;
            if holder.role != Role::Node(hello.from) {
                return Err(Violation::Identity.into());
            }
            let twin = twin.try_clone()?;
            (heard, Box::new(revocation::watch(stream, twin, from, identity.clone(), holder)))
        }
    };
    if hello.to != node {
        return Err(Violation::Identity.into());
    }
    tune(SockRef::from(&twin), hello.purpose, options)?;
    if let Err(violation) = meet(hello.from, versions, shared) {
        // So the dialer can say why, too.
        say(&mut stream, hello.answer(), shared).await?;
        return Err(violation.into());
    }
    Ok((stream, hello))
}

/// A retired node keeps its links, over which it learns that it has retired, and gives its last word.
/// It has no replica to send messages from. It may neither send nor be sent steps or snapshots.
fn confirm_for(
    purpose: Purpose,
    mut holder: Holder,
    identity: &Identity,
) -> Result<Holder, String> {
    holder.may_have_retired = !matches!(purpose, Purpose::Steps | Purpose::Bulk | Purpose::Feed);
    identity.confirm(holder)
}

/// Refuses a peer that has no version in common with this node. Only the first refusal in a row is
/// logged, since a peer dials ten times a second.
fn meet(peer: NodeId, theirs: Versions, shared: &Shared) -> Result<(), Violation> {
    let ours = *shared.own_versions.read();
    // Without certificates anyone can give any id, and so only a known one is noted.
    let is_news = shared.links.load().contains_key(&peer)
        && shared.versions.write().insert(peer, theirs) != Some(theirs);
    if ours.overlap(theirs) {
        return Ok(());
    }
    let violation = Violation::Versions { theirs, ours };
    if is_news {
        tracing::error!(peer, "{violation}");
    }
    Err(violation)
}

pub(crate) async fn say(stream: &mut Stream, hello: Hello, shared: &Shared) -> io::Result<()> {
    let versions = *shared.own_versions.read();
    stream.write_all(&hello.encode(versions)).await?;
    stream.flush().await
}

async fn hear(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(Hello, Versions)> {
    let mut bytes = [0; Hello::SIZE];
    stream.read_exact(&mut bytes).await?;
    Ok(Hello::decode(&bytes)?)
}

/// Reads at least one more byte into `deframer`, and returns how many.
pub(crate) async fn read_more(
    stream: &mut (impl AsyncRead + Unpin),
    deframer: &mut Deframer,
) -> io::Result<usize> {
    match stream.read_buf(deframer.room()).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        count => Ok(count),
    }
}
