//! What all the replicas of a node share: memory, room on the disk, bandwidth for hot groups, and
//! time for background tasks.

use crate::{
    Bookings, Stalls,
    headroom::Headroom,
    line::Line,
    permits::{Permit, Permits, Purpose},
};
use crossbeam_utils::CachePadded;
use quillmark_model::{Backpressure, GroupId, Moment};
use quillmark_proto::limits::VALUE_BYTES;
use quillmark_time::LedgerClock;
use quillmark_transactions::{Holds, LedGroups};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

/// The sizes of a [`Budget`].
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Beyond this, a group moves its oldest applied entries from memory to the spool.
    pub group_log_bytes: usize,
    /// Once all entries take this much, no group keeps any in memory for a member that is silent.
    pub retained_bytes: usize,
    /// Once all entries take this much, no group keeps any for a member that is catching up. Once
    /// those that cannot be dropped do, the node takes only one small request at a time for each
    /// group, though groups without a leader or a majority always leave the others an eighth. It takes no more entries from other leaders once those waiting to be applied fill the
    /// room above `retained_bytes`.
    pub entry_bytes: usize,
    /// For the indexes of outcomes. As they near this the small ones are dropped after each use, and
    /// beyond it hot groups refuse writes that have ids.
    pub index_bytes: usize,
    /// What all hot groups together may propose and read. One alone may have twice this.
    pub hot_bytes_per_second: u64,
    /// For the latest changes, while the feed is followed. A quarter as much again may wait for a poll.
    pub news_bytes: usize,
    /// The most groups that do one kind of background task at once, however long a round trip takes.
    pub permits: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            group_log_bytes: 48 << 20,
            retained_bytes: 384 << 20,
            entry_bytes: 512 << 20,
            index_bytes: 512 << 20,
            hot_bytes_per_second: 25_000_000,
            news_bytes: 64 << 20,
            permits: 8_192,
        }
    }
}

/// Work that no client waits for, and that one event can ask of every group at once. Each kind has
/// a queue of time slots, so that it runs at a steady rate instead of in a wave. Work that is to go
/// as fast as it can needs only a [`Permit`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum BackgroundTask {
    /// Handing the lead away from a node that should not have it.
    Relieve,
    /// Handing the lead back to the preferred node.
    HandBack,
    /// Beginning a move.
    Move,
}

impl BackgroundTask {
    /// The length of its slots. Several nodes hand back to the same one at once:
    /// six give it 20,000 leaderships a second, which take about two thirds of a core.
    fn micros(self) -> u64 {
        match self {
            BackgroundTask::Relieve => 65,
            BackgroundTask::HandBack => 300,
            BackgroundTask::Move => 3_000,
        }
    }

    /// Slots that were booked and never used must not push later ones away for ever.
    fn horizon(self) -> Duration {
        Duration::from_micros(self.micros() * 200_000)
    }
}

/// Time slots, handed out in order.
#[derive(Debug, Default)]
struct RateLimiter {
    booked_until: AtomicU64,
}

impl RateLimiter {
    /// Books the first free `micros` between `earliest` and `latest`, and returns their start.
    fn book(&self, micros: u64, earliest: Moment, latest: Moment) -> Moment {
        let start = |until: u64| until.clamp(earliest.0, latest.0);
        Moment(start(self.booked_until.update(Relaxed, Relaxed, |until| start(until) + micros)))
    }
}

/// The memory that one group's log takes.
#[derive(Debug, Default, Clone, Copy, Hash)]
pub(crate) struct LogBytes {
    /// Entries that cannot be dropped, since they are not yet both committed and durable here.
    pub(crate) pending: usize,
    /// Entries that are kept only for members that lag.
    pub(crate) retained: usize,
    /// Those of `pending` that the applier has yet to draft.
    pub(crate) undrafted: usize,
    /// Whether `pending` must wait for a leader or a majority. Such a group takes no more.
    pub(crate) is_stranded: bool,
    /// Whether it is much, and waits only for another node that leads.
    pub(crate) is_followed: bool,
}

impl LogBytes {
    #[inline]
    fn stranded(self) -> usize {
        if self.is_stranded { self.pending } else { 0 }
    }

    #[inline]
    fn followed(self) -> usize {
        if self.is_followed { self.pending } else { 0 }
    }
}

