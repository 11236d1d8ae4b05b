//! Finds the transactions that have made fewer changes than they say.

use super::backup_record::{BackupRecord, Meaning};
use quillmark_proto::limits::ID_BYTES;
use std::collections::BTreeMap;

/// A transaction's time and id.
type Name = (u64, [u8; ID_BYTES]);

/// Matches up the changes of a span of time, from cuts of any groups. It keeps only what is unmatched.
pub struct Audit {
    after: u64,
    through: u64,
    capacity: usize,
    unmatched: BTreeMap<Name, Remains>,
}

/// What has been found of one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Remains {
    /// How many accounts it should have changed.
    pub accounts: u32,
    /// Those that it has, each with the time.
    pub changes: Vec<(Box<[u8]>, u64)>,
}

impl Audit {
    /// For the times in `(after, through]`. That span ends earlier if over `capacity` would be unmatched at once.
    pub fn new(after: u64, through: u64, capacity: usize) -> Audit {
        Audit { after, through, capacity, unmatched: BTreeMap::new() }
    }

    /// The span that it still covers. That begins later if changes of transactions have expired.
    pub fn span(&self) -> (u64, u64) {
        (self.after, self.through)
    }

    /// Takes a record of history, as a [`CutReader`](super::CutReader) gives it. `None` if it is malformed.
    pub fn add(&mut self, account: &[u8], record: &[u8]) -> Option<()> {
        match BackupRecord::decode(record)?.meaning()? {
            Meaning::Cutoff(cutoff) if cutoff.has_transacted => {
                self.after = self.after.max(cutoff.kept_after);
            }
            Meaning::Page(_, page) => {
                for label in page.changes.iter().map(|it| it.label).filter(|it| it.accounts > 1) {
                    let changes = vec![(account.into(), label.time)];
                    let remains = Remains { accounts: label.accounts, changes };
                    self.note((label.time, label.id.try_into().ok()?), remains);
                }
            }
            _ => {}
        }
        Some(())
    }

    /// Takes in what another has found in other groups.
    pub fn merge(&mut self, other: Audit) {
        self.after = self.after.max(other.after);
        self.end_at(other.through);
        other.unmatched.into_iter().for_each(|(name, remains)| self.note(name, remains));
    }

    /// Once it has seen every group, adds those that lack a change to `incomplete`, which goes by their ids.
    /// A change at another time makes up for none, since the cuts between the two would not balance.
    pub fn finish(self, incomplete: &mut BTreeMap<[u8; ID_BYTES], Remains>) {
        for ((_, id), remains) in self.unmatched.into_iter().filter(|it| it.0.0 > self.after) {
            let none = Remains { changes: Vec::new(), ..remains };
            incomplete.entry(id).or_insert(none).changes.extend(remains.changes);
        }
    }

    fn note(&mut self, name: Name, remains: Remains) {
        if self.after < name.0 && name.0 <= self.through {
            join(&mut self.unmatched, name, remains);
        }
        if self.unmatched.len() > self.capacity {
            let middle = self.unmatched.keys().nth(self.capacity / 2);
            self.end_at(middle.map_or(self.through, |it| it.0));
        }
    }

    fn end_at(&mut self, through: u64) {
        if through < self.through {
            self.through = through;
            self.unmatched.split_off(&(through + 1, [0; ID_BYTES]));
        }
    }
}

fn join(unmatched: &mut BTreeMap<Name, Remains>, key: Name, mut remains: Remains) {
    remains.changes.extend(unmatched.remove(&key).into_iter().flat_map(|it| it.changes));
    remains.changes.sort_unstable();
    let has_run_twice = remains.changes.windows(2).any(|pair| pair[0].0 == pair[1].0);
    if remains.changes.len() != remains.accounts as usize || has_run_twice {
        unmatched.insert(key, remains);
    }
}
