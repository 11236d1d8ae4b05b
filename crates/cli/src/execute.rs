//! `quillmark execute`

use crate::{exit, output::shown, target::Target};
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
    target: Target,
}

pub(crate) async fn run(Arguments { account, operations, target }: Arguments) -> Result<()> {
    let ops = parse(operations).map_err(exit::misused)?;
    let committed = target.connect().await?.execute(account, ops.clone()).await;
    for (op, result) in ops.iter().zip(committed.map_err(exit::of_write)?.results) {
        if matches!(op.kind, Some(Kind::Get(_) | Kind::Add(_))) {
            println!("{}", shown(&result.value.unwrap_or_default()));
        }
    }
    Ok(())
}

fn parse(words: Vec<String>) -> Result<Vec<Op>> {
    let (mut words, mut ops) = (words.into_iter().map(Vec::from), Vec::new());
    while let Some(verb) = words.next() {
        parse_one(&verb, &mut words, &mut ops)?;
    }
    Ok(ops)
}

/// Adds what `verb` says to `ops`, and takes its arguments from `words`.
pub(crate) fn parse_one(
    verb: &[u8],
    words: &mut impl Iterator<Item = Vec<u8>>,
    ops: &mut Vec<Op>,
) -> Result<()> {
    let verb = &*String::from_utf8_lossy(verb);
    let mut next = || words.next().with_context(|| format!("`{verb}` lacks an argument"));
    let number = |word: Vec<u8>| {
        let word = String::from_utf8_lossy(&word);
        word.parse().with_context(|| format!("`{word}` is no number"))
    };
    let op = match (verb, ops.last_mut()) {
        ("get", _) => Op::get(next()?),
        ("put", _) => Op::put(next()?, next()?),
        ("delete", _) => Op::delete(next()?),
        ("add", _) => Op::add(next()?, number(next()?)?, None),
        ("expect", _) => Op::expect(next()?, next()?),
        ("expect-missing", _) => Op::expect_missing(next()?),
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
