//! A network, disks and a directory, in simulated time.

use crate::host::{Disk, Host, Process};
use bytes::Bytes;
use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_control::{
    Action, CommandError, Committed, ControlPlane, DiskReport, Event, Settings, StartError, View,
    next_incarnation,
};
use quillmark_ledger::{Batch, Ledger, MemoryData};
use quillmark_model::{
    Applied, Assignment, ClusterId, CopyId, Data, DiskId, IncarnationId, LogSummary,
    METADATA_GROUP, Membership, Moment, NodeId, Position, ReplicaId, Replicas, World,
};
use quillmark_placement::{Command, Space};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const REPAIR_AFTER: Duration = Duration::from_secs(60);

enum Happening {
    Wake,
    /// A slow thread is ready for its next control message.
    Read,
    /// Reaches whichever incarnation runs by then.
    Network(Event),
    Local(u64, Event),
    Sync(u64, u64, Vec<(String, Option<Bytes>)>),
}

pub(crate) struct Cluster {
    pub(crate) now: Moment,
    pub(crate) hosts: BTreeMap<NodeId, Host>,
    pub(crate) random: StdRng,
    /// Links that lose everything, by sender and receiver.
    pub(crate) cuts: BTreeSet<(NodeId, NodeId)>,
    /// Links that hold everything up for this long.
    pub(crate) delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// The chance that a control message is lost or comes again much later, or that a reply is
    /// unknown.
    pub(crate) unreliability: f64,
    pub(crate) metadata_requests: u64,
    /// What was sent to nodes that do not run, and by whom.
    pub(crate) notes_for_the_dead: Vec<(NodeId, Bytes)>,
    events: BTreeMap<(Moment, u64), (NodeId, Happening)>,
    counter: u64,
    /// The disks that have run on a map which knows them. No other can have become a voter.
    admitted: BTreeSet<quillmark_model::Disk>,
    pub(crate) metadata: MemoryData,
    /// What the other members hold, while the leader's copy is damaged.
    pub(crate) sound_metadata: Option<MemoryData>,
    /// A copy that runs the same requests as the leader's, and judges their conditions for itself.
    pub(crate) learners_metadata: Option<MemoryData>,
    pub(crate) answers: BTreeMap<u64, Result<Committed, CommandError>>,
}

pub(crate) fn file(nodes: NodeId, groups: u64) -> Arc<ClusterFile> {
    let entry = |id| NodeEntry {
        id,
        client: format!("n{id}:1"),
        peer: format!("n{id}:2"),
        zone: None,
        witness: false,
    };
    Arc::new(ClusterFile { groups, replicas: 3, nodes: (1..=nodes).map(entry).collect() })
}

impl Cluster {
    /// Empty machines, none of them started.
    pub(crate) fn new(file: Arc<ClusterFile>, seed: u64) -> Cluster {
        Cluster {
            now: Moment(1),
            hosts: file.nodes.iter().map(|entry| (entry.id, Host::new(file.clone()))).collect(),
            random: StdRng::seed_from_u64(seed),
            cuts: BTreeSet::new(),
            delays: BTreeMap::new(),
            unreliability: 0.0,
            metadata_requests: 0,
            notes_for_the_dead: Vec::new(),
            events: BTreeMap::new(),
            counter: 0,
            admitted: BTreeSet::new(),
            metadata: MemoryData::default(),
            sound_metadata: None,
            learners_metadata: None,
            answers: BTreeMap::new(),
        }
    }

    pub(crate) fn bootstrapped(nodes: NodeId) -> Cluster {
        let mut cluster = Cluster::new(file(nodes, 60), 0);
        (1..=nodes).for_each(|node| cluster.start(node));
        cluster.init();
        cluster.settle();
        cluster
    }

    pub(crate) fn init(&mut self) {
        let cluster = ClusterId(self.random.random());
        self.give(1, Event::Init(cluster));
    }

