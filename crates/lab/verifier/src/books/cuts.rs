//! Reads what the commands that make a cut have printed.

use super::record::{Books, Contents, Cut, Key, Shown};
use super::{Teller, wire, wire::Spelling};
use crate::recorder::now;
use anyhow::Result;
use std::{collections::BTreeMap, path::Path, process::Stdio};
use tokio::process::Command;

/// The time of a cut, from what its command said.
pub fn printed_time(said: &[u8]) -> Option<u64> {
    let mut words = said.split(|byte| !byte.is_ascii_alphanumeric()).filter(|it| it.len() == 19);
    words.find_map(|word| str::from_utf8(word).ok()?.parse().ok())
}

/// The accounts of the books, in an export that is being read.
pub struct Extract {
    spelling: Spelling,
    accounts: Vec<Contents>,
    /// The balances of those with rules.
    ruled: BTreeMap<usize, i64>,
}

impl Extract {
    /// With nothing in it yet.
    pub fn new(books: &Books) -> Extract {
        Extract {
            spelling: books.spelling(),
            accounts: vec![<_>::default(); books.accounts.len()],
            ruled: BTreeMap::new(),
        }
    }

    /// Returns whether this is something that the payments may have written.
    pub fn take(&mut self, account: &[u8], key: &[u8], value: &[u8]) -> bool {
        let mut read = || {
            if let Some(place) = self.spelling.ruled_place_of(account) {
                if key == b"balance" {
                    self.ruled.insert(place, wire::value(Some(&value.into()))??);
                }
                return Some(());
            }
            let place = self.spelling.place_of(account)?;
            let (key, value) = (self.spelling.read_key(key)?, wire::value(Some(&value.into()))?);
            self.accounts[place].replace(key, None, value);
            Some(())
        };
        read().is_some()
    }

    /// Its command ran between `from` and `to`, and printed `time`.
    pub fn into_cut(self, from: u64, to: u64, time: u64) -> Cut {
        Cut { from, to, time, shows: Shown::Accounts(self.accounts) }
    }
}

impl Teller {
    /// The recorder's clock, in microseconds since 1970.
    pub fn now(&self) -> u64 {
        now()
    }

    /// Begins to read an export.
    pub fn extract(&self) -> Extract {
        Extract::new(&self.books.lock())
    }

    /// Records an export or a backup that ran between two moments, and `said` what its time is.
    pub fn record(&self, extract: Extract, from: u64, to: u64, said: &[u8]) {
        let Some(time) = self.time_in(said) else { return };
        let mut books = self.books.lock();
        books.ruled.cuts.push((time, extract.ruled.clone()));
        books.cuts.push(extract.into_cut(from, to, time));
    }

    /// Records `quillmark trial-balance`. If that fails, it returns what the command said.
    pub async fn trial_balance(
        &self,
        quillmark: &Path,
        addresses: &str,
    ) -> Result<Result<(), String>> {
        let mut command = Command::new(quillmark);
        command.args(["trial-balance", &self.spelling.key(Key::Funds), "--address", addresses]);
        command.stdin(Stdio::null()).kill_on_drop(true);
        let (from, run, to) = (now(), command.output().await?, now());
        if !run.status.success() {
            return Ok(Err(String::from_utf8_lossy(&run.stderr).trim().into()));
        }
        let sum = String::from_utf8_lossy(&run.stdout);
        let sum =
            self.or_malformed(sum.trim().parse().ok(), || format!("a trial balance of {sum}"));
        if let Some((sum, time)) = sum.zip(self.time_in(&run.stderr)) {
            self.books.lock().cuts.push(Cut { from, to, time, shows: Shown::Sum(sum) });
        }
        Ok(Ok(()))
    }

    fn time_in(&self, said: &[u8]) -> Option<u64> {
        self.or_malformed(printed_time(said), || format!("no time in `{}`", said.escape_ascii()))
    }
}
