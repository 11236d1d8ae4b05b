//! Which entries stay in memory, which go to the spool, and which are dropped.
//!
//! Followers keep what a lagging follower needs just as leaders do, since any of them may lead by
//! the time it returns.

use crate::{
    SpoolTask, Turn,
    budget::LogBytes,
    consensus::Consensus,
    member::write::{disk_space::MUCH_BYTES, requests::Privilege},
};
use std::mem;

/// Those of a few payments, which need not be counted against memory.
const USUAL_INTENT_BYTES: u32 = 16 << 10;

#[derive(Default, Hash)]
pub(crate) struct Retention {
    /// No member needs the entries up to here.
    pub(crate) settled: u64,
    /// The last entry that the spool was given, or 0 once it has been released.
    spooled: u64,
    /// How much of the node's budget the log has taken.
    pub(crate) budgeted_bytes: LogBytes,
    /// How much of the disk is reserved for the copy's intents.
    reserved_bytes: u32,
    /// How much of that counts against memory too.
    intended_bytes: u32,
    /// How much of it the entries in the log may store beneath the disk's headroom.
    committing_bytes: u32,
    /// How much of the log and the intents this node has asked full disks to store.
    asked_bytes: u32,
    /// That of one of those intents.
    privilege: Option<Box<Privilege>>,
}

impl Retention {
    #[inline]
    pub(crate) fn has_spool(&self) -> bool {
        self.spooled > 0
    }

    /// The index up to which a follower keeps no entries in memory. It holds those that are not yet
    /// settled only while they look likely to be soon.
    pub(crate) fn follower_cut<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> u64 {
        let is_brief = || {
            self.spooled <= self.settled
                && turn.budget.may_retain()
                && consensus.membership().members().all(|id| turn.is_present(id))
        };
        if consensus.secured() <= self.settled || is_brief() { self.settled } else { u64::MAX }
    }