    pub(crate) fn host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).unwrap()
    }

    pub(crate) fn process(&self, node: NodeId) -> Option<&Process> {
        self.hosts.get(&node)?.process.as_ref()
    }

    pub(crate) fn view(&self, node: NodeId) -> Option<&View> {
        self.process(node)?.view.as_deref()
    }

    pub(crate) fn waiting(&self, node: NodeId) -> String {
        self.process(node).unwrap().control_plane.waiting().concat()
    }

    pub(crate) fn try_start(&mut self, node: NodeId) -> Result<(), StartError> {
        self.kill(node);
        let (random, disk) = self.random.random();
        // A start takes some time by the wall clock, though none by `now`.
        self.counter += 1;
        let Host { file, disk: Disk { values, .. }, .. } = &self.hosts[&node];
        let IncarnationId(incarnation) =
            next_incarnation(node, values, self.counter * 100_000, random);
        let settings = Settings {
            node,
            file: ClusterFile::clone(file),
            repair_after: REPAIR_AFTER,
            incarnation: IncarnationId(incarnation),
            disk: DiskId(disk),
            versions: self.hosts[&node].versions,
        };
        let control_plane = ControlPlane::start(settings, values.clone(), self.now)?;
        if values.is_empty() {
            self.host(node).disk.identity = Some(quillmark_model::Disk { node, id: DiskId(disk) });
        }
        self.host(node).process = Some(Process::new(control_plane, incarnation));
        self.give(node, Event::Tick);
        Ok(())
    }

    /// Starts or restarts `node`.
    pub(crate) fn start(&mut self, node: NodeId) {
        self.try_start(node).unwrap();
    }

    pub(crate) fn start_on(&mut self, node: NodeId, disk: Disk) {
        self.host(node).disk = disk;
        self.start(node);
    }

    pub(crate) fn kill(&mut self, node: NodeId) {
        self.host(node).process = None;
    }

    pub(crate) fn pause(&mut self, node: NodeId) {
        self.host(node).process.iter_mut().for_each(|it| _ = it.held.get_or_insert_default());
    }

    pub(crate) fn resume(&mut self, node: NodeId) {
        let held = self.host(node).process.as_mut().and_then(|process| process.held.take());
        held.into_iter().flatten().chain([Event::Tick]).for_each(|event| self.give(node, event));
    }

    /// The disk that `node` runs on.
    pub(crate) fn disk_of(&self, node: NodeId) -> quillmark_model::Disk {
        self.view(node).unwrap().disk()
    }

    /// Kills `node` and takes its disk away.
    pub(crate) fn unmount(&mut self, node: NodeId) -> Disk {
        self.kill(node);
        std::mem::take(&mut self.host(node).disk)
    }

    pub(crate) fn command(
        &mut self,
        node: NodeId,
        command: Command,
    ) -> Result<Committed, CommandError> {
        let token = self.random.random();
        self.give(node, Event::Command { token, command });
        self.run_until(12 * SECOND, |cluster| cluster.answers.contains_key(&token));
        self.answers.remove(&token).unwrap()
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (node, happening)) = next.remove_entry();
            self.now = at;
            self.happen(node, happening);
        }
        self.now = end;
    }

    /// Returns how long `condition` took to hold.
    #[track_caller]
    pub(crate) fn run_until(
        &mut self,
        limit: Duration,
        condition: impl Fn(&Cluster) -> bool,
    ) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < limit, "gave up waiting:\n{}", self.describe());
            self.run_for(SECOND / 100);
        }
        self.now - start
    }

    /// Runs until the running nodes agree on a map without moves, and every group has seen it.
    #[track_caller]
    pub(crate) fn settle(&mut self) -> Duration {
        self.run_until(30 * SECOND, |cluster| {
            let processes = || cluster.hosts.values().filter_map(|host| host.process.as_ref());
            let Some(map) = processes().next().and_then(|it| Some(it.view.as_ref()?.map())) else {
                return false;
            };
            let is_calm = |process: &Process| {
                process.unreviewed.is_empty()
                    && process.control_plane.waiting().is_empty()
                    && process.view.as_ref().is_some_and(|view| {
                        view.ready()
                            && view.map().cluster() == map.cluster()
                            && view.enforced_map_version() == map.version()
                    })
            };
            processes().all(is_calm)
                && map.metadata().moving.is_none()
                && map.spans().all(|span| span.assignment.moving.is_none())
        })
    }

    fn describe(&self) -> String {
        let describe = |&node: &NodeId| {
            let process = self.process(node)?;
            let version = self.view(node).map(|view| view.map().version());
            let (waiting, rebuilt, unreviewed) =
                (self.waiting(node), process.rebuilt, &process.unreviewed);
            Some(format!("{node}: map {version:?}, rebuilt {rebuilt}, {unreviewed:?} {waiting}\n"))
        };
        self.hosts.keys().filter_map(describe).take(20).collect()
    }

    fn schedule(&mut self, delay: Duration, node: NodeId, happening: Happening) {
        self.counter += 1;
        self.events.insert((self.now + delay, self.counter), (node, happening));
    }

    fn happen(&mut self, node: NodeId, happening: Happening) {
        let now = self.now;
        let Host { process: Some(process), disk, sync_time, thread, .. } = self.host(node) else {
            return;
        };
        match happening {
            Happening::Wake if process.wake == Some(now) => {
                process.wake_ups += 1;
                let recent_sync = *sync_time;
                self.give(node, Event::Disk(DiskReport { recent_sync, ..Default::default() }));
                self.give(node, Event::Space(Space { free_bytes: 1 << 50, ..Space::default() }));
                self.give(node, Event::Tick);
            }
            Happening::Network(event @ Event::ControlMessage { .. }) => {
                thread.work.messages_received += 1;
                if thread.message_time.is_zero() {
                    return self.give(node, event);
                }
                thread.mail.extend(thread.backlog.sort(event, &process.control_plane));
                if !thread.is_busy {
                    self.happen(node, Happening::Read);
                }
            }
            Happening::Read => {
                let event = thread.mail.pop_front().or_else(|| thread.backlog.pop());
                thread.is_busy = event.is_some();
                if let (Some(event), time) = (event, thread.message_time) {
                    self.give(node, event);
                    self.schedule(time, node, Happening::Read);
                }
            }
            Happening::Network(event) => self.give(node, event),
            Happening::Local(incarnation, event) if incarnation == process.incarnation => {
                self.give(node, event)
            }
            Happening::Sync(incarnation, token, values) if incarnation == process.incarnation => {
                for (key, value) in values {
                    _ = match value {
                        Some(value) => disk.values.insert(key, value),
                        None => disk.values.remove(&key),
                    };
                }
                self.give(node, Event::Stored(token));
            }
            _ => {}
        }
    }

    pub(crate) fn give(&mut self, node: NodeId, event: Event) {
        let now = self.now;
        let Some(process) = &mut self.host(node).process else { return };
        if let Some(held) = &mut process.held {
            return held.push(event);
        }
        let ticked = matches!(event, Event::Tick);
        process.control_plane.handle(event, now, now.0);
        let wake = process.control_plane.next_wake();
        assert!(!ticked || wake > now, "a tick left work due");
        let actions: Vec<_> = std::iter::from_fn(|| process.control_plane.poll()).collect();
        if process.wake.replace(wake.max(now)) != Some(wake) {
            self.schedule(wake - now, node, Happening::Wake);
        }
        actions.into_iter().for_each(|action| self.perform(node, action));
    }

    fn perform(&mut self, node: NodeId, action: Action) {
        let host = self.hosts.get_mut(&node).unwrap();
        host.thread.work.count(&action);
        let (process, sync_time) =
            (host.process.as_mut().expect("no action follows the last"), host.sync_time);
        let incarnation = process.incarnation;
        let has_run =
            |view: &View, id| view.map().disk_of(id).is_some_and(|it| self.admitted.contains(&it));
        let mut events = Vec::new();
        match action {
            Action::Send { to, bytes } | Action::SendWithTime { to, message: bytes } => {
                let dialed = process.addresses.get(&to).cloned();
                let actual = self.hosts.get(&to).and_then(|host| host.file.node(to));
                if dialed.is_some_and(|dialed| actual.is_none_or(|entry| entry.peer == dialed)) {
                    self.send(node, to, bytes);
                }
            }
            Action::RemovalAck(from, ack) => drop(process.removal_acks.insert(from, ack)),
            Action::Receive { .. } | Action::Vouched(_) => unreachable!("there are no replicas"),
            Action::Addresses(table) => process.addresses = table,
            Action::Store { token, values, .. } => {
                self.schedule(sync_time, node, Happening::Sync(incarnation, token, values))
            }
            Action::Publish(view) => {
                self.admitted.insert(view.disk());
                process.publish(view);
            }
            Action::Review(groups) | Action::ReviewUnled(groups) => {
                let view = process.view.as_deref().unwrap();
                for group in groups {
                    process.unreviewed.remove(&group);
                    let Assignment { wanted, moving, .. } = view.assignment(group).unwrap();
                    let is_complete =
                        can_serve(view, group) && wanted.iter().all(|&id| has_run(view, id));
                    let moving = moving.filter(|_| is_complete);
                    events.extend(moving.map(|epoch| Event::Sealed { group, epoch }));
                }
            }
            Action::Enforce { groups, version } => {
                assert_eq!(
                    BTreeSet::from_iter(groups.clone()),
                    std::mem::take(&mut process.unenforced)
                );
                let enforced = groups.into_iter().map(|group| Event::Enforced { group, version });
                match &mut process.stopping {
                    Some(stopping) => stopping.extend(enforced),
                    None => events.extend(enforced),
                }
            }
            Action::Measure { requester, groups } => {
                let view = process.view.as_deref().unwrap();
                // Every listed replica is taken to be a member, and to have been a voter if it could.
                let summarise = |group| {
                    let committed = membership_of(view.assignment(group).unwrap());
                    let newest_voter = committed
                        .members()
                        .filter(|&id| has_run(view, id))
                        .map(ReplicaId::version)
                        .fold(1, u64::max);
                    let latest = Membership { newest_voter, ..committed.clone() };
                    let (peer_position, last) = (host.peer_position, host.peer_position.last);
                    (
                        group,
                        LogSummary { peer_position, committed, latest, last, is_reviving: false },
                    )
                };
                let summaries = groups.into_iter().map(summarise).collect();
                events.push(Event::Measured {
                    requester,
                    summaries,
                    latest_observed: <_>::default(),
                });
            }
            Action::Metadata { token, request } => {
                events.push(Event::MetadataReply { token, reply: self.execute(node, request) });
            }
            Action::Compute(job) => events.push(Event::Computed(job.run())),
            Action::Answer { token, result } => {
                assert!(self.answers.insert(token, result).is_none())
            }
            Action::Observe(_) | Action::ObserveFrom(..) => {}
            Action::Rebuilt => assert!(!std::mem::replace(&mut process.rebuilt, true)),
            // A learner's copy can replace none.
            Action::QuarantineMetadata if self.learners_metadata.is_some() => {}
            Action::QuarantineMetadata => {
                // Another member's copy takes the place of the damaged one.
                self.metadata = self.sound_metadata.take().expect("no damage was done");
            }
            Action::Stop(reason) => (host.stopped, host.process) = (Some(reason), None),
        }
        for event in events {
            self.schedule(sync_time, node, Happening::Local(incarnation, event));
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, bytes: Bytes) {
        let usual = Duration::from_micros(self.random.random_range(200..500));
        let delay = self.delays.get(&(from, to)).copied().unwrap_or(usual);
        if self.cuts.contains(&(from, to)) || self.random.random_bool(self.unreliability) {
            return;
        }
        if self.process(to).is_none() {
            self.notes_for_the_dead.push((from, bytes));
            return self.schedule(delay, from, Happening::Network(Event::LinkReset(to)));
        }
        let message = Event::ControlMessage { from, bytes };
        if self.random.random_bool(self.unreliability) {
            let late = Duration::from_millis(self.random.random_range(0..3000));
            self.schedule(late, to, Happening::Network(message.clone()));
        }
        self.schedule(delay, to, Happening::Network(message));
    }

    /// Stands in for the metadata group's replicas, which its first able member leads.
    fn execute(&mut self, node: NodeId, request: Request) -> Reply {
        self.metadata_requests += 1;
        let able = |node| {
            self.process(node).is_some_and(|process| process.held.is_none())
                && self.view(node).is_some_and(|view| can_serve(view, METADATA_GROUP))
        };
        let members = self.view(node).unwrap().map().metadata().replicas().map(ReplicaId::node);
        let members: Vec<_> = members.filter(|&member| able(member)).collect();
        let leader = members.first().copied().filter(|_| members.len() >= 2).unwrap_or(0);
        if leader != node {
            return Refusal::not_leader(leader).into();
        }
        let batch = Batch::new(self.now.0, vec![request]);
        self.learners_metadata.iter().for_each(|copy| _ = apply(copy, METADATA_GROUP, &batch));
        let reply = apply(&self.metadata, METADATA_GROUP, &batch);
        match self.random.random_bool(self.unreliability) {
            true => Refusal::new(Reason::OutcomeUnknown, "").into(),
            false => reply,
        }
    }
}

