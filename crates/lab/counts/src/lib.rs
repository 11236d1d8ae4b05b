//! Counts the steps that a calm posting takes through the core, the same on any machine.
//!
//! Three nodes run the wiring that ships, on one thread and in virtual time, one posting at a time.
//! What stands in for the scheduler, the log, the links and the store is left out of the counts of
//! allocations and instructions. So are the gateway and the coordinator.

mod agenda;
mod io;
mod node;
mod store;

use agenda::{Agenda, Micros};
use bytes::Bytes;
use node::Node;
use quillmark_model::{GroupId, World};
use quillmark_proto::{Op, Request};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{cell::Cell, rc::Rc};

/// Each posting goes to the next, so each is written every 12 s, as a full node's groups are.
pub const GROUPS: u64 = 120;
const POSTING_INTERVAL: Micros = 100_000;
const DEADLINE: Micros = 1_000_000;
const ACCOUNTS: u64 = 4;
/// Enough to write to every account, and to fill whatever is reused.
const WARM_UP_POSTINGS: u64 = 2 * ACCOUNTS * GROUPS;

/// Calls its argument once, with the caller's counting of allocations or instructions switched off.
pub type Uncounted = fn(&mut dyn FnMut());

/// Totals over the three nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// Postings that were answered as done.
    pub postings: u64,
    /// Replicas' turns.
    pub turns: u64,
    /// The inputs that those read.
    pub mail: u64,
    /// Turns in the apply pool.
    pub applier_turns: u64,
    /// Parked replicas whose Raft state was rebuilt.
    pub rebuilds: u64,
    /// Messages between nodes.
    pub messages: u64,
    /// Records for the logs.
    pub log_writes: u64,
    /// Gets and scans of the store, whether or not a real one would have them in memory.
    pub store_reads: u64,
}

/// What the nodes and their stores share.
struct Shared {
    agenda: Agenda,
    counts: Cell<Counts>,
    uncounted: Uncounted,
}

/// Three nodes, all of whose groups are parked between postings.
pub struct Cluster {
    nodes: Vec<Node>,
    shared: Rc<Shared>,
    random: SmallRng,
    sent: u64,
}

impl Counts {
    /// Each total's name, and its share for one posting.
    pub fn for_each_posting(&self) -> [(&'static str, f64); 7] {
        let totals = [
            ("turns", self.turns),
            ("pieces of mail", self.mail),
            ("turns in the apply pool", self.applier_turns),
            ("rebuilds", self.rebuilds),
            ("messages", self.messages),
            ("log writes", self.log_writes),
            ("store reads", self.store_reads),
        ];
        totals.map(|(name, total)| (name, total as f64 / self.postings as f64))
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
    pub fn new(uncounted: Uncounted) -> Cluster {
        let shared =
            Rc::new(Shared { agenda: Agenda::default(), counts: Cell::default(), uncounted });
        let founders = quillmark_sim::found(3, GROUPS).into_iter();
        let nodes = founders.map(|founder| Node::new(founder, shared.clone())).collect();
        let mut cluster = Cluster { nodes, shared, random: SmallRng::seed_from_u64(0), sent: 0 };
        cluster.rest();
        cluster.post(WARM_UP_POSTINGS);
        cluster
    }

    /// Sends that many postings. All that follows from one is counted, sweeps of outcomes too.
    pub fn post(&mut self, postings: u64) -> Counts {
        let shared = self.shared.clone();
        for _ in 0..postings {
            let (group, leader, request) = shared.uncounted(|| self.next_posting());
            self.nodes[leader].submit(group, request);
            self.rest();
        }
        let counts = shared.counts.take();
        assert_eq!(counts.postings, postings, "some postings were not answered");
        counts
    }

    /// Like the benchmark's. It goes to the node at that position.
    fn next_posting(&mut self) -> (GroupId, usize, Request) {
        let (group, account) = (self.sent % GROUPS, self.sent / GROUPS % ACCOUNTS);
        self.sent += 1;
        let assignment = self.nodes[0].founder.view.assignment(group).expect("it was founded");
        let leader = assignment.wanted[0].node() as usize - 1;
        let key = Bytes::from(format!("entry/{:024x}", self.random.random::<u128>() >> 32));
        let value = self.random.random::<[u8; 200]>().to_vec();
        let request = Request {
            account: format!("{group:08x}{account:08x}").into(),
            ops: vec![
                Op::expect_missing(key.clone()),
                Op::put(key, value),
                Op::add("balance", 1, None),
            ],
            request_id: self.random.random::<[u8; 16]>().to_vec().into(),
            deadline_unix_micros: quillmark_runtime::Io::unix_micros(&self.nodes[leader])
                + DEADLINE,
            ..Request::default()
        };
        (group, leader, request)
    }

    /// Does all that is due before the next posting.
    fn rest(&self) {
        let (shared, agenda) = (&self.shared, &self.shared.agenda);
        let end = agenda.now() + POSTING_INTERVAL;
        while let Some((node, step)) = shared.uncounted(|| agenda.next_before(end)) {
            self.nodes[node as usize - 1].take(step);
        }
    }
}
