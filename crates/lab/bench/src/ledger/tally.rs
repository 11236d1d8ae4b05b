//! What one group's answers must look like, in memory that does not grow with its history.
//!
//! Every posting adds 1 to its account's balance, and nobody else writes to the group. So the
//! balances in the acknowledgements number an account's postings, the versions number the group's,
//! and the two orders agree. A posting that is lost, doubled, reordered, or applied though refused
//! breaks that numbering. An overwrite or a payment takes a version too, and leaves the balance alone.

use std::collections::BTreeSet;

/// How many of an account's postings of unknown outcome are remembered. The rest are only counted.
const MAX_NAMED_DOUBTS: usize = 256;

/// A group's history, in brief.
#[derive(Debug)]
pub(super) struct GroupTally {
    /// Most accounts of most groups are never written, and take no more room than this.
    accounts: Box<[Option<Box<AccountTally>>]>,
    versions: Numbering,
    /// The version before this run's first posting.
    first_version: Option<u64>,
    /// How many reads and overwrites have been checked.
    pub other_answers: u32,
}

/// An account's history, in brief.
#[derive(Debug, Clone, Default)]
pub(super) struct AccountTally {
    /// Entries are numbered from 0 up to this.
    pub issued: u32,
    pub acknowledged: u32,
    /// Entries whose posting was refused. They are used again, and must then be missing.
    pub refused: Vec<u32>,
    pub doubts: u32,
    pub doubtful: Vec<u32>,
    /// Entries below this may have been deleted.
    pub deleted_below: u32,
    balances: Numbering,
    /// The balance and version of the acknowledgement with the highest version.
    latest: (u32, u32),
}

/// The highest balance and version that were known when a request was sent.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Known {
    balance: u32,
    version: u32,
}

/// The balance and version in an answer. Only Quillmark has versions.
#[derive(Debug, Clone, Copy)]
pub(super) struct Seen {
    pub balance: u32,
    pub version: Option<u64>,
}

/// Numbers from 1 up, each of which one posting may claim.
#[derive(Debug, Clone, Default)]
struct Numbering {
    /// Postings that were sent and not refused.
    possible: u32,
    /// The highest number in any answer.
    highest: u32,
    /// Numbers up to `highest` that no acknowledgement has claimed yet.
    unclaimed: BTreeSet<u32>,
}

impl GroupTally {
    /// Until one posting has been acknowledged, all must go to the same account.
    pub(super) fn new(accounts: usize) -> GroupTally {
        let accounts = vec![None; accounts].into();
        GroupTally {
            accounts,
            versions: Numbering::default(),
            first_version: None,
            other_answers: 0,
        }
    }

    pub(super) fn account(&mut self, account: usize) -> &mut AccountTally {
        self.accounts[account].get_or_insert_default()
    }

    /// The accounts that have been sent anything.
    pub(super) fn used(&self) -> impl Iterator<Item = (usize, &AccountTally)> {
        self.accounts.iter().enumerate().filter_map(|(index, it)| Some((index, it.as_deref()?)))
    }

    pub(super) fn known(&mut self, account: usize) -> Known {
        Known { version: self.versions.highest, balance: self.account(account).balances.highest }
    }

    /// Numbers the entry of a new posting.
    pub(super) fn issue(&mut self, account: usize) -> u32 {
        self.versions.possible += 1;
        let account = self.account(account);
        account.balances.possible += 1;
        account.refused.pop().unwrap_or_else(|| {
            account.issued += 1;
            account.issued - 1
        })
    }

    pub(super) fn refuse(&mut self, account: usize, entry: u32) {
        self.versions.possible -= 1;
        let account = self.account(account);
        account.balances.possible -= 1;
        account.refused.push(entry);
    }

    pub(super) fn doubt(&mut self, account: usize, entry: u32) {
        let account = self.account(account);
        account.doubts += 1;
        if account.doubtful.len() < MAX_NAMED_DOUBTS {
            account.doubtful.push(entry);
        }
    }

    pub(super) fn acknowledge(&mut self, account: usize, known: Known, seen: Seen) -> Checked {
        self.account(account).acknowledged += 1;
        self.account(account).balances.claim("balance", seen.balance, known.balance)?;
        let Some(version) = self.version_in_run(seen)? else { return Ok(()) };
        self.versions.claim("version", version, known.version)?;
        let account = self.account(account);
        account.check_in_step(seen.balance, version)?;
        if version > account.latest.1 {
            account.latest = (seen.balance, version);
        }
        Ok(())
    }

    pub(super) fn issue_other(&mut self) {
        self.versions.possible += 1;
    }

    pub(super) fn refuse_overwrite(&mut self) {
        self.versions.possible -= 1;
    }

    pub(super) fn acknowledge_overwrite(&mut self, known: Known, version: u64) -> Checked {
        self.other_answers += 1;
        let seen = Seen { balance: known.balance, version: Some(version) };
        let Some(version) = self.version_in_run(seen)? else { return Ok(()) };
        self.versions.claim("version", version, known.version)
    }

