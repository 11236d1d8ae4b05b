//! Starts and stops a scenario's loads.

mod consumer;
mod recorder;
mod sender;

pub(crate) use recorder::{FOLLOWED, Recorder, STAYING, STRANGE, STRESSED};

use crate::{
    ledger::Books,
    plan::Plan,
    scenario::{Load, Pace, QUIET, Scenario, Sends},
    target::{Address, Target},
};
use anyhow::{Context, Result, ensure};
use futures::future::{RemoteHandle, try_join_all};
use sender::{Sender, Shared};
use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Far longer than any request's deadline.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Loads {
    streams: BTreeMap<String, Stream>,
    /// A feed begins here, however late it is started.
    connected: Instant,
    books: Arc<Books>,
    recorder: Arc<Recorder>,
    /// Every sender and every open request holds one of these.
    started: Vec<Arc<Shared>>,
    senders: Vec<RemoteHandle<io::Result<()>>>,
}

struct Stream {
    load: Load,
    groups: Range<usize>,
    /// One for each sender.
    targets: Vec<Target>,
    running: Option<Arc<AtomicBool>>,
}

impl Loads {
    /// Prepares the loads that this share of the plan has groups for.
    pub(crate) async fn connect(
        scenario: &Scenario,
        plan: &Plan,
        address: &Address,
        books: Arc<Books>,
        recorder: Arc<Recorder>,
    ) -> Result<Loads> {
        let mut loads: Vec<_> = scenario.loads.clone().into_iter().collect();
        loads.sort_by_key(|(_, load)| load.connections_of.is_some());
        let mut streams = BTreeMap::<String, Stream>::new();
        for (name, mut load) in loads {
            let groups = match &load.set {
                None => 0..plan.quiet,
                Some(set) => plan.sets.get(set).cloned().unwrap_or_default(),
            };
            if groups.is_empty() {
                continue;
            }
            if let (QUIET, Pace::PerSecond(rate)) = (name.as_str(), &mut load.pace) {
                *rate *= plan.quiet_share;
                load.senders = (load.senders as f64 * plan.quiet_share).ceil() as usize;
            }
            let mut targets = Vec::new();
            if let Some(owner) = &load.connections_of {
                let owner = streams.get(owner).context("`connections_of` must name a load")?;
                targets.extend(owner.targets.iter().cycle().take(load.senders).cloned());
            }
            let address = address.for_load(&load);
            while targets.len() < load.senders {
                targets.push(Target::connect(&address).await?);
            }
            streams.insert(name, Stream { load, groups, targets, running: None });
        }
        Ok(Loads {
            streams,
            connected: Instant::now(),
            books,
            recorder,
            started: Vec::new(),
            senders: Vec::new(),
        })
    }

    /// Runs exactly the loads named. Those already running are not disturbed.
    pub(crate) fn run_only(&mut self, names: &[String], first_window_rate: f64) {
        for (name, stream) in &mut self.streams {
            if !names.contains(name) {
                stream.stop();
            } else if stream.running.is_none() {
                let running = stream.running.insert(Arc::new(AtomicBool::new(true)));
                for (index, target) in stream.targets.iter().enumerate() {
                    let series = self.recorder.series_for(name, index, stream.groups.len());
                    let shared = Arc::new(Shared::new(&self.books, &self.recorder, series));
                    self.started.push(shared.clone());
                    let sender = Sender {
                        load: stream.load.clone(),
                        groups: stream.groups.clone(),
                        target: target.clone(),
                        running: running.clone(),
                        shared,
                    };
                    self.senders.push(match stream.load.sends {
                        Sends::Feed => target.run(sender.follow(index, self.connected)),
                        _ => target.run(sender.run(first_window_rate)),
                    });
                }
            }
        }
    }

    /// Stops every load, and waits for the answers still to come.
    pub(crate) async fn drain(&mut self) -> Result<()> {
        if self.streams[QUIET].running.is_some() {
            self.recorder.close_gaps();
        }
        self.streams.values_mut().for_each(Stream::stop);
        let began = Instant::now();
        while self.started.iter().any(|shared| Arc::strong_count(shared) > 1) {
            ensure!(began.elapsed() < DRAIN_LIMIT, "some requests were never answered");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        try_join_all(self.senders.drain(..)).await.context("a sender failed")?;
        Ok(())
    }
}

impl Stream {
    fn stop(&mut self) {
        if let Some(running) = self.running.take() {
            running.store(false, Relaxed);
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.stop();
    }
}
