//! Reads files of changes, as `quillmark changes` prints them.

use crate::support::time;
use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use quillmark_proto::{Change, ChangedLeg, KeyChange};
use serde::Deserialize;
use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// It is more than any change takes, with every byte escaped.
const MAX_LINE_BYTES: u64 = 16 << 20;

/// A mistyped field must not pass for a missing one, which would delete its key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    account: Option<String>,
    account_base64: Option<String>,
    time: Option<String>,
    date: Option<String>,
    #[serde(default)]
    request_id: String,
    accounts: Option<u32>,
    memo: Option<String>,
    memo_base64: Option<String>,
    keys: Vec<Key>,
    first_account: Option<String>,
    first_account_base64: Option<String>,
    #[serde(default)]
    caller: String,
    #[serde(default)]
    legs: Vec<Leg>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Key {
    key: Option<String>,
    key_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    delta: Option<i64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Leg {
    account: Option<String>,
    account_base64: Option<String>,
    #[serde(default)]
    currency: String,
    delta: Option<i64>,
}

/// Passes each change to `take`, with the number of its line. May block.
pub(crate) fn read(path: &Path, take: impl FnMut(u64, Change) -> Result<()>) -> Result<()> {
    let name = path.display().to_string();
    let file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    read_from(BufReader::with_capacity(1 << 20, file), &name, take)
}

fn read_from(
    mut file: impl BufRead,
    name: &str,
    mut take: impl FnMut(u64, Change) -> Result<()>,
) -> Result<()> {
    let mut line = Vec::new();
    for number in 1.. {
        line.clear();
        let read = file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line);
        if read.with_context(|| format!("cannot read {name}"))? == 0 {
            break;
        }
        // Files that have been joined have a mark at the start of each.
        let text = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line).trim_ascii();
        if !text.is_empty() {
            take(number, parse(text).with_context(|| format!("{name}, line {number}"))?)?;
        }
    }
    Ok(())
}

/// The reverse of [`line`](crate::data::change::line).
pub(crate) fn parse(text: &[u8]) -> Result<Change> {
    let line: Line = serde_json::from_slice(text).map_err(|error| {
        // It counts from the start of this line, and not of the file.
        let (column, said) = (error.column(), error.to_string());
        let why = said.rsplit_once(" at line ").map_or(&*said, |it| it.0);
        anyhow::anyhow!(
            "it is no change as `quillmark changes` prints them: {why}, at column {column}"
        )
    })?;
    let time = match (line.time, line.date) {
        (Some(time), _) => time.parse().context("`time` must be a ledger time, in digits")?,
        (None, Some(date)) => time::parse(&date).context("`date`")?,
        (None, None) => bail!("it has neither `time` nor `date`"),
    };
    let key = |it: Key| {
        let value = bytes("value", it.value, it.value_base64)?;
        Ok(KeyChange {
            key: required("key", it.key, it.key_base64)?,
            value,
            delta: it.delta,
            delta_sum: None,
        })
    };
    let leg = |it: Leg| {
        Ok(ChangedLeg {
            account: required("account", it.account, it.account_base64)?,
            currency: it.currency,
            delta: it.delta,
        })
    };
    Ok(Change {
        account: required("account", line.account, line.account_base64)?,
        time,
        request_id: unhex(&line.request_id).context("`request_id` must be in hexadecimal")?,
        accounts: line.accounts.unwrap_or(1),
        memo: bytes("memo", line.memo, line.memo_base64)?.unwrap_or_default(),
        keys: line.keys.into_iter().map(key).collect::<Result<_>>()?,
        first_account: bytes("first_account", line.first_account, line.first_account_base64)?
            .unwrap_or_default(),
        caller: line.caller,
        legs: line.legs.into_iter().map(leg).collect::<Result<_>>()?,
    })
}

fn required(name: &str, text: Option<String>, base64: Option<String>) -> Result<Bytes> {
    bytes(name, text, base64)?.with_context(|| format!("`{name}` is missing"))
}

fn bytes(name: &str, text: Option<String>, base64: Option<String>) -> Result<Option<Bytes>> {
    let Some(base64) = base64 else { return Ok(text.map(Bytes::from)) };
    ensure!(text.is_none(), "it has both `{name}` and `{name}_base64`");
    let decoded = BASE64_STANDARD.decode(base64).with_context(|| format!("`{name}_base64`"))?;
    Ok(Some(decoded.into()))
}

fn unhex(text: &str) -> Option<Bytes> {
    let digit = |byte: u8| char::from(byte).to_digit(16);
    let (pairs, []) = text.as_bytes().as_chunks() else { return None };
    pairs.iter().map(|&[high, low]| Some((digit(high)? << 4 | digit(low)?) as u8)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINE: &str = r#"{"account":"a","date":"2020-01-01","keys":[{"key":"k","value":"v"}]}"#;

    fn lines(text: &str) -> Result<Vec<(u64, Change)>> {
        let mut all = Vec::new();
        read_from(text.as_bytes(), "file", |number, change| {
            all.push((number, change));
            Ok(())
        })?;
        Ok(all)
    }

    #[test]
    fn line_ends_marks_and_empty_lines_change_nothing_but_the_numbers() {
        let clean = parse(LINE.as_bytes()).unwrap();
        let untidy = lines(&format!("\u{feff}{LINE}\r\n\r\n \n\u{feff}{LINE}")).unwrap();
        assert_eq!(untidy, [(1, clean.clone()), (4, clean)]);
    }

    #[test]
    fn a_line_that_is_cut_short_or_mistyped_is_named() {
        for (bad, words) in [
            (LINE[..40].into(), "EOF"),
            (LINE.replace("value", "vaule"), "unknown field `vaule`"),
            (LINE.replace(r#""date":"2020-01-01""#, r#""time":1.5e18"#), "expected a string"),
            (LINE.replace("date", "request_id"), "neither `time` nor `date`"),
            (LINE.replace("account", "memo"), "`account` is missing"),
        ] {
            let error = format!("{:#}", lines(&format!("{LINE}\n\n{bad}\n")).unwrap_err());
            assert!(error.starts_with("file, line 3: ") && error.contains(words), "{error}");
        }
    }
}
