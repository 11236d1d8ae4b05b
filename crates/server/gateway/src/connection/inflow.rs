//! The body of an HTTP/2 request.
//!
//! h2 keeps a record of each unread frame, and closes a connection that has too many small ones. So
//! they are taken from it as they come, and joined. The client is given room for more only as they are read.

use bytes::Bytes;
use h2::RecvStream;
use hyper::body::{Body, Frame};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

/// Shorter chunks that have to wait are joined, to about this length.
const JOINED_BYTES: usize = 4 << 10;

/// The reader's end.
pub(super) struct Inflow(Arc<Mutex<Shared>>);

/// The end that the stream's own task holds. The body fails if this is dropped before its end.
pub(super) struct Gatherer(Arc<Mutex<Shared>>);

struct Shared {
    /// `None` once either end has been dropped.
    stream: Option<RecvStream>,
    chunks: VecDeque<Bytes>,
    /// It comes after `chunks`.
    joined: Vec<u8>,
    end: Option<Result<(), h2::Error>>,
    /// h2 wakes only one task, which is always this one, since the reader may stand still.
    gatherer: Waker,
    reader: Option<Waker>,
}

pub(super) fn split(stream: RecvStream) -> (Inflow, Gatherer) {
    let shared = Arc::new(Mutex::new(Shared {
        stream: Some(stream),
        chunks: VecDeque::new(),
        joined: Vec::new(),
        end: None,
        gatherer: Waker::noop().clone(),
        reader: None,
    }));
    (Inflow(shared.clone()), Gatherer(shared))
}

impl Shared {
    fn gather(&mut self) {
        let Some(stream) = &mut self.stream else { return };
        let mut context = Context::from_waker(&self.gatherer);
        while self.end.is_none()
            && let Poll::Ready(next) = stream.poll_data(&mut context)
        {
            match next {
                Some(Ok(chunk)) if chunk.is_empty() => {}
                Some(Ok(chunk)) => join(&mut self.chunks, &mut self.joined, chunk),
                Some(Err(error)) => self.end = Some(Err(error)),
                None => self.end = Some(Ok(())),
            }
        }
    }

    fn next_chunk(&mut self) -> Option<Bytes> {
        let joined = || (!self.joined.is_empty()).then(|| mem::take(&mut self.joined).into());
        let chunk = self.chunks.pop_front().or_else(joined)?;
        if let Some(stream) = &mut self.stream {
            _ = stream.flow_control().release_capacity(chunk.len());
        }
        Some(chunk)
    }

    fn wake_reader(&mut self) {
        let has_news = !self.chunks.is_empty() || !self.joined.is_empty() || self.end.is_some();
        if let Some(reader) = self.reader.take_if(|_| has_news) {
            reader.wake();
        }
    }
}

/// A chunk that nothing waits in front of is not copied.
fn join(chunks: &mut VecDeque<Bytes>, joined: &mut Vec<u8>, chunk: Bytes) {
    let is_kept = chunk.len() >= JOINED_BYTES || (chunks.is_empty() && joined.is_empty());
    if !joined.is_empty() && joined.len() + chunk.len() > JOINED_BYTES {
        chunks.push_back(mem::take(joined).into_boxed_slice().into());
    }
    if is_kept { chunks.push_back(chunk) } else { joined.extend_from_slice(&chunk) }
}

impl Gatherer {
    /// Whether all of the body has come.
    pub(super) fn has_all(&self) -> bool {
        let mut shared = self.0.lock();
        shared.gather();
        shared.end.is_some()
    }

    /// Takes what has come, and has the task woken when there is more.
    pub(super) fn gather(&self, context: &Context<'_>) {
        let mut shared = self.0.lock();
        shared.gatherer.clone_from(context.waker());
        shared.gather();
        shared.wake_reader();
    }
}

impl Drop for Gatherer {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.stream = None;
        shared.end.get_or_insert(Err(h2::Reason::CANCEL.into()));
        shared.wake_reader();
    }
}

impl Body for Inflow {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let mut shared = self.0.lock();
        // Readers take `Pending` to mean that nothing has come.
        if shared.chunks.is_empty() {
            shared.gather();
        }
        if let Some(chunk) = shared.next_chunk() {
            return Poll::Ready(Some(Ok(Frame::data(chunk))));
        }
        match &mut shared.end {
            Some(end) => Poll::Ready(mem::replace(end, Ok(())).err().map(Err)),
            None => {
                shared.reader = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl Drop for Inflow {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        while shared.next_chunk().is_some() {}
        shared.stream = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn joining_keeps_the_bytes_in_order_and_in_few_chunks(
            lengths in prop::collection::vec(prop_oneof![9 => 1..20usize, 1 => 1..9_000usize], 0..300),
        ) {
            let (mut chunks, mut joined) = (VecDeque::new(), Vec::new());
            let sent: Vec<_> = lengths.iter().enumerate().map(|(n, &it)| vec![n as u8; it]).collect();
            sent.iter().for_each(|it| join(&mut chunks, &mut joined, it.clone().into()));
            prop_assert!(chunks.len() <= 1 + 2 * sent.concat().len() / JOINED_BYTES);
            chunks.push_back(joined.into());
            prop_assert_eq!(chunks.make_contiguous().concat(), sent.concat());
        }
    }
}
