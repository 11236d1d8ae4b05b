//! Carries a call's pieces from the threads that may block to the caller's connection.

use crate::Pieces;
use futures::{FutureExt, StreamExt, stream};
use quillmark_proto::{Piece, piece::Kind};
use std::time::Duration;
use tokio::{runtime::Handle, sync::mpsc, time::timeout};
use tokio_stream::wrappers::ReceiverStream;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A frozen copy holds up cleanup, so a caller that stops reading is dropped.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// So many small pieces may cross together, which spares each of them the waking of two threads.
const PIECES_AT_ONCE: usize = 256;

/// Has `runtime` make the pieces, with heartbeats between slow ones, until what is returned is dropped.
pub(crate) fn carry(runtime: &Handle, pieces: Pieces) -> Pieces {
    let ((sender, receiver), mut pieces) = (mpsc::channel(2), pieces.fuse());
    runtime.spawn(async move {
        let heartbeat = || Some(Ok(Piece::default()));
        while let Some(first) =
            timeout(HEARTBEAT_INTERVAL, pieces.next()).await.unwrap_or_else(|_| heartbeat())
        {
            let mut batch = vec![first];
            while batch.len() < PIECES_AT_ONCE
                && matches!(batch.last(), Some(Ok(it)) if is_small(it))
                && let Some(Some(next)) = pieces.next().now_or_never()
            {
                batch.push(next);
            }
            let is_last = batch.iter().any(Result::is_err);
            if sender.send_timeout(batch, SEND_TIMEOUT).await.is_err() || is_last {
                break;
            }
        }
    });
    ReceiverStream::new(receiver).flat_map(stream::iter).boxed()
}

/// One of no kind stands for as much reading as a block does.
fn is_small(piece: &Piece) -> bool {
    !matches!(piece.kind, None | Some(Kind::Block(_)))
}
