//! Whether a change is one that a write can have made, whatever came before it.

use crate::restore::checkpoint::ACCOUNT;
use anyhow::{Result, ensure};
use quillmark_proto::{
    Change, KeyChange,
    limits::{CALLER_BYTES, ID_BYTES, LEGS, MEMO_BYTES, NAME_BYTES, VALUE_BYTES, check_time},
    rules::{HOLD, HoldRecord, RULES, Rules},
    shown,
};

/// What its keys may take in a page, which must fit one write of a restore. No request comes near it.
const KEYS_BYTES: usize = 112 << 10;
/// What a page may say of a key beyond its name.
const KEY_BYTES: usize = 40;

/// Its keys must have been sorted.
pub(super) fn check(change: &Change) -> Result<()> {
    let Change { account, time, request_id, accounts, memo, keys, first_account, caller, legs } =
        change;
    let is_name = |name: &[u8]| (1..=NAME_BYTES).contains(&name.len());
    ensure!(is_name(account), "an account's name must be 1 to {NAME_BYTES} bytes");
    ensure!(account != ACCOUNT, "the account `{ACCOUNT}` is reserved for restores");
    ensure!(
        *time > 1 && check_time(*time).is_ok(),
        "its time must be in nanoseconds since 1970, and after 1973"
    );
    ensure!((1..=LEGS).contains(&(*accounts as usize)), "`accounts` must be 1 to {LEGS}");
    ensure!(
        request_id.len() == ID_BYTES || request_id.is_empty() && *accounts == 1,
        "`request_id` must be {ID_BYTES} bytes, unless a write to one account had none"
    );
    ensure!(memo.len() <= MEMO_BYTES, "a memo must be at most {MEMO_BYTES} bytes");
    ensure!(caller.len() <= CALLER_BYTES, "`caller` must be at most {CALLER_BYTES} bytes");
    ensure!(
        first_account.len() <= NAME_BYTES,
        "`first_account` must be at most {NAME_BYTES} bytes"
    );
    ensure!(
        legs.first().is_none_or(|it| it.account == account && first_account == account)
            && [0, *accounts as usize].contains(&legs.len())
            && legs.iter().all(|it| is_name(&it.account) && it.currency.len() <= NAME_BYTES),
        "only the line of `first_account` has `legs`, which begin with its own and name each of the `accounts`"
    );
    let bytes: usize = keys.iter().map(|it| it.key.len() + KEY_BYTES).sum();
    ensure!((1..=KEYS_BYTES).contains(&bytes), "it has no keys, or more than one write can change");
    ensure!(keys.windows(2).all(|pair| pair[0].key != pair[1].key), "it has a key twice");
    for KeyChange { key, value, .. } in keys {
        ensure!(is_name(key), "a key must be 1 to {NAME_BYTES} bytes");
        ensure!(
            value.as_ref().is_none_or(|it| it.len() <= VALUE_BYTES),
            "a value must be at most {VALUE_BYTES} bytes"
        );
        let is_legible = match value {
            Some(value) if key == RULES => Rules::parse(value).is_some(),
            Some(value) if key.starts_with(HOLD) => HoldRecord::parse(value).is_some(),
            _ => true,
        };
        ensure!(is_legible, "the key `{}` does not hold what the servers keep there", shown(key));
    }
    Ok(())
}
