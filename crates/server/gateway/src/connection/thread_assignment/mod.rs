//! Which thread serves a connection.
//!
//! Waking a thread costs more than a small request does. So a connection that carries only a light
//! stream of quiet requests is served by one of the node's lanes, beside the groups that it asks for. Any
//! other has its home on one of the gateway's own threads, where it can delay no quiet request but
//! its own. A connection moves between them, with its socket and all its tasks.

mod lanes;
mod socket;

pub use lanes::{Lanes, run_ready_connections};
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
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// How long a connection stays at home after it has shown a sign of heavy use.
pub(crate) const HEAVY_STAY: Duration = Duration::from_secs(1);
/// The same after a call of another kind, which may take long to answer.
pub(crate) const CALL_STAY: Duration = Duration::from_millis(50);

/// The number of the lane that serves a connection, or [`HOME`].
type Thread = u8;
const HOME: Thread = Thread::MAX;

/// Which thread serves one connection.
#[derive(Clone)]
pub(crate) struct ThreadAssignment(Arc<Shared>);

struct Shared {
    home: Handle,
    lanes: Arc<Lanes>,
    place: AtomicU8,
    /// How many lanes were open when it was given one.
    dealt_among: AtomicU8,
    stays_until: Mutex<Instant>,
}

impl ThreadAssignment {
    /// It starts at home, so that handshakes happen there.
    pub(crate) fn new(home: Handle, lanes: Arc<Lanes>) -> ThreadAssignment {
        let (place, stays_until) = (HOME.into(), Mutex::new(Instant::now()));
        ThreadAssignment(Arc::new(Shared {
            home,
            lanes,
            place,
            dealt_among: 0.into(),
            stays_until,
        }))
    }

    /// Notes quiet requests on a stream, and goes to a lane if it may.
    pub(crate) fn note_quiet(&self, work_bytes: usize, now: Instant) {
        let Shared { lanes, place, dealt_among, stays_until, .. } = &*self.0;
        let open = lanes.open();
        if self.place() == HOME || usize::from(dealt_among.load(Relaxed)) != open {
            let stays_until = stays_until.lock();
            if open == 0 || now < *stays_until {
                return;
            }
            dealt_among.store(open as u8, Relaxed);
            place.store(lanes.deal(open) as Thread, Relaxed);
        }
        self.charge(work_bytes);
    }

    /// Goes home, for at least this long.
    pub(crate) fn go_home(&self, stay: Duration) {
        let mut stays_until = self.0.stays_until.lock();
        *stays_until = stays_until.max(Instant::now() + stay);
        self.0.place.store(HOME, Relaxed);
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
        let place = self.place();
        self.runtime(place).clone().spawn(async move {
            let has_moved = poll_fn(|context| match self.place() == place {
                true => {
                    lanes::count_poll();
                    task.poll_unpin(context).map(|()| false)
                }
                false => Poll::Ready(true),
            });
            if has_moved.await {
                self.follow(task);
            }
        });
    }

    /// The busiest connection is the likeliest to find its lane full.
    fn charge(&self, bytes: usize) {
        let place = self.place();
        if place != HOME && !self.0.lanes.take_on(place.into(), bytes, Instant::now()) {
            self.go_home(HEAVY_STAY);
        }
    }

    fn place(&self) -> Thread {
        self.0.place.load(Relaxed)
    }

    fn runtime(&self, place: Thread) -> &Handle {
        if place == HOME { &self.0.home } else { self.0.lanes.runtime(place.into()) }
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
        let (home, runtimes) = (start("home"), [start("first"), start("second")]);
        let lanes = Arc::new(Lanes::new(runtimes.iter().map(|it| it.handle().clone())));
        let assignment = ThreadAssignment::new(home.handle().clone(), lanes.clone());
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = listener.accept().unwrap().0;
        accepted.set_nonblocking(true).unwrap();
        let mut socket = Socket::new(accepted, assignment.clone()).unwrap();
        let (tell, mut heard) = mpsc::unbounded_channel();
        let _reading = assignment.spawn(async move {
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
        assignment.note_quiet(100, much_later);
        assert_served_by("first");
        assignment.note_quiet(1 << 30, much_later);
        assert_served_by("home");
        assignment.note_quiet(100, much_later);
        assert_served_by("first");
        lanes.deal(1);
        for (open, thread) in [(2, "second"), (2, "second"), (1, "first")] {
            lanes.set_open(open);
            assignment.note_quiet(100, much_later);
            assert_served_by(thread);
        }
        assignment.go_home(Duration::from_secs(7200));
        assignment.note_quiet(100, much_later);
        assert_served_by("home");
    }
}
