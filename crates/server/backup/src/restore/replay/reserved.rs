//! Whether an account's rules, its balance and the three records of its holds agree, as the servers always leave them.
//!
//! The ledger relies on that, and no write could mend them. Lines that were written by hand may not keep it.

use bytes::Bytes;
use quillmark_proto::{
    Change,
    rules::{BALANCE, DUE, HELD, HOLD, HoldRecord, HoldState, RULES, due_key, is_servers_key},
    shown,
};
use std::collections::{BTreeMap, HashMap};

/// Follows those keys of one account.
#[derive(Default)]
pub(super) struct Reserved {
    keys: HashMap<Bytes, Bytes>,
    /// What is left of the open holds.
    held: i128,
    /// For an entry of the list of open holds, how many holds call for it, less how many there are. None is zero.
    unmatched: BTreeMap<(Vec<u8>, Vec<u8>), i32>,
}

impl Reserved {
    pub(super) fn set(&mut self, key: &Bytes, value: Option<&Bytes>) {
        if key != BALANCE && !is_servers_key(key) {
            return;
        }
        if let Some(old) = self.keys.remove(key) {
            self.count(key, &old, -1);
        }
        if let Some(value) = value {
            self.count(key, value, 1);
            self.keys.insert(key.clone(), value.clone());
        }
    }

    /// The error says what the change has left wrong.
    pub(super) fn apply(&mut self, change: &Change) -> Result<(), String> {
        change.keys.iter().for_each(|it| self.set(&it.key, it.value.as_ref()));
        let has_rules = self.keys.contains_key(RULES);
        if has_rules && self.number(BALANCE).is_none() {
            return Err("the balance must be a whole number of 64 bits, since it has rules".into());
        }
        if !change.keys.iter().any(|it| is_servers_key(&it.key)) {
            return Ok(());
        }
        if let Some(((key, left), &lacking)) = self.unmatched.first_key_value() {
            let (key, left) = (shown(key), shown(left));
            return Err(match lacking > 0 {
                true => format!("an open hold needs the key `{key}` to hold {left}"),
                false => format!("the key `{key}` holds {left}, which is left of no open hold"),
            });
        }
        if self.number(HELD).map(i128::from) != Some(self.held) {
            let (key, held) = (shown(HELD), self.held);
            return Err(format!("the key `{key}` must hold {held}, the sum of its open holds"));
        }
        if self.held > 0 && !has_rules {
            return Err("there is an open hold, but it has no rules".into());
        }
        Ok(())
    }

    /// A missing key counts as 0.
    fn number(&self, key: &[u8]) -> Option<i64> {
        self.keys.get(key).map_or(Some(0), |it| str::from_utf8(it).ok()?.parse().ok())
    }

    /// With a `sign` of -1 it takes the key and its value back.
    fn count(&mut self, key: &[u8], value: &[u8], sign: i32) {
        let open = || HoldRecord::parse(value).filter(|it| it.state == HoldState::Open);
        let (entry, step) = if key.starts_with(DUE) {
            ((key.into(), value.into()), -sign)
        } else if let Some(id) = key.strip_prefix(HOLD)
            && let Some(hold) = open()
        {
            self.held += i128::from(sign) * i128::from(hold.left());
            ((due_key(hold.expires, id), hold.left().to_string().into()), sign)
        } else {
            return;
        };
        let count = self.unmatched.remove(&entry).unwrap_or(0) + step;
        self.unmatched.extend((count != 0).then_some((entry, count)));
    }
}
