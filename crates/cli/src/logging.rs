//! Where a node's log and its audit log go.

use quillmark_node::{Console, last_words};
use quillmark_tls::audit;
use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fs::File,
    io::{self, IsTerminal, Write, stderr},
    os::unix::fs::{FileExt, OpenOptionsExt},
    panic::{self, PanicHookInfo},
    path::PathBuf,
    thread,
    time::Duration,
};
use tracing_appender::non_blocking::WorkerGuard;
use tracing_subscriber::{EnvFilter, Layer, filter::Targets, fmt, prelude::*};

/// The TLS library would log every alert that a stranger sends, and the HTTP/2 library any answer to
/// a roll call that came in two parts.
const FILTER: &str = "warn,quillmark=info,rustls=error,h2::proto::ping_pong=error";
/// So that a burst of commands shares its syncs, which compete with those of the log.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);

/// Audit events go to `audit_log`, from a thread of their own, until the guard is dropped.
pub(crate) fn start(json: bool, audit_log: PathBuf) -> io::Result<WorkerGuard> {
    let filter = EnvFilter::try_from_env("QUILLMARK_LOG").unwrap_or_else(|_| FILTER.into());
    let console = Console::start(|lines| {
        tracing::warn!(lines, "lines of this log were dropped, since it was not being read");
    })?;
    panic::set_hook(Box::new(report_panic));
    let console = fmt::layer().with_writer(console).with_ansi(stderr().is_terminal());
    let console = if json { console.json().boxed() } else { console.boxed() };
    let (file, guard) =
        tracing_appender::non_blocking(AuditFile { path: audit_log, lines: Vec::new() });
    let audit = fmt::layer().json().flatten_event(true).with_target(false).with_writer(file);
    let audited = Targets::new().with_target(audit::TARGET, tracing::Level::INFO);
    tracing_subscriber::registry()
        .with(console.with_filter(filter))
        .with(audit.with_filter(audited))
        .init();
    Ok(guard)
}

/// The usual hook would wait for standard error, and the process would run on without that thread.
fn report_panic(panic: &PanicHookInfo<'_>) {
    let (thread, backtrace) = (thread::current(), Backtrace::capture());
    let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
    if backtrace.status() == BacktraceStatus::Captured {
        text += &backtrace.to_string();
    }
    last_words(&text);
}

/// It is opened anew for each batch of lines, so it can be rotated by renaming it.
struct AuditFile {
    path: PathBuf,
    lines: Vec<u8>,
}

impl AuditFile {
    fn append(&self, lines: &[u8]) -> io::Result<()> {
        let mut file =
            File::options().read(true).append(true).create(true).mode(0o640).open(&self.path)?;
        // A full disk or a power cut can leave half a line, which would spoil the next.
        let mut last = *b"\n";
        if let Some(offset) = file.metadata()?.len().checked_sub(1) {
            file.read_at(&mut last, offset)?;
        }
        let gap: &[u8] = if last == *b"\n" { b"" } else { b"\n" };
        file.write_all(&[gap, lines].concat())?;
        file.sync_data()
    }
}

impl Write for AuditFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.lines.write(line)
    }

    /// A full disk must not stop the commands that would relieve it, so the lines go to the console.
    fn flush(&mut self) -> io::Result<()> {
        let lines = std::mem::take(&mut self.lines);
        if !lines.is_empty() {
            if let Err(error) = self.append(&lines) {
                let lines = String::from_utf8_lossy(&lines);
                tracing::error!(%error, %lines, "cannot write the audit log");
            }
            thread::sleep(SYNC_INTERVAL);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{env, io::Read, process::Command};

    /// Runs the calling test again in a process of its own, which logs `lines` and then panics.
    fn victim(lines: u32) -> Command {
        const VICTIM: &str = "QUILLMARK_TEST_VICTIM";
        if env::var_os(VICTIM).is_some() {
            let _guard = start(false, PathBuf::new()).unwrap();
            (0..lines).for_each(|line| tracing::warn!(line, "a line that is to fill the queue"));
            panic!("an invariant is broken");
        }
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", thread::current().name().unwrap()]).env(VICTIM, "1");
        command.env("RUST_BACKTRACE", "0").env_remove("QUILLMARK_LOG");
        command
    }

    #[test]
    fn half_a_line_in_the_audit_log_spoils_no_other() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = AuditFile { path: file.path().into(), lines: Vec::new() };
        ["{}\n{", "{}\n", "{}\n"].iter().for_each(|it| log.append(it.as_bytes()).unwrap());
        assert_eq!(io::read_to_string(file).unwrap(), "{}\n{\n{}\n{}\n");
    }

    #[test]
    fn a_panic_is_written_after_the_lines_before_it() {
        let log = String::from_utf8(victim(1).output().unwrap().stderr).unwrap();
        let (before, after) = log.split_once("panicked at").expect(&log);
        assert!(before.contains("line=0") && after.contains("an invariant is broken"), "{log}");
    }

    #[test]
    fn neither_lines_nor_a_panic_wait_for_a_reader() {
        let (mut reader, writer) = io::pipe().unwrap();
        let output = victim(50_000).stderr(writer).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 failed"), "{output:?}");
        reader.read_exact(&mut [0; 100]).unwrap();
    }
}
