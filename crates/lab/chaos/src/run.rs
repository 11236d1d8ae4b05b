//! What all the tasks of a run share.

use crate::clients::{Names, nodes::Nodes, routing::Routing};
use crate::history::{History, Micros, Record};
use crate::{Findings, Options, Subject, Violation, heat::Heat, removals::Removals};
use anyhow::Result;
use parking_lot::Mutex;
use quillmark_proto::{ClusterMap, MoveRequest};
use quillmark_verifier::books::Teller;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fmt::Display, fs::File, io::Write, path::Path};
use tokio::sync::RwLock;

/// How far other machines' clocks may be from this one's.
const REMOTE_CLOCK_ERROR: Micros = 500_000;

pub(crate) struct Run {
    pub(crate) seed: u64,
    pub(crate) groups: u64,
    /// How far the nodes' clocks may be from the clients'.
    pub(crate) clock_error: Micros,
    pub(crate) heat: Heat,
    pub(crate) names: Names,
    pub(crate) nodes: Nodes,
    pub(crate) routing: Routing,
    pub(crate) history: History,
    pub(crate) teller: Arc<Teller>,
    pub(crate) removals: Mutex<Removals>,
    pub(crate) findings: Mutex<Findings>,
    /// Each move holds this shared, so holding it alone keeps moves from starting.
    pub(crate) moves: RwLock<()>,
    /// The nodes that have lost a disk since the cluster was last whole. That disk cannot give its
    /// word, so their replicas may be voted out and never reported as removed.
    pub(crate) lost_disks: Mutex<BTreeSet<u32>>,
    /// The moves that ended so, each with the time at which it was first asked for.
    pub(crate) unconfirmed: Mutex<Vec<(MoveRequest, Instant)>>,
    timeline: File,
    start: Instant,
    numbers: AtomicU64,
    answered: AtomicU64,
    latest_deadline: AtomicI64,
    stopping: AtomicBool,
}

impl Run {
    pub(crate) fn new(
        options: &Options,
        nodes: Nodes,
        map: ClusterMap,
        directory: &Path,
    ) -> Result<Run> {
        let remote = matches!(options.subject, Subject::Remote { .. });
        let mut removals = Removals::default();
        if remote {
            removals.expect_unasked_moves();
        }
        let (heat, groups) = (Heat::new(map.groups, options.rate), map.groups);
        let teller = Teller::new(
            &nodes.of(&map),
            &heat.for_payments(),
            groups,
            options.seed,
            patience(groups),
        )?;
        Ok(Run {
            teller,
            seed: options.seed,
            groups,
            clock_error: if remote { REMOTE_CLOCK_ERROR } else { 0 },
            heat,
            names: Names::find(map.groups),
            nodes,
            routing: Routing::new(map),
            history: History::create(directory.join("history"))?,
            removals: Mutex::new(removals),
            findings: Mutex::default(),
            moves: RwLock::new(()),
            lost_disks: Mutex::default(),
            unconfirmed: Mutex::default(),
            timeline: File::create(directory.join("timeline.txt"))?,
            start: Instant::now(),
            numbers: AtomicU64::new(1),
            answered: AtomicU64::new(0),
            latest_deadline: AtomicI64::new(0),
            stopping: AtomicBool::new(false),
        })
    }

    pub(crate) fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// How long a cluster that is left in peace may take to recover, rebuild or finish a move.
    pub(crate) fn patience(&self) -> Duration {
        patience(self.groups)
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.numbers.fetch_add(1, Relaxed)
    }

    pub(crate) fn record(&self, record: &Record) {
        self.history.append(record);
        self.latest_deadline.fetch_max(record.deadline, Relaxed);
        if record.attempts.iter().any(|attempt| attempt.answer().is_some()) {
            self.answered.fetch_add(1, Relaxed);
        }
    }

    /// Waits until no recorded request may be proposed any more.
    pub(crate) async fn outlast_deadlines(&self) {
        let left = self.latest_deadline.load(Relaxed) + self.clock_error - self.now();
        tokio::time::sleep(Duration::from_micros(left.max(0) as u64)).await;
    }

    /// Tells the load and the movers to begin nothing more.
    pub(crate) fn stop(&self) {
        self.stopping.store(true, Relaxed);
    }

    pub(crate) fn stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    pub(crate) fn count(&self, name: &'static str, amount: usize) {
        self.findings.lock().count(name, amount);
    }

    /// Adopts the map of node `id`, if it answers with a newer one. Returns whether it answered.
    pub(crate) async fn learn_map(&self, id: u32) -> bool {
        let Some(node) = self.nodes.get(id) else { return false };
        let Ok(map) = node.map().await else { return false };
        self.nodes.learn(&map);
        self.routing.offer(map);
        self.teller.set_nodes(&self.nodes.of(&self.routing.map())).is_ok()
    }

    pub(crate) fn report(&self, kind: Violation, detail: impl Display) {
        self.say(format_args!("VIOLATION: {kind}: {detail}"));
        let detail = format!("at {:.3} s, {detail}", self.start.elapsed().as_secs_f64());
        self.findings.lock().report(kind, None, detail);
    }

    /// Shows progress, with the time that the history uses, and keeps it beside the nodes' logs.
    pub(crate) fn say(&self, what: impl Display) {
        eprint!("{}", self.note(what));
    }

    /// Adds a line to the timeline only, and returns it.
    pub(crate) fn note(&self, what: impl Display) -> String {
        let (seconds, answered) = (self.start.elapsed().as_secs_f64(), self.answered.load(Relaxed));
        let line = format!("{seconds:9.3} s {answered:>9} answered  {what}\n");
        (&self.timeline).write_all(line.as_bytes()).expect("the timeline must be writable");
        line
    }
}

fn patience(groups: u64) -> Duration {
    Duration::from_secs(60 + groups / 500)
}
