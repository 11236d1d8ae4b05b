//! Which thread serves a connection.
//!
//! Waking a thread costs more than a small request does. So a connection that carries only a light
//! stream of quiet requests is served by the node's poller, beside the groups that it asks for. Any
//! other has its home on one of the gateway's own threads, where it can delay no quiet request but
//! its own. A connection moves between the two, with its socket and all its tasks.

mod socket;

pub(crate) use socket::Socket;

use futures::{
    FutureExt,
    future::{BoxFuture, RemoteHandle},
};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// The poller takes on about 16 MB/s of work in all, which is some 12,000 small requests a second.
const TIME_PER_BYTE: Duration = Duration::from_nanos(60);
/// How far ahead of that rate its connections may get.
const BURST: Duration = Duration::from_millis(40);
/// How long a connection stays at home after it has shown a sign of heavy use.
pub(crate) const HEAVY_STAY: Duration = Duration::from_secs(1);
/// The same after a call of another kind, which may take long to answer.
pub(crate) const CALL_STAY: Duration = Duration::from_millis(50);

/// The poller's runtime, and the work that connections have given it lately.
pub(crate) struct Poller {
    runtime: Handle,
    /// When that work would have been done, at the rate allowed.
    paid_until: Mutex<Instant>,
}

impl Poller {
    pub(crate) fn new(runtime: Handle) -> Poller {
        Poller { runtime, paid_until: Mutex::new(Instant::now()) }
    }

    /// Counts work, unless there is no room for it.
    fn take_on(&self, bytes: usize, now: Instant) -> bool {
        let mut paid_until = self.paid_until.lock();
        let then = now.max(*paid_until) + TIME_PER_BYTE * bytes.try_into().unwrap_or(u32::MAX);
        let has_room = then <= now + BURST;
        if has_room {
            *paid_until = then;
        }
        has_room
    }
}

/// One connection's place.
#[derive(Clone)]
pub(crate) struct Seat(Arc<Shared>);

struct Shared {
    home: Handle,
    poller: Option<Arc<Poller>>,
    is_with_poller: AtomicBool,
    stays_until: Mutex<Instant>,
}

impl Seat {
    /// It starts at home, so that handshakes happen there.
    pub(crate) fn new(home: Handle, poller: Option<Arc<Poller>>) -> Seat {
        let stays_until = Mutex::new(Instant::now());
        Seat(Arc::new(Shared { home, poller, is_with_poller: false.into(), stays_until }))
    }

    /// Notes quiet requests on a stream, and goes to the poller if it may.
    pub(crate) fn note_quiet(&self, work_bytes: usize, now: Instant) {
        if self.0.poller.is_some() && now >= *self.0.stays_until.lock() {
            self.0.is_with_poller.store(true, Relaxed);
            self.charge(work_bytes);
        }
    }

    /// Goes home, for at least this long.
    pub(crate) fn go_home(&self, stay: Duration) {
        let mut stays_until = self.0.stays_until.lock();
        *stays_until = stays_until.max(Instant::now() + stay);
        self.0.is_with_poller.store(false, Relaxed);
    }

    /// Runs one of the connection's tasks, until it ends or its handle is dropped.
    pub(crate) fn spawn(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> RemoteHandle<()> {
        let (task, handle) = task.remote_handle();
        self.detach(task);
        handle
    }

    /// Runs one of the connection's tasks to its end.
    pub(crate) fn detach(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.clone().follow(task.boxed());
    }

    /// A task moves when it is next woken.
    fn follow(self, mut task: BoxFuture<'static, ()>) {
        let place = self.is_with_poller();
        self.runtime(place).clone().spawn(async move {
            let has_moved = poll_fn(|context| match self.is_with_poller() == place {
                true => task.poll_unpin(context).map(|()| false),
                false => Poll::Ready(true),
            });
            if has_moved.await {
                self.follow(task);
            }
        });
    }

    /// The busiest connection is the likeliest to find the poller full.
    fn charge(&self, bytes: usize) {
        let poller = self.0.poller.as_ref().filter(|_| self.is_with_poller());
        if poller.is_some_and(|poller| !poller.take_on(bytes, Instant::now())) {
            self.go_home(HEAVY_STAY);
        }
    }

    fn is_with_poller(&self) -> bool {
        self.0.is_with_poller.load(Relaxed)
    }

    fn runtime(&self, is_with_poller: bool) -> &Handle {
        let poller = self.0.poller.as_ref().filter(|_| is_with_poller);
        poller.map_or(&self.0.home, |poller| &poller.runtime)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{io::Write, net, thread};
    use tokio::{io::AsyncReadExt, runtime::Builder, sync::mpsc};

    #[test]
    fn a_connection_moves_with_its_socket_and_loses_nothing() {
        let start = |name| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name(name).enable_all().build().unwrap()
        };
        let (home, poller) = (start("home"), start("poller"));
        let shared = Arc::new(Poller::new(poller.handle().clone()));
        let seat = Seat::new(home.handle().clone(), Some(shared));
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = listener.accept().unwrap().0;
        accepted.set_nonblocking(true).unwrap();
        let mut socket = Socket::new(accepted, seat.clone()).unwrap();
        let (tell, mut heard) = mpsc::unbounded_channel();
        let _reading = seat.spawn(async move {
            while let Ok(byte) = socket.read_u8().await {
                _ = tell.send((byte, thread::current().name().unwrap().to_owned()));
                // A task moves between polls, and one poll would read on for as long as bytes are there.
                tokio::task::yield_now().await;
            }
        });
        // The first byte may be read by a poll that began before the move.
        let mut assert_served_by = |thread: &str| {
            let served = [1, 2, 3].map(|byte| {
                client.write_all(&[byte]).unwrap();
                let (heard, thread) = heard.blocking_recv().unwrap();
                assert_eq!(heard, byte);
                thread
            });
            assert_eq!(served[1..], [thread; 2]);
        };
        let much_later = Instant::now() + Duration::from_secs(3600);

        assert_served_by("home");
        seat.note_quiet(100, much_later);
        assert_served_by("poller");
        seat.note_quiet(1 << 30, much_later);
        assert_served_by("home");
        seat.note_quiet(100, much_later);
        assert_served_by("poller");
        seat.go_home(Duration::from_secs(7200));
        seat.note_quiet(100, much_later);
        assert_served_by("home");
    }
}
