//! A group's committed log, run on a copy that is never damaged.

use super::Heritage;
use quillmark_ledger::{Cache, Head, Ledger, MemoryData, Stack, Write};
use quillmark_model::{
    Applied, CopyId, Data, Entry, GroupId, METADATA_GROUP, Membership, PackedChanges, Position,
    ReplicaId,
};
use quillmark_proto::{Reply, Request};
use std::mem;

pub(super) struct Reference {
    group: GroupId,
    pub(super) data: MemoryData,
    pub(super) applied: Applied,
    cache: Cache,
    /// The head at each index from the bootstrap's on, with a digest of the contents, so that the
    /// ledger's own sums do not judge themselves.
    states: Vec<(Applied, u64)>,
    /// For the metadata group, whose answers nothing else can tell: each state.
    past: Vec<MemoryData>,
    /// Each write, and its reply.
    pub(super) replies: Vec<(Request, Reply)>,
}

impl Reference {
    pub(super) fn new(
        group: GroupId,
        membership: Membership,
        heritage: Option<&Heritage>,
    ) -> Reference {
        let (replica, copy, position) = (ReplicaId(0), CopyId::BOOTSTRAP, Position::BOOTSTRAP);
        let (summary, contents) =
            heritage.cloned().map(|it| (it.summary, it.contents)).unwrap_or_default();
        let applied = Applied { replica, copy, position, membership, summary };
        let (data, cache, states, past, replies) = Default::default();
        let mut reference = Reference { group, data, applied, cache, states, past, replies };
        reference.data.stage(group, copy, contents);
        reference.data.write_packed(group, &reference.applied, PackedChanges::default());
        reference.note_state();
        reference
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        let mut replies = mem::take(&mut self.replies);
        self.run(entry, |write, reply| replies.extend(reply.map(|it| (write.to_request(), it))));
        self.replies = replies;
        self.note_state();
    }

    /// The same, but keeps no record. A write that is beyond its allowance has no reply.
    pub(super) fn run(&mut self, entry: &Entry, mut answer: impl FnMut(&Write<'_>, Option<Reply>)) {
        let (data, group, stored) = (&self.data, self.group, &self.applied);
        let desk =
            Stack { data, group, stored, drafts: &[], is_careful: false }.open(&mut self.cache);
        let drafted = desk.draft(stored.position.index + 1, entry, |write, reply| {
            answer(write, reply.ok().map(|it| it.decode()));
        });
        let (draft, _) = drafted.expect("a committed entry decodes");
        self.applied = draft.applied.clone();
        self.data.write_packed(group, &self.applied, draft.changes());
    }

    fn note_state(&mut self) {
        self.states.push((self.applied.clone(), self.data.digest(self.group, self.applied.copy)));
        self.past.extend((self.group == METADATA_GROUP).then(|| self.data.clone()));
    }

    /// Whether a copy is what the log up to its position leaves, head and all.
    pub(super) fn matches(&self, applied: &Applied, data: &MemoryData) -> bool {
        let place = applied.position.index.checked_sub(Position::BOOTSTRAP.index);
        place.and_then(|it| self.states.get(it as usize)).is_some_and(|(right, contents)| {
            Applied { replica: right.replica, copy: right.copy, ..applied.clone() } == *right
                && data.digest(self.group, applied.copy) == *contents
        })
    }

    /// The entry that took the group's ledger time to `time` or beyond.
    pub(super) fn first_to_reach(&self, time: u64) -> Option<u64> {
        let mut heads = self.states.iter().map(|it| &it.0);
        heads.find(|it| Head::of(it).is_some_and(|it| it.time >= time)).map(|it| it.position.index)
    }

    /// Whether the metadata group could ever have given this answer.
    pub(super) fn could_answer(&self, request: &Request, reply: &Reply) -> bool {
        if request.writes() {
            return self.replies.iter().any(|it| it.0.ops == request.ops && it.1 == *reply);
        }
        self.past.iter().rev().any(|data| read(self.group, data, request) == *reply)
    }
}

pub(super) fn read(group: GroupId, data: &MemoryData, request: &Request) -> Reply {
    let (applied, mut cache) = (data.applied(group).expect("it was stored"), Cache::default());
    Ledger::open(data, group, applied.copy, &applied.summary, &mut cache).read(request)
}
