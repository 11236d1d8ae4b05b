//! Four nodes, of which the first three are its initial members and the first leads it.

use quillmark_ledger::MemoryData;
use quillmark_model::{
    Applied, Assignment, Body, Bootstrap, Condition, CopyId, Data, Envelope, GroupId,
    IncarnationId, LeaderEligibility, LogRecord, MapVersion, Moment, NodeId, PeerLogPosition,
    Presence, ReplicaId, Replicas, Stored, World,
};
use quillmark_proto::{Op, Reply, Request};
use quillmark_replica::{
    Applier, Budget, Context, Delivery, Effects, Input, Limits, LogWrite, Outcome, Replica, Role,
    Snapshot, SnapshotOrder, SpoolTask, Status, Turn,
};
use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    mem,
    time::Duration,
};

pub(crate) const A_WHILE: Duration = Duration::from_secs(5);
const GROUP: GroupId = 0;
const NODES: NodeId = 4;

/// The replica on `node`. Node 4 gets its own with the first move.
pub(crate) fn id(node: NodeId) -> ReplicaId {
    ReplicaId::new(node, if node == 4 { 2 } else { 1 })
}

fn ids(nodes: &[NodeId]) -> Replicas {
    nodes.iter().copied().map(id).collect()
}

pub(crate) fn envelope(from: NodeId, to: NodeId, term: u64, body: Body) -> Envelope {
    Envelope::new(GROUP, id(from), id(to), term, body)
}

/// A group in which one write has been answered.
pub(crate) fn written_once() -> Group {
    let mut group = Group::new();
    group.write(1);
    group.deliver_all();
    assert_eq!(group.versions(), [Some(1)]);
    group.replies.clear();
    group
}

pub(crate) struct Node {
    replica: Replica<()>,
    applier: RefCell<Applier>,
    pub(crate) budget: Budget,
    pub(crate) data: MemoryData,
    pub(crate) record: Option<LogRecord>,
    pub(crate) unsynced: Vec<LogWrite>,
    pub(crate) stalled: bool,
    /// What the others set when it last restarted.
    pub(crate) peer_position: PeerLogPosition,
    timer: Option<Moment>,
}

pub(crate) struct Group {
    nodes: Vec<Node>,
    assignment: Assignment,
    /// `None` for a node that is absent.
    pub(crate) incarnations: [Option<IncarnationId>; NODES as usize + 1],
    /// A node whose disk counts as full.
    pub(crate) full: Option<NodeId>,
    pub(crate) shortage: Shortage,
    /// A node that has restarted, and may not speak yet.
    pub(crate) silent: Option<NodeId>,
    /// How long each read takes that needs the disk.
    pub(crate) read_micros: u64,
    /// The nodes that have been asked to prove their copies.
    pub(crate) proofs: Vec<NodeId>,
    pub(crate) rebuilds: u64,
    pub(crate) now: Moment,
    /// A step ahead of all clocks that is still on probation.
    pub(crate) step_micros: u64,
    pub(crate) in_flight: VecDeque<Envelope>,
    pub(crate) replies: Vec<Reply>,
    pub(crate) is_withdrawn: fn(&()) -> bool,
    pub(crate) orders: Vec<SnapshotOrder>,
    /// Whether each order for spooled entries was urgent. If this is set, they stay under way.
    pub(crate) spool_orders: Option<Vec<bool>>,
    pub(crate) sealed: Vec<(GroupId, MapVersion)>,
}

/// What else the nodes say of their disks.
#[derive(Default, Clone, Copy)]
pub(crate) struct Shortage {
    /// These are full too, and unwilling to lead.
    pub(crate) without_headroom: &'static [NodeId],
    /// The hash of an account that all refuse.
    pub(crate) refused_account: Option<u64>,
}

struct Surroundings<'a> {
    node: NodeId,
    assignment: &'a Assignment,
    incarnations: &'a [Option<IncarnationId>],
    full: Option<NodeId>,
    shortage: Shortage,
    silent: Option<NodeId>,
    peer_position: PeerLogPosition,
}

