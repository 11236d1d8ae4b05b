//! One call of `Follow`.

mod catching_up;
mod progress_check;

use crate::{
    Answer, Batch, Question, Refused, Report,
    bulk_reads::BulkReads,
    catch_up_windows::CatchUpWindows,
    coverage::Coverage,
    leader_reads::LeaderReads,
    poll_state::bytes_of,
    send_buffer::{BUFFER_BYTES, SendBuffer},
    sent_pages::SentPages,
    sources::Sources,
};
use bytes::Bytes;
use progress_check::ProgressCheck;
use quillmark_ledger::RecentChanges;
use quillmark_model::{GroupId, MapVersion, Moment, NodeId};
use quillmark_proto::Change;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::{Range, RangeInclusive},
    time::Duration,
};

/// A group that has not got past a time so long after is given an entry.
const PATIENCE: Duration = Duration::from_secs(2);
/// Between two of those, so that a dead node's idle groups are not all woken at once.
const ENTRY_PAUSE: Duration = Duration::from_millis(2);

/// It takes the answers to its [calls](Stream::calls), and gives batches.
pub struct Stream {
    through: u64,
    /// The latest that it has heard. Its calls spread that to nodes which have no other dealings.
    ledger_time: u64,
    sources: Sources,
    coverage: Coverage,
    send_buffer: SendBuffer,
    windows: CatchUpWindows,
    sent_pages: SentPages,
    bulk: BulkReads,
    leader_reads: LeaderReads,
    /// Groups that may have to be read, each after its rank.
    behind: BTreeSet<(u64, GroupId)>,
    /// Those that only their leaders can give.
    left_to_leaders: BTreeSet<GroupId>,
    /// Those that may not have to be, by the node whose further recent changes will tell.
    undecided: BTreeMap<NodeId, BTreeSet<GroupId>>,
    /// Groups that no closed timestamp has taken past `overdue`.
    stalled: Vec<GroupId>,
    overdue: u64,
    next_entry: Moment,
    /// When those are next looked for, and the ledger time that will then be overdue.
    review: Option<(Moment, u64)>,
    progress_check: ProgressCheck,
    map_version: MapVersion,
    /// By group, and the time that it follows.
    early: BTreeMap<(GroupId, u64), RecentChanges>,
    early_bytes: usize,
    guesses: usize,
}

/// What a stream may know of its node.
#[allow(missing_docs)]
pub struct Surroundings<'a> {
    pub now: Moment,
    pub ledger_time: u64,
    pub map_version: MapVersion,
    /// The nodes on which that map places any of some groups.
    pub holders: &'a dyn Fn(Range<GroupId>) -> BTreeSet<NodeId>,
}

/// A question for a node. It must get exactly one answer, which is [`Answer::Again`] if none comes in time.
#[allow(missing_docs)]
pub struct Call {
    pub token: Token,
    pub question: Question,
}

/// Goes back with the answer.
#[derive(Debug, Clone, Copy)]
pub struct Token {
    /// Who is asked.
    pub node: NodeId,
    subject: Subject,
}

#[derive(Debug, Clone, Copy)]
enum Subject {
    Poll,
    /// With when it was asked for.
    RequestBatch(u64, Moment),
    Group(GroupId),
}

impl Stream {
    /// Roughly the most memory that one takes for these `groups`.
    pub fn memory_for(groups: &Range<GroupId>) -> usize {
        groups.clone().count() * Coverage::GROUP_BYTES
            + max_early_bytes(groups)
            + BUFFER_BYTES
            + BulkReads::BYTES
    }

    /// For the changes in `(after, through]` of the accounts with these `hashes`, which lie in `groups`.
    pub fn new(
        groups: Range<GroupId>,
        hashes: RangeInclusive<u64>,
        (after, through): (u64, u64),
    ) -> Stream {
        Stream {
            through,
            ledger_time: 0,
            sources: Sources::default(),
            coverage: Coverage::new(groups, after),
            send_buffer: SendBuffer::new(hashes, after),
            windows: CatchUpWindows::default(),
            leader_reads: LeaderReads::default(),
            sent_pages: SentPages::default(),
            bulk: BulkReads::default(),
            behind: BTreeSet::new(),
            left_to_leaders: BTreeSet::new(),
            undecided: BTreeMap::new(),
            stalled: Vec::new(),
            overdue: 0,
            next_entry: Moment(0),
            review: None,
            progress_check: ProgressCheck::default(),
            map_version: 0,
            early: BTreeMap::new(),
            early_bytes: 0,
            guesses: 0,
        }
    }

