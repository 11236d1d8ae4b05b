//! The state machine's half of a replica, which touches the data.
//!
//! It applies entries speculatively and evaluates reads. The write set of an entry is its *draft*,
//! which stays in memory until the replica says to store it. The applier decides nothing, and
//! answers no client.

mod answers;
mod evaluate;
mod in_memory;
mod task;

pub(crate) use answers::{Answer, Answers, PREPAID_REPLY_BYTES};
pub(crate) use task::Question;
pub use task::{Beside, DraftOrder, Drafted, Outcome, ReadResult, Reading, Task};

use crate::{Budget, SnapshotOrder, Visit};
use evaluate::Reach;
use quillmark_ledger::{Cache, Draft, Head, IdleSpan, Pooled, Stack, state_hash_of};
use quillmark_model::{Applied, Data, Envelope, GroupId, ReplicaId, ReportedHash};
use smallvec::SmallVec;
use std::mem;

/// A task that stores more than this leaves the last of the store's buffer to those that do not.
const MAX_SMALL_WRITE_BYTES: usize = 2 << 10;
/// An index up to this size can be rebuilt for each turn. A quiet group's is never larger.
const MAX_SMALL_INDEX_BYTES: usize = 1 << 20;

/// One group's place in the state store.
#[derive(Default)]
pub struct Applier {
    /// The stored head. It is read from the store when first needed.
    stored: Option<Applied>,
    /// Of the entries that follow it.
    drafts: SmallVec<[Pooled<Draft>; 2]>,
    /// As of the last draft.
    cache: Cache,
    /// The last entry that was to be stored. Only a quarantined copy falls short of it, and keeps
    /// those drafts.
    agreed: u64,
    is_quarantined: bool,
    /// How many more drafts read past the store's caches, since one of those may be what stopped the copy.
    wary_drafts: u8,
    /// Orders for receivers that the stored membership does not name yet.
    early_orders: Vec<SnapshotOrder>,
    downtime: Downtime,
}

/// What is known of the span without changes in which this node was restarted. With it, a sweep for
/// the standing prepares of before can pass over the group, though that has been written to since.
#[derive(Clone, Copy)]
enum Downtime {
    /// It ends with the first change after the entries that the log held at the start.
    Open {
        last_logged: u64,
    },
    Ended(IdleSpan),
}

impl Default for Downtime {
    fn default() -> Downtime {
        Downtime::Open { last_logged: 0 }
    }
}

/// What a task works with.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Context<'a> {
    pub group: GroupId,
    pub data: &'a dyn Data,
    pub budget: &'a Budget,
    /// The clock for the deadlines of reads.
    pub unix_micros: &'a dyn Fn() -> u64,
}

impl Applier {
    /// Runs `tasks`, and waits whenever the store does.
    pub fn turn(
        &mut self,
        context: Context<'_>,
        tasks: impl Iterator<Item = Task>,
        emit: &mut dyn FnMut(Outcome),
    ) {
        let cached_bytes = self.cache.bytes();
        for task in tasks {
            self.run(context, &task, emit);
        }
        self.account(cached_bytes, context.budget);
    }

    /// Shows `visit` the memory beyond its own that its next draft or reading will read first.
    pub fn visit_memory(&self, visit: &impl Visit) {
        self.stored.iter().for_each(|head| visit.visit(&head.summary[..]));
        self.drafts.first().inspect(|&draft| visit.visit(&**draft));
    }

    /// The head of the stored copy, if that is at hand, in service and sound.
    pub fn stored_head(&self) -> Option<Head> {
        Head::of(self.stored.as_ref().filter(|_| !self.is_quarantined)?)
    }

    /// The span that the group's first change since this node's start has ended, if the copy is in service.
    pub fn downtime(&self) -> Option<IdleSpan> {
        match self.downtime {
            Downtime::Ended(span) if !self.is_quarantined => Some(span),
            _ => None,
        }
    }

    /// The state hash of the last draft, or of the stored copy, if that is `replica`'s and in
    /// service.
    pub fn reported_hash(&self, replica: ReplicaId) -> Option<ReportedHash> {
        let head = self.drafts.last().map(|draft| &draft.applied).or(self.stored.as_ref());
        let head = head.filter(|head| head.replica == replica && !self.is_quarantined)?;
        Some(ReportedHash {
            state_hash: state_hash_of(head).ok()??,
            is_agreed: self.drafts.is_empty(),
        })
    }

