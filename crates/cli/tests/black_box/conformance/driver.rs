//! One client, in any language, that makes the calls it is told to.
//!
//! A driver reads lines of `[id, is_brief, name, arguments…]`, and makes each call at once, without
//! waiting for the others. It answers `{"id", "ok"}`, with no result if the line is brief, or
//! `{"id", "error": [kind, details…], "message"}`. Bytes are a string if they are UTF-8, and
//! otherwise an array. A 64-bit number is a string. `rust.rs` shows each call's arguments and result.

use super::rust;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::{
    collections::HashMap,
    fmt,
    path::Path,
    process::Stdio,
    sync::Arc,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, ChildStdout, Command},
    sync::oneshot,
};

/// No call has so long a timeout.
const HANG: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Language {
    Rust,
    Python,
    TypeScript,
    Go,
}

impl Language {
    pub(crate) const ALL: [Language; 4] = [Self::Rust, Self::Python, Self::TypeScript, Self::Go];

    /// Rust's driver is part of this program.
    fn command(self) -> Option<Command> {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let (program, script) = match self {
            Self::Rust => return None,
            Self::Python => (root.join(".venv/bin/python"), Some("clients/python/tests/driver.py")),
            Self::TypeScript => ("node".into(), Some("clients/.build/typescript/driver.js")),
            Self::Go => (root.join("clients/.build/go/driver"), None),
        };
        assert!(root.join("clients/.build").exists(), "run scripts/setup --tests first");
        let mut command = Command::new(program);
        command.args(script.map(|it| root.join(it)));
        Some(command)
    }
}

#[derive(Debug)]
pub(crate) struct Failure {
    /// Its kind, and that kind's details. All clients must give the same.
    pub(crate) error: Value,
    pub(crate) message: String,
}

pub(crate) type Outcome = Result<Value, Failure>;
type Open = Arc<Mutex<HashMap<u64, oneshot::Sender<Outcome>>>>;

pub(crate) struct Driver {
    language: Language,
    process: Option<Process>,
    own: rust::Calls,
}

struct Process {
    child: tokio::sync::Mutex<Child>,
    open: Open,
    next_id: AtomicU64,
}

impl Driver {
    pub(crate) fn start(language: Language) -> Driver {
        Driver { language, process: language.command().map(Process::start), own: <_>::default() }
    }

    /// Replaces the driver's client.
    pub(crate) async fn connect(
        &self,
        addresses: &[String],
        timeout: Duration,
        certs: Option<&Path>,
    ) -> Outcome {
        self.call(&json!(["connect", addresses, timeout.as_millis() as u64, certs])).await
    }

    /// Ends the driver's input, and waits until its program has ended by itself.
    pub(crate) async fn exit(&self) {
        if let Some(process) = &self.process {
            assert!(process.child.lock().await.wait().await.unwrap().success(), "{self}");
        }
    }

    pub(crate) async fn call(&self, call: &Value) -> Outcome {
        self.obey(call, false).await
    }

    pub(crate) async fn obey(&self, call: &Value, is_brief: bool) -> Outcome {
        let Some(process) = &self.process else { return self.own.obey(call, is_brief).await };
        match tokio::time::timeout(HANG, process.tell(call, is_brief).await).await {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(_)) => panic!("the driver for {self} has ended"),
            Err(_) => panic!("{self} hangs in {call}"),
        }
    }
}

impl fmt::Display for Driver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{:?}", self.language))
    }
}

impl Process {
    fn start(mut command: Command) -> Process {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let (mut child, open) = (command.spawn().unwrap(), Open::default());
        tokio::spawn(hand_out(child.stdout.take().unwrap(), open.clone()));
        Process { child: child.into(), open, next_id: 0.into() }
    }

    async fn tell(&self, call: &Value, is_brief: bool) -> oneshot::Receiver<Outcome> {
        let (id, (sender, outcome)) =
            (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.open.lock().insert(id, sender);
        let line = format!("[{id},{is_brief},{}\n", &call.to_string()[1..]);
        self.child.lock().await.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        outcome
    }
}

async fn hand_out(output: ChildStdout, open: Open) {
    let mut lines = BufReader::new(output).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        let mut it: Value = serde_json::from_str(&line).unwrap();
        let outcome = match it["message"].as_str().map(String::from) {
            Some(message) => Err(Failure { error: it["error"].take(), message }),
            None => Ok(it["ok"].take()),
        };
        _ = open.lock().remove(&it["id"].as_u64().unwrap()).unwrap().send(outcome);
    }
    open.lock().clear();
}
