//! The thread that computes handshakes.
//!
//! Each costs a key exchange and a signature, and anyone who can reach a port can ask for one. So
//! they have one thread, which displaces no other, and can take no more than that from the node. Hosts
//! take turns on it, so that one which floods a port keeps only itself waiting.

use crate::handshake_queue::host_of;
use quillmark_priority::Priority;
use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{Arc, LazyLock, Mutex, mpsc},
    task::{Context, Poll, Wake, Waker},
    thread,
};
use tokio::sync::{Notify, Semaphore, oneshot};

type Job = Box<dyn FnOnce() + Send>;
/// Where the handshakes of one host wait to ask for a turn.
type Line = Arc<Semaphore>;

const STEPS_AT_ONCE: usize = 4;

/// A handshake that waits for its turn stays with its caller, who can drop it and its socket at once.
static TURNS: Semaphore = Semaphore::const_new(STEPS_AT_ONCE);
/// For each host, how many handshakes it has, and its line.
static LINES: Mutex<BTreeMap<Option<IpAddr>, (usize, Line)>> = Mutex::new(BTreeMap::new());
static THREAD: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (sender, jobs) = mpsc::channel::<Job>();
    let work = move || {
        // Every new connection waits for it with a timeout, so a crowded machine must not starve it.
        Priority::Batch.apply();
        jobs.into_iter().for_each(|job| job());
    };
    thread::Builder::new().name("handshake".into()).spawn(work).expect("a thread can be started");
    sender
});

/// A handshake's place in the line of its host.
struct Place {
    host: Option<IpAddr>,
    line: Line,
}

impl Place {
    fn take(host: Option<IpAddr>) -> Place {
        let mut lines = LINES.lock().expect("no panic is survived");
        let empty = || (0, Arc::new(Semaphore::new(STEPS_AT_ONCE)));
        let (count, line) = lines.entry(host).or_insert_with(empty);
        *count += 1;
        Place { host, line: line.clone() }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut lines = LINES.lock().expect("no panic is survived");
        let (count, _) = lines.get_mut(&self.host).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            lines.remove(&self.host);
        }
    }
}

struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Polls `handshake` on that thread. Its socket is still watched by the runtime that opened it.
/// It has no `caller` if this node has dialled.
pub async fn shake_hands<T: Send + 'static>(
    caller: Option<IpAddr>,
    handshake: impl Future<Output = T> + Send + 'static,
) -> T {
    let (mut handshake, bell) = (Box::pin(handshake), Arc::new(Bell(Notify::new())));
    let place = Place::take(caller.map(host_of));
    loop {
        let at_front = place.line.acquire().await.expect("it is never closed");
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
        drop(at_front);
        bell.0.notified().await;
    }
}
