//! Where a node's log and its audit log go.

use quillmark_tls::audit;
use std::{
    fs::File,
    io::{self, IsTerminal, Write, stderr},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    thread,
    time::Duration,
};
use tracing_appender::non_blocking::WorkerGuard;
use tracing_subscriber::{EnvFilter, Layer, filter::Targets, fmt, prelude::*};

/// At every start, the log engine calls the unused end of a recycled file "corruption". The store
/// tells real damage from that, and reports it itself. The TLS library would log every alert
/// that a stranger sends, and the HTTP/2 library any answer to a roll call that came in two parts.
const FILTER: &str = "warn,quillmark=info,rustls=error,h2::proto::ping_pong=error,raft_engine::file_pipe_log::pipe_builder=error";
/// So that a burst of commands shares its syncs, which compete with those of the log.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);

/// Audit events go to `audit_log`, from a thread of their own, until the guard is dropped.
pub(crate) fn start(json: bool, audit_log: PathBuf) -> WorkerGuard {
    let filter = EnvFilter::try_from_env("QUILLMARK_LOG").unwrap_or_else(|_| FILTER.into());
    let console = fmt::layer().with_writer(stderr).with_ansi(stderr().is_terminal());
    let console = if json { console.json().boxed() } else { console.boxed() };
    let (file, guard) =
        tracing_appender::non_blocking(AuditFile { path: audit_log, lines: Vec::new() });
    let audit = fmt::layer().json().flatten_event(true).with_target(false).with_writer(file);
    let audited = Targets::new().with_target(audit::TARGET, tracing::Level::INFO);
    tracing_subscriber::registry()
        .with(console.with_filter(filter))
        .with(audit.with_filter(audited))
        .init();
    guard
}

/// It is opened anew for each batch of lines, so it can be rotated by renaming it.
struct AuditFile {
    path: PathBuf,
    lines: Vec<u8>,
}

impl Write for AuditFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.lines.write(line)
    }

    /// A full disk must not stop the commands that would relieve it, so the lines go to the console.
    fn flush(&mut self) -> io::Result<()> {
        let lines = std::mem::take(&mut self.lines);
        if !lines.is_empty() {
            let file = File::options().append(true).create(true).mode(0o640).open(&self.path);
            if let Err(error) = file.and_then(|mut it| it.write_all(&lines).and(it.sync_data())) {
                let lines = String::from_utf8_lossy(&lines);
                tracing::error!(%error, %lines, "cannot write the audit log");
            }
            thread::sleep(SYNC_INTERVAL);
        }
        Ok(())
    }
}
