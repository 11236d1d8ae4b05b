//! The way to standard error.
//!
//! Whatever reads it may stall, and a write then waits for as long. So only one thread writes there,
//! which has nothing else to do, and lines that find no room in its queue are dropped and counted.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::{
    collections::VecDeque,
    io::{self, Write},
    mem, thread,
    time::Duration,
};

/// About 5,000 lines.
const QUEUE_BYTES: usize = 1 << 20;
/// How long the end of the process may be put off, for lines that are not being read.
const PATIENCE: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { is_started: false, lines: VecDeque::new(), bytes: 0, dropped: 0, done: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    is_started: bool,
    /// The first stays here while it is being written, though empty.
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    dropped: u64,
    /// How many lines have left.
    done: usize,
}

impl Queue {
    fn push(&mut self, line: Vec<u8>) {
        self.bytes += line.len();
        self.lines.push_back(line);
        CHANGED.notify_all();
    }
}

/// Takes a whole line in each write, and never waits.
pub struct Console(());

impl Console {
    /// Starts the thread, and returns what makes writers. It tells `on_drop` how many lines were
    /// dropped, once there is room to say so. Call it only once.
    pub fn start(on_drop: fn(u64)) -> io::Result<fn() -> Console> {
        thread::Builder::new().name("console".into()).spawn(move || write_lines(on_drop))?;
        QUEUE.lock().is_started = true;
        Ok(|| Console(()))
    }
}

impl Write for Console {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (copy, mut queue) = (line.to_vec(), QUEUE.lock());
        if queue.bytes < QUEUE_BYTES {
            queue.push(copy);
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// For a process that is about to end. Returns once `text` and all lines before it are written, or
/// after two seconds.
pub fn last_words(text: &str) {
    let mut queue = QUEUE.lock();
    if !queue.is_started {
        let _ = io::stderr().write_all(text.as_bytes());
        return;
    }
    queue.push(text.into());
    let end = queue.done + queue.lines.len();
    CHANGED.wait_while_for(&mut queue, |queue| queue.done < end, PATIENCE);
}

fn write_lines(on_drop: fn(u64)) -> ! {
    let mut queue = QUEUE.lock();
    loop {
        CHANGED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        // One at a time, so that lines of processes which share a pipe are not mixed.
        let line = mem::take(&mut queue.lines[0]);
        MutexGuard::unlocked(&mut queue, || _ = io::stderr().write_all(&line));
        queue.lines.pop_front();
        queue.bytes -= line.len();
        queue.done += 1;
        CHANGED.notify_all();
        if queue.dropped > 0 && queue.bytes < QUEUE_BYTES / 2 {
            let dropped = mem::take(&mut queue.dropped);
            MutexGuard::unlocked(&mut queue, || on_drop(dropped));
        }
    }
}
