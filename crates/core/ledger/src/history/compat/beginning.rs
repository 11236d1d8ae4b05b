//! Where a ledger's history begins, if it holds data that is older.
//!
//! The writes of version 0.2 made no changes, and neither an upgrade nor a restore stores when they ended. So that
//! is worked out from heads, logs and copies. Each gives a bound, and all of them can be merged in any order.

use crate::{
    Command, ContentChecksum, Decoded, Head, Scanner, Step,
    history::{HistoryBounds, Load, UsedHead, backup_record::BackupRecord},
    keys::Account,
};
use quillmark_model::Entry;
use quillmark_proto::{
    Request,
    limits::{RESTORE_ACCOUNT, check_time},
};
use std::collections::BTreeMap;

/// For so long, nodes of version 0.2 may have served some groups while later ones served others. A write that
/// seems later still is put down to a wrong clock, which must not hide the history that was recorded meanwhile.
const OVERLAP_NANOS: u64 = 3_600_000_000_000;

/// What has been found. The default stands for an empty ledger. All times are in nanoseconds.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Beginning {
    /// Whether any write has made no change.
    pub has_older_data: bool,
    /// Whether any may have made one.
    pub has_changes: bool,
    /// The latest time at which version 0.2 is known to have written.
    pub last_old_write: u64,
    /// The latest write or load in any group that has no change.
    pub last_write: u64,
    /// The earliest time after which writes are known to have made changes.
    pub recorded_after: Option<u64>,
}

impl Beginning {
    /// That of a ledger whose history is known to begin at `time`.
    pub fn at(time: u64) -> Beginning {
        let (last_old_write, last_write, recorded_after) = (time, time, Some(time));
        Beginning {
            has_older_data: true,
            has_changes: true,
            last_old_write,
            last_write,
            recorded_after,
        }
    }

    /// Nothing is known of the ledger before this time. It is 0 if its history is whole.
    pub fn time(&self) -> u64 {
        match self.recorded_after {
            _ if !self.has_older_data => 0,
            Some(time)
                if self.has_changes && self.last_old_write.saturating_sub(time) > OVERLAP_NANOS =>
            {
                time
            }
            Some(time) if self.has_changes => time.max(self.last_old_write),
            _ => self.last_write,
        }
    }

    /// Whether the ledger has had no write, so that a restore may yet give it a past.
    pub fn is_empty(&self) -> bool {
        !self.has_older_data && !self.has_changes
    }

    /// Takes in what has been found elsewhere.
    pub fn merge(&mut self, other: Beginning) {
        self.has_older_data |= other.has_older_data;
        self.has_changes |= other.has_changes;
        self.last_old_write = self.last_old_write.max(other.last_old_write);
        self.last_write = self.last_write.max(other.last_write);
        other.recorded_after.inspect(|&time| self.note_recorded_after(time));
    }

    /// Every group has been looked at. If none has a change, the time is exact, and later changes do not move it.
    pub fn conclude(&mut self) {
        if self.has_older_data && !self.has_changes {
            self.note_recorded_after(self.last_write);
        }
    }

    /// No write was made after `now`, whatever clock dated it.
    pub fn limit_to(&mut self, now: u64) {
        self.last_old_write = self.last_old_write.min(now);
        self.last_write = self.last_write.min(now);
    }

    /// This disk was `upgraded` at that time, if version 0.2 ever used it. Any later write of that version is misdated, or
    /// was made by other disks, which tell of it themselves.
    pub fn limit_to_upgrade(&mut self, upgraded: Option<u64>) {
        self.last_old_write = self.last_old_write.min(upgraded.unwrap_or(0));
    }

    /// Takes in what an earlier start has `stored`. Version 0.2 has not written to this disk since.
    pub fn recall(&mut self, stored: Beginning) {
        if stored.has_older_data {
            self.limit_to(stored.time());
        }
        self.merge(stored);
    }

    /// Takes in a copy's head.
    pub fn note_head(&mut self, used: &UsedHead) {
        let UsedHead { head, written, is_restored, .. } = *used;
        if used.has_changes() {
            self.has_changes = true;
        } else if used.has_only_older_data() {
            self.note_older_write(written, head.time == 0 || !is_restored);
        } else {
            return;
        }
        let times = [head.time, head.bounds.kept_after, head.bounds.last_change.saturating_sub(1)];
        // A leader that does not yet know the time only counts.
        let is_date = |&it: &u64| it > 1 && check_time(it).is_ok();
        times.into_iter().filter(is_date).for_each(|it| self.note_recorded_after(it));
    }

