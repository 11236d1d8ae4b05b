//! A link's task: it dials, writes, and redials.

use crate::{
    connection::{Stream, greet, reach},
    outgoing::{Link, ReturnPath, Writer},
    reader::read_frames,
    shared::Shared,
    turn::Turn,
    wire::hello::{Hello, Purpose},
};
use quillmark_model::DialFailure;
use std::{
    io::{self, ErrorKind},
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// The pause before a redial grows by this much with each failure in a row.
const BACKOFF_STEP: Duration = Duration::from_millis(10);
const BACKOFF_LIMIT: Duration = Duration::from_millis(100);

/// Has the link's task write what is due, and starts one if it has none.
pub(crate) fn flush(link: &Arc<Link>, shared: &Arc<Shared>) {
    if link.flush() {
        start(link, shared);
    }
}

/// Whether a side link is connected. Asking often has it dialed.
pub(crate) fn is_usable(side: &Arc<Link>, shared: &Arc<Shared>) -> bool {
    let is_connected = side.is_connected();
    if !is_connected && side.note_miss() {
        start(side, shared);
    }
    is_connected
}

fn start(link: &Arc<Link>, shared: &Arc<Shared>) {
    shared.runtime_for(link.purpose).spawn(run(link.clone(), shared.clone()));
}

/// Runs for as long as the link has traffic.
async fn run(link: Arc<Link>, shared: Arc<Shared>) {
    loop {
        shared.metrics.dials.add(1);
        match dial(&link, &shared).await {
            Ok(stream) => {
                let hung_up = link.hang_up.notified();
                link.note_connected();
                let outcome = tokio::select! {
                    biased;
                    outcome = carry(&link, stream, &shared) => outcome,
                    () = hung_up => Err(io::Error::other("its messages got no answer")),
                };
                link.note_disconnected();
                if let Err(error) = outcome {
                    recover(&link, &error, true, &shared).await;
                }
            }
            Err(error) => recover(&link, &error, is_refusal(&error), &shared).await,
        }
        if link.try_close() {
            return;
        }
    }
}

/// Connects, and tells the node if a failure casts doubt on the address.
async fn dial(link: &Link, shared: &Shared) -> io::Result<Stream> {
    let report = |failure| {
        if link.purpose == Purpose::Link {
            shared.inbound().dial_failed(link.peer, &link.address, failure);
        }
    };
    let socket = reach(&link.address, &shared.options).await;
    let socket = socket.inspect_err(|_| report(DialFailure::Vacant))?;
    let hello = Hello { purpose: link.purpose, from: shared.node, to: link.peer };
    let stream = greet(socket, hello, shared).await;
    stream.inspect_err(|it| _ = is_refusal(it).then(|| report(DialFailure::HungUp)))
}

/// Whether the other end answered a dial, as opposed to silence or trouble on this machine.
fn is_refusal(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, InvalidData, UnexpectedEof};
    matches!(
        error.kind(),
        ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof | InvalidData
    )
}

async fn recover(link: &Arc<Link>, error: &io::Error, is_reset: bool, shared: &Shared) {
    let in_a_row = link.abandon(&shared.metrics);
    shared.metrics.failures.add(1);
    if in_a_row == 1 {
        let Link { peer, address, purpose, .. } = &**link;
        tracing::info!(peer, address, ?purpose, %error, "a link failed");
    }
    // The fate of a side link, or of an address that the peer has left, says nothing about the peer.
    let is_current = shared.links.load().get(&link.peer).is_some_and(|now| Arc::ptr_eq(now, link));
    if is_reset && is_current {
        shared.inbound().reset(link.peer);
    }
    sleep((BACKOFF_STEP * in_a_row).min(BACKOFF_LIMIT)).await;
}

/// Uses a connection that this node dialed, and perhaps then the peer's, until it fails or falls idle.
async fn carry(link: &Link, stream: Stream, shared: &Shared) -> io::Result<()> {
    let (incoming, outgoing) = tokio::io::split(stream);
    let (writer, incarnation) = (Writer::new(outgoing), OnceLock::new());
    let return_path = || {
        let path = shared.return_paths.get((link.peer, *incarnation.get()?, link.purpose));
        path.filter(|path| path.is_in_use(shared.options.idle_timeout))
    };
    let heard = |heard| _ = incarnation.set(heard);
    let found = tokio::select! {
        biased;
        found = write_frames(link, &writer, shared, return_path) => found?,
        Err(error) = read_frames(incoming, link.peer, Duration::MAX, shared, heard) => {
            return Err(error);
        }
    };
    drop(writer);
    match found {
        Some(path) => carry_back(link, &path, shared).await,
        None => Ok(()),
    }
}

/// Uses the peer's connection until it fails, or either way falls idle.
async fn carry_back(link: &Link, path: &ReturnPath, shared: &Shared) -> io::Result<()> {
    let has_lapsed = || (!path.is_in_use(shared.options.idle_timeout)).then_some(());
    // A link to the peer's former address may still be using it.
    let Ok(writer) = path.writer.try_lock() else { return Ok(()) };
    shared.metrics.shared.add(1);
    let writing = write_frames(link, &writer, shared, has_lapsed);
    // A link that is hung up must not come back to the same connection.
    let if_hung_up = path.ended.drop_guard_ref();
    let outcome = path.ended.run_until_cancelled(writing).await;
    if_hung_up.disarm();
    match outcome {
        Some(outcome) => outcome.map(drop).inspect_err(|_| path.ended.cancel()),
        None if has_lapsed().is_some() && link.is_drained() => Ok(()),
        None => Err(ErrorKind::ConnectionReset.into()),
    }
}

/// Writes until the link falls idle, or `reason_to_leave` gives one. That is asked only between
/// whole messages, so that the next connection can start afresh.
async fn write_frames<R>(
    link: &Link,
    writer: &Writer,
    shared: &Shared,
    reason_to_leave: impl Fn() -> Option<R>,
) -> io::Result<Option<R>> {
    let write = || timeout(shared.options.stall_timeout, writer.write(&shared.metrics));
    let mut is_idle = false;
    loop {
        // A flush may have left a frame unfinished.
        write().await??;
        let mut turn = Turn::after(Duration::ZERO);
        if link.is_between_items() {
            let reason = reason_to_leave();
            if is_idle || reason.is_some() {
                return Ok(reason.filter(|_| !is_idle));
            }
        }
        while link.fill(writer, shared) {
            turn.spend(write().await??).await;
        }
        let _lent = link.direct_writer.offer(writer);
        is_idle = timeout(shared.options.idle_timeout, link.flushed()).await.is_err();
    }
}
