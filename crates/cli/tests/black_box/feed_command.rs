//! `quillmark changes`, and the manual's script around it, let a consumer miss nothing.

use crate::backup_faults::Running;
use crate::feed::{now, trade};
use crate::harness::{Cluster, GROUPS, Output, QUILLMARK, run, until};
use futures::future::join_all;
use quillmark_client::Op;
use serde_json::Value;
use std::{
    collections::BTreeSet,
    fs,
    os::{
        fd::OwnedFd,
        unix::{fs::symlink, net::UnixStream},
    },
};
use tokio::process::Command;

/// Runs a subcommand whose output is a new file.
pub(crate) async fn into_file(cluster: &Cluster, line: &str) -> Output {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#""$@" >"$0" && cat "$0""#]).arg(cluster.path("output")).arg(QUILLMARK);
    run(shell.args(cluster.command(line).as_std().get_args())).await
}

/// Runs the manual's script so many times in a new archive, and `then` after each subcommand. It prints the archive.
fn archiver(cluster: &Cluster, runs: usize, then: &str) -> Command {
    let manual = include_str!("../../../../docs/operating/feed.md");
    let recipe = manual.split("```").find_map(|it| it.strip_prefix("sh\nset -e")).unwrap();
    let (archive, recipes) = (cluster.path("archive"), recipe.repeat(runs));
    fs::create_dir_all(&archive).unwrap();
    fs::write(archive.join("archived"), "0").unwrap();
    let script = format!(
        r#"quillmark() {{ "$0" "$@" --timeout 30s; {then} }}; {{ {recipes} }} >&2; cat changes-*"#
    );
    let mut shell = Command::new("sh");
    shell.args(["-ec", &script, QUILLMARK]).current_dir(&archive).kill_on_drop(true);
    shell.env("QUILLMARK_ADDRESS", cluster.address(1));
    shell
}

#[tokio::test]
async fn the_command_goes_on_from_its_cursor_file_after_a_kill() {
    let cluster = Cluster::start(3).await;
    let [cursor, lines] = ["cursor", "lines"].map(|name| cluster.path(name));
    let follow = format!("changes --cursor-file {}", cursor.display());
    let mut first =
        cluster.command(&follow).stdout(fs::File::create(&lines).unwrap()).spawn().unwrap();
    trade(&cluster, 0).await;
    let earlier = now(&cluster).await;
    let copy = cluster.path("copy");
    let rest = format!("changes --cursor-file {} --through {earlier}", copy.display());
    until("its cursor is past those", async || {
        fs::copy(&cursor, &copy).is_ok() && into_file(&cluster, &rest).await.succeeds().is_empty()
    })
    .await;
    first.kill().await.unwrap();
    trade(&cluster, 1).await;
    let through = now(&cluster).await;
    fs::write(&cursor, format!("\u{feff}{}\r\n", fs::read_to_string(&cursor).unwrap().trim()))
        .unwrap();
    let second =
        into_file(&cluster, &format!("{follow} --after 0 --through {through}")).await.succeeds();
    let first = fs::read_to_string(lines).unwrap();
    assert_eq!([&first, &second].map(|it| it.lines().count() as u64), [3 * GROUPS; 2]);

    for shares in [["0/2", "1/2"], ["1/2", "2/2"]] {
        let commands = shares.map(|share| format!("changes --share {share} --through {through}"));
        let parts = join_all(commands.iter().map(async |it| cluster.shell(it).await.succeeds()))
            .await
            .concat();
        assert_eq!(parts.len(), first.len() + second.len());
        assert!(
            BTreeSet::from_iter(parts.lines()) == first.lines().chain(second.lines()).collect()
        );
    }
    fs::write(&cursor, "AAAA\n").unwrap();
    into_file(&cluster, &follow).await.fails_with("the cursor is malformed");
    cluster.shell("changes --share 3/2").await.exits_with(2, "no share 3 of 2");
}

#[tokio::test]
async fn no_cursor_passes_lines_that_the_reader_of_a_pipe_or_a_socket_could_lose() {
    let cluster = Cluster::start(3).await;
    trade(&cluster, 0).await;
    let (through, cursor) = (now(&cluster).await, cluster.path("cursor"));
    let follow = format!("changes --cursor-file {} --through {through}", cursor.display());
    cluster.shell(&follow).await.fails_with(">> FILE");
    let (_unread, socket) = UnixStream::pair().unwrap();
    let status = cluster.command(&follow).stdout(OwnedFd::from(socket)).status().await;
    assert_eq!(status.unwrap().code(), Some(1));

    let all = cluster.shell(&format!("changes --through {through}")).await.succeeds();
    let second = into_file(&cluster, &follow).await.succeeds();
    assert_eq!(BTreeSet::from_iter(second.lines()), all.lines().collect());
    assert_eq!(into_file(&cluster, &follow).await.succeeds(), "");
}

