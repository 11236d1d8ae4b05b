//! Speculative apply: works out an entry's write set, called its *draft*, without storing it.

use crate::{
    Cache, Command, EncodedReply, Ledger, Oversized, RecentChanges, Write,
    entry::{Body, OpRef, Opened, Writes},
    format,
    head::{self, BadHead},
    ledger::{ENTRY, Respond},
    overlay::{Overlay, Run},
    pool::{FreeList, Pooled, Reusable},
    read_ahead::ReadAhead,
};
use bytes::Bytes;
use prost::Message;
use quillmark_model::{
    Applied, CopyId, Data, Entry, GroupId, Membership, PackedChanges, Position, ReplicaId,
    Replicas, StateHash, Visit,
};
use quillmark_proto::Request;
use smallvec::SmallVec;
use std::thread::LocalKey;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The result of one entry, which is not stored yet.
pub struct Draft {
    /// The head after it.
    pub applied: Applied,
    /// What it has finalized, if that was [asked for](ApplyContext::gather_recent_changes).
    pub recent: Option<Box<RecentChanges>>,
    /// The ledger time that its entry bears. No payment in that entry, or in a later one, has an earlier time.
    /// No state hash covers it, so it is kept twice, and the earlier one counts.
    pub(crate) entry_time: [u64; 2],
    pub(crate) run: Run,
}

impl Draft {
    /// What must be stored with that head.
    pub fn changes(&self) -> PackedChanges<'_> {
        self.run.packed()
    }
}

/// One of no entry, which is only there to be filled in.
impl Default for Draft {
    fn default() -> Draft {
        let (replica, copy, position) = (ReplicaId(0), CopyId(0), Position::default());
        let membership = Membership::bootstrap(Replicas::new());
        let applied = Applied { replica, copy, position, membership, summary: Bytes::new() };
        Draft { applied, recent: None, entry_time: [0; 2], run: Run::default() }
    }
}

impl Reusable for Draft {
    const MAX_SPARES: usize = 1024;
    const MAX_BYTES: usize = 2 << 10;

    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<Draft> = const { FreeList::empty() });
        &FREE_LIST
    }

    fn clear(&mut self) -> usize {
        (self.applied.summary, self.recent) = (Bytes::new(), None);
        self.run.clear()
    }

    fn visit_room(&self, visit: &impl Visit) {
        self.run.visit_room(visit);
    }
}

/// What else comes of an entry.
#[derive(Debug, Default, Clone, Copy)]
pub struct Findings {
    /// `None` while the group has had only entries of older formats, which no two copies compare.
    pub state_hash: Option<StateHash>,
    /// The size of the large results that its writes read, and then dropped as they failed.
    pub discarded_bytes: usize,
    /// If it left records of outcomes, the time after which a prune should forget them.
    pub prune_after: Option<u64>,
    /// The time for a prune that should be proposed now, if any.
    ///
    /// The group keeps outcomes from a jump of the clocks that its entries' times have not shown. Each
    /// such jump will leave a gap, and only an entry whose time goes back makes room for many.
    pub backdate: Option<u64>,
    /// Whether it is without requests, and so ends any plan for a prune.
    pub is_prune: bool,
    /// Present if the group then has changes that wait only for further entries to finalize them.
    pub owed_finalizing: Option<crate::RoomToFinalize>,
    /// See [`Adoption::trusted`](crate::Adoption::trusted).
    pub trusted: Option<ReplicaId>,
    /// The group's ledger time after it.
    pub time: u64,
    /// The time of the last change that the group has lost.
    pub kept_after: u64,
    /// Present if it held a step of a transaction, or begins a term with some left over.
    pub unfinished: Option<crate::Unfinished>,
}

/// A stored copy, as some drafts would leave it.
#[derive(Clone, Copy)]
pub struct Stack<'a> {
    /// The store.
    pub data: &'a dyn Data,
    /// Whose copy it is.
    pub group: GroupId,
    /// Its head in the store.
    pub stored: &'a Applied,
    /// Of the entries that follow, in order.
    pub drafts: &'a [Pooled<Draft>],
    /// Whether to read past the store's caches and filters.
    pub is_careful: bool,
}