    /// Takes the entries up to `cut` out of memory, and spools those that some member lacks. Those up to
    /// `drafted` no longer wait for the applier.
    #[inline(always)]
    pub(crate) fn trim<T>(
        &mut self,
        consensus: &mut Consensus,
        cut: impl FnOnce(&Retention, &Consensus, &Turn<'_, T>) -> u64,
        drafted: u64,
        is_stranded: impl Fn(&Consensus, &Turn<'_, T>) -> bool,
        turn: &mut Turn<'_, T>,
    ) {
        if self.spooled <= self.settled {
            self.release(turn);
        }
        if self.committing_bytes > 0 && consensus.agreed() == consensus.last_index() {
            self.set_committing(0, turn);
        }
        if consensus.drop_settled(self.settled) {
            self.spool(consensus, cut(self, consensus, turn), turn);
        }
        self.account(log_bytes(consensus, drafted, is_stranded, turn), turn);
    }

    #[inline(never)]
    fn spool<T>(&mut self, consensus: &mut Consensus, cut: u64, turn: &mut Turn<'_, T>) {
        let unsettled = consensus.trim(cut, turn.budget.limits.group_log_bytes);
        if !unsettled.entries.is_empty() {
            self.spooled = unsettled.last().index;
            turn.hand_to_spool(SpoolTask::Keep(unsettled));
        }
    }

    /// Drops only what every member has. No snapshot of a quarantined copy could make up for the
    /// rest, and its replica takes no more entries.
    #[cold]
    pub(crate) fn hold<T>(
        &mut self,
        consensus: &mut Consensus,
        is_stranded: impl Fn(&Consensus, &Turn<'_, T>) -> bool,
        turn: &Turn<'_, T>,
    ) {
        consensus.drop_settled(self.settled);
        self.set_committing(0, turn);
        self.account(log_bytes(consensus, u64::MAX, is_stranded, turn), turn);
    }

    /// Gives back all the memory and disk that the replica holds for entries.
    pub(crate) fn retire<T>(&mut self, turn: &mut Turn<'_, T>) {
        self.release(turn);
        self.reserve(0, false, turn);
        self.account(LogBytes::default(), turn);
    }

    /// Counts what the copy's transactions may come to store. Returns what those that have ended are
    /// about to, if that is much.
    pub(crate) fn reserve<T>(
        &mut self,
        bytes: u32,
        has_intents: bool,
        turn: &Turn<'_, T>,
    ) -> usize {
        turn.budget.disk.reserve(mem::replace(&mut self.reserved_bytes, bytes), bytes);
        // A follower may have taken the commit before it stored the intent.
        if self.committing_bytes > 0 {
            self.set_committing(bytes, turn);
        }
        let after = if has_intents && bytes > USUAL_INTENT_BYTES { bytes } else { 0 };
        let before = mem::replace(&mut self.intended_bytes, after);
        turn.budget.resize_intents(before as usize, after as usize);
        let ended = before.saturating_sub(after) as usize;
        self.privilege.take_if(|it| after < it.bytes || ended >= it.bytes as usize);
        if ended > MUCH_BYTES { ended } else { 0 }
    }

    pub(crate) fn reserved_bytes(&self) -> usize {
        self.reserved_bytes as usize
    }

    /// Takes room beneath the headroom for the copy's intents to commit, unless they have it already.
    pub(crate) fn take_for_commit<T>(&mut self, is_leader: bool, turn: &Turn<'_, T>) -> bool {
        self.take_for_moving(self.reserved_bytes.max(1), is_leader, turn)
    }

    /// The same for any `bytes` that the copy must store to finish what it has begun.
    pub(crate) fn take_for_moving<T>(
        &mut self,
        bytes: u32,
        is_leader: bool,
        turn: &Turn<'_, T>,
    ) -> bool {
        let (disk, more) = (&turn.budget.disk, bytes.saturating_sub(self.committing_bytes));
        let must_wait = is_leader && more as usize > MUCH_BYTES && !disk.may_lead_commit(more);
        let is_taken = more == 0 || !must_wait && disk.take_for_ending(more as usize);
        if is_taken {
            self.set_committing(self.committing_bytes + more, turn);
        }
        is_taken
    }

    /// Counts `bytes` until they are stored, unless the node would have asked full disks for more than `most`.
    pub(crate) fn ask<T>(&mut self, bytes: u32, most: usize, turn: &Turn<'_, T>) -> bool {
        let fits = turn.budget.disk.ask(bytes, most);
        if fits {
            self.asked_bytes += bytes;
        }
        fits
    }

    fn set_committing<T>(&mut self, bytes: u32, turn: &Turn<'_, T>) {
        turn.budget.disk.resize_committing(mem::replace(&mut self.committing_bytes, bytes), bytes);
    }

    /// Keeps a new intent's right of way until one of about its size ends.
    pub(crate) fn keep(&mut self, privilege: Box<Privilege>) {
        self.privilege = Some(privilege).filter(|it| it.bytes <= self.intended_bytes);
    }

    fn release<T>(&mut self, turn: &mut Turn<'_, T>) {
        if mem::take(&mut self.spooled) > 0 {
            turn.hand_to_spool(SpoolTask::Release);
        }
    }

    fn account<T>(&mut self, bytes: LogBytes, turn: &Turn<'_, T>) {
        turn.budget.resize_log(mem::replace(&mut self.budgeted_bytes, bytes), bytes);
        if self.asked_bytes > 0 {
            let unstored = bytes.pending + self.reserved_bytes();
            let left = unstored.min(self.asked_bytes as usize) as u32;
            turn.budget.disk.resize_asked(mem::replace(&mut self.asked_bytes, left), left);
        }
    }
}

#[inline(always)]
fn log_bytes<T>(
    consensus: &Consensus,
    drafted: u64,
    is_stranded: impl Fn(&Consensus, &Turn<'_, T>) -> bool,
    turn: &Turn<'_, T>,
) -> LogBytes {
    let bytes = consensus.log_bytes(drafted);
    let is_stranded = bytes.pending > 0 && is_stranded(consensus, turn);
    let is_followed = bytes.pending > MUCH_BYTES && !is_stranded && !consensus.is_leader();
    LogBytes { is_stranded, is_followed, ..bytes }
}
