//! The sum of one key over all accounts.

use crate::{Reader, block::Record, cut};
use anyhow::{Result, bail};
use bytes::Bytes;
use quillmark_proto::Cut;

/// What a key adds up to.
#[derive(Debug, Default)]
pub struct TrialBalance {
    /// It may be beyond 64 bits.
    pub sum: i128,
    /// How many hold the key.
    pub accounts: u64,
}

/// Adds up `key` as of `time`, over the accounts with a prefix. It fails if an account holds anything but a number there.
pub async fn trial_balance(
    reader: &Reader,
    key: Bytes,
    account_prefix: Bytes,
    time: u64,
) -> Result<TrialBalance> {
    let cut = Cut { time, history_after: None, only_key: Some(key.clone()), account_prefix };
    let add = |(group, odd): &mut (TrialBalance, Option<Bytes>), records: Vec<Record>| {
        for Record { account, value, .. } in records {
            match str::from_utf8(&value).ok().and_then(|it| it.parse::<i64>().ok()) {
                Some(number) => group.add(TrialBalance { sum: number.into(), accounts: 1 }),
                None => *odd = Some(account),
            }
        }
    };
    let mut total = TrialBalance::default();
    let end = |(group, odd): (TrialBalance, Option<Bytes>), _| {
        if let Some(account) = odd {
            let (account, key) = (account.escape_ascii(), key.escape_ascii());
            bail!("the key `{key}` of the account `{account}` does not hold a number");
        }
        total.add(group);
        Ok(())
    };
    cut::gather(reader, (cut, reader.all_groups()), Default::default, add, end).await?;
    Ok(total)
}

impl TrialBalance {
    fn add(&mut self, other: TrialBalance) {
        self.sum += other.sum;
        self.accounts += other.accounts;
    }
}
