//! Ends a stream whose reservation has been evicted.

use futures::{
    StreamExt,
    stream::{self, BoxStream},
    task::AtomicWaker,
};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::Status;

/// Passes `items` on, and keeps `place` meanwhile. An eviction drops them at once, even if the caller is not
/// reading, and puts `status` in their stead.
pub(crate) fn until_evicted<T: Send + 'static>(
    items: BoxStream<'static, Result<T, Status>>,
    place: impl Send + 'static,
    evicted: CancellationToken,
    status: Status,
) -> BoxStream<'static, Result<T, Status>> {
    let (items, reader) = (Arc::new(Mutex::new(items)), Arc::new(AtomicWaker::new()));
    let (replaced, to_wake) = (items.clone(), reader.clone());
    let watcher = AbortOnDropHandle::new(tokio::spawn(async move {
        evicted.cancelled().await;
        *replaced.lock() = stream::iter([Err(status)]).boxed();
        to_wake.wake();
    }));
    let relayed = stream::poll_fn(move |cx| {
        let _kept_until_the_call_ends = (&place, &watcher);
        reader.register(cx.waker());
        items.lock().poll_next_unpin(cx)
    });
    relayed.boxed()
}
