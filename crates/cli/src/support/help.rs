//! Keeps an account, a key or a value that begins with `-h` from passing for a request for help.

use clap::{Parser, error::ErrorKind};
use std::env;

/// The commands whose arguments are data. A script takes their exit code 0 for "done".
const WITH_DATA: [&str; 9] =
    ["get", "put", "add", "delete", "execute", "scan", "transfer", "transact", "statement"];
const REFUSAL: &str = "nothing was done, since an argument asks for help; ask for that alone, or if \
                       it is an account, a key or a value, put `--` before the account\n";

/// Reads the command line, or exits.
pub(crate) fn parse<T: Parser>() -> T {
    T::try_parse().unwrap_or_else(|error| {
        let words: Vec<_> = env::args_os().skip(1).collect();
        let has_data = words.first().is_some_and(|word| WITH_DATA.iter().any(|it| word == it));
        let is_alone = matches!(&words[..], [_, flag] if flag == "-h" || flag == "--help");
        if error.kind() == ErrorKind::DisplayHelp && has_data && !is_alone {
            clap::Error::raw(ErrorKind::ArgumentConflict, REFUSAL).exit();
        }
        error.exit()
    })
}
