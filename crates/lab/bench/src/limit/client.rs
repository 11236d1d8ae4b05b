//! The probe's load, paced and timed as the benchmark's own is.

use super::{
    latencies::{Latencies, WARM_UP},
    link::{Kind, Link},
};
use crate::pacing::{self, COARSE_INTERVAL, QUIET_INTERVAL, Timer};
use anyhow::{Context, Result};
use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use std::{
    collections::HashMap,
    io::ErrorKind,
    net::SocketAddr,
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

const LEADER: Token = Token(0);
const TIMER: Token = Token(1);
/// How long the last answers are awaited.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// An open-loop stream of writes to one [`Server`](super::Server).
#[derive(Debug, Clone, Copy)]
pub struct Client {
    /// Where that server listens.
    pub leader: SocketAddr,
    /// The mean rate of the Poisson arrivals.
    pub per_second: f64,
    /// Otherwise it stands for a hot spot, and sends in larger batches.
    pub is_quiet: bool,
    /// How long it measures for, after a second's warm-up.
    pub duration: Duration,
}

impl Client {
    /// Sends the load from this thread, and times each write from its intended send.
    pub fn run(self) -> Result<Latencies> {
        if self.is_quiet {
            quillmark_priority::Priority::Prompt.apply();
        }
        let interval = if self.is_quiet { QUIET_INTERVAL } else { COARSE_INTERVAL };
        let (mut poll, timer) = (Poll::new()?, Timer::new()?);
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let socket =
            Link::dial(self.leader).with_context(|| format!("cannot reach {}", self.leader))?;
        let mut link = Link::new(socket, poll.registry(), LEADER)?;

        let (mut events, mut answers) = (Events::with_capacity(2), Vec::new());
        let (mut open, mut sent, mut latencies) = (HashMap::new(), 0, Latencies::default());
        let began = Instant::now();
        let (mut due, end) = (began, began + WARM_UP + self.duration);
        timer.set(due)?;
        while due < end || (!open.is_empty() && Instant::now() < end + DRAIN_TIMEOUT) {
            match poll.poll(&mut events, Some(DRAIN_TIMEOUT)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            for event in &events {
                let now = Instant::now();
                if event.token() == LEADER {
                    link.receive(&mut answers).context("the leader went away")?;
                    continue;
                }
                while due <= now && due < end {
                    sent += 1;
                    open.insert(sent, due);
                    link.send(Kind::Write, sent);
                    due += pacing::next_arrival(self.per_second);
                }
                if due < end {
                    timer.set(due.max(now + interval))?;
                }
            }
            for due in answers.drain(..).filter_map(|(_, number)| open.remove(&number)) {
                if let Some(second) = latencies.second(due - began) {
                    second.served.record(due.elapsed().as_micros() as u64);
                }
            }
            link.flush()?;
        }
        for due in open.into_values() {
            latencies.second(due - began).into_iter().for_each(|second| second.failed += 1);
        }
        Ok(latencies)
    }
}
