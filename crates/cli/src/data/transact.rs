//! `quillmark transact`

use crate::{
    data::execute,
    duration,
    support::{exit, names::Spelling, output::shown, target::Target},
};
use anyhow::{Context, Result, ensure};
use quillmark_client::{Error, Leg, Op};
use quillmark_proto::{AccountState, SetRules, op::Kind};

#[derive(clap::Args)]
#[command(after_help = "Each of up to 16 accounts is named with `on`, and has the operations of \
`quillmark execute`.
All take effect or none does. Name the least busy account first. For example:
  quillmark transact --memo tea on alice add balance -30 floor 0 on shop expect state open add balance 30

One that writes may have no get, and prints its ledger time. One of gets alone reads all its accounts
at one instant, and prints a line for each get, as `execute` does.

For accounts with rules it also has these. The adds to `balance` in each currency must sum to zero.
  currency CODE                   which is needed to change the balance, or to place a hold
  hold ID AMOUNT DURATION
  release ID AMOUNT [keep-rest]   with 0, a void; else a capture, whose `add balance` must follow
  open CODE FLOOR|none
  set-state open|no-debits|frozen|closed
  set-floor FLOOR|none")]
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
            parse_one(verb, &mut words, spelling, leg)?;
        }
    }
    Ok(legs)
}

/// Adds what `verb` says to `leg`, and takes its arguments from `words`.
fn parse_one<'a>(
    verb: &str,
    words: &mut impl Iterator<Item = &'a str>,
    spelling: Spelling,
    leg: &mut Leg,
) -> Result<()> {
    let mut next = || words.next().with_context(|| format!("`{verb}` lacks an argument"));
    let floor = |word| (word != "none").then(|| execute::number(word)).transpose();
    let op = match (verb, leg.ops.last_mut()) {
        ("currency", _) => {
            ensure!(leg.currency.is_empty(), "an account may have only one `currency`");
            leg.currency = next()?.into();
            return Ok(());
        }
        ("keep-rest", Some(Op { kind: Some(Kind::Release(release)) })) => {
            release.keep_rest = true;
            return Ok(());
        }
        ("hold", _) => {
            Op::hold(spelling.name(next()?)?, execute::number(next()?)?, duration::parse(next()?)?)
        }
        ("release", _) => Op::release(spelling.name(next()?)?, execute::number(next()?)?, false),
        ("open", _) => Op::open_account(next()?, floor(next()?)?),
        ("set-state", _) => {
            let state = AccountState::named(next()?.as_bytes());
            let state = state.context("a state is open, no-debits, frozen or closed")?.into();
            SetRules { state, ..SetRules::default() }.into()
        }
        ("set-floor", _) => {
            let floor = floor(next()?)?;
            SetRules { floor, no_floor: floor.is_none(), ..SetRules::default() }.into()
        }
        _ => return execute::parse_one(verb, words, spelling, &mut leg.ops),
    };
    leg.ops.push(op);
    Ok(())
}

/// The words that would make the change of `op`, each after a space. `word` spells a name or a value.
pub(crate) fn spell(op: &Op, word: &dyn Fn(&[u8]) -> String) -> String {
    let floor = |floor: Option<i64>| floor.map_or("none".into(), |it| it.to_string());
    let given = |is_given: bool, words: String| if is_given { words } else { String::new() };
    match &op.kind {
        Some(Kind::Put(it)) => format!(" put {} {}", word(&it.key), word(&it.value)),
        Some(Kind::Delete(it)) => format!(" delete {}", word(&it.key)),
        Some(Kind::Add(it)) => format!(" add {} {}", word(&it.key), it.delta),
        Some(Kind::Hold(it)) => {
            format!(" hold {} {} {}ns", word(&it.id), it.amount, it.lifetime_nanos)
        }
        Some(Kind::Release(it)) => {
            let rest = given(it.keep_rest, " keep-rest".into());
            format!(" release {} {}{rest}", word(&it.id), it.amount)
        }
        Some(Kind::OpenAccount(it)) => format!(" open {} {}", it.currency, floor(it.floor)),
        Some(Kind::SetRules(it)) => {
            given(it.state != 0, format!(" set-state {}", it.state().name()))
                + &given(
                    it.floor.is_some() || it.no_floor,
                    format!(" set-floor {}", floor(it.floor)),
                )
        }
        _ => String::new(),
    }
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
    fn the_words_for_rules_and_holds_are_spelled_as_they_are_read() {
        let words = " open EUR none set-floor -5 set-state frozen hold h 7 60000000000ns \
                     release h 2 keep-rest add balance -2 release h 0";
        let [leg] = &read(&format!("on a currency EUR{words}")).unwrap()[..] else { panic!() };
        let spelled = leg.ops.iter().map(|op| spell(op, &|it| shown(it).to_string()));
        assert_eq!((&*leg.currency, &*String::from_iter(spelled)), ("EUR", words));
    }

    #[test]
    fn a_floor_never_passes_to_another_account() {
        assert!(read("on a add balance -1 on b floor 0").is_err());
    }
}
