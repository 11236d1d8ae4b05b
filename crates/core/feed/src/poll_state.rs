//! What a node keeps for polls. It keeps nothing for any one stream, and nothing at all before the first poll.

use crate::{Poll, Report, generations::Generations};
use quillmark_ledger::RecentChanges;
use quillmark_model::{GroupId, Moment, TIMESTAMP_BOUND_LEAD};
use std::{
    collections::VecDeque,
    sync::{
        Mutex, MutexGuard, OnceLock,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
        mpsc::{Receiver, Sender, channel},
    },
    time::Duration,
};

/// The timestamp bound is raised once half of its lead is left.
const TIMESTAMP_BOUND_NANOS: u64 = TIMESTAMP_BOUND_LEAD.as_nanos() as u64;
/// Recent changes are gathered for so long after a poll.
const INTEREST: Duration = Duration::from_secs(30);
const PAGE_GROUPS: usize = 8 << 10;
/// A report takes no further recent changes once it has this much. Those that are larger are left
/// to be read.
const PAGE_BYTES: usize = 1 << 20;
const OVERHEAD_BYTES: usize = 80;

/// Workers and appliers tell it things without a lock.
#[derive(Debug)]
pub struct PollState {
    /// A bit for each group whose role may have changed since the last poll.
    touched: OnceLock<Box<[AtomicU64]>>,
    wants_recent_changes: AtomicBool,
    inbox: Sender<(GroupId, RecentChanges)>,
    inbox_bytes: AtomicUsize,
    /// No later incarnation on this disk begins below this ledger time.
    timestamp_bound: AtomicU64,
    sorted: Mutex<Sorted>,
}

/// What only polls touch.
#[derive(Debug)]
struct Sorted {
    inbox: Receiver<(GroupId, RecentChanges)>,
    polled_at: Moment,
    /// The highest that has been given to the log.
    timestamp_bound: u64,
    generation: u64,
    generations: Generations,
    recent: VecDeque<(GroupId, RecentChanges)>,
    recent_bytes: usize,
    /// How much came before that.
    recent_dropped: u64,
}

impl Default for PollState {
    fn default() -> PollState {
        let (sender, inbox) = channel();
        let (
            polled_at,
            timestamp_bound,
            generation,
            generations,
            recent,
            recent_bytes,
            recent_dropped,
        ) = Default::default();
        let sorted = Mutex::new(Sorted {
            inbox,
            polled_at,
            timestamp_bound,
            generation,
            generations,
            recent,
            recent_bytes,
            recent_dropped,
        });
        let (touched, wants_recent_changes, inbox_bytes, timestamp_bound) = Default::default();
        PollState {
            touched,
            wants_recent_changes,
            inbox: sender,
            inbox_bytes,
            timestamp_bound,
            sorted,
        }
    }
}

impl PollState {
    /// Must be called within a group's turn: by a leader before it takes a time, and by any replica whose
    /// term or role has changed. A poll then waits for that turn's end, and looks.
    #[inline]
    pub fn touch(&self, group: GroupId) {
        let bit = 1 << (group % 64);
        if let Some(word) = self.touched.get().and_then(|it| it.get((group / 64) as usize))
            && word.load(SeqCst) & bit == 0
        {
            word.fetch_or(bit, SeqCst);
        }
    }

    /// Whether leaders should gather recent changes.
    #[inline]
    pub fn wants_recent_changes(&self) -> bool {
        self.wants_recent_changes.load(Relaxed)
    }

    /// Takes the recent changes of a draft that is agreed on, unless `max_bytes` wait for a poll
    /// already.
    pub fn publish(&self, group: GroupId, recent: RecentChanges, max_bytes: usize) {
        if recent.changes.len() <= PAGE_BYTES && self.inbox_bytes.load(Relaxed) < max_bytes {
            self.inbox_bytes.fetch_add(bytes_of(&recent), Relaxed);
            _ = self.inbox.send((group, recent));
        }
    }

    /// The latest that the node may close, whose ledger time is `time`. A new timestamp bound is
    /// passed to `store`.
    pub fn close(&self, time: u64, store: impl FnOnce(u64)) -> u64 {
        let mut sorted = self.sorted();
        if sorted.timestamp_bound < time.saturating_add(TIMESTAMP_BOUND_NANOS / 2) {
            sorted.timestamp_bound = time.saturating_add(TIMESTAMP_BOUND_NANOS);
            store(sorted.timestamp_bound);
        }
        time.min(self.timestamp_bound.load(SeqCst))
    }

