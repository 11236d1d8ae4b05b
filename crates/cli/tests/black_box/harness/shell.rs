//! Running programs as a person at a shell would.

use super::{Cluster, TIMEOUT};
use std::time::Duration;
use tokio::process::Command;

pub(crate) const QUILLMARK: &str = env!("CARGO_BIN_EXE_quillmark");

#[derive(Debug, Clone)]
pub(crate) struct Output {
    code: Option<i32>,
    stdout: String,
    stderr: String,
}

impl Output {
    /// As if a program had printed `outcome`, and exited accordingly.
    pub(crate) fn of(outcome: Result<String, impl ToString>) -> Output {
        match outcome {
            Ok(line) => Output { code: Some(0), stdout: line + "\n", stderr: String::new() },
            Err(why) => Output { code: Some(1), stdout: String::new(), stderr: why.to_string() },
        }
    }

    pub(crate) fn is_success(&self) -> bool {
        self.code == Some(0)
    }

    /// What it printed, however it ended.
    pub(crate) fn stdout(&self) -> &str {
        &self.stdout
    }

    pub(crate) fn stderr(&self) -> &str {
        &self.stderr
    }

    /// Returns what it printed.
    #[track_caller]
    pub(crate) fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{}{}", self.stdout, self.stderr);
        self.stdout
    }

    /// It must have exited by itself, not by a panic or a signal, and named the problem.
    #[track_caller]
    pub(crate) fn fails_with(self, words: &str) {
        self.exits_with(1, words);
    }

    #[track_caller]
    pub(crate) fn exits_with(self, code: i32, words: &str) {
        assert_eq!(self.code, Some(code), "{self:?}");
        assert!(self.stderr.contains(words), "no `{words}` in {self:?}");
    }
}

pub(crate) async fn run(command: &mut Command) -> Output {
    run_within(command, TIMEOUT).await
}

/// For a command whose work is paced, and may take longer than [`TIMEOUT`] without hanging.
pub(crate) async fn run_within(command: &mut Command, limit: Duration) -> Output {
    let output = tokio::time::timeout(limit, command.kill_on_drop(true).output()).await;
    let output = output.unwrap_or_else(|_| panic!("{command:?} did not end"));
    let output = output.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    Output {
        code: output.status.code(),
        stdout: text(&output.stdout),
        stderr: text(&output.stderr),
    }
}

/// `quillmark` with the words of `line` as its arguments.
pub(crate) fn quillmark(line: &str) -> Command {
    let mut command = Command::new(QUILLMARK);
    command.args(line.split_whitespace()).kill_on_drop(true);
    command
}

impl Cluster {
    /// A subcommand aimed at this cluster.
    pub(crate) fn command(&self, line: &str) -> Command {
        self.command_within(line, "30s")
    }

    /// The same with another `--timeout`.
    pub(crate) fn command_within(&self, line: &str, timeout: &str) -> Command {
        let mut command = quillmark(line);
        command.args(["--timeout", timeout, "--cluster"]).arg(self.nodes.cluster_file_path());
        command
    }

    /// For a command that is meant to give up.
    pub(crate) async fn shell_within(&self, line: &str, timeout: &str) -> Output {
        run(&mut self.command_within(line, timeout)).await
    }

    pub(crate) async fn shell(&self, line: &str) -> Output {
        run(&mut self.command(line)).await
    }
}
