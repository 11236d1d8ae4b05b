//! The thread that computes handshakes.
//!
//! Each costs a key exchange and a signature, and anyone who can reach a port can ask for one. So
//! they have one thread of low priority, and can take no more than that from the node.

use quillmark_priority::Priority;
use std::{
    sync::{Arc, LazyLock, mpsc},
    task::{Context, Poll, Wake, Waker},
    thread,
};
use tokio::sync::{Notify, Semaphore, oneshot};

type Job = Box<dyn FnOnce() + Send>;

/// A handshake that waits for its turn stays with its caller, who can drop it and its socket at once.
static TURNS: Semaphore = Semaphore::const_new(4);
static THREAD: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (sender, jobs) = mpsc::channel::<Job>();
    let work = move || {
        Priority::Bulk.adopt();
        jobs.into_iter().for_each(|job| job());
    };
    thread::Builder::new().name("handshake".into()).spawn(work).expect("a thread can be started");
    sender
});

struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Polls `handshake` on that thread. Its socket is still watched by the runtime that opened it.
pub async fn shake_hands<T: Send + 'static>(
    handshake: impl Future<Output = T> + Send + 'static,
) -> T {
    let (mut handshake, bell) = (Box::pin(handshake), Arc::new(Bell(Notify::new())));
    loop {
        let turn = TURNS.acquire().await.expect("it is never closed");
        let ((give_back, returned), waker) = (oneshot::channel(), Waker::from(bell.clone()));
        let step = move || {
            let progress = handshake.as_mut().poll(&mut Context::from_waker(&waker));
            drop((give_back.send((handshake, progress)), turn));
        };
        THREAD.send(Box::new(step)).expect("the thread never ends");
        match returned.await.expect("every step is run") {
            (_, Poll::Ready(outcome)) => return outcome,
            (unfinished, Poll::Pending) => handshake = unfinished,
        }
        bell.0.notified().await;
    }
}