    /// That timestamp bound is durable.
    pub fn note_stored(&self, timestamp_bound: u64) {
        self.timestamp_bound.fetch_max(timestamp_bound, SeqCst);
    }

    /// Takes in all that has happened to a cluster of so many `groups`.
    pub fn gather(&self, groups: u64, now: Moment) {
        let sorted = &mut *self.sorted();
        let touched =
            self.touched.get_or_init(|| (0..groups.div_ceil(64)).map(|_| 0.into()).collect());
        (sorted.polled_at, sorted.generation) = (now, sorted.generation + 1);
        for (word, bits) in (0..).zip(touched).filter(|it| it.1.load(SeqCst) != 0) {
            sorted.generations.note(word, bits.swap(0, SeqCst), sorted.generation);
        }
        self.wants_recent_changes.store(true, Relaxed);
    }

    /// The groups whose roles are due in `report`. `is_held` says
    /// whether the node should have a replica of one.
    pub fn list(
        &self,
        poll: &Poll,
        is_held: impl Fn(GroupId) -> bool,
        report: &mut Report,
    ) -> Vec<GroupId> {
        let (sorted, end) = (self.sorted(), poll.groups.end);
        let (from, generation) = match poll.incarnation == Some(report.incarnation) {
            true => (poll.from, poll.generation),
            false => (poll.groups.start, 0),
        };
        let groups = 64 * self.touched.get().map_or(0, |it| it.len()) as u64;
        let mut due: Box<dyn Iterator<Item = GroupId>> = match generation {
            0 => Box::new((from..end.min(groups)).filter(|&group| is_held(group))),
            _ => Box::new(sorted.generations.since(generation, from..end)),
        };
        let page = due.by_ref().take(PAGE_GROUPS).collect();
        (report.generation, report.rest) = (sorted.generation, due.next());
        page
    }

    /// Must follow the roles, so that it has the recent changes of all that they show. It keeps
    /// `max_bytes` of recent changes.
    pub fn add_recent_changes(&self, poll: &Poll, max_bytes: usize, report: &mut Report) {
        let sorted = &mut *self.sorted();
        self.keep_recent_changes(sorted, max_bytes);
        let had = if poll.incarnation == Some(report.incarnation) { poll.recent } else { 0 };
        report.recent_through = had.max(sorted.recent_dropped);
        let mut bytes = 0;
        for (group, recent) in
            sorted.recent.iter().skip((report.recent_through - sorted.recent_dropped) as usize)
        {
            report.has_more_recent = bytes >= PAGE_BYTES;
            if report.has_more_recent {
                break;
            } else if poll.groups.contains(group) {
                bytes += bytes_of(recent);
                report.recent.push((*group, recent.clone()));
            }
            report.recent_through += 1;
        }
    }

    /// Stops gathering recent changes, and frees them, if nobody has polled for a while. Call it
    /// now and then.
    pub fn rest(&self, now: Moment) {
        let sorted = &mut *self.sorted();
        if now - sorted.polled_at > INTEREST {
            self.wants_recent_changes.store(false, Relaxed);
            self.keep_recent_changes(sorted, 0);
            sorted.recent.shrink_to_fit();
        }
    }

    fn keep_recent_changes(&self, sorted: &mut Sorted, max_bytes: usize) {
        for (group, recent) in sorted.inbox.try_iter() {
            self.inbox_bytes.fetch_sub(bytes_of(&recent), Relaxed);
            sorted.recent_bytes += bytes_of(&recent);
            sorted.recent.push_back((group, recent));
        }
        while let Some((_, recent)) =
            sorted.recent.pop_front_if(|_| sorted.recent_bytes > max_bytes)
        {
            sorted.recent_bytes -= bytes_of(&recent);
            sorted.recent_dropped += 1;
        }
    }

    fn sorted(&self) -> MutexGuard<'_, Sorted> {
        self.sorted.lock().expect("a panic ends the process")
    }
}

/// Roughly the memory that it takes.
pub(crate) fn bytes_of(recent: &RecentChanges) -> usize {
    recent.changes.len() + OVERHEAD_BYTES
}