    /// The next batch that has a change or a later watermark.
    pub fn next_batch(&mut self, now: Moment) -> Option<Batch> {
        self.send_buffer.take(now)
    }

    /// The calls to make now, and when to ask again if no answer comes and no batch is taken.
    /// A consumer that takes nothing causes none.
    pub fn calls(&mut self, outside: &Surroundings<'_>) -> (Vec<Call>, Option<Moment>) {
        self.ledger_time = self.ledger_time.max(outside.ledger_time);
        let (now, heard, mut calls) = (outside.now, self.ledger_time, Vec::new());
        if self.send_buffer.is_full() || self.coverage.watermark() >= self.through {
            self.review = None;
            return (calls, self.send_buffer.next_due(now));
        }
        if self.review.is_none_or(|(at, _)| at <= now) {
            self.review(outside);
        }
        while let Some((node, poll)) =
            self.sources.next_poll(self.coverage.groups.clone(), heard, now)
        {
            calls.push(Call {
                token: Token { node, subject: Subject::Poll },
                question: Question::Poll(poll),
            });
        }
        self.begin_in_bulk(outside);
        while let Some((number, questions)) = self.bulk.next_questions() {
            let subject = Subject::RequestBatch(number, now);
            calls.extend(
                questions.map(|(node, question)| Call { token: Token { node, subject }, question }),
            );
        }
        self.begin_leader_reads(now);
        while let Some((group, hint, history_rpc)) = self.leader_reads.next_history_rpc(now) {
            let node = if hint == 0 { self.guess(group, outside) } else { hint };
            let question = Question::HistoryRpc { group, history_rpc, heard };
            calls.push(Call { token: Token { node, subject: Subject::Group(group) }, question });
        }
        let entry = Some(self.next_entry)
            .filter(|_| !self.stalled.is_empty() && self.leader_reads.has_room());
        let timers = [
            self.sources.next_due(),
            self.leader_reads.next_due(),
            self.review.map(|it| it.0),
            entry,
        ];
        (calls, timers.into_iter().flatten().chain(self.send_buffer.next_due(now)).min())
    }

    /// Notes the version of the map that a node had when it answered.
    pub fn hear_of_map(&mut self, version: MapVersion) {
        self.progress_check.hear_of_map(version);
    }

    /// Takes the answer to a call.
    pub fn hear(
        &mut self,
        Token { node, subject }: Token,
        answer: Answer,
        now: Moment,
    ) -> Result<(), Refused> {
        match (subject, answer) {
            (Subject::Poll, Answer::Report(report)) => self.take_report(node, report, now),
            (Subject::Poll, _) if self.sources.note_failure(node, now) => {
                self.coverage.forget(node, &self.sources)
            }
            (Subject::Poll, _) => {}
            (Subject::RequestBatch(number, asked_at), answer) => {
                if !matches!(answer, Answer::Excerpts(_)) {
                    self.sources.note_failed_read(node, asked_at, now);
                }
                for (group, page) in self.bulk.hear(number, node, answer) {
                    match page {
                        Some(page) => {
                            if !self.take_excerpt(group, page) {
                                self.bulk.end(group);
                            }
                        }
                        None => _ = self.left_to_leaders.insert(group),
                    }
                }
            }
            (Subject::Group(group), Answer::TooOld) => {
                let sent = self.coverage.sent(group);
                if self.leader_reads.end(group) == Some(sent) {
                    return Err(Refused::Expired(sent));
                }
                // Recent changes have overtaken it.
                self.consider(group);
            }
            (Subject::Group(group), answer) => {
                let excerpt = self.leader_reads.hear((group, node), &answer, now);
                if excerpt.is_some_and(|excerpt| !self.take_excerpt(group, excerpt)) {
                    self.leader_reads.end(group);
                }
            }
        }
        if self.coverage.advance(self.through, &self.sources) {
            self.send_buffer.raise(self.coverage.watermark());
            self.progress_check.note_rise();
        }
        self.begin_window();
        if self.progress_check.is_cut_off() { Err(Refused::CutOff) } else { Ok(()) }
    }

