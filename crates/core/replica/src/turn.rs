//! What goes into a replica's turn, and what comes out.

use crate::{
    Applier, Budget, Context, Delivery, Drafted, ForcedRecovery, Path, Permit, Placement,
    ReadResult, Snapshot, Spares, SpoolTask, Task, budget::permits::Purpose, redirect::redirect_to,
};
use quillmark_ledger::{Adoption, EntryHeader, Pooled, Unfinished};
use quillmark_model::{
    Body, CopyId, Data, Ending, Entry, Envelope, GroupId, IncarnationId, LogRecord, METADATA_GROUP,
    MapVersion, Moment, NodeId, ReadRound, ReplicaId, Urgency, World,
};
use quillmark_proto::{Refusal, Reply, Request};
use quillmark_time::WallTime;

/// Something for a replica to act on.
pub enum Input<T> {
    /// A valid client request with an explicit deadline.
    Request(Box<Request>, T),
    /// What came of an entry on this copy.
    Drafted(Pooled<Drafted>),
    /// What came of some reads.
    ReadResult(Box<ReadResult>),
    /// To be proposed, if this replica leads.
    Adopt(Box<Adoption>),
    /// A message from another replica.
    Message(Envelope),
    /// A vote or an acknowledgement in a group that may have five voters, and the incarnation that
    /// gave it.
    Promise(Envelope, IncarnationId),
    /// A message that came from its spool, and the bytes given to [`Budget::begin_arriving`] for it.
    Spooled(Envelope, u32),
    /// The oldest outstanding [`LogWrite`] is durable.
    Persisted,
    /// Something in the [`World`] has changed.
    Review,
    /// It has asked for this, and had to wait.
    Permit(Permit),
    /// Report, through the applier, once every removal up to this map version is final.
    Enforce(MapVersion),
    /// A snapshot has arrived, and its copy is durable.
    Snapshot(Box<Snapshot>),
    /// The [`SnapshotOrder`](crate::SnapshotOrder) for this replica has been carried out, or has failed.
    SnapshotEnded(ReplicaId, Ending),
    /// The same for an [`EntriesOrder`](crate::EntriesOrder).
    EntriesEnded(ReplicaId, Delivery),
    /// The metadata group has answered this incarnation since it was asked about this round of
    /// reads.
    Vouched(ReadRound),
    /// This replica's copy is damaged, and must be replaced by a sound one.
    Quarantine(ReplicaId),
    /// This replica's copy, which was quarantined for a failed read, can be read again.
    Resume(ReplicaId),
    /// Most of the group's disks are destroyed, and an operator has chosen this replica to go on.
    Revive(ForcedRecovery),
}

/// A record to make durable. A group's writes must complete in order.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct LogWrite {
    pub group: GroupId,
    pub record: LogRecord,
    pub urgency: Urgency,
    /// To be sent once it is durable, and only after [`Input::Persisted`] has been posted.
    pub then_send: Vec<Envelope>,
}