    fn run(&mut self, context: Context<'_>, task: &Task, emit: &mut dyn FnMut(Outcome)) {
        let Context { group, data, budget, unix_micros } = context;
        match task {
            &Task::ExpectReplay(last_logged) => self.downtime = Downtime::Open { last_logged },
            Task::Load(applied) => self.stored = Some(Applied::clone(applied)),
            Task::Install(applied) => {
                data.install(group, applied);
                *self = Applier { stored: Some(Applied::clone(applied)), ..Applier::default() };
            }
            Task::Destroy => {
                data.destroy(group);
                *self = Applier::default();
            }
            Task::Draft(order) if self.is_in_service(context, emit) => {
                let Applier { stored, drafts, cache, .. } = self;
                let is_careful = self.wary_drafts > 0;
                self.wary_drafts -= u8::from(is_careful);
                let stack = Stack { is_careful, ..stack(context, stored, drafts) };
                let result = evaluate::draft(stack, cache, order, Reach::Disk, budget);
                // A read that failed has found less than there is.
                if self.is_in_service(context, emit)
                    && let Some((draft, drafted)) = result
                {
                    self.drafts.push(draft);
                    emit(Outcome::Drafted(drafted));
                }
            }
            Task::Draft(_) => {}
            &Task::Store { index, bytes } => {
                self.agreed = index;
                self.store(context, emit);
                budget.finish_applying(bytes);
                if bytes > MAX_SMALL_WRITE_BYTES {
                    data.spare_reserve();
                }
            }
            Task::Tell(envelope, urgency) => {
                if let reported_hash @ Some(_) = self.reported_hash(envelope.from) {
                    emit(Outcome::Tell(
                        Envelope { reported_hash, ..(**envelope).clone() },
                        *urgency,
                    ));
                }
            }
            Task::Discard => self.discard(),
            Task::DropIndex => self.cache = Cache::default(),
            Task::Read(reading) => {
                let mut read_result = None;
                if self.is_in_service(context, emit) {
                    let stack = Stack {
                        is_careful: self.wary_drafts > 0,
                        ..stack(context, &self.stored, &self.drafts)
                    };
                    read_result = evaluate::read(stack, reading, Reach::Disk, budget, unix_micros);
                }
                let read_result = read_result.filter(|_| self.is_in_service(context, emit));
                budget.finish_applying(reading.cost());
                emit(Outcome::ReadResult(
                    read_result.unwrap_or(ReadResult::without_result(reading.question)),
                ));
            }
            Task::SendSnapshot(_) if self.is_quarantined => {}
            Task::SendSnapshot(order) => {
                self.early_orders.retain(|earlier| earlier.to != order.to);
                self.early_orders.push(*order);
                self.store(context, emit);
            }
            Task::Quarantine => {
                (self.is_quarantined, self.early_orders) = (true, Vec::new());
                // Without a mark, nobody would resume it.
                if data.applied(group).is_some_and(|it| !data.is_quarantined(group, it.copy)) {
                    data.set_unreadable(group, true);
                }
            }
            Task::Resume => {
                data.set_unreadable(group, false);
                (self.stored, self.is_quarantined, self.wary_drafts) = (None, false, u8::MAX);
                self.discard();
                self.store(context, emit);
            }
            Task::Enforced(version) => emit(Outcome::Enforced(*version)),
        }
    }

    /// Takes the first draft's head for the stored one, and drops the rest of that draft.
    fn pass_first_draft(&mut self) {
        let stored = self.stored.as_mut().expect("the head has been loaded");
        if let Downtime::Open { last_logged } = self.downtime
            && stored.position.index >= last_logged
            && let Some(span) = IdleSpan::ended_by(stored, &self.drafts[0])
        {
            self.downtime = Downtime::Ended(span);
        }
        let Applied { position, membership, summary, .. } = &mut self.drafts[0].applied;
        stored.position = *position;
        stored.membership.clone_from(membership);
        mem::swap(&mut stored.summary, summary);
        if self.drafts.len() > 1 {
            self.drafts.remove(0);
        } else {
            self.drafts = SmallVec::new();
        }
    }

    /// Loads the head if need be, and tells the replica when its copy is first found to be
    /// quarantined.
    fn is_in_service(&mut self, context: Context<'_>, emit: &mut dyn FnMut(Outcome)) -> bool {
        let Context { group, data, .. } = context;
        let load = || data.applied(group).expect("a copy is installed before it is used");
        let stored = self.stored.get_or_insert_with(load);
        if !self.is_quarantined && data.is_quarantined(group, stored.copy) {
            self.is_quarantined = true;
            emit(Outcome::Unreadable(stored.replica));
        }
        !self.is_quarantined
    }

    /// Stores the drafts that are agreed on, and passes on the orders that waited for them.
    fn store(&mut self, context: Context<'_>, emit: &mut dyn FnMut(Outcome)) {
        while self.is_in_service(context, emit) {
            let stored = self.stored.as_ref().expect("it has just been loaded");
            let Some(next) = self.drafts.first_mut().filter(|it| index_of(it) <= self.agreed)
            else {
                let is_named = |to| stored.membership.members().any(|member| member == to);
                let due = self.early_orders.extract_if(.., |order| is_named(order.to));
                due.for_each(|order| emit(Outcome::SendSnapshot(order)));
                break;
            };
            publish(next, context);
            // One that was written just as the copy was quarantined is met again when it resumes.
            if index_of(next) > stored.position.index {
                context.data.write_packed(context.group, &next.applied, next.changes());
                if context.data.is_quarantined(context.group, stored.copy) {
                    continue;
                }
            }
            self.pass_first_draft();
        }
        self.early_orders.shrink_to_fit();
    }

    fn discard(&mut self) {
        self.drafts.retain(|draft| index_of(draft) <= self.agreed);
        self.cache = Cache::default();
    }

    /// Counts the cache, which held `before`, or drops it if memory is short.
    fn account(&mut self, before: usize, budget: &Budget) {
        let after = self.cache.bytes();
        budget.resize_index(before, after);
        let is_short = || budget.index_bytes() > budget.limits.index_bytes / 4 * 3;
        if (1..=MAX_SMALL_INDEX_BYTES).contains(&after) && is_short() {
            self.cache = Cache::default();
            budget.resize_index(after, 0);
        }
    }
}

/// It comes before the draft is stored, so that no poll sees the head and misses the recent
/// changes.
#[inline]
fn publish(draft: &mut Draft, Context { group, budget, .. }: Context<'_>) {
    if let Some(recent) = draft.recent.take() {
        budget.poll_state.publish(group, *recent, budget.limits.recent_bytes / 4);
    }
}

fn index_of(draft: &Draft) -> u64 {
    draft.applied.position.index
}

fn stack<'a>(
    Context { group, data, .. }: Context<'a>,
    stored: &'a Option<Applied>,
    drafts: &'a [Pooled<Draft>],
) -> Stack<'a> {
    let stored = stored.as_ref().expect("the head has been loaded");
    Stack { data, group, stored, drafts, is_careful: false }
}
