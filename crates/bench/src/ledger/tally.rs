//! What one account's answers must look like, in memory that does not grow with its history.
//!
//! Every posting adds 1 to the balance, and nobody else writes to the account's group. So the
//! balances in the acknowledgements number the postings, in step with the group's version. A
//! posting that is lost, doubled, reordered, or applied though refused breaks that numbering.

use std::collections::BTreeSet;

/// How many postings of unknown outcome are remembered by name. The rest are only counted.
const DOUBTS_NAMED: usize = 256;

/// An account's history, in brief.
#[derive(Debug, Clone, Default)]
pub(crate) struct Tally {
    /// Entries are numbered from 0 up to this.
    pub issued: u32,
    pub acknowledged: u32,
    /// Entries whose posting was refused. They are used again, and must then be missing.
    pub refused: Vec<u32>,
    pub doubts: u32,
    pub doubtful: Vec<u32>,
    /// Entries below this may have been deleted.
    pub deleted_below: u32,
    /// The highest balance in any answer.
    pub highest: u32,
    /// Balances up to `highest` that no acknowledgement has claimed yet.
    unclaimed: BTreeSet<u32>,
    version_at_zero: Option<u64>,
}

/// The balance and version in an answer, and the highest balance known when it was asked for.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Seen {
    pub balance: u32,
    pub version: u64,
    pub known_before: u32,
}

impl Tally {
    /// Numbers the entry of a new posting.
    pub(crate) fn issue(&mut self) -> u32 {
        self.refused.pop().unwrap_or_else(|| {
            self.issued += 1;
            self.issued - 1
        })
    }

    pub(crate) fn doubt(&mut self, entry: u32) {
        self.doubts += 1;
        if self.doubtful.len() < DOUBTS_NAMED {
            self.doubtful.push(entry);
        }
    }

    pub(crate) fn acknowledge(&mut self, seen: Seen) -> Result<(), String> {
        self.acknowledged += 1;
        // A posting adds to whatever was known before it.
        let is_next = seen.balance == self.highest + 1;
        self.check(Seen { known_before: seen.known_before + 1, ..seen })?;
        if is_next {
            self.highest = seen.balance;
            return Ok(());
        }
        self.rise_to(seen.balance);
        if !self.unclaimed.remove(&seen.balance) {
            return Err(format!("two postings were answered with balance {}", seen.balance));
        }
        Ok(())
    }

    pub(crate) fn read(&mut self, seen: Seen) -> Result<(), String> {
        self.check(seen)?;
        self.rise_to(seen.balance);
        Ok(())
    }

    fn check(&mut self, Seen { balance, version, known_before }: Seen) -> Result<(), String> {
        let possible = self.issued - self.refused.len() as u32;
        if !(known_before..=possible).contains(&balance) {
            return Err(format!("balance {balance} is outside {known_before} to {possible}"));
        }
        let at_zero = version.wrapping_sub(balance.into());
        if *self.version_at_zero.get_or_insert(at_zero) != at_zero {
            return Err(format!("version {version} is out of step with balance {balance}"));
        }
        Ok(())
    }

    fn rise_to(&mut self, balance: u32) {
        self.unclaimed.extend(self.highest + 1..=balance);
        self.highest = self.highest.max(balance);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_issuing(postings: u32) -> Tally {
        Tally { issued: postings, ..Tally::default() }
    }

    fn seen(balance: u32, known_before: u32) -> Seen {
        Seen { balance, version: u64::from(balance) + 40, known_before }
    }

    #[test]
    fn concurrent_postings_may_be_answered_in_any_order() {
        let mut tally = after_issuing(4);
        tally.read(seen(2, 0)).unwrap();
        for balance in [3, 1, 4, 2] {
            tally.acknowledge(seen(balance, 0)).unwrap();
        }
        assert!(tally.unclaimed.is_empty());
    }

    #[test]
    fn a_lost_posting_is_caught() {
        let mut tally = after_issuing(2);
        tally.acknowledge(seen(1, 0)).unwrap();
        assert!(tally.clone().acknowledge(seen(1, 0)).is_err());
        assert!(tally.read(seen(0, 1)).is_err());
    }

    #[test]
    fn a_posting_ordered_before_an_earlier_one_is_caught() {
        let mut tally = after_issuing(3);
        tally.acknowledge(seen(2, 0)).unwrap();
        assert!(tally.acknowledge(seen(1, 2)).is_err());
    }

    #[test]
    fn a_doubled_or_refused_posting_is_caught() {
        assert!(after_issuing(1).acknowledge(seen(2, 0)).is_err());
        assert!(Tally { refused: vec![0], ..after_issuing(2) }.acknowledge(seen(2, 0)).is_err());
    }

    #[test]
    fn a_skipped_version_is_caught() {
        let mut tally = after_issuing(2);
        tally.acknowledge(seen(1, 0)).unwrap();
        assert!(tally.acknowledge(Seen { version: 43, ..seen(2, 1) }).is_err());
    }
}