impl World for Surroundings<'_> {
    fn node(&self) -> NodeId {
        self.node
    }

    fn assignment(&self, _: GroupId) -> Option<&Assignment> {
        Some(self.assignment)
    }

    fn own_in(&self, assignment: &Assignment) -> Option<ReplicaId> {
        assignment.replicas().find(|replica| replica.node() == self.node)
    }

    fn bootstrap(&self, _: GroupId) -> Option<Bootstrap> {
        (self.node <= 3)
            .then(|| Bootstrap { voters: ids(&[1, 2, 3]), leader_incarnation: IncarnationId(0) })
    }

    fn vouched(&self, _: GroupId) -> bool {
        self.silent != Some(self.node)
    }

    fn peer_position(&self, _: GroupId) -> PeerLogPosition {
        self.peer_position
    }

    fn presence(&self, replica: ReplicaId) -> Option<Presence> {
        let incarnation = (*self.incarnations.get(replica.node() as usize)?)?;
        let has_no_headroom = self.shortage.without_headroom.contains(&replica.node());
        let is_disk_full = has_no_headroom || self.full == Some(replica.node());
        Some(Presence {
            incarnation,
            leader_eligibility: if has_no_headroom {
                LeaderEligibility::Unwilling
            } else {
                LeaderEligibility::Eligible
            },
            is_limping: false,
            is_disk_full,
            is_better_reached: false,
            is_unreachable: false,
            is_store_stalled: false,
        })
    }

    fn refuses_account(&self, _: ReplicaId, hash: u64) -> bool {
        self.shortage.refused_account == Some(hash)
    }

    fn shuts_out(&self, _: GroupId, _: ReplicaId) -> bool {
        false
    }

    fn is_waiting(&self, _: NodeId) -> bool {
        false
    }

    fn sees(&self, _: NodeId, subject: NodeId, incarnation: IncarnationId) -> bool {
        self.incarnations[subject as usize] == Some(incarnation)
    }
}

impl Node {
    fn new(limits: Limits, data: MemoryData, record: Option<LogRecord>) -> Node {
        let budget = Budget::new(limits);
        Node {
            replica: Replica::new(Stored {
                applied: data.applied(GROUP),
                is_quarantined: data.has_verdict(GROUP),
                record: record.clone(),
            }),
            applier: RefCell::default(),
            budget,
            data,
            record,
            unsynced: Vec::new(),
            stalled: false,
            peer_position: PeerLogPosition::default(),
            timer: None,
        }
    }
}

impl Group {
    pub(crate) fn new() -> Group {
        Group::with_limits(Limits::default())
    }

    pub(crate) fn with_limits(limits: Limits) -> Group {
        let mut group = Group::unstarted(limits);
        group.review();
        group.deliver_all();
        group
    }

    /// No replica has had a turn yet.
    pub(crate) fn unstarted(limits: Limits) -> Group {
        Group {
            nodes: (0..NODES).map(|_| Node::new(limits, MemoryData::default(), None)).collect(),
            assignment: Assignment { wanted: ids(&[1, 2, 3]), leaving: ids(&[]), moving: None },
            incarnations: [Some(IncarnationId(0)); _],
            full: None,
            shortage: Shortage::default(),
            silent: None,
            read_micros: 0,
            proofs: Vec::new(),
            rebuilds: 0,
            now: Moment(0),
            step_micros: 0,
            in_flight: VecDeque::new(),
            replies: Vec::new(),
            is_withdrawn: |()| false,
            orders: Vec::new(),
            spool_orders: None,
            sealed: Vec::new(),
        }
    }

    pub(crate) fn node(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[node as usize - 1]
    }

    pub(crate) fn status(&mut self, node: NodeId) -> Status {
        self.node(node).replica.status()
    }

    /// The role that a caller would see.
    pub(crate) fn shown(&self, node: NodeId) -> Option<Role> {
        let (assignment, incarnations, peer_position) =
            (&self.assignment, &self.incarnations, PeerLogPosition::default());
        let world = &Surroundings {
            node,
            assignment,
            incarnations,
            full: self.full,
            shortage: self.shortage,
            silent: self.silent,
            peer_position,
        };
        self.nodes[node as usize - 1].replica.shown(GROUP, world).map(|status| status.role)
    }

    pub(crate) fn condition(&self, node: NodeId) -> Condition {
        let (assignment, incarnations, peer_position) =
            (&self.assignment, &self.incarnations, PeerLogPosition::default());
        let world = &Surroundings {
            node,
            assignment,
            incarnations,
            full: self.full,
            shortage: self.shortage,
            silent: self.silent,
            peer_position,
        };
        self.nodes[node as usize - 1].replica.condition(GROUP, world, &[], self.now)
    }

    /// Has the map list just these replicas, and gives nobody a turn.
    pub(crate) fn publish(&mut self, wanted: [ReplicaId; 3]) {
        let wanted = wanted.into_iter().collect();
        self.assignment = Assignment { wanted, leaving: ids(&[]), moving: None };
    }