/// A ledger on top of a [`Stack`], whose head has been checked.
pub struct ApplyContext<'a> {
    ledger: Ledger<'a>,
    head: &'a Applied,
    state_hash: Option<StateHash>,
    ahead: ReadAhead,
}

impl<'a> Stack<'a> {
    /// The head after the last draft.
    pub fn head(&self) -> &'a Applied {
        self.drafts.last().map_or(self.stored, |draft| &draft.applied)
    }

    /// To draft, `cache` must be that of the last draft. Reads do not use it. Like any damage that is
    /// met later, a bad head marks the copy as unreadable.
    #[inline(always)]
    pub fn open(self, cache: &'a mut Cache) -> ApplyContext<'a> {
        let (head, Stack { data, group, drafts, is_careful, .. }) = (self.head(), self);
        let overlay = Overlay::new(data, (group, head.copy), drafts, is_careful);
        let state_hash = head::state_hash_of(head).unwrap_or_else(|BadHead| {
            data.note_malformed(group, "its head");
            None
        });
        ApplyContext {
            ledger: Ledger::over(overlay, &head.summary, cache),
            head,
            state_hash,
            ahead: ReadAhead::default(),
        }
    }
}

impl ApplyContext<'_> {
    /// From now on it gives up, with no effect, where it would have waited for the store or taken long.
    pub fn stay_in_memory(&mut self) {
        self.ledger.overlay.stay_in_memory();
    }

    /// Has the draft bring its [`RecentChanges`].
    pub fn gather_recent_changes(&mut self) {
        self.ledger.gather_recent_changes();
    }

    /// Call it before each read, with that one and those after it. Their cold keys are then read in parallel.
    pub fn read_ahead(&mut self, rest: &[Request]) {
        let rest = rest.iter().map(|it| (&it.account[..], it.ops.iter().map(OpRef::from)));
        self.ahead.step(&self.ledger.overlay, self.ledger.summary.numbers, rest);
    }

    /// Answers a request that does not write, with a checksum of that answer and of all that it rests on.
    /// `None` if it gives up.
    pub fn read(&mut self, request: &Request) -> Option<(EncodedReply<'_>, u64)> {
        self.ledger.read_encoded(request);
        let reply =
            (!self.ledger.overlay.has_missed()).then(|| EncodedReply(&self.ledger.encoded))?;
        // A request that was damaged on its way to another copy may find there what a bad filter finds here.
        let mut encoded = SmallVec::<[u8; 128]>::from_elem(0, request.encoded_len());
        request.encode_raw(&mut &mut encoded[..]);
        let asked = xxh3_64_with_seed(&encoded, self.state_hash.map_or(0, |it| it.hash));
        Some((reply, chain(asked, Ok(reply))))
    }

    /// Works out the next entry, which has this `index`, and passes each of its requests to `answer`
    /// in order, with its result.
    ///
    /// `None` if it gives up, and those results are then void. Also if the entry is damaged, which marks
    /// the copy as unreadable: it cannot go on without that entry, and a snapshot takes the place of both.
    #[inline]
    pub fn draft(
        mut self,
        index: u64,
        entry: &Entry,
        mut answer: impl FnMut(&Write<'_>, Result<EncodedReply<'_>, Oversized>),
    ) -> Option<(Pooled<Draft>, Findings)> {
        let (position, mut findings) = (Position { index, term: entry.term }, Findings::default());
        Some((self.draft_into(position, entry, &mut findings, &mut answer)?, findings))
    }

    /// The same, for a caller that moves nothing large. `findings` must be new, and the desk is then used up.
    pub fn draft_into(
        &mut self,
        position: Position,
        entry: &Entry,
        findings: &mut Findings,
        answer: Respond<'_>,
    ) -> Option<Pooled<Draft>> {
        let (ledger, head, state_hash) = (&mut self.ledger, self.head, self.state_hash);
        assert_eq!(position.index, head.position.index + 1, "a copy skipped an entry");
        let Opened { body, checksum, header } = ledger.overlay.demand(ENTRY, Opened::of(entry))?;
        (ledger.header, ledger.weight) = (header, entry.data.len() + Command::growth_of(entry));
        if checksum.is_some() {
            ledger.format = format::SIGNED_VERSION;
        } else if state_hash.is_some() && !entry.data.is_empty() {
            ledger.overlay.demand(ENTRY, None::<()>);
        }
        let earlier_time = ledger.summary.time;
        let previous = state_hash.map_or(0, |it| it.hash);
        let mut link = xxh3_64_with_seed(&checksum.unwrap_or(0).to_le_bytes(), previous);
        let mut membership = &head.membership;
        let (mut format, mut converted) = (format::SIGNED_VERSION, Vec::new());
        let writes = match &body {
            Body::Writes(writes) => Some(*writes),
            Body::Decoded(command) => match &**command {
                Command::BeginTerm => Some(Writes::none(0)),
                Command::Prune(time) => Some(Writes::none(*time)),
                Command::Writes(batch) => {
                    format = entry.data[0];
                    Some(batch.encode(&mut converted))
                }
                Command::Configure(new) => {
                    membership = new;
                    if header.is_second && new.has_sole_voter() {
                        ledger.note_forced_recovery();
                    }
                    None
                }
                Command::Adopt(adoption) => {
                    ledger.adopt(adoption);
                    findings.trusted = adoption.trusted;
                    None
                }
            },
        };
        if let Some(writes) = writes {
            findings.is_prune = writes.is_empty();
            ledger.run_entry(writes, format, &mut |write, result| {
                link = chain(link, result);
                answer(write, result);
            });
        }
        findings.owed_finalizing = ledger.owed_finalizing();
        findings.discarded_bytes = ledger.overlay.discarded_bytes;
        if ledger.overlay.has_missed() {
            return None;
        }
        // A copy can be measured for its adoption only once its head is signed.
        if entry.data.is_empty() && state_hash.is_none() && ledger.summary.adoptions == 0 {
            ledger.prune_after = Some(0);
        }
        assert!(ledger.summary.time >= earlier_time, "a group's ledger time has gone back");
        ledger.summary.time = ledger.summary.time.max(header.time);
        (findings.prune_after, findings.backdate) = (ledger.prune_after, ledger.backdate);
        (findings.time, findings.unfinished) = (ledger.summary.time, ledger.unfinished);
        findings.kept_after = ledger.summary.bounds.kept_after;
        let mut draft = Pooled::<Draft>::default();
        let Draft { applied, recent, entry_time, run } = &mut *draft;
        *entry_time = [header.time; 2];
        ledger.finish(run);
        // Posts return no sum. If they cancel out, a value that was read wrongly would be stored with no trace in the sums.
        if findings.unfinished.is_some() || ledger.has_paid {
            link = xxh3_64_with_seed(run.packed().as_bytes(), link);
        }
        // A vote tells only that its conditions hold, as they may for two values that are each wrong.
        link ^= ledger.grounds.get();
        if header.is_third {
            link ^= ledger.overlay.ignored.get();
        }
        if ledger.format == format::SIGNED_VERSION {
            findings.state_hash = Some(head::sign(position, membership, &mut ledger.encoded, link));
        } else if head.summary.is_empty() && converted.is_empty() {
            // An empty summary is left so, since nothing in it can then be damaged before it is signed.
            ledger.encoded.clear();
        }
        (applied.replica, applied.copy, applied.position) = (head.replica, head.copy, position);
        applied.membership.clone_from(membership);
        (applied.summary, *recent) = (Bytes::copy_from_slice(&ledger.encoded), ledger.recent());
        Some(draft)
    }
}

/// Extends a hash by all that a client would be told.
pub(crate) fn chain(hash: u64, result: Result<EncodedReply<'_>, Oversized>) -> u64 {
    match result {
        Err(oversized) => xxh3_64_with_seed(&(oversized.reply_bytes as u64).to_be_bytes(), hash),
        // Another build may word it differently.
        Ok(reply) if reply.is_refusal() => {
            xxh3_64_with_seed(&[0, reply.decode().refusal().map_or(0, |it| it.reason as u8)], hash)
        }
        Ok(reply) => xxh3_64_with_seed(reply.0, hash),
    }
}