/// Whose large replies are held. Each kind has its own share: a read that finds no room can be sent
/// again, and a write is left with an unknown outcome.
#[derive(Clone, Copy)]
pub(crate) enum Holder {
    Write,
    Read,
}

/// Counts a reply, or a write that has yet to be proposed, against a [`Budget`] until it is dropped.
pub(crate) struct HeldBytes(Arc<AtomicUsize>, usize);

impl Drop for HeldBytes {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// One node's shared allowances.
#[derive(Debug, Default)]
pub struct Budget {
    /// They never change.
    pub limits: Limits,
    /// Every write changes these two. They are padded, or each would take the other fields out of every core's cache.
    pending_bytes: CachePadded<AtomicUsize>,
    retained_bytes: CachePadded<AtomicUsize>,
    stranded_bytes: AtomicUsize,
    undrafted_bytes: AtomicUsize,
    followed_bytes: AtomicUsize,
    /// What the oversized writes in groups' queues will take, once they are proposed.
    promised_bytes: Arc<AtomicUsize>,
    /// What large intents will take as they end.
    intended_bytes: AtomicUsize,
    /// Entries on their way to the store, and reads that wait at appliers.
    applying_bytes: AtomicUsize,
    /// Spooled entries from other nodes that are still in mailboxes.
    arriving_bytes: AtomicUsize,
    /// Large replies that wait for a second copy, by their [`Holder`].
    held_bytes: [Arc<AtomicUsize>; 2],
    index_bytes: AtomicUsize,
    /// How much of the limit on hot work is being withheld, in thousandths. Below 0, more is granted.
    hot_withheld: AtomicI64,
    hot_work: RateLimiter,
    hot_micros: AtomicU64,
    /// Which groups the hot work was for.
    pub bookings: Bookings,
    /// How long work has had to wait.
    pub stalls: Stalls,
    /// How long work waits for the apply pool, here and on the neighbours.
    pub backlogs: quillmark_admission::Backlogs,
    /// What the feed is told.
    pub bulletin: quillmark_feed::Bulletin,
    /// The last group to book a large slot.
    last_heavy_group: AtomicU64,
    /// When it took over from another.
    last_heavy_change: AtomicU64,
    /// What large writes may add together, or 0 for no limit.
    bulk_bytes_per_second: AtomicU64,
    bulk: RateLimiter,
    background_tasks: [RateLimiter; 3],
    is_hurried: AtomicBool,
    permits: Permits,
    backpressure: AtomicUsize,
    recent_sync_micros: AtomicUsize,
    pub(crate) disk: Headroom,
    pub(crate) line: Line,
    /// The node's ledger time.
    pub clock: CachePadded<LedgerClock>,
    /// What keeps history from expiring.
    pub holds: Holds,
    /// Whoever gives the replicas their turns keeps this up to date.
    pub led_groups: LedGroups,
}

impl Budget {
    /// Slots this recent can still be booked, so that late timers do not lower the rate.
    const SLACK_MICROS: u64 = 2_000;
    /// Only a group that has had to wait books this much at once.
    const LARGE_SLOT_BYTES: usize = 8 << 10;
    /// A large write is slowed, and never made to miss an ordinary deadline.
    const MAX_BULK_WAIT: Duration = Duration::from_millis(500);
    /// A slot is booked after its work, and its group may never come back to wait for it. So nobody
    /// waits longer than this for the work of others. Hot groups get `BUSY` well before.
    const MAX_HOT_BACKLOG: Duration = Duration::from_secs(2);
    /// A full node leads 80,000 groups, which it hands over in under 3 s at this pace.
    const HURRIED_MICROS: u64 = 35;
    /// Legs up to this size have at least [`Self::ROOM_FOR_SMALL_LEGS`], which no single transaction fills.
    const SMALL_LEG_BYTES: usize = 4 * VALUE_BYTES;
    const ROOM_FOR_SMALL_LEGS: usize = 24 << 20;

    /// A budget of which nothing is used.
    pub fn new(limits: Limits) -> Budget {
        Budget { limits, ..Budget::default() }
    }

    /// Memory held by entries, in logs and on their way to being applied.
    #[inline]
    pub fn entry_bytes(&self) -> usize {
        self.needed_bytes() + self.retained_bytes.load(Relaxed)
    }

