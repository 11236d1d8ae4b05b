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
///
/// A call may be waiting for another task, or for another call's turn, while that waits for the disk. So no
/// heartbeat is sent until the `reads` that were under way at the last have ended, and a disk that hangs is silent.
pub(crate) fn carry<R: PartialEq + Send>(
    runtime: &Handle,
    pieces: Pieces,
    reads: impl Fn() -> Vec<R> + Send + 'static,
) -> Pieces {
    let ((sender, receiver), mut pieces) = (mpsc::channel(2), pieces.fuse());
    runtime.spawn(async move {
        let mut awaited = Vec::new();
        while !sender.is_closed() {
            let first = match timeout(HEARTBEAT_INTERVAL, pieces.next()).await {
                Ok(Some(piece)) => piece,
                Ok(None) => break,
                Err(_) if reads().iter().any(|it| awaited.contains(it)) => continue,
                Err(_) => {
                    awaited = reads();
                    Ok(Piece::default())
                }
            };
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
    !matches!(piece.kind, None | Some(Kind::Block(_) | Kind::Surveyed(_)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{Instant, sleep};

    /// In a minute in which a call only waits, and each read takes so many seconds.
    async fn heartbeats(seconds: u64) -> usize {
        let began = Instant::now();
        let reads = move || vec![began.elapsed().as_secs() / seconds];
        let pieces = carry(&Handle::current(), stream::pending().boxed(), reads);
        pieces.take_until(sleep(Duration::from_secs(59))).count().await
    }

    #[tokio::test(start_paused = true)]
    async fn heartbeats_go_on_while_reads_are_slow_and_stop_while_one_hangs() {
        assert_eq!([heartbeats(2).await, heartbeats(3_600).await], [30, 1]);
    }
}
