//! `quillmark transact`

use crate::{execute, exit, output::shown, target::Target};
use anyhow::{Context, Result};
use quillmark_client::{Error, Leg};

#[derive(clap::Args)]
#[command(after_help = "Each of up to 16 accounts is named with `on`, and has the operations of \
`quillmark execute`.
All take effect or none does. Name the least busy account first. For example:
  quillmark transact --memo tea on alice add balance -30 floor 0 on shop expect state open add balance 30

One that writes may have no get, and prints its ledger time. One of gets alone reads all its accounts
at one instant, and prints a line for each get, as `execute` does.")]
pub(crate) struct Arguments {
    /// An account and its operations, once for each account
    #[arg(required = true, allow_negative_numbers = true, value_name = "on ACCOUNT OPERATIONS")]
    legs: Vec<String>,
    /// A note for the statements of all its accounts
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    memo: String,
    // Gains names that no shell can pass, as `cluster recover` prints them; there is nothing to measure.
    // Off so that a backslash is a backslash: journal/bugs/303-intent-of-a-lost-group.md.
    /// Read escapes in accounts, keys and values: \xNN, \n, \r, \t, \\, \' and \"
    #[arg(long)]
    escaped: bool,
    #[command(flatten)]
    target: Target,
}

impl Arguments {
    pub(crate) fn legs(&self) -> Result<Vec<Leg>> {
        let read = |word: &String| match self.escaped {
            true => unescape(word.as_bytes()).with_context(|| format!("`{word}` has a bad escape")),
            false => Ok(word.clone().into()),
        };
        parse(self.legs.iter().map(read).collect::<Result<_>>()?)
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let (legs, Arguments { memo, target, .. }) =
        (arguments.legs().map_err(exit::misused)?, arguments);
    let done = target.connect().await?.transact(legs.clone(), memo).await;
    let done = done.map_err(|error| explain(error, &legs))?;
    if legs.iter().any(Leg::writes) {
        println!("{}", done.time);
    }
    for result in done.legs.into_iter().flat_map(|leg| leg.results) {
        println!("{}", shown(&result.value.unwrap_or_default()));
    }
    Ok(())
}

/// Names the account whose condition failed.
pub(crate) fn explain(error: Error, legs: &[Leg]) -> anyhow::Error {
    let leg = if let Error::Aborted { leg, .. } = error { legs.get(leg) } else { None };
    let error = exit::of_write(error);
    match leg {
        Some(leg) => error.context(format!("account `{}`", shown(&leg.account))),
        None => error,
    }
}

/// The reverse of `escape_ascii`.
fn unescape(mut text: &[u8]) -> Option<Vec<u8>> {
    let (mut bytes, digit) = (Vec::new(), |it: u8| char::from(it).to_digit(16));
    let mut next = || text.split_off_first().copied();
    while let Some(byte) = next() {
        bytes.push(match byte {
            b'\\' => match next()? {
                b'x' => (digit(next()?)? << 4 | digit(next()?)?) as u8,
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                own @ (b'\\' | b'\'' | b'"') => own,
                _ => return None,
            },
            _ => byte,
        });
    }
    Some(bytes)
}

fn parse(words: Vec<Vec<u8>>) -> Result<Vec<Leg>> {
    let (mut words, mut legs) = (words.into_iter(), Vec::new());
    while let Some(verb) = words.next() {
        if verb == b"on" {
            legs.push(Leg::new(words.next().context("`on` lacks an account")?, []));
        } else {
            let leg = legs.last_mut().context("begin with `on ACCOUNT`")?;
            execute::parse_one(&verb, &mut words, &mut leg.ops)?;
        }
    }
    Ok(legs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_client::Op;

    fn read(line: &str) -> Result<Vec<Leg>> {
        parse(line.split(' ').map(Vec::from).collect())
    }

    #[test]
    fn on_may_also_be_an_account_a_key_or_a_value() {
        let legs = [Leg::new("on", [Op::put("on", "on")]), Leg::new("b", [Op::delete("k")])];
        assert_eq!(read("on on put on on on b delete k").unwrap(), legs);
    }

    #[test]
    fn a_floor_never_passes_to_another_account() {
        assert!(read("on a add balance -1 on b floor 0").is_err());
    }
}