#[tokio::test]
async fn a_cursor_file_is_one_file_by_any_of_its_names_and_has_one_consumer_at_a_time() {
    let cluster = Cluster::start(3).await;
    let [lasting, soft, hard] = ["lasting", "soft", "hard"].map(|name| cluster.path(name));
    symlink("lasting", &soft).unwrap();
    for (round, name) in (0..).zip([&soft, &hard, &lasting]) {
        trade(&cluster, round).await;
        let through = now(&cluster).await;
        let follow = format!("changes --cursor-file {} --through {through}", name.display());
        let lines = into_file(&cluster, &follow).await.succeeds();
        assert_eq!(lines.lines().count() as u64, 3 * GROUPS);
        if round == 0 {
            fs::hard_link(&lasting, &hard).unwrap();
        }
    }
    let (before, lines) = (fs::read(&lasting).unwrap(), fs::File::create(cluster.path("lines")));
    let mut first = cluster.command(&format!("changes --cursor-file {}", soft.display()));
    let _first = first.stdout(lines.unwrap()).spawn().unwrap();
    until("it has got on", async || fs::read(&lasting).unwrap() != before).await;
    let second = format!("changes --cursor-file {}", hard.display());
    into_file(&cluster, &second).await.fails_with("another consumer");
}

#[tokio::test]
async fn a_start_in_the_future_is_refused_and_leaves_no_cursor() {
    let cluster = Cluster::start(3).await;
    trade(&cluster, 0).await;
    let (through, cursor) = (now(&cluster).await, cluster.path("cursor"));
    let (follow, later) =
        (format!("changes --cursor-file {}", cursor.display()), through + (1 << 42));
    into_file(&cluster, &format!("{follow} --after {later}")).await.fails_with("in the future");
    let lines = into_file(&cluster, &format!("{follow} --through {through}")).await.succeeds();
    assert_eq!(lines.lines().count() as u64, 3 * GROUPS);
}

#[tokio::test]
async fn a_line_that_a_kill_has_torn_spoils_no_other() {
    let cluster = Cluster::start(3).await;
    trade(&cluster, 0).await;
    let (through, lines) = (now(&cluster).await, cluster.path("lines"));
    let whole = "{\"account\":\"a\"}";
    for (number, rest) in
        ["\n", "\n{\"account\":\"b", "", "\n\0\0", "\n{\"acc\0\0"].into_iter().enumerate()
    {
        fs::write(&lines, [whole, rest].concat()).unwrap();
        let output = fs::File::options().append(true).open(&lines).unwrap();
        let cursor = cluster.path(&format!("cursor-{number}"));
        let follow = format!("changes --cursor-file {} --through {through}", cursor.display());
        assert!(cluster.command(&follow).stdout(output).status().await.unwrap().success());
        let text = fs::read_to_string(&lines).unwrap();
        assert!(text.lines().all(|line| line.parse::<Value>().is_ok()), "{text}");
        assert_eq!(BTreeSet::from_iter(text.lines()).len() as u64, 1 + 3 * GROUPS);
    }
}

#[tokio::test]
async fn the_manuals_recipe_archives_every_change_however_often_it_runs() {
    let (cluster, mut times) = (Cluster::start(3).await, Vec::new());
    let mut shell = archiver(&cluster, 2, "");
    for _ in 0..3 {
        let written = cluster.client.execute("alice", [Op::add("n", 1, None)]).await.unwrap();
        times.push(Value::from(written.time.to_string()));
        let lines = run(&mut shell).await.succeeds();
        let time = |line| serde_json::from_str::<Value>(line).unwrap()["time"].take();
        assert_eq!(Vec::from_iter(lines.lines().map(time)), times);
    }
}

#[tokio::test]
async fn a_run_of_the_manuals_recipe_leaves_the_files_of_an_unfinished_one_alone() {
    let cluster = Cluster::start(3).await;
    trade(&cluster, 0).await;
    let mut quick = archiver(&cluster, 1, "");
    let pause = "touch paused; until [ -e resumed ]; do sleep 0.05; done;";
    let slow = Running::start(&mut archiver(&cluster, 1, pause));
    until("it has read its changes", async || cluster.path("archive/paused").exists()).await;
    trade(&cluster, 1).await;
    run(&mut quick).await.fails_with("still archiving");
    fs::write(cluster.path("archive/resumed"), "").unwrap();
    slow.finish().await.succeeds();
    assert_eq!(run(&mut quick).await.succeeds().lines().count() as u64, 6 * GROUPS);
}