    /// Memory held by entries that cannot be dropped.
    #[inline]
    fn needed_bytes(&self) -> usize {
        self.pending_bytes.load(Relaxed) + self.applying_bytes.load(Relaxed)
    }

    /// Notes that a group's log has changed in size.
    #[inline]
    pub(crate) fn resize_log(&self, before: LogBytes, after: LogBytes) {
        resize(&self.pending_bytes, before.pending, after.pending);
        resize(&self.retained_bytes, before.retained, after.retained);
        resize(&self.stranded_bytes, before.stranded(), after.stranded());
        resize(&self.undrafted_bytes, before.undrafted, after.undrafted);
        resize(&self.followed_bytes, before.followed(), after.followed());
    }

    pub(crate) fn resize_intents(&self, before: usize, after: usize) {
        resize(&self.intended_bytes, before, after);
    }

    #[inline]
    pub(crate) fn resize_index(&self, before: usize, after: usize) {
        resize(&self.index_bytes, before, after);
    }

    /// Memory held by the indexes of outcomes.
    #[inline]
    pub fn index_bytes(&self) -> usize {
        self.index_bytes.load(Relaxed)
    }

    /// Counts spooled entries until their [`Input::Spooled`](crate::Input::Spooled) has been read.
    pub fn begin_arriving(&self, bytes: usize) {
        self.arriving_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn finish_arriving(&self, bytes: usize) {
        self.arriving_bytes.fetch_sub(bytes, Relaxed);
    }

    #[inline]
    pub(crate) fn begin_applying(&self, bytes: usize) {
        self.applying_bytes.fetch_add(bytes, Relaxed);
    }

    #[inline]
    pub(crate) fn finish_applying(&self, bytes: usize) {
        self.applying_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Counts a large reply that must wait for a second copy, unless such replies take too much already.
    pub(crate) fn hold_reply(&self, holder: Holder, bytes: usize) -> Option<HeldBytes> {
        let count = &self.held_bytes[holder as usize];
        let before = count.fetch_add(bytes, Relaxed);
        let held = HeldBytes(count.clone(), bytes);
        (before <= self.limits.entry_bytes / 2).then_some(held)
    }

    #[inline]
    pub(crate) fn may_retain(&self) -> bool {
        self.entry_bytes() < self.limits.retained_bytes
    }

    /// A group that sleeps drops nothing when memory runs short, so what it keeps comes on top.
    pub(crate) fn may_retain_asleep(&self) -> bool {
        self.retained_bytes.load(Relaxed) <= self.limits.entry_bytes / 8
    }

    pub(crate) fn may_retain_for_catch_up(&self) -> bool {
        self.entry_bytes() < self.limits.entry_bytes
    }

    /// Whether to refuse requests. Retained entries never count: they can go to the spool.
    pub(crate) fn is_exhausted(&self) -> bool {
        !self.is_within(0, self.limits.entry_bytes)
    }

    /// Whether held replies, the entries that cannot be dropped and `more` take less than `limit`. Stranded ones may stay for
    /// any time, so they count for only so much. But each further loss of a majority can add to them, so
    /// what they take beyond one and a half times the memory for entries counts again.
    fn is_within(&self, more: usize, limit: usize) -> bool {
        let most = self.limits.entry_bytes.saturating_add(self.limits.entry_bytes / 2);
        let excused = self.stranded_bytes.load(Relaxed).min(most).saturating_sub(limit - limit / 8);
        (self.needed_bytes() + self.reply_bytes()).saturating_sub(excused) + more < limit
    }

    /// Memory held by large replies that wait for a second copy.
    pub fn reply_bytes(&self) -> usize {
        self.held_bytes.iter().map(|it| it.load(Relaxed)).sum()
    }

    /// Counts an oversized write, if there is room for one. What it stores is copied several times on its way.
    ///
    /// A leg's values move only as its intent ends, which cannot be refused, so the intents count against it.
    pub(crate) fn promise(&self, bytes: usize, is_leg: bool) -> Option<HeldBytes> {
        let before = self.promised_bytes.fetch_add(bytes, Relaxed);
        let held = HeldBytes(self.promised_bytes.clone(), bytes);
        let (mut more, mut limit) = (before, self.room_for_oversized());
        if is_leg {
            more += self.intended_bytes.load(Relaxed);
            if bytes <= Self::SMALL_LEG_BYTES {
                limit = limit.max(Self::ROOM_FOR_SMALL_LEGS);
            }
        }
        self.is_within(more, limit).then_some(held)
    }

    /// The same for an entry of another leader. This node's own do not count, as below.
    #[inline]
    pub(crate) fn may_follow_oversized(&self) -> bool {
        self.followed_bytes.load(Relaxed) < self.room_for_oversized()
    }

    /// Counts a leg that has the [right of way](crate::line).
    pub(crate) fn promise_anyway(&self, bytes: usize) -> HeldBytes {
        self.promised_bytes.fetch_add(bytes, Relaxed);
        HeldBytes(self.promised_bytes.clone(), bytes)
    }

    #[inline]
    fn room_for_oversized(&self) -> usize {
        self.limits.entry_bytes / 4
    }

    /// Says how much more the disk can take. Entries count against that until it is said again.
    pub fn set_disk_headroom(&self, bytes: u64) {
        self.disk.measure(bytes, self.needed_bytes());
    }

    /// The same for the entries that may go further: those that hold their groups up, expiries, and ends of intents.
    pub fn set_last_disk_room(&self, rooms: [u64; 3]) {
        let passing_bytes = self.followed_bytes.load(Relaxed) + self.applying_bytes.load(Relaxed);
        self.disk.measure_beneath(rooms, passing_bytes);
    }

    /// Says how the state store is doing.
    pub fn set_backpressure(&self, backpressure: Backpressure) {
        self.backpressure.store(backpressure as usize, Relaxed);
    }

    /// What was last said of that.
    #[inline]
    pub fn backpressure(&self) -> Backpressure {
        Backpressure::ALL[self.backpressure.load(Relaxed)]
    }

    /// Says how long the log's recent syncs took.
    pub fn set_recent_sync(&self, time: Duration) {
        self.recent_sync_micros.store(time.as_micros() as usize, Relaxed);
    }

    pub(crate) fn recent_sync(&self) -> Duration {
        Duration::from_micros(self.recent_sync_micros.load(Relaxed) as u64)
    }

    /// Whether to ignore other leaders' entries for now. Only memory that frees itself may count:
    /// nodes full of uncommitted entries would otherwise wait for each other for ever.
    #[inline]
    pub(crate) fn is_behind_with_applying(&self) -> bool {
        self.backlog_bytes() > self.room_for_applying()
    }

    /// Whether to take spooled entries from other nodes. They must leave room for new ones.
    /// A small transfer has twice as much, so that those of hot groups cannot keep it waiting.
    pub fn has_room_for_catch_up(&self, is_small: bool) -> bool {
        let bytes = self.backlog_bytes() + self.arriving_bytes.load(Relaxed);
        bytes <= (self.room_for_applying() / 4).min(4 << 20) * (1 + usize::from(is_small))
    }

    #[inline]
    fn backlog_bytes(&self) -> usize {
        self.undrafted_bytes.load(Relaxed) + self.applying_bytes.load(Relaxed)
    }

    #[inline]
    fn room_for_applying(&self) -> usize {
        self.limits.entry_bytes.saturating_sub(self.limits.retained_bytes)
    }

    /// Books the next free slot for `bytes` of hot work, and returns its end. Each group
    /// waits for its slot to end before booking another, so they take equal turns.
    ///
    /// Several hot groups can be spread over nodes, but one cannot. So a group that takes turns with
    /// no other gets up to twice the rate, which is the first thing that a lower share takes away.
    pub(crate) fn book(&self, group: GroupId, bytes: usize, now: Moment) -> Moment {
        let mut share = (1000 - self.hot_withheld.load(Relaxed)) as u64;
        let micros_at =
            |share| bytes as u64 * 1_000_000_000 / (self.limits.hot_bytes_per_second * share);
        self.bookings.add(group, micros_at(share));
        if self.last_heavy_group.load(Relaxed) == group {
            share = share.max(2 * share * share.min(1000) / 1000);
        } else if bytes >= Self::LARGE_SLOT_BYTES {
            self.last_heavy_group.store(group, Relaxed);
            self.last_heavy_change.store(now.0, Relaxed);
        }
        let micros = micros_at(share);
        self.hot_micros.fetch_add(micros, Relaxed);
        let earliest = Moment(now.0.saturating_sub(Self::SLACK_MICROS));
        let latest = now + Self::MAX_HOT_BACKLOG;
        let end = self.hot_work.book(micros, earliest, latest) + Duration::from_micros(micros);
        if end > latest {
            self.hot_work.booked_until.fetch_min(latest.0, Relaxed);
        }
        end
    }

    /// The part of the time for `bytes` of hot work that is due to a lowered share, in bytes.
    pub(crate) fn surcharge(&self, bytes: usize) -> usize {
        bytes * self.hot_withheld.load(Relaxed).max(0) as usize / 1000
    }

    /// What the intents in this node's copies may yet come to store.
    pub fn reserved_disk_bytes(&self) -> u64 {
        self.disk.reserved_bytes()
    }

    /// How far ahead hot work is booked.
    pub(crate) fn hot_backlog(&self, now: Moment) -> Duration {
        Moment(self.hot_work.booked_until.load(Relaxed)) - now
    }

    /// Whether a hot group has had a slot in the last second.
    pub fn has_hot_work(&self, now: Moment) -> bool {
        self.has_hot_work_within(Duration::from_secs(1), now)
    }

    pub(crate) fn has_hot_work_within(&self, period: Duration, now: Moment) -> bool {
        let until = self.hot_work.booked_until.load(Relaxed);
        until > 0 && Moment(until) + period > now
    }

    /// Whether one group has had all the large slots lately.
    pub fn is_hot_group_alone(&self, now: Moment) -> bool {
        now - Moment(self.last_heavy_change.load(Relaxed)) > Duration::from_millis(200)
    }

    /// How much time has ever been booked for hot work. While it keeps up with the clock, the limit holds them back.
    pub fn hot_time(&self) -> Duration {
        Duration::from_micros(self.hot_micros.load(Relaxed))
    }

    /// Lets hot groups have this multiple of their limit.
    pub fn set_hot_share(&self, share: f64) {
        self.hot_withheld.store(1000 - ((share * 1000.0) as i64).max(1), Relaxed);
    }

    /// Says how fast the store can digest large writes.
    pub fn set_bulk_rate(&self, bytes_per_second: u64) {
        self.bulk_bytes_per_second.store(bytes_per_second, Relaxed);
    }

    /// Whether large writes are waiting for their slots.
    pub fn is_bulk_waiting(&self, now: Moment) -> bool {
        Moment(self.bulk.booked_until.load(Relaxed)) > now + Duration::from_millis(20)
    }

    /// Books the next free slot for a large write, and returns its start. A bulk load goes round
    /// many groups, and so makes none of them hot.
    pub(crate) fn book_bulk(&self, bytes: usize, now: Moment) -> Moment {
        let rate = self.bulk_bytes_per_second.load(Relaxed);
        let Some(micros) = (bytes as u64 * 1_000_000).checked_div(rate) else { return now };
        let earliest = Moment(now.0.saturating_sub(Self::SLACK_MICROS));
        self.bulk.book(micros, earliest, now + Self::MAX_BULK_WAIT)
    }

    /// Hands the lead away faster from now on, since the node has only seconds left.
    pub fn hurry(&self) {
        self.is_hurried.store(true, Relaxed);
    }

    /// A permit, or else `group` is sent one when its time has come.
    pub(crate) fn request_permit(&self, purpose: Purpose, group: GroupId) -> Option<Permit> {
        self.permits.request(purpose, group, self.window(purpose))
    }

    /// Whether any group waits for a permit.
    #[inline]
    pub fn owes_permits(&self) -> bool {
        self.permits.has_waiters()
    }

    /// Whether any does so for an election.
    pub fn owes_elections(&self) -> bool {
        self.permits.has_waiters_for(Purpose::Elect)
    }

    /// Whether none is out, and none is waited for. That holds in an idle cluster.
    pub fn are_permits_unused(&self) -> bool {
        self.permits.are_unused()
    }

    /// Those that can be sent by now, as [`Input::Permit`](crate::Input::Permit). Call it after any turns.
    pub fn grant_permits(&self) -> Vec<(GroupId, Permit)> {
        self.permits.grant(|purpose| self.window(purpose))
    }

    /// How many tasks must be under way for one to end every so many microseconds, by Little's law. Each takes
    /// some rounds of a sync and a round trip, and may wait in queues for so many milliseconds before the pace falls.
    fn window(&self, purpose: Purpose) -> usize {
        let (micros, rounds, queued_millis) = match purpose {
            Purpose::Elect => (25, 3, 4),
            Purpose::Relieve => (self.slot_micros(BackgroundTask::Relieve), 2, 20),
            Purpose::HandBack => (self.slot_micros(BackgroundTask::HandBack), 2, 8),
            Purpose::CatchUp(_) => (75, 2, 20),
        };
        let round = self.recent_sync() + self.stalls.longest_round_trip();
        let time = round * rounds + Duration::from_millis(queued_millis);
        (time.as_micros() as usize / micros as usize).min(self.limits.permits)
    }

    fn slot_micros(&self, background_task: BackgroundTask) -> u64 {
        match background_task {
            BackgroundTask::Relieve if self.is_hurried.load(Relaxed) => Self::HURRIED_MICROS,
            _ => background_task.micros(),
        }
    }

    /// When a group may do `background_task`. That is now, unless many others want to.
    pub(crate) fn book_background_task(
        &self,
        background_task: BackgroundTask,
        now: Moment,
    ) -> Moment {
        let micros = self.slot_micros(background_task);
        self.background_tasks[background_task as usize].book(
            micros,
            now,
            now + background_task.horizon(),
        )
    }
}

#[inline]
fn resize(total: &AtomicUsize, before: usize, after: usize) {
    if after != before {
        total.fetch_add(after.wrapping_sub(before), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long 10 MB take, in slots of 50 kB that go to `groups` in turn.
    fn millis_for(groups: u64, share: f64) -> u64 {
        let budget = Budget::new(Limits { hot_bytes_per_second: 10_000_000, ..Limits::default() });
        budget.set_hot_share(share);
        let ends = (0..200).map(|slot| budget.book(1 + slot % groups, 50_000, Moment(0)));
        ends.max().unwrap().0 / 1_000
    }

    #[test]
    fn a_lone_hot_group_gets_twice_the_rate_unless_quiet_requests_suffer() {
        assert_eq!([millis_for(2, 1.0), millis_for(1, 1.0)], [1_000, 502]);
        assert_eq!([millis_for(2, 0.5), millis_for(1, 0.5)], [2_000, 2_000]);
        assert_eq!([millis_for(2, 4.0), millis_for(1, 4.0)], [250, 125]);
    }

    #[test]
    fn groups_that_lose_their_majorities_one_after_another_take_bounded_memory() {
        let budget = Budget::new(Limits { entry_bytes: 64_000, ..Limits::default() });
        let stranded = LogBytes { pending: 1_000, is_stranded: true, ..LogBytes::default() };
        for _ in (0..1_000).take_while(|_| !budget.is_exhausted()) {
            budget.resize_log(LogBytes::default(), stranded);
        }
        assert_eq!(budget.entry_bytes(), 96_000 + 8_000);
    }

    #[test]
    fn neither_slow_syncs_nor_distance_lower_the_pace_of_handovers() {
        let budget = Budget::default();
        let at_once = |purpose| budget.window(purpose);
        assert_eq!(at_once(Purpose::HandBack), 26);
        budget.set_recent_sync(Duration::from_millis(11));
        assert_eq!(at_once(Purpose::HandBack), 100);
        budget.stalls.set_round_trips([(2, Duration::from_millis(30))].into());
        assert_eq!(at_once(Purpose::HandBack), 300);
        budget.set_recent_sync(Duration::from_secs(9));
        assert_eq!(at_once(Purpose::Elect), budget.limits.permits);
    }

    #[test]
    fn large_writes_take_turns_but_none_waits_for_long() {
        let budget = Budget::new(Limits::default());
        assert_eq!(budget.book_bulk(1 << 20, Moment(0)), Moment(0), "there is no limit at first");
        budget.set_bulk_rate(1_000_000);
        let millis = [(); 5].map(|()| budget.book_bulk(200_000, Moment(0)).0 / 1_000);
        assert_eq!(millis, [0, 200, 400, 500, 500]);
    }
}
