//! `quillmark execute`

use crate::support::{exit, names::Spelling, output::shown, target::Target};
use anyhow::{Context, Result, bail, ensure};
use quillmark_client::Op;
use quillmark_proto::op::Kind;

#[derive(clap::Args)]
#[command(after_help = "The operations run in order, and all take effect or none does:
  get KEY
  put KEY VALUE
  delete KEY
  add KEY DELTA [floor FLOOR]
  expect KEY VALUE
  expect-missing KEY

Each get and add prints one line, which is empty for a missing key. A value that is not plain text,
or has a backslash, is shown with escapes; `quillmark get` gives it exactly. For example:
  quillmark execute alice expect-missing rent-1 put rent-1 -900 add balance -900 floor 0")]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// One or more of the operations below
    #[arg(required = true, allow_negative_numbers = true)]
    operations: Vec<String>,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(
    Arguments { account, operations, spelling, target }: Arguments,
) -> Result<()> {
    let account = spelling.name(&account)?;
    let ops = parse(&operations, spelling).map_err(exit::misused)?;
    let committed = target.connect().await?.execute(account, ops.clone()).await;
    for (op, result) in ops.iter().zip(committed.map_err(exit::of_write)?.results) {
        if matches!(op.kind, Some(Kind::Get(_) | Kind::Add(_))) {
            println!("{}", shown(&result.value.unwrap_or_default()));
        }
    }
    Ok(())
}

fn parse(words: &[String], spelling: Spelling) -> Result<Vec<Op>> {
    let (mut words, mut ops) = (words.iter().map(String::as_str), Vec::new());
    while let Some(verb) = words.next() {
        parse_one(verb, &mut words, spelling, &mut ops)?;
    }
    Ok(ops)
}

pub(crate) fn number(word: &str) -> Result<i64> {
    word.parse().with_context(|| format!("`{}` is no number", shown(word.as_bytes())))
}

/// Adds what `verb` says to `ops`, and takes its arguments from `words`.
pub(crate) fn parse_one<'a>(
    verb: &str,
    words: &mut impl Iterator<Item = &'a str>,
    spelling: Spelling,
    ops: &mut Vec<Op>,
) -> Result<()> {
    let mut next = || words.next().with_context(|| format!("`{verb}` lacks an argument"));
    let (key, value) = (|word| spelling.name(word), |word| spelling.value(word));
    let op = match (verb, ops.last_mut()) {
        ("get", _) => Op::get(key(next()?)?),
        ("put", _) => Op::put(key(next()?)?, value(next()?)?),
        ("delete", _) => Op::delete(key(next()?)?),
        ("add", _) => Op::add(key(next()?)?, number(next()?)?, None),
        ("expect", _) => Op::expect(key(next()?)?, value(next()?)?),
        ("expect-missing", _) => Op::expect_missing(key(next()?)?),
        ("floor", Some(Op { kind: Some(Kind::Add(add)) })) => {
            ensure!(add.floor.is_none(), "an `add` may have only one `floor`");
            add.floor = Some(number(next()?)?);
            return Ok(());
        }
        _ => bail!("`{verb}` is not an operation; see `quillmark execute --help`"),
    };
    ops.push(op);
    Ok(())
}
