//! Printing for a terminal or a pipe.

pub(crate) use quillmark_proto::shown;
use std::fmt::Display;
use std::io::{self, Write};
use std::{process, sync::OnceLock};

// The standard macros abort if they cannot write, and by then a command may have taken effect.
macro_rules! print {
    ($($text:tt)*) => { $crate::support::output::result(format_args!($($text)*)) };
}
macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}
macro_rules! eprint {
    ($($text:tt)*) => { $crate::support::output::remark(format_args!($($text)*)) };
}
macro_rules! eprintln {
    () => { eprint!("\n") };
    ($($text:tt)*) => { eprint!("{}\n", format_args!($($text)*)) };
}

static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Prints to standard output, without colours unless that is a terminal.
pub(crate) fn result(text: impl Display) {
    note(write!(anstream::stdout(), "{text}"));
}

/// Prints exactly these bytes, and ends the line.
pub(crate) fn raw_line(bytes: &[u8]) {
    note(io::stdout().write_all(&[bytes, b"\n"].concat()));
}

/// Prints to standard error, if it can.
pub(crate) fn remark(text: impl Display) {
    let _ = write!(anstream::stderr(), "{text}");
}

/// Prints each of `warnings` to standard error.
pub(crate) fn warn(warnings: Vec<String>) {
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
}

fn note(written: io::Result<()>) {
    if let Err(error) = written
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        let _ = FAILURE.set(error);
    }
}

/// Why a result could not be printed, unless it was only that its reader had seen enough.
pub(crate) fn failure() -> Option<&'static io::Error> {
    FAILURE.get()
}

/// Prints a line of a listing. If the reader, such as `head`, has seen enough, the command has succeeded.
/// It is not for a command that has changed something, since its failure would say that nothing was.
pub(crate) fn line(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => process::exit(0),
        written => written,
    }
}
