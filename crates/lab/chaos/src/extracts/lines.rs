//! What the lines of an export say of each account.

use crate::account::{ACCOUNTS_PER_GROUP, Account, State};
use crate::clients::{Names, wire};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use quillmark_proto::Entry;
use quillmark_verifier::books::Extract;
use serde::Deserialize;
use std::collections::HashMap;

/// Every account under test, by name. One that the export leaves out is empty.
pub(super) struct Accounts {
    pub(super) found: HashMap<Bytes, (Account, State, Vec<u64>)>,
    /// Those that make payments.
    pub(super) books: Extract,
    /// The first line that no client can have written.
    pub(super) first_stray: Option<String>,
}

#[derive(Deserialize)]
struct Line {
    account: String,
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
}

impl Accounts {
    pub(super) fn new(names: &Names, groups: u64, books: Extract) -> Accounts {
        let slots = |group| (0..ACCOUNTS_PER_GROUP).map(move |slot| Account { group, slot });
        let empty = |account| (names.of(account), (account, State::default(), Vec::new()));
        Accounts {
            found: (0..groups).flat_map(slots).map(empty).collect(),
            books,
            first_stray: None,
        }
    }

    pub(super) fn take(&mut self, line: &str) {
        if self.parse(line).is_none() {
            self.first_stray.get_or_insert_with(|| line.into());
        }
    }

    fn parse(&mut self, line: &str) -> Option<()> {
        let Line { account, key, value, value_base64 } = serde_json::from_str(line).ok()?;
        let value =
            value.map(String::into_bytes).or_else(|| BASE64_STANDARD.decode(value_base64?).ok())?;
        if self.books.take(account.as_bytes(), key.as_bytes(), &value) {
            return Some(());
        }
        let (_, state, entries) = self.found.get_mut(account.as_bytes())?;
        wire::take_record(&Entry { key: key.into(), value: value.into() }, state, entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_no_client_wrote_is_a_stray() {
        let names = Names::find(1);
        let name = String::from_utf8(names.of(Account { group: 0, slot: 0 }).into()).unwrap();
        let is_stray = |account: &str, key: &str| {
            let mut accounts = Accounts::new(&names, 1, Extract::new(&Default::default()));
            accounts.take(&format!(r#"{{"account":"{account}","key":"{key}","value":"7"}}"#));
            accounts.first_stray.is_some()
        };
        assert!(!is_stray(&name, "balance"));
        assert!(is_stray("stranger", "balance"));
        assert!(is_stray(&name, "balances"));
        assert!(is_stray(&name, "posted/000000000001"));
    }
}