/// What turns ask for. The caller empties it when it likes.
pub struct Effects<T> {
    /// To send now.
    pub messages: Vec<(Envelope, Urgency)>,
    /// For the log.
    pub writes: Vec<LogWrite>,
    /// For the groups' appliers, in order.
    pub tasks: Vec<(GroupId, Task)>,
    /// For the spool, in order.
    pub spool_tasks: Vec<(GroupId, SpoolTask)>,
    /// Requests that end here.
    pub replies: Vec<(T, Reply)>,
    /// Requests that have had no effect, since an intent is in their way, each with the reply that says so.
    pub held: Vec<(GroupId, Request, T, Reply)>,
    /// What groups that are led here have left of transactions, and their ledger times.
    pub unfinished: Vec<(GroupId, Unfinished, u64)>,
    /// Moves that are done, by the map version that wanted them.
    pub sealed: Vec<(GroupId, MapVersion)>,
    /// A sole voter's rounds of reads, which wait for [`Input::Vouched`].
    pub unvouched: Vec<(GroupId, ReadRound)>,
    /// Groups in which this node's peer log position has held up an election.
    pub obstructed: Vec<GroupId>,
    /// Groups in which two copies have differed, so that this one is to be verified.
    pub contradicted: Vec<GroupId>,
    /// Received copies that were not needed.
    pub discarded: Vec<(GroupId, CopyId)>,
    /// The entries that have been found to be committed, with their indexes, if the caller wants them.
    pub committed: Option<Vec<(u64, Entry)>>,
    /// Elections begun, pre-votes aside.
    pub elections: u64,
    /// Of those, the ones that a leader asked for.
    pub handovers: u64,
    /// Followers that were found to have forgotten entries.
    pub rewinds: u64,
    /// Replicas that left the fast path, so that the Raft library's state was rebuilt.
    pub rebuilds: u64,
    /// No effect. The caller keeps it from one turn to the next, whichever replica's that is.
    pub spares: Spares<T>,
    /// No effect. The permits that came for the turn under way, and are given back unless it uses them.
    pub granted: Vec<Permit>,
}

impl<T> Default for Effects<T> {
    fn default() -> Self {
        Effects {
            messages: Vec::new(),
            writes: Vec::new(),
            tasks: Vec::new(),
            spool_tasks: Vec::new(),
            replies: Vec::new(),
            held: Vec::new(),
            unfinished: Vec::new(),
            sealed: Vec::new(),
            unvouched: Vec::new(),
            obstructed: Vec::new(),
            contradicted: Vec::new(),
            discarded: Vec::new(),
            committed: None,
            elections: 0,
            handovers: 0,
            rewinds: 0,
            rebuilds: 0,
            spares: Spares::default(),
            granted: Vec::new(),
        }
    }
}

impl<T> Effects<T> {
    /// Whether there are any of those that no ordinary write or payment has.
    pub fn has_chores(&self) -> bool {
        self.chores() > 0
    }

    fn chores(&self) -> usize {
        let Effects {
            spool_tasks,
            sealed,
            unvouched,
            obstructed,
            contradicted,
            discarded,
            messages: _,
            writes: _,
            tasks: _,
            replies: _,
            held: _,
            unfinished: _,
            committed: _,
            elections: _,
            handovers: _,
            rewinds: _,
            rebuilds: _,
            spares: _,
            granted: _,
        } = self;
        let lengths = [
            spool_tasks.len(),
            sealed.len(),
            unvouched.len(),
            obstructed.len(),
            contradicted.len(),
            discarded.len(),
        ];
        lengths.iter().sum()
    }

    /// A number that rises with each effect.
    pub(crate) fn count(&self) -> u64 {
        let Effects { messages, writes, tasks, replies, held, unfinished, .. } = self;
        let lengths = [
            messages.len(),
            writes.len(),
            tasks.len(),
            replies.len(),
            held.len(),
            unfinished.len(),
        ];
        (lengths.iter().sum::<usize>() + self.chores()) as u64
            + self.elections
            + self.handovers
            + self.rewinds
    }
}

/// Something to do with an applier and its store.
pub type ApplierUse<'a> = &'a mut dyn FnMut(&mut Applier, &dyn Data);

/// Everything outside a replica, for the length of one turn.
#[allow(missing_docs)]
pub struct Turn<'a, T> {
    pub group: GroupId,
    pub now: Moment,
    /// The time of day, as most clocks have it, which only deadlines depend on.
    pub unix_micros: u64,
    /// What writes are dated by. A node that lacks the cluster clock has none, and dates no write.
    pub write_time: Option<WallTime>,
    /// Must be read after the turn's inputs were taken, or a review could see a stale world.
    pub world: &'a dyn World,
    /// What that says of this group.
    pub placement: Placement,
    pub budget: &'a Budget,
    pub path: Path,
    /// Whether a request's caller has cancelled it.
    pub is_withdrawn: fn(&T) -> bool,
    /// Lends the group's applier, unless that has tasks.
    pub with_idle_applier: &'a dyn Fn(ApplierUse<'_>),
    pub effects: &'a mut Effects<T>,
}

