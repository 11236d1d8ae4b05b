//! Exit codes, which tell a script whether it is safe to give a command again.

use crate::support::output;
use anyhow::{Error, Result};
use std::process::ExitCode;

pub(crate) const CODES: &str = "Exit codes:
  0  Done
  1  Refused or failed; a write has changed nothing, and `get` or `payment` found no such key
  2  The command line is wrong
  3  `bench` or `chaos` could not judge
  4  Outcome unknown: it may have taken effect, or may yet
  5  `get` or `payment` could not find out
  6  Done, but the result could not be printed
  74 A node stopped because its disk failed or ran out of space";

/// A failure that has a code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{cause:#}")]
struct Coded {
    code: u8,
    cause: Error,
}

/// Marks a mistake in the command line that its parser cannot see.
pub(crate) fn misused(cause: Error) -> Error {
    Coded { code: 2, cause }.into()
}

/// Marks the failure of something that may have taken effect all the same.
pub(crate) fn unknown(cause: Error) -> Error {
    Coded { code: 4, cause }.into()
}

/// Marks a failure to read, which must not pass for a missing key.
pub(crate) fn unanswered(cause: Error) -> Error {
    Coded { code: 5, cause }.into()
}

/// The failure of a write to the ledger.
pub(crate) fn of_write(error: quillmark_client::Error) -> Error {
    match error {
        quillmark_client::Error::OutcomeUnknown => unknown(error.into()),
        _ => error.into(),
    }
}

/// Says what went wrong, if anything did.
pub(crate) fn report(outcome: Result<()>) -> ExitCode {
    match (outcome, output::failure()) {
        (Ok(()), None) => ExitCode::SUCCESS,
        (Ok(()), Some(error)) => {
            eprintln!("error: the command succeeded, but its result could not be printed: {error}");
            6.into()
        }
        (Err(error), _) => {
            eprintln!("error: {error:#}");
            error.downcast_ref::<Coded>().map_or(1, |it| it.code).into()
        }
    }
}