    fn take_report(&mut self, node: NodeId, mut report: Report, now: Moment) {
        self.ledger_time = self.ledger_time.max(report.closed_timestamp);
        if self.sources.note_incarnation(node, report.incarnation) {
            self.coverage.forget(node, &self.sources);
        }
        for (group, recent) in mem::take(&mut report.recent) {
            self.take_recent_changes(group, recent);
        }
        let roles = mem::take(&mut report.roles);
        for (group, replica_role) in roles.iter().cloned() {
            self.coverage.note_role(node, group, replica_role, &self.sources);
        }
        self.sources.note_report(node, report, now);
        let earlier = (!self.sources.has_more_recent(node)).then(|| self.undecided.remove(&node));
        let groups =
            roles.into_iter().map(|it| it.0).chain(earlier.flatten().into_iter().flatten());
        groups.for_each(|group| self.consider(group));
    }

    fn take_recent_changes(&mut self, group: GroupId, recent: RecentChanges) {
        if recent.after <= self.coverage.sent(group) {
            self.send(group, recent);
            return self.take_early_recent_changes(group);
        }
        if self.early_bytes > max_early_bytes(&self.coverage.groups) {
            (self.early, self.early_bytes) = Default::default();
        }
        self.early_bytes += bytes_of(&recent);
        self.early_bytes -=
            self.early.insert((group, recent.after), recent).as_ref().map_or(0, bytes_of);
    }

    fn take_early_recent_changes(&mut self, group: GroupId) {
        while let Some((_, recent)) = {
            self.early
                .extract_if((group, 0)..=(group, self.coverage.sent(group)), |_, _| true)
                .next()
        } {
            self.early_bytes -= bytes_of(&recent);
            self.send(group, recent);
        }
    }

    /// It must follow on what has been sent.
    fn send(&mut self, group: GroupId, RecentChanges { through, changes, .. }: RecentChanges) {
        let sent = self.coverage.sent(group);
        if through > sent
            && let Some(changes) = self.unsent(group, changes)
        {
            self.send_buffer.add(changes);
            self.sent_pages.forget_through(group, through);
            self.coverage.edit(group, |progress| progress.sent = through);
        }
    }

    /// `None` if they are malformed.
    fn unsent(&self, group: GroupId, changes: Bytes) -> Option<Vec<Change>> {
        let mut changes =
            self.send_buffer.select(changes, (self.coverage.sent(group), self.through))?;
        self.sent_pages.remove_from(&mut changes, group);
        Some(changes)
    }

    fn is_stalled(&self, group: GroupId) -> bool {
        !self.coverage.is_behind(group) && self.coverage.bound(group, &self.sources) < self.overdue
    }

    /// Follows the map, and looks for the groups that hold the watermark up with nothing being done about it.
    fn review(&mut self, outside: &Surroundings<'_>) {
        if mem::replace(&mut self.map_version, outside.map_version) != outside.map_version {
            self.sources.want(&(outside.holders)(self.coverage.groups.clone()), outside.now);
        }
        let next = if self.sources.are_heard() { self.ledger_time.min(self.through) } else { 0 };
        self.progress_check.begin_review(self.coverage.watermark());
        let Some((_, overdue)) = self.review.replace((outside.now + PATIENCE, next)) else {
            return;
        };
        let is_unanswered = self.send_buffer.is_empty() && self.sources.are_most_silent();
        self.progress_check.judge(outside.map_version, is_unanswered);
        self.coverage.regroup(overdue, &self.sources);
        if self.coverage.watermark() < overdue {
            Vec::from_iter(self.coverage.open()).into_iter().for_each(|it| self.consider(it));
            if self.stalled.is_empty() {
                self.overdue = overdue;
                self.stalled =
                    self.coverage.groups.clone().filter(|&it| self.is_stalled(it)).collect();
            }
        }
    }
}

/// Of the recent changes that wait for earlier changes to be read.
fn max_early_bytes(groups: &Range<GroupId>) -> usize {
    (groups.clone().count() << 10).clamp(1 << 20, 16 << 20)
}
