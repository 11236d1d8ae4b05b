//! Counts the steps that a calm posting or payment takes through the core, the same on any machine.
//!
//! Three nodes run the code that ships, on one thread and in virtual time, one write at a time.
//! What stands in for the scheduler, the log, the links and the store is left out of the counts of
//! allocations and instructions. So are the gateway and the control plane.

mod agenda;
mod coordinator;
mod io;
mod load;
mod node;
mod store;

pub use load::Kind;

use agenda::{Agenda, Micros};
use load::{ACCOUNTS, Load};
use node::Node;
use quillmark_model::GroupId;
use quillmark_proto::Request;
use std::{cell::Cell, rc::Rc};

/// Each write goes to the next, so each is written every 12 s, as a full node's groups are.
pub const GROUPS: u64 = 120;
const WRITE_INTERVAL: Micros = 100_000;
const SALE_INTERVAL: Micros = 500;
const DEADLINE: Micros = 1_000_000;
/// Enough to write to every account, and to fill whatever is reused.
const WARM_UP_WRITES: u64 = 2 * ACCOUNTS * GROUPS;

/// Calls its argument once, with the caller's counting of allocations or instructions switched off.
pub type Uncounted = fn(&mut dyn FnMut());

/// Totals over all the nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// Writes that were answered as done.
    pub writes: u64,
    /// Replicas' turns.
    pub turns: u64,
    /// The inputs that those read.
    pub mail: u64,
    /// Turns in the apply pool.
    pub applier_turns: u64,
    /// Quiesced replicas whose Raft state was rebuilt.
    pub rebuilds: u64,
    /// Messages between nodes.
    pub messages: u64,
    /// Records for the logs.
    pub log_writes: u64,
    /// Gets and scans of the store, whether or not a real one would have them in memory.
    pub store_reads: u64,
    /// Turns of the transaction coordinators.
    pub coordinator_turns: u64,
    /// Steps that those sent to leaders. Each has an answer too.
    pub calls: u64,
}

/// What the nodes and their stores share.
struct Shared {
    agenda: Agenda,
    counts: Cell<Counts>,
    uncounted: Uncounted,
}

/// Three nodes, all of whose groups are quiesced between writes.
pub struct Cluster {
    nodes: Vec<Node>,
    shared: Rc<Shared>,
    load: Load,
}

impl Counts {
    /// Each total's name, and its share for one write.
    pub fn for_each_write(&self) -> [(&'static str, f64); 9] {
        let totals = [
            ("turns", self.turns),
            ("pieces of mail", self.mail),
            ("turns in the apply pool", self.applier_turns),
            ("rebuilds", self.rebuilds),
            ("messages", self.messages),
            ("log writes", self.log_writes),
            ("store reads", self.store_reads),
            ("turns of managers", self.coordinator_turns),
            ("calls", self.calls),
        ];
        totals.map(|(name, total)| (name, total as f64 / self.writes as f64))
    }
}

impl Shared {
    fn count(&self, add: impl FnOnce(&mut Counts)) {
        let mut counts = self.counts.get();
        add(&mut counts);
        self.counts.set(counts);
    }

    /// `work` must not do this again.
    fn uncounted<T>(&self, work: impl FnOnce() -> T) -> T {
        let (mut work, mut outcome) = (Some(work), None);
        (self.uncounted)(&mut || outcome = work.take().map(|work| work()));
        outcome.expect("it is called once")
    }
}

impl Cluster {
    /// Founds the cluster, and warms it up.
    pub fn new(kind: Kind, uncounted: Uncounted) -> Cluster {
        Cluster::with_replicas(3, kind, uncounted)
    }

    /// The same with three nodes or five, each of which holds every group.
    pub fn with_replicas(replicas: u32, kind: Kind, uncounted: Uncounted) -> Cluster {
        let shared =
            Rc::new(Shared { agenda: Agenda::default(), counts: Cell::default(), uncounted });
        let founders = quillmark_sim::found(replicas, GROUPS).into_iter();
        let nodes = founders.map(|founder| Node::new(founder, shared.clone())).collect();
        let mut cluster = Cluster { nodes, shared, load: Load::new(kind) };
        cluster.rest(WRITE_INTERVAL);
        cluster.post(WARM_UP_WRITES);
        cluster
    }

    /// Sends that many writes. All that follows from one is counted, prunes of outcomes too.
    pub fn post(&mut self, writes: u64) -> Counts {
        let shared = self.shared.clone();
        let interval = if self.load.kind.is_sale() { SALE_INTERVAL } else { WRITE_INTERVAL };
        for _ in 0..writes {
            let (group, leader, request) = shared.uncounted(|| self.next_write());
            self.nodes[leader].submit(group, request, None);
            self.rest(interval);
        }
        // The last sales are still under way.
        self.rest(if interval == SALE_INTERVAL { 20 * interval } else { 0 });
        let counts = shared.counts.take();
        assert_eq!(counts.writes, writes, "some writes were not answered");
        counts
    }

    /// It goes to the node at that position.
    fn next_write(&mut self) -> (GroupId, usize, Request) {
        let (group, request) = self.load.next();
        let leader = self.nodes[0].leader_of(group) as usize - 1;
        let deadline = quillmark_runtime::Io::unix_micros(&self.nodes[leader]) + DEADLINE;
        (group, leader, Request { deadline_unix_micros: deadline, ..request })
    }

    /// Does all that is due before the next write.
    fn rest(&self, interval: Micros) {
        let (shared, agenda) = (&self.shared, &self.shared.agenda);
        let end = agenda.now() + interval;
        while let Some((node, step)) = shared.uncounted(|| agenda.next_before(end)) {
            self.nodes[node as usize - 1].take(step);
        }
    }
}
