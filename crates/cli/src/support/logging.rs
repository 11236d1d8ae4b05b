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
use tracing_appender::non_blocking::{NonBlocking, WorkerGuard};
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
    let (queue, guard) =
        tracing_appender::non_blocking(AuditFile { path: audit_log, lines: Vec::new() });
    let file = move || AuditQueue { queue: queue.clone(), overflow: console() };
    let console = fmt::layer().with_writer(console).with_ansi(stderr().is_terminal());
    let console = if json { console.json().boxed() } else { console.boxed() };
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

/// The lines that find no room, since the disk has stalled, go to the console as those of a full one do.
struct AuditQueue {
    queue: NonBlocking,
    overflow: Console,
}

impl Write for AuditQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let counter = self.queue.error_counter();
        let before = counter.dropped_lines();
        let written = self.queue.write(line);
        if counter.dropped_lines() == before { written } else { self.overflow.write(line) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// It is opened anew for each batch of lines, so it can be rotated by renaming it.
struct AuditFile {
    path: PathBuf,
    lines: Vec<u8>,
}

impl AuditFile {
    fn append(&self, lines: &[u8]) -> io::Result<()> {
        let mut file = File::options().append(true).create(true).mode(0o640).open(&self.path)?;
        // A full disk or a power cut can leave half a line, which would spoil the next.
        let mut last = *b"\n";
        if let Some(offset) = file.metadata()?.len().checked_sub(1) {
            // The node may have been allowed only to write.
            _ = File::open(&self.path).and_then(|it| it.read_at(&mut last, offset));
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
    use std::{env, io::Read, os::unix::fs::PermissionsExt, process::Command};
    use tracing_appender::non_blocking::DEFAULT_BUFFERED_LINES_LIMIT;

    const AUDIT_LOG: &str = "QUILLMARK_TEST_AUDIT_LOG";

    /// Runs the calling test again in a process of its own, which logs `lines` and then panics.
    fn victim(lines: u32) -> Command {
        victim_that(|| {
            (0..lines).for_each(|line| tracing::warn!(line, "a line that is to fill the queue"))
        })
    }

    fn victim_that(logs: impl FnOnce()) -> Command {
        const VICTIM: &str = "QUILLMARK_TEST_VICTIM";
        if env::var_os(VICTIM).is_some() {
            let _guard = start(false, env::var_os(AUDIT_LOG).unwrap_or_default().into()).unwrap();
            logs();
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
    fn the_audit_log_need_not_be_readable() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_permissions(PermissionsExt::from_mode(0o200)).unwrap();
        if File::open(&file).is_ok() {
            // Root may read anything, so the test runs again without that right.
            let mut again = Command::new("setpriv");
            again.args(["--inh-caps=-all", "--bounding-set=-all"]).arg(env::current_exe().unwrap());
            let output =
                again.args(["--exact", thread::current().name().unwrap()]).output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        let log = AuditFile { path: file.path().into(), lines: Vec::new() };
        (0..2).for_each(|_| log.append(b"{}\n").unwrap());
        assert_eq!(file.as_file().metadata().unwrap().len(), 6);
    }

    #[test]
    fn what_a_stalled_audit_log_has_no_room_for_goes_to_the_console() {
        let directory = tempfile::tempdir().unwrap();
        let unread = directory.path().join("audit.jsonl");
        assert!(Command::new("mkfifo").arg(&unread).status().unwrap().success());
        let command = |_| audit::command("ada", ([127, 0, 0, 1], 1).into(), "Drain", true);
        let mut victim = victim_that(|| (0..3 * DEFAULT_BUFFERED_LINES_LIMIT).for_each(command));
        let log = victim.env(AUDIT_LOG, unread).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&log).contains(r#""who":"ada""#));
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
