//! Posts an entry to an account's ledger: exactly once, and never overdrawing it.
//!
//!     quillmark up --data /tmp/quillmark &
//!     cargo run --release -p quillmark-client --example post_entry -- 127.0.0.1:7101 alice salary-1 2500
//!     cargo run --release -p quillmark-client --example post_entry -- 127.0.0.1:7101 alice rent-1 -900
//!
//! Run a line twice, or spend more than is there, to see each guard at work. It exits 0 only if
//! the entry, with this amount, is in the ledger.

use quillmark_client::{Client, Error, Op, Options, proto::aborted::Reason};
use std::{process::ExitCode, time::Duration};

const ATTEMPTS: u32 = 5;

enum Posting {
    Posted { balance: String },
    AlreadyPosted,
    DifferentAmount { posted: String },
    InsufficientFunds,
}

async fn post(client: &Client, account: &str, entry: &str, amount: i64) -> Result<Posting, Error> {
    // The entry's own key guards against duplicates for ever, even across a crash of this program.
    let key = format!("entry/{entry}");
    let ops = [
        Op::expect_missing(key.clone()),
        Op::put(key, amount.to_string()),
        // Only a withdrawal has a floor: a deposit is welcome even if it leaves the account overdrawn.
        Op::add("balance", amount, (amount < 0).then_some(0)),
    ];
    let mut failure = Error::Busy;
    for attempt in 0..ATTEMPTS {
        match client.execute(account.to_owned(), ops.clone()).await {
            Ok(committed) => {
                let balance = committed.results[2].value.as_deref().unwrap_or_default();
                return Ok(Posting::Posted { balance: String::from_utf8_lossy(balance).into() });
            }
            Err(Error::Aborted { reason: Reason::Mismatch, current, .. }) => {
                let posted = String::from_utf8_lossy(&current.unwrap_or_default()).into_owned();
                return Ok(match posted == amount.to_string() {
                    true => Posting::AlreadyPosted,
                    false => Posting::DifferentAmount { posted },
                });
            }
            // An attempt still in doubt could run after a later deposit, so this is not final then.
            Err(Error::Aborted { reason: Reason::BelowFloor, .. })
                if failure != Error::OutcomeUnknown =>
            {
                return Ok(Posting::InsufficientFunds);
            }
            // The client has retried until its deadline. Thanks to the guard it is safe to go on,
            // even if the entry may have been posted: the next attempt will say.
            Err(Error::OutcomeUnknown) => failure = Error::OutcomeUnknown,
            Err(_) if failure == Error::OutcomeUnknown => {}
            Err(
                error @ (Error::Busy | Error::DiskFull(_) | Error::Expired | Error::Unavailable),
            ) => failure = error,
            Err(error) => return Err(error),
        }
        tokio::time::sleep(Duration::from_millis(100 << attempt)).await;
    }
    Err(failure)
}

/// What to print on success, or on failure.
pub(crate) async fn run(arguments: &[String]) -> Result<String, Box<dyn std::error::Error>> {
    let [address, account, entry, amount] = arguments else {
        return Err("usage: post_entry HOST:PORT ACCOUNT ENTRY AMOUNT".into());
    };
    let client = Client::connect([address], Options::default()).await?;
    match post(&client, account, entry, amount.parse()?).await? {
        Posting::Posted { balance } => Ok(format!("posted; the balance is {balance}")),
        Posting::AlreadyPosted => Ok("already posted".into()),
        Posting::DifferentAmount { posted } => {
            Err(format!("not posted: the entry exists with a different amount, {posted}").into())
        }
        Posting::InsufficientFunds => Err("not posted: insufficient funds".into()),
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match run(&arguments).await {
        Ok(outcome) => {
            println!("{outcome}");
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}