/// Runs a `batch` of one request on a `copy` of the metadata group.
fn apply(copy: &MemoryData, group: u64, batch: &Batch) -> Reply {
    let mut reply = Reply::default();
    let mut cache = quillmark_ledger::Cache::default();
    let summary = copy.applied(group).map(|it| it.summary).unwrap_or_default();
    let mut ledger = Ledger::open(copy, group, CopyId::BOOTSTRAP, &summary, &mut cache);
    ledger.apply(batch, |it| reply = it.unwrap());
    let (summary, changes) = ledger.close();
    let applied = Applied {
        replica: ReplicaId::new(1, 1),
        copy: CopyId::BOOTSTRAP,
        position: Position::BOOTSTRAP,
        membership: Membership::bootstrap(Default::default()),
        summary,
    };
    copy.write(group, &applied, &changes);
    reply
}

/// Whether the local replica is vouched for, and sees most of the wanted ones.
fn can_serve(view: &View, group: u64) -> bool {
    let wanted = &view.assignment(group).unwrap().wanted;
    let present = wanted.iter().filter(|&&id| view.presence(id).is_some()).count();
    view.own_replica(group).is_some() && view.vouched(group) && present * 2 > wanted.len()
}

/// The joint consensus between a group's oldest replicas and those that are wanted.
fn membership_of(assignment: &Assignment) -> Membership {
    let mut membership = Membership::bootstrap(assignment.wanted.clone());
    if !assignment.leaving.is_empty() {
        let mut listed: Replicas = assignment.replicas().collect();
        listed.sort_unstable_by_key(|id| id.version());
        membership.outgoing =
            listed.iter().copied().take(quillmark_placement::MIN_VOTERS).collect();
        membership.learners = listed.into_iter().filter(|&id| !membership.votes(id)).collect();
    }
    membership
}