impl<T> Turn<'_, T> {
    pub(crate) fn is_present(&self, replica: ReplicaId) -> bool {
        self.placement.incarnation_of(replica).is_some() || self.world.presence(replica).is_some()
    }

    /// Whether `replica` is present, and its node limps.
    pub(crate) fn limps(&self, replica: ReplicaId) -> bool {
        self.placement.incarnation_of(replica).is_none()
            && self.world.presence(replica).is_some_and(|it| it.is_limping)
    }

    /// If there is none to be had, the group gets another turn when there is.
    pub(crate) fn take_permit(&mut self, purpose: Purpose) -> Option<Permit> {
        let granted = self.effects.granted.extract_if(.., |it| it.purpose() == purpose).next();
        granted.or_else(|| self.budget.request_permit(purpose, self.group))
    }

    /// See [`World::shuts_out`].
    pub(crate) fn shuts_out(&self, replica: ReplicaId) -> bool {
        self.placement.incarnation_of(replica).is_none()
            && self.world.shuts_out(self.group, replica)
    }

    /// For an entry of `count` writes, which get ledger times that nothing here has had.
    pub(crate) fn header(&self, count: usize) -> EntryHeader {
        self.header_from(self.write_time.filter(|_| self.group != METADATA_GROUP), count)
    }

    /// The same for an entry that no client has asked for. It does not raise ledger time to the
    /// write time, so an idle cluster does not follow a jump of its clocks. The metadata group's
    /// entries are all of that kind.
    pub(crate) fn upkeep_heading(&self, count: usize) -> EntryHeader {
        self.header_from(None, count)
    }

    fn header_from(&self, write_time: Option<WallTime>, count: usize) -> EntryHeader {
        let time = self.budget.clock.take(count as u64, write_time).0;
        EntryHeader { time, is_second: true, is_third: true, ..EntryHeader::default() }
    }

    pub(crate) fn hold(&mut self, (request, reply): (Request, Reply), ticket: T) {
        self.effects.held.push((self.group, request, ticket, reply));
    }

    pub(crate) fn refuse(&mut self, ticket: T, refusal: Refusal) {
        self.effects.replies.push((ticket, refusal.into()));
    }

    /// Sends the client to `leader`, or to any other node if that is 0.
    pub(crate) fn redirect(&mut self, ticket: T, leader: NodeId) {
        self.refuse(ticket, redirect_to(self.world, self.group, leader));
    }

    pub(crate) fn hand_to_applier(&mut self, task: Task) {
        self.effects.tasks.push((self.group, task));
    }

    /// What `work` makes of the group's applier, unless that has an earlier task. It must not wait.
    pub(crate) fn in_place<R>(
        &self,
        mut work: impl FnMut(&mut Applier, Context<'_>) -> Option<R>,
    ) -> Option<R> {
        let (&Turn { group, budget, unix_micros, .. }, mut result) = (self, None);
        if self.effects.tasks.last().is_none_or(|(other, _)| *other != group) {
            (self.with_idle_applier)(&mut |applier, data| {
                result =
                    work(applier, Context { group, data, budget, unix_micros: &|| unix_micros });
            });
        }
        result
    }

    pub(crate) fn hand_to_spool(&mut self, task: SpoolTask) {
        self.effects.spool_tasks.push((self.group, task));
    }

    /// Sends a message that promises nothing about this node's disk.
    pub(crate) fn send(
        &mut self,
        from: ReplicaId,
        to: ReplicaId,
        term: u64,
        body: Body,
        urgency: Urgency,
    ) {
        self.effects.messages.push((Envelope::new(self.group, from, to, term, body), urgency));
    }

    pub(crate) fn discard(&mut self, snapshot: &Snapshot) {
        self.effects.discarded.push((self.group, snapshot.applied.copy));
    }
}