    pub(crate) fn answers_needed(&mut self, node: NodeId) -> u8 {
        self.node(node).replica.answers_needed()
    }

    pub(crate) fn peer_position_from(&mut self, node: NodeId) -> PeerLogPosition {
        if self.status(node).role == Role::Absent {
            self.turn(node, None);
        }
        self.node(node).replica.summary().map(|summary| summary.peer_position).unwrap_or_default()
    }

    pub(crate) fn write(&mut self, node: NodeId) {
        self.request(node, Op::add("key", 1, None));
    }

    pub(crate) fn write_bytes(&mut self, node: NodeId, bytes: usize) {
        self.request(node, Op::put("key", vec![0; bytes]));
    }

    pub(crate) fn read(&mut self, node: NodeId) {
        self.request(node, Op::get("key"));
    }

    /// The version in each reply so far, or `None` for a refusal.
    pub(crate) fn versions(&self) -> Vec<Option<u64>> {
        self.replies
            .iter()
            .map(|reply| reply.refusal().is_none().then_some(reply.version))
            .collect()
    }

    /// Has the map replace the replica on `node` with one on node 4.
    pub(crate) fn move_away(&mut self, node: NodeId) {
        let wanted = [1, 2, 3].map(|it| if it == node { 4 } else { it });
        self.assignment =
            Assignment { wanted: ids(&wanted), leaving: ids(&[node]), moving: Some(2) };
        self.review();
    }

    /// Has the map give up that move, and want the first three again.
    pub(crate) fn call_back(&mut self) {
        self.assignment =
            Assignment { wanted: ids(&[1, 2, 3]), leaving: ids(&[4]), moving: Some(3) };
    }

    /// Starts a new incarnation, with the writes that were synced and with all the data.
    pub(crate) fn restart(&mut self, node: NodeId) {
        let Node { data, record, .. } = self.node(node);
        *self.node(node) = Node::new(Limits::default(), mem::take(data), record.take());
        self.incarnations[node as usize] = Some(IncarnationId(self.now.0 + 1));
        let others = (1..=NODES).filter(|&other| other != node);
        let peer_positions = others.map(|other| self.peer_position_from(other));
        self.node(node).peer_position =
            peer_positions.fold(PeerLogPosition::default(), PeerLogPosition::max);
    }

    pub(crate) fn review(&mut self) {
        (1..=NODES).for_each(|node| self.turn(node, Some(Input::Review)));
    }

    /// Lets time pass, and gives a turn to those who asked for one by then.
    pub(crate) fn wait(&mut self, duration: Duration) {
        self.now = self.now + duration;
        for node in 1..=NODES {
            if self.node(node).timer.is_some_and(|at| at <= self.now) {
                self.turn(node, None);
            }
        }
    }

    /// The messages on their way, without their senders' reported hashes.
    pub(crate) fn sent(&self) -> Vec<Envelope> {
        self.in_flight.iter().map(|it| Envelope { reported_hash: None, ..it.clone() }).collect()
    }

    pub(crate) fn deliver_all(&mut self) {
        self.deliver(|_| true);
    }

    /// Goes on until no message is left, and returns those that did not pass.
    pub(crate) fn deliver(&mut self, passes: impl Fn(&Envelope) -> bool) -> Vec<Envelope> {
        let mut withheld = Vec::new();
        while let Some(envelope) = self.in_flight.pop_front() {
            if passes(&envelope) {
                self.receive(envelope);
            } else {
                withheld.push(envelope);
            }
        }
        withheld
    }

    pub(crate) fn receive(&mut self, envelope: Envelope) {
        self.turn(envelope.to.node(), Some(Input::Message(envelope)));
    }

    pub(crate) fn send_snapshot(&mut self) {
        let snapshot = self.take_snapshot();
        self.deliver_snapshot(snapshot);
    }

    /// Carries out an order, all but the arrival.
    pub(crate) fn take_snapshot(&mut self) -> Snapshot {
        let SnapshotOrder { from, to, leader, term, .. } =
            self.orders.pop().expect("a snapshot was ordered");
        let source = self.node(from.node()).data.clone();
        let (applied, copy) = (source.applied(GROUP).unwrap(), CopyId(self.now.0 + 1));
        self.node(to.node()).data.stage(GROUP, copy, source.contents(GROUP, applied.copy));
        Snapshot { from, leader, term, applied: Applied { replica: to, copy, ..applied } }
    }

    pub(crate) fn deliver_snapshot(&mut self, snapshot: Snapshot) {
        self.turn(snapshot.applied.replica.node(), Some(Input::Snapshot(Box::new(snapshot))));
    }

