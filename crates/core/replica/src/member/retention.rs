//! Which entries stay in memory, which go to the spool, and which are dropped.
//!
//! Followers keep what a laggard needs just as leaders do, since any of them may lead by the time
//! it returns.

use crate::{SpoolTask, Turn, budget::LogBytes, consensus::Consensus};
use std::mem;

#[derive(Default)]
pub(super) struct Retention {
    /// No member needs the entries up to here.
    pub(super) settled: u64,
    /// The last entry that the spool was given, or 0 once it has been released.
    spooled: u64,
    /// How much of the node's budget the log has taken.
    pub(super) budgeted_bytes: LogBytes,
    /// How much of the disk is reserved for the copy's intents.
    reserved_bytes: u32,
}

impl Retention {
    pub(super) fn has_spool(&self) -> bool {
        self.spooled > 0
    }

    /// The index up to which a follower keeps no entries in memory. It holds those that are not yet
    /// settled only while they look likely to be soon.
    pub(super) fn follower_cut<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> u64 {
        let is_brief = || {
            self.spooled <= self.settled
                && turn.budget.may_retain()
                && consensus.membership().members().all(|id| turn.is_present(id))
        };
        if consensus.secured() <= self.settled || is_brief() { self.settled } else { u64::MAX }
    }

    /// Takes the entries up to `cut` out of memory, and spools those that some member lacks. Those up to
    /// `drafted` no longer wait for the applier.
    pub(super) fn trim<T>(
        &mut self,
        consensus: &mut Consensus,
        (cut, drafted): (u64, u64),
        is_stranded: impl Fn(&Consensus, &Turn<'_, T>) -> bool,
        turn: &mut Turn<'_, T>,
    ) {
        if self.spooled <= self.settled {
            self.release(turn);
        }
        let unsettled = consensus.trim(self.settled, cut, turn.budget.limits.group_log_bytes);
        if !unsettled.entries.is_empty() {
            self.spooled = unsettled.last().index;
            turn.hand_to_spool(SpoolTask::Keep(unsettled));
        }
        self.account(log_bytes(consensus, drafted, is_stranded, turn), turn);
    }

    /// Drops only what every member has. No snapshot of a condemned copy could make up for the rest, and
    /// its replica takes no more entries.
    pub(super) fn hold<T>(
        &mut self,
        consensus: &mut Consensus,
        is_stranded: impl Fn(&Consensus, &Turn<'_, T>) -> bool,
        turn: &Turn<'_, T>,
    ) {
        consensus.trim(self.settled, 0, usize::MAX);
        self.account(log_bytes(consensus, u64::MAX, is_stranded, turn), turn);
    }

    /// Gives back all the memory and disk that the replica holds for entries.
    pub(super) fn retire<T>(&mut self, turn: &mut Turn<'_, T>) {
        self.release(turn);
        self.account(LogBytes::default(), turn);
        self.reserve(0, turn);
    }

    pub(super) fn reserve<T>(&mut self, bytes: u32, turn: &Turn<'_, T>) {
        turn.budget.disk.reserve(mem::replace(&mut self.reserved_bytes, bytes), bytes);
    }

    fn release<T>(&mut self, turn: &mut Turn<'_, T>) {
        if mem::take(&mut self.spooled) > 0 {
            turn.hand_to_spool(SpoolTask::Release);
        }
    }

    fn account<T>(&mut self, bytes: LogBytes, turn: &Turn<'_, T>) {
        turn.budget.resize_log(mem::replace(&mut self.budgeted_bytes, bytes), bytes);
    }
}

fn log_bytes<T>(
    consensus: &Consensus,
    drafted: u64,
    is_stranded: impl Fn(&Consensus, &Turn<'_, T>) -> bool,
    turn: &Turn<'_, T>,
) -> LogBytes {
    let bytes = consensus.log_bytes(drafted);
    let stranded =
        if bytes.pending > 0 && is_stranded(consensus, turn) { bytes.pending } else { 0 };
    LogBytes { stranded, ..bytes }
}