    /// Looks in a frozen copy for a key that no change has made. Returns the bytes read, which are about `limit` at most.
    pub fn seek_older_data(&mut self, used: &UsedHead, scan: Scanner<'_>, limit: usize) -> usize {
        let (is_found, bytes) = used.find_older_key(scan, limit);
        if is_found && !used.has_changes() {
            self.note_head(&UsedHead { may_hold_bookmark: false, ..*used });
        }
        self.has_older_data |= is_found;
        bytes
    }

    /// Whether that copy may have a change before all that are known.
    pub fn may_be_preceded_by(&self, used: &UsedHead) -> bool {
        used.before_changes() < self.recorded_after.unwrap_or(u64::MAX)
    }

    /// Looks for a frozen copy's first change, as above.
    pub fn seek_first_change(&mut self, scan: Scanner<'_>, limit: usize) -> usize {
        let (first, bytes) = super::oldest::first_change(scan, limit);
        first.inspect(|time| self.note_recorded_after(time.saturating_sub(1)));
        bytes
    }

    /// Takes in the entries of a group's log. Its `stored` copy may lack any of them.
    pub fn note_log(&mut self, entries: &[Entry], stored: Option<&UsedHead>) {
        let (mut loads, mut loaded_at) = (Vec::new(), 0);
        for Decoded { command, header, checksum } in entries.iter().filter_map(Command::decode) {
            let Command::Writes(batch) = command else { continue };
            for request in batch.requests {
                if checksum.is_none() {
                    self.note_older_write(super::oldest::proposed_at(batch.unix_micros), true);
                } else if Load::bytes_in(&request).is_some() {
                    loads.push(request);
                    loaded_at = header.time;
                } else if may_make_change(&request) {
                    self.has_changes = true;
                    self.note_recorded_after(header.time.saturating_sub(1));
                }
            }
        }
        if stored.is_none() && !loads.is_empty() {
            self.note_loads(&loads, loaded_at);
        }
    }

    /// Takes in the copy that these would make of an empty one.
    fn note_loads(&mut self, requests: &[Request], time: u64) -> Option<()> {
        let (mut copy, mut bounds, mut is_finished) =
            (BTreeMap::new(), HistoryBounds::default(), false);
        for request in requests {
            let (account, load) =
                (Account::new(&request.account), Load::decode(Load::bytes_in(request)?)?);
            is_finished |= load.is_last;
            if load.is_piece() {
                continue;
            }
            for (key, value) in load.records {
                if key.is_empty() {
                    let BackupRecord { section, suffix, value } = BackupRecord::decode(value)?;
                    let key = account.key_in(section, suffix);
                    bounds.note_record(&key, value);
                    copy.insert(key, value);
                } else {
                    copy.insert(account.key(key), value);
                }
            }
        }
        let mut sums = ContentChecksum::default();
        copy.iter().for_each(|(key, value)| sums.add(key, value));
        let is_loading = bounds.last_change != 0 && !is_finished;
        let head = Head { sums, adoptions: 1, time, bounds, is_loading, ..Head::default() };
        let used = UsedHead { head, written: time, is_restored: true, may_hold_bookmark: false };
        let scan: Scanner<'_> = &|start, end, visit| {
            _ = copy.range(start.to_vec()..end.to_vec()).all(|(key, value)| visit(key, value));
        };
        self.note_head(&used);
        self.seek_older_data(&used, scan, usize::MAX);
        self.seek_first_change(scan, usize::MAX);
        Some(())
    }

    /// The `time` of a load is that of its restore, and so not the original one.
    fn note_older_write(&mut self, time: u64, is_original: bool) {
        let last_old_write = if is_original { time } else { 0 };
        self.merge(Beginning { has_older_data: true, last_write: time, last_old_write, ..*self });
    }

    fn note_recorded_after(&mut self, time: u64) {
        self.recorded_after = Some(self.recorded_after.map_or(time, |it| it.min(time)));
    }
}

fn may_make_change(request: &Request) -> bool {
    request.account != RESTORE_ACCOUNT && Step::of(request).is_none_or(|it| it.work().is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At a start at `now`. Changes began after 100, but clocks that were ahead dated an old write 130.
    fn found_at(now: u64) -> Beginning {
        let mut found = Beginning { recorded_after: Some(100), ..Beginning::at(130) };
        found.limit_to(now);
        found
    }

    #[test]
    fn a_restart_does_not_move_a_stored_beginning_past_recorded_changes() {
        let mut later = found_at(200);
        later.recall(found_at(100));
        assert_eq!(later.time(), 100);
    }

    #[test]
    fn nor_does_it_move_one_that_could_not_yet_be_stored() {
        for (upgraded, time) in [(Some(100), 100), (None, 100), (Some(150), 130)] {
            let mut found = found_at(200);
            found.limit_to_upgrade(upgraded);
            assert_eq!(found.time(), time);
        }
    }
}
