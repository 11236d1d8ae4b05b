//! What one account that takes part in payments may hold, in memory that does not grow with its history.

use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Purse {
    /// Of the posts that have been acknowledged.
    pub sure: Sums,
    /// Of those that were sent, and not refused or aborted.
    possible: Sums,
    /// The sum of the [`fingerprint`]s of the acknowledged.
    pub fingerprints: u64,
}

/// Credits and debits, which are both positive.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Sums {
    credits: i64,
    debits: i64,
}

impl Sums {
    pub(super) fn balance(self) -> i64 {
        self.credits - self.debits
    }

    pub(super) fn add(&mut self, delta: i64, times: i64) {
        *(if delta < 0 { &mut self.debits } else { &mut self.credits }) += delta.abs() * times;
    }
}

impl Purse {
    pub(super) fn send(&mut self, delta: i64) {
        self.possible.add(delta, 1);
    }

    pub(super) fn rule_out(&mut self, delta: i64) {
        self.possible.add(delta, -1);
    }

    pub(super) fn acknowledge(&mut self, id: &[u8], time: u64, delta: i64) {
        self.sure.add(delta, 1);
        self.fingerprints = self.fingerprints.wrapping_add(fingerprint(id, time, delta));
    }

    /// Checks a balance that was asked for when `known` had been acknowledged. Every debit has a floor of 0.
    pub(super) fn check(&self, known: Sums, balance: i64) -> Result<(), String> {
        let least = (known.credits - self.possible.debits).max(0);
        let most = self.possible.credits - known.debits;
        match (least..=most).contains(&balance) {
            true => Ok(()),
            false => Err(format!("the balance {balance} is outside {least} to {most}")),
        }
    }
}

/// Stands for one change of an account.
pub(super) fn fingerprint(id: &[u8], time: u64, delta: i64) -> u64 {
    xxh3_64_with_seed(&delta.to_le_bytes(), xxh3_64_with_seed(id, time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_balance_must_hold_what_was_acknowledged_and_may_hold_what_is_open_but_nothing_refused() {
        let mut purse = Purse::default();
        [100, 7, -30, 1_000].into_iter().for_each(|delta| purse.send(delta));
        purse.acknowledge(b"id", 1, 100);
        purse.rule_out(1_000);
        let passing = (-5..2_000).filter(|&balance| purse.check(purse.sure, balance).is_ok());
        assert!(passing.eq(70..=107));
        purse.send(-500);
        assert!(purse.check(purse.sure, -1).is_err());
    }
}
