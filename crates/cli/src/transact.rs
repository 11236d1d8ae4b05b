//! `quillmark transact`

use crate::{execute, exit, names::Spelling, output::shown, target::Target};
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
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

impl Arguments {
    pub(crate) fn legs(&self) -> Result<Vec<Leg>> {
        parse(self.legs.iter().map(String::as_str), self.spelling)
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

fn parse<'a>(mut words: impl Iterator<Item = &'a str>, spelling: Spelling) -> Result<Vec<Leg>> {
    let mut legs = Vec::new();
    while let Some(verb) = words.next() {
        if verb == "on" {
            let account = words.next().context("`on` lacks an account")?;
            legs.push(Leg::new(spelling.name(account)?, []));
        } else {
            let leg = legs.last_mut().context("begin with `on ACCOUNT`")?;
            execute::parse_one(verb, &mut words, spelling, &mut leg.ops)?;
        }
    }
    Ok(legs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_client::Op;

    fn read(line: &str) -> Result<Vec<Leg>> {
        parse(line.split(' '), Spelling::default())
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