    /// Takes a turn, applies what it commits, and syncs what it writes unless the disk is stalled.
    pub(crate) fn turn(&mut self, node: NodeId, inputs: impl IntoIterator<Item = Input<()>>) {
        let own = &mut self.nodes[node as usize - 1];
        let (assignment, incarnations) = (&self.assignment, &self.incarnations);
        let world = &Surroundings {
            node,
            assignment,
            incarnations,
            full: self.full,
            shortage: self.shortage,
            silent: self.silent,
            peer_position: own.peer_position,
        };
        let (mut effects, now, budget) = (Effects::default(), self.now, &own.budget);
        let mut turn = Turn {
            group: GROUP,
            now,
            unix_micros: now.0 + self.step_micros,
            write_time: Some(quillmark_time::WallTime(now.0)),
            world,
            placement: quillmark_replica::Placement::of(GROUP, world),
            budget,
            path: quillmark_replica::Path::Compared,
            is_withdrawn: self.is_withdrawn,
            with_idle_applier: &|run| run(&mut own.applier.borrow_mut(), &own.data),
            effects: &mut effects,
        };
        own.timer = own.replica.turn(Vec::from_iter(inputs).into_iter(), &mut turn);

        own.unsynced.extend(effects.writes);
        self.in_flight.extend(effects.messages.into_iter().map(|(envelope, _)| envelope));
        self.replies.extend(effects.replies.into_iter().map(|((), reply)| reply));
        self.rebuilds += effects.rebuilds;
        self.sealed.extend(effects.sealed);
        self.proofs.extend(effects.contradicted.iter().map(|_| node));
        let tasks = effects.tasks.into_iter().map(|(_, task)| task);
        let witnessed = effects.unvouched.into_iter().map(|(_, round)| Input::Vouched(round));
        let mut returned: Vec<_> = witnessed.collect();
        let clock = Cell::new(now.0);
        let unix_micros = &|| clock.replace(clock.get() + self.read_micros);
        let context = Context { group: GROUP, data: &own.data, budget, unix_micros };
        own.applier.get_mut().turn(context, tasks, &mut |outcome| match outcome {
            Outcome::Drafted(drafted) => returned.push(Input::Drafted(drafted)),
            Outcome::ReadResult(read_result) => {
                returned.push(Input::ReadResult(read_result.into()))
            }
            Outcome::SendSnapshot(order) => self.orders.push(order),
            Outcome::Unreadable(replica) => returned.push(Input::Quarantine(replica)),
            Outcome::Tell(envelope, _) => self.in_flight.push_back(envelope),
            Outcome::Enforced(_) => {}
        });
        returned.into_iter().for_each(|input| self.turn(node, Some(input)));
        if let Some(orders) = &mut self.spool_orders {
            orders.extend(effects.spool_tasks.drain(..).filter_map(|(_, task)| match task {
                SpoolTask::Send(order) => Some(order.is_urgent),
                SpoolTask::Keep(_) | SpoolTask::Release => None,
            }));
        }
        // These nodes have no room for a spool.
        let orders = effects.spool_tasks.into_iter().filter_map(|(_, task)| match task {
            SpoolTask::Send(order) => Some(Input::EntriesEnded(order.to, Delivery::Missing)),
            SpoolTask::Keep(_) | SpoolTask::Release => None,
        });
        orders.for_each(|ended| self.turn(node, Some(ended)));
        let own = self.node(node);
        if !own.stalled && !own.unsynced.is_empty() {
            let LogWrite { record, then_send, .. } = own.unsynced.remove(0);
            match &mut own.record {
                Some(folded) => folded.absorb(record),
                None => own.record = Some(record),
            }
            let applier = own.applier.get_mut();
            let with_state_hash = |it: Envelope| match it.body {
                Body::AppendAccepted { .. } => Envelope {
                    reported_hash: applier.reported_hash(it.from).or(it.reported_hash),
                    ..it
                },
                _ => it,
            };
            let then_send: Vec<_> = then_send.into_iter().map(with_state_hash).collect();
            self.in_flight.extend(then_send);
            self.turn(node, Some(Input::Persisted));
        }
    }

    fn request(&mut self, node: NodeId, op: Op) {
        let request = Request {
            account: "account".into(),
            ops: vec![op],
            deadline_unix_micros: self.now.0 + 60_000_000,
            ..Request::default()
        };
        self.turn(node, Some(Input::Request(Box::new(request), ())));
    }
}