    pub(super) fn read(&mut self, account: usize, known: Known, seen: Seen) -> Checked {
        self.other_answers += 1;
        self.account(account).balances.observe("balance", seen.balance, known.balance)?;
        let Some(version) = self.version_in_run(seen)? else { return Ok(()) };
        self.versions.observe("version", version, known.version)?;
        self.account(account).check_in_step(seen.balance, version)
    }

    fn version_in_run(&mut self, Seen { balance, version }: Seen) -> Result<Option<u32>, String> {
        let Some(version) = version else { return Ok(None) };
        let first = *self.first_version.get_or_insert(version.wrapping_sub(balance.into()));
        let in_run = u32::try_from(version.wrapping_sub(first));
        in_run.map(Some).map_err(|_| format!("version {version} is from before the run"))
    }
}

type Checked = Result<(), String>;

impl AccountTally {
    /// Between two answers, a balance moves the way that the version does, and no further.
    fn check_in_step(&self, balance: u32, version: u32) -> Checked {
        let moved = i64::from(balance) - i64::from(self.latest.0);
        let possible = match i64::from(version) - i64::from(self.latest.1) {
            earlier @ ..0 => earlier..=-1,
            later => 0..=later,
        };
        if !possible.contains(&moved) {
            return Err(format!("version {version} is out of step with balance {balance}"));
        }
        Ok(())
    }
}

impl Numbering {
    /// A posting adds to whatever was `known` before it.
    fn claim(&mut self, what: &str, number: u32, known: u32) -> Checked {
        let is_next = number == self.highest + 1;
        self.highest += u32::from(is_next);
        self.observe(what, number, known + 1)?;
        if !is_next && !self.unclaimed.remove(&number) {
            return Err(format!("two postings were answered with {what} {number}"));
        }
        Ok(())
    }

    fn observe(&mut self, what: &str, number: u32, least: u32) -> Checked {
        if !(least..=self.possible).contains(&number) {
            return Err(format!("{what} {number} is outside {least} to {}", self.possible));
        }
        self.unclaimed.extend(self.highest + 1..=number);
        self.highest = self.highest.max(number);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTHING: Known = Known { balance: 0, version: 0 };

    /// Two accounts, with these many postings in flight, in a group that began at version 40.
    fn after_issuing(postings: [u32; 2]) -> GroupTally {
        let mut tally = GroupTally { first_version: Some(40), ..GroupTally::new(2) };
        for (account, count) in postings.into_iter().enumerate() {
            (0..count).for_each(|_| _ = tally.issue(account));
        }
        tally
    }

    fn seen(balance: u32, version: u64) -> Seen {
        Seen { balance, version: Some(40 + version) }
    }

    #[test]
    fn concurrent_postings_may_be_answered_in_any_order() {
        let mut tally = after_issuing([3, 1]);
        tally.read(0, NOTHING, seen(1, 2)).unwrap();
        for (account, balance, version) in [(0, 2, 3), (0, 1, 1), (0, 3, 4), (1, 1, 2)] {
            tally.acknowledge(account, NOTHING, seen(balance, version)).unwrap();
        }
        assert!(tally.versions.unclaimed.is_empty());
    }

    #[test]
    fn a_lost_posting_is_caught() {
        let after_one = || {
            let mut tally = after_issuing([2, 1]);
            tally.acknowledge(0, NOTHING, seen(1, 1)).unwrap();
            tally
        };
        assert!(after_one().acknowledge(0, NOTHING, seen(1, 2)).is_err());
        assert!(after_one().acknowledge(1, NOTHING, seen(1, 1)).is_err());
        let known = after_one().known(0);
        assert!(after_one().read(0, known, seen(0, 1)).is_err());
    }

    #[test]
    fn a_posting_ordered_before_an_earlier_one_is_caught_in_any_account() {
        for account in [0, 1] {
            let mut tally = after_issuing([3, 1]);
            tally.acknowledge(0, NOTHING, seen(2, 3)).unwrap();
            let known = tally.known(account);
            assert!(tally.acknowledge(account, known, seen(1, 1)).is_err());
        }
    }

    #[test]
    fn a_doubled_or_refused_posting_is_caught() {
        assert!(after_issuing([1, 1]).acknowledge(0, NOTHING, seen(2, 2)).is_err());
        let mut tally = after_issuing([1, 1]);
        tally.refuse(1, 0);
        assert!(tally.acknowledge(0, NOTHING, seen(1, 2)).is_err());
    }

    #[test]
    fn a_skipped_version_is_caught() {
        let mut tally = after_issuing([2, 0]);
        tally.acknowledge(0, NOTHING, seen(1, 1)).unwrap();
        assert!(tally.acknowledge(0, NOTHING, seen(2, 3)).is_err());
    }

    #[test]
    fn balances_that_run_against_the_versions_are_caught() {
        for (first, second) in [(seen(1, 3), seen(2, 2)), (seen(2, 2), seen(1, 3))] {
            let mut tally = after_issuing([2, 2]);
            tally.acknowledge(0, NOTHING, first).unwrap();
            assert!(tally.acknowledge(0, NOTHING, second).is_err());
        }
    }
}
