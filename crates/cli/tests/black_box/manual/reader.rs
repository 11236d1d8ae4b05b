//! Someone who types the manual's commands. Its machines become addresses on loopback, its absolute
//! paths lie in a scratch directory, and this file stands in for systemd.

use crate::harness::{QUILLMARK, run, scratch, until};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::symlink,
    path::PathBuf,
};
use tempfile::TempDir;
use tokio::process::{Child, Command};

pub(super) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Answers any question, and is patient enough for a crowded machine.
const PROGRAM: &str = r#"quillmark() {
    if [ "$1" = certs ]; then "$0" "$@"; else echo yes | "$0" "$@" --timeout 50s; fi
}"#;

/// The blocks of code in `language` that a page has under a heading, up to the next heading.
pub(super) fn blocks(page: &str, heading: &str, language: &str) -> Vec<String> {
    let text = fs::read_to_string(format!("{ROOT}/{page}")).unwrap();
    let section = text.split("\n##").find(|it| {
        it.lines().next().is_some_and(|line| line.trim_start_matches(['#', ' ']) == heading)
    });
    let section = section.unwrap_or_else(|| panic!("{page} has no section {heading}"));
    let blocks = section.split("```").filter_map(|it| it.strip_prefix(&format!("{language}\n")));
    let blocks = Vec::from_iter(blocks.map(|it| it.replace("\\\n", "")));
    assert!(!blocks.is_empty(), "{page} has no code under {heading}");
    blocks
}

pub(super) struct Reader {
    nodes: BTreeMap<u32, Child>,
    /// What stands for the manual's `10.0.0.`.
    network: String,
    /// The variables that have been exported so far.
    exports: String,
    home: TempDir,
}

impl Reader {
    /// Follows the page on deployment, which gives four nodes with TLS.
    pub(super) async fn deploy() -> Reader {
        let network = format!("127.{}.{}.", rand::random_range(1..255), rand::random::<u8>());
        let mut reader =
            Reader { nodes: BTreeMap::new(), network, exports: String::new(), home: scratch() };
        for folder in ["usr/local/bin", "etc/systemd/system"] {
            fs::create_dir_all(reader.path(folder)).unwrap();
        }
        symlink(format!("{ROOT}/deploy"), reader.path("deploy")).unwrap();
        symlink(QUILLMARK, reader.path("usr/local/bin/quillmark")).unwrap();
        let file = Reader::installing("toml")[0].replace("240000", "240");
        fs::write(reader.path("cluster.toml"), reader.localize(&file)).unwrap();
        reader.enter(&Reader::installing("sh")[0]).await;
        for node in 1..=4 {
            reader.install(node).await;
        }
        reader.enter(&Reader::installing("sh")[2]).await;
        reader
    }

    fn installing(language: &str) -> Vec<String> {
        blocks("docs/operating/deploy.md", "Installing", language)
    }

    pub(super) async fn install(&mut self, node: u32) {
        let steps = Reader::installing("sh")[1].replace("node-1", &format!("node-{node}"));
        self.enter(&steps.replace("@1", &format!("@{node}")).replace("-o quillmark", "")).await;
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    /// Types all the commands under a heading.
    pub(super) async fn follow(&mut self, page: &str, heading: &str) {
        self.enter(&blocks(page, heading, "sh").concat()).await;
    }

    /// Each line must succeed, unless its comment begins with "Exits 1". A comment that is a number
    /// is what it must print.
    pub(super) async fn enter(&mut self, lines: &str) {
        for line in lines.lines() {
            eprintln!("$ {line}");
            let (command, comment) = line.split_once(" # ").unwrap_or((line, ""));
            let unit = || command.split_once('@').unwrap().1.parse().unwrap();
            match Vec::from_iter(command.split_whitespace())[..] {
                ["useradd", ..] | ["install", "target/release/quillmark", "/usr/local/bin/"] => {}
                ["systemctl", "enable" | "start", ..] => self.start(unit()),
                ["systemctl", "restart", _] => {
                    self.stop(unit(), Signal::SIGTERM).await;
                    self.start(unit());
                }
                ["kill", "-9", "PID"] => self.stop(3, Signal::SIGKILL).await,
                ["export", ..] => self.exports += &format!("{command}\n"),
                _ => {
                    let output = run(&mut self.shell(command)).await;
                    let printed = output.stdout().trim().to_owned();
                    output.exits_with(comment.starts_with("Exits 1").into(), "");
                    assert!(comment.parse::<i64>().is_err() || printed == comment, "{printed}");
                }
            }
        }
    }

    /// Repeats a command until it succeeds.
    pub(super) async fn wait_for(&self, command: &str) {
        until(command, async || run(&mut self.shell(command)).await.is_success()).await;
    }

    /// Runs the unit file's own command line.
    fn start(&mut self, node: u32) {
        let unit = fs::read_to_string(self.path("etc/systemd/system/quillmark@.service")).unwrap();
        let unit = unit.replace("\\\n", "").replace("%i", &node.to_string());
        let line = unit.lines().find_map(|it| it.strip_prefix("ExecStart=")).unwrap();
        let log = File::create(self.path(&format!("node-{node}.log"))).unwrap();
        let process = self.shell(&format!("exec {line}")).stderr(log).kill_on_drop(true).spawn();
        self.nodes.insert(node, process.unwrap());
    }

    pub(super) async fn stop(&mut self, node: u32, signal: Signal) {
        let mut process = self.nodes.remove(&node).unwrap();
        kill(Pid::from_raw(process.id().unwrap() as i32), signal).unwrap();
        process.wait().await.unwrap();
    }

    fn shell(&self, command: &str) -> Command {
        let script = format!("{PROGRAM}\n{}{}", self.exports, self.localize(command));
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, QUILLMARK]).current_dir(&self.home);
        shell
    }

    fn localize(&self, text: &str) -> String {
        let root = format!(" {}/", self.home.path().display());
        text.replace("10.0.0.", &self.network).replace(" /", &root)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        for node in self.nodes.keys().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.path(&format!("node-{node}.log")));
            eprintln!("--- node {node}\n{}", log.unwrap_or_default());
        }
    }
}
