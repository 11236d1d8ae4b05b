//! Backing up a running cluster, and restoring it into another.

use crate::backup_faults::Running;
use crate::harness::{
    Cluster, Filling, FsyncFault, GROUPS, Load, Move, QUILLMARK, TIMEOUT, UNTHROTTLED, account_in,
    quillmark, request, run, scratch, until,
};
use crate::python::python;
use futures::future::try_join_all;
use quillmark_client::Op;
use std::{
    cell::Cell,
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, SystemTime},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    process::{Child, Command},
};

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/samples/backup-1");

/// Gives every group an account with an entry and a number.
pub(crate) async fn populate(cluster: &Cluster) {
    let ops = |group| [Op::put("entry", vec![group as u8 * 4; 900]), Op::add("balance", 7, None)];
    let write = |group| cluster.client.execute(account_in(group, "shop"), ops(group));
    try_join_all((0..GROUPS).map(write)).await.unwrap();
}

pub(crate) async fn export(cluster: &Cluster) -> String {
    cluster.shell("export").await.succeeds()
}

/// The balances that a [`Load`] had made, each of which must count exactly its account's entries.
fn balances(export: &str) -> BTreeMap<String, u64> {
    let (mut balances, mut entries) = (BTreeMap::new(), BTreeMap::new());
    for line in export.lines().filter(|line| line.contains("\"quiet-")) {
        let record: BTreeMap<String, String> = serde_json::from_str(line).unwrap();
        let account = record["account"].clone();
        match &record["key"][..] {
            "balance" => {
                assert!(balances.insert(account, record["value"].parse().unwrap()).is_none())
            }
            "memo" => {}
            _ => *entries.entry(account).or_default() += 1,
        }
    }
    assert_eq!(balances, entries, "a group is not as of one moment");
    balances
}

/// The files of a backup whose paths have `words` in them.
pub(crate) fn files(directory: &Path, words: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let all = paths.flat_map(|path| if path.is_dir() { files(&path, "") } else { vec![path] });
    all.filter(|path| path.to_string_lossy().contains(words)).collect()
}

/// Stops `cluster` first, so that no test waits for room while it holds some.
pub(crate) async fn replace(cluster: Cluster, nodes: u32, groups: u64) -> Cluster {
    drop(cluster);
    let flags = vec![UNTHROTTLED.into()];
    Cluster::launch(nodes, |options| (options.groups, options.node_arguments) = (groups, flags))
        .await
}

#[tokio::test]
async fn a_backup_holds_every_earlier_write_while_groups_move_and_nodes_die() {
    let (mut cluster, directory) = (Cluster::start_with(4, &[UNTHROTTLED]).await, scratch());
    let (load, moved) = (Load::everywhere(&cluster), cluster.groups_on_first_three());
    let filling = Filling::write(&cluster, moved[0], 20).await;
    load.advance().await;
    let (client, is_over) = (cluster.client.clone(), Cell::new(false));
    let mut backup = cluster.command(&format!("backup --full {}", directory.path().display()));
    let faults = async {
        Move::new(&moved, 1, 4).finish(&cluster).await;
        cluster.restart(2).await;
        load.advance().await;
        cluster.shell("cluster wait").await.succeeds();
        cluster.kill(3).await;
        is_over.set(true);
    };
    let backups = async {
        loop {
            let read = |group| client.get(account_in(group, "quiet"), "balance");
            let before = try_join_all((0..GROUPS).map(read)).await.unwrap();
            run(&mut backup).await.succeeds();
            if is_over.get() {
                return before;
            }
        }
    };
    let ((), before) = tokio::join!(faults, backups);
    load.finish().await;

    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    filling.verify(&cluster).await;
    let restored = balances(&export(&cluster).await);
    for (group, before) in (0..).zip(before) {
        let before = str::from_utf8(&before.unwrap()).unwrap().parse().unwrap();
        assert!(restored[&account_in(group, "quiet")] >= before, "group {group} lacks writes");
    }
}

#[tokio::test]
async fn a_leader_that_is_cut_off_does_not_pass_off_its_old_copy() {
    let cluster = Cluster::launch(3, |options| options.proxied = true).await;
    populate(&cluster).await;
    for other in [2, 3] {
        cluster.nodes.network().cut(1, other);
        cluster.nodes.network().cut(other, 1);
    }
    populate(&cluster).await;
    assert_eq!(export(&cluster).await.matches(r#""value":"14""#).count() as u64, GROUPS);
}

#[tokio::test]
async fn a_later_backup_copies_only_what_changed_and_restores_into_any_shape() {
    let (mut cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    populate(&cluster).await;
    let first = cluster.shell(&format!("backup {path}")).await.succeeds();
    let (first_id, at_first) = (first.split(' ').nth(1).unwrap(), export(&cluster).await);
    cluster.restart_all().await;
    cluster.client.execute(account_in(5, "shop"), [Op::delete("entry")]).await.unwrap();
    let second = cluster.shell(&format!("backup {path}")).await.succeeds();
    assert!(second.contains(": 1 keys") && second.contains("59 groups were unchanged"), "{second}");
    let at_second = export(&cluster).await;
    cluster.shell(&format!("restore {path}")).await.fails_with("the cluster is not empty");

    let cluster = replace(cluster, 5, 1_000).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, at_second);
    let cluster = replace(cluster, 3, 7).await;
    cluster.shell(&format!("restore --no-wait --id {first_id} {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, at_first);
}

#[tokio::test]
async fn a_damaged_or_partial_backup_is_refused_by_name_and_can_be_resumed() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    let verify = async || run(quillmark(&backup).arg("--verify")).await;
    for kind in ["/plan", "/manifest", "/index/", "/parts/"] {
        let file = files(path, kind).pop().unwrap();
        let (name, intact) = (file.to_str().unwrap(), fs::read(&file).unwrap());
        let mut flipped = intact.clone();
        flipped[rand::random_range(0..intact.len())] ^= 4;
        for damaged in [flipped, intact[..intact.len() - 1].into(), [&intact[..], b"!"].concat()] {
            fs::write(&file, damaged).unwrap();
            verify().await.fails_with(&format!("{name} is damaged"));
        }
        fs::remove_file(&file).unwrap();
        verify().await.fails_with(&format!("{name} is missing"));
        fs::write(&file, intact).unwrap();
    }

    // As an interruption leaves it.
    for file in files(path, "/index/").iter().take(10).chain(&files(path, "/manifest")) {
        fs::remove_file(file).unwrap();
    }
    verify().await.fails_with("is partial");
    assert!(cluster.shell(&format!("{backup} --resume")).await.succeeds().contains(": 20 keys"));
    assert!(verify().await.succeeds().contains(": 120 keys"));

    // A later backup does not rely on a part that has gone.
    files(path, "/parts/").iter().for_each(|part| fs::remove_file(part).unwrap());
    cluster.shell(&backup).await.succeeds();
    verify().await.succeeds();

    let (cluster, part) = (replace(cluster, 3, GROUPS).await, files(path, "/parts/").remove(0));
    fs::write(&part, "").unwrap();
    cluster.shell(&format!("restore {}", path.display())).await.fails_with(part.to_str().unwrap());
    assert_eq!(export(&cluster).await, "");
}

/// Backs up twice, and kills a restore of the first backup halfway. Returns that backup's id and export.
async fn interrupted_restore(path: &Path) -> (Cluster, String, String) {
    let (cluster, path) = (Cluster::start(3).await, path.display());
    populate(&cluster).await;
    // History names the keys, and is sent before them. It leaves out so long a value.
    let (filling, mark) = (Filling::write(&cluster, 1, 12).await, "near-the-end-of-the-filling");
    cluster.client.put(filling.account.clone(), "entry/0000018", mark).await.unwrap();
    let said = cluster.shell(&format!("backup {path}")).await.succeeds();
    let (id, expected) = (said.split(' ').nth(1).unwrap().to_owned(), export(&cluster).await);
    cluster.shell(&format!("backup {path}")).await.succeeds();
    drop(cluster);

    // The filling then takes seconds.
    let cluster = Cluster::start_with(3, &["--hot-bandwidth=1"]).await;
    // However slow a read is, the restore cannot end first: it stops short of the filling's end.
    let backstop = FsyncFault::new("stop-at-send", mark).await;
    let mut restore = cluster.command(&format!("restore --no-wait --id {id} {path}"));
    let restore = Running::start(restore.envs(backstop.environment.clone()));
    let has_begun = async || {
        let read = cluster.client.execute(filling.account.clone(), [Op::scan("", "", 1)]).await;
        !read.unwrap().results[0].entries.is_empty()
    };
    until("some of the filling is in", has_begun).await;
    restore.kill().await;
    let marked = cluster.client.get(filling.account, "entry/0000018").await.unwrap();
    assert_eq!(marked, None, "it was over too soon");
    (cluster, id, expected)
}

#[tokio::test]
async fn an_interrupted_restore_goes_on_from_the_same_backup_and_from_no_other() {
    let directory = scratch();
    let (cluster, id, expected) = interrupted_restore(directory.path()).await;
    let latest = format!("restore --no-wait {}", directory.path().display());
    let same = format!("{latest} --id {id}");
    cluster.shell(&latest).await.fails_with(&format!("holds some of backup {id}"));
    cluster.shell(&same).await.succeeds();
    assert!(export(&cluster).await == expected);
    cluster.shell(&same).await.fails_with("the cluster is not empty");
}

#[tokio::test]
async fn a_restore_that_goes_on_does_not_undo_a_write_made_meanwhile() {
    let directory = scratch();
    let (cluster, id, expected) = interrupted_restore(directory.path()).await;
    let first = expected.lines().find(|line| line.contains("filling")).unwrap();
    let record: BTreeMap<String, String> = serde_json::from_str(first).unwrap();
    let (account, key) = (&record["account"], &record["key"]);
    cluster.client.put(account.clone(), key.clone(), "newer").await.unwrap();
    let again = format!("restore --no-wait --id {id} {}", directory.path().display());
    cluster.shell(&again).await.fails_with("something else has written to it");
    assert_eq!(cluster.client.get(account.clone(), key.clone()).await.unwrap().unwrap(), "newer");
}

/// A command that was only paused sees the same, after a client has deleted the first key of a write.
#[tokio::test]
async fn a_restore_overwrites_no_key_even_if_those_before_it_are_missing() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    cluster.client.execute("shop", [Op::put("a", "old"), Op::put("b", "old")]).await.unwrap();
    let said = cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let (id, cluster) = (said.split(' ').nth(1).unwrap(), replace(cluster, 3, GROUPS).await);
    let bookmark = format!("{id} (by version 0.3.0)");
    cluster.client.put("quillmark/unfinished-restore", bookmark, "").await.unwrap();
    cluster.client.put("shop", "b", "newer").await.unwrap();
    let restore = format!("restore --no-wait {}", directory.path().display());
    cluster.shell(&restore).await.fails_with("something else has written to it");
    assert_eq!(cluster.client.get("shop", "b").await.unwrap().unwrap(), "newer");
}

#[tokio::test]
async fn a_write_that_is_resent_after_a_restore_does_not_run_again() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let mut deposit = request("shop", [Op::add("balance", 5, None)]);
    deposit.deadline_unix_micros = quillmark_proto::unix_micros() + 15_000_000;
    assert_eq!(cluster.client.request(deposit.clone()).await.version, 1);
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore {}", directory.path().display())).await.succeeds();
    cluster.client.request(deposit).await;
    assert_eq!(cluster.client.get("shop", "balance").await.unwrap().unwrap(), "5");
}

#[tokio::test]
async fn nor_does_it_if_the_restore_did_not_wait_and_new_writes_run_all_the_same() {
    let (old, cluster, directory) = (Cluster::start(3).await, Cluster::start(3).await, scratch());
    let legs = [("bank", -5), ("shop", 5)].map(|(account, amount)| {
        quillmark_proto::Leg::new(account, [Op::add("balance", amount, None)])
    });
    let transact = quillmark_proto::Transact { legs: legs.into(), ..<_>::default() };
    let payment = quillmark_proto::op::Kind::Transact(transact);
    let mut writes =
        [request("shop", [Op::add("balance", 5, None)]), request("bank", [payment.into()])];
    for write in &mut writes {
        write.deadline_unix_micros = quillmark_proto::unix_micros() + 59_000_000;
        assert_eq!(old.client.request(write.clone()).await.refusal(), None);
    }
    old.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    for write in writes {
        cluster.client.request(write).await;
    }
    cluster.shell_within("add shop balance 1", "20s").await.succeeds();
    cluster.shell_within("transfer shop bank 3", "20s").await.succeeds();
    assert_eq!(cluster.client.get("shop", "balance").await.unwrap().unwrap(), "8");
}

#[tokio::test]
async fn nor_does_it_if_the_restored_cluster_is_backed_up_and_restored_in_turn() {
    let (first, second, third) =
        (Cluster::start(3).await, Cluster::start(3).await, Cluster::start(3).await);
    let mut deposit = request("shop", [Op::add("balance", 5, None)]);
    deposit.deadline_unix_micros = quillmark_proto::unix_micros() + 59_000_000;
    assert_eq!(first.client.request(deposit.clone()).await.refusal(), None);
    for (from, to) in [(&first, &second), (&second, &third)] {
        let directory = scratch();
        from.shell(&format!("backup {}", directory.path().display())).await.succeeds();
        to.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    }
    third.client.request(deposit).await;
    assert_eq!(third.client.get("shop", "balance").await.unwrap().unwrap(), "5");
}

#[tokio::test]
async fn a_cluster_whose_only_key_comes_and_goes_is_backed_up() {
    let cluster = Cluster::start(3).await;
    let write = async {
        loop {
            cluster.client.put("shop", "lock", "held").await.unwrap();
            cluster.client.execute("shop", [Op::delete("lock")]).await.unwrap();
        }
    };
    let back_up = async {
        for directory in std::iter::repeat_with(scratch).take(40) {
            cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
        }
    };
    tokio::select! {
        never = write => never,
        () = back_up => {}
    }
}

#[tokio::test]
async fn a_restore_waits_for_the_nodes_clocks_though_its_own_is_ahead_of_them() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let late = Cluster::start_with_clocks(3).await;
    (1..=3).for_each(|node| late.set_clock(node, -20));
    let mut deposit = request("shop", [Op::add("balance", 5, None)]);
    deposit.deadline_unix_micros = quillmark_proto::unix_micros() + 15_000_000;
    assert_eq!(cluster.client.request(deposit.clone()).await.version, 1);
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    late.shell(&format!("restore {}", directory.path().display())).await.succeeds();
    for node in 1..=3 {
        _ = late.connect(node).await.ledger().execute(deposit.clone()).await;
    }
    assert_eq!(late.shell("get shop balance").await.succeeds().trim(), "5");
}

/// An S3 server, which ends when this is dropped.
pub(crate) struct S3 {
    pub(crate) endpoint: String,
    _server: Child,
}

impl S3 {
    /// Given a directory, it serves HTTPS, and leaves `authority.pem` there.
    pub(crate) async fn start(directory: Option<&Path>) -> S3 {
        let mut server = python("crates/cli/tests/black_box/s3_server.py");
        server.args(directory).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut server = server.spawn().unwrap();
        let mut lines = BufReader::new(server.stdout.take().unwrap()).lines();
        let endpoint = lines.next_line().await.unwrap().expect("run scripts/setup --tests first");
        S3 { endpoint, _server: server }
    }

    pub(crate) fn command(&self, cluster: &Cluster, line: &str) -> Command {
        self.command_at(cluster, line, "s3://ledger/nightly")
    }

    /// Whatever it makes of its keys or its location, it reaches no server but this one.
    pub(crate) fn command_at(&self, cluster: &Cluster, line: &str, location: &str) -> Command {
        let mut command = cluster.command(&format!("{line} {location}"));
        command
            .env("AWS_ENDPOINT_URL", &self.endpoint)
            .env("AWS_METADATA_ENDPOINT", &self.endpoint);
        command.env("AWS_ACCESS_KEY_ID", "operator").env("AWS_SECRET_ACCESS_KEY", "hush-hush");
        command
    }

    /// The answer to a request without a body, which must succeed.
    pub(crate) async fn ask(&self, method: &str, path: &str) -> String {
        let mut socket = TcpStream::connect(&self.endpoint["http://".len()..]).await.unwrap();
        let host = socket.peer_addr().unwrap();
        let request = format!("{method} {path} HTTP/1.0\r\nHost: {host}\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        tokio::time::timeout(TIMEOUT, socket.read_to_string(&mut answer)).await.unwrap().unwrap();
        assert!(answer.starts_with("HTTP/1.1 20"), "{answer}");
        answer
    }
}

#[tokio::test]
async fn s3_is_used_over_https_only_if_its_certificate_is_trusted() {
    let directory = scratch();
    let s3 = S3::start(Some(directory.path())).await;
    assert!(s3.endpoint.starts_with("https://"));
    let trust = [("SSL_CERT_FILE".into(), directory.path().join("authority.pem").into())];
    let cluster = Cluster::launch(3, |options| options.node_environment = trust.to_vec()).await;
    populate(&cluster).await;
    run(&mut s3.command(&cluster, "backup")).await.fails_with("UnknownIssuer");

    let output = run(s3.command(&cluster, "backup").envs(trust.clone())).await;
    assert!(!format!("{output:?}").contains("by way of this command"), "{output:?}");
    output.succeeds();
    let expected = export(&cluster).await;
    let cluster = replace(cluster, 3, GROUPS).await;
    run(s3.command(&cluster, "restore --no-wait").envs(trust)).await.succeeds();
    assert!(export(&cluster).await == expected);
}

fn time_of(audited: &str) -> SystemTime {
    let line: serde_json::Value = serde_json::from_str(audited).unwrap();
    line["timestamp"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap().try_into().unwrap()
}

#[tokio::test]
async fn nodes_back_up_straight_to_s3_and_log_no_secret() {
    let s3 = S3::start(None).await;
    let shell = async |cluster: &Cluster, line: &str| run(&mut s3.command(cluster, line)).await;
    let cluster = Cluster::start_with(3, &[UNTHROTTLED]).await;
    populate(&cluster).await;
    Filling::write(&cluster, 1, 10).await;
    let audit =
        |node| fs::read_to_string(cluster.nodes.data_directory(node).join("audit.jsonl")).unwrap();
    let lines = |node, command: &str| {
        let is_it = |line: &&str| line.contains(command) && line.contains("s3://ledger/nightly");
        audit(node).lines().filter(is_it).map(time_of).collect::<Vec<_>>()
    };
    let announced = || [1, 2, 3].map(|node| lines(node, "BeginBackup").len());
    let mut beginnings = Vec::new();
    for backups in 1..=2 {
        let before = announced();
        beginnings.push(SystemTime::now());
        let output = shell(&cluster, "backup").await;
        assert!(!format!("{output:?}").contains("by way of this command"), "{output:?}");
        assert!(output.succeeds().contains("60 groups were unchanged") || backups == 1);
        let is_ordered_once = || lines(1, "").len() == lines(1, "BeginBackup").len() + backups;
        until("the backup is audited", async || announced() != before && is_ordered_once()).await;
        assert!(announced().iter().all(|&count| count <= backups), "{:?}", announced());
    }
    for node in 1..=3 {
        // A backup is announced to node 1, and to the next only once that has had 2 s to answer.
        for time in lines(node, "BeginBackup") {
            let waited = beginnings.iter().rev().find_map(|&it| time.duration_since(it).ok());
            assert!(waited >= Some(Duration::from_secs(2) * (node - 1)), "{node}: {waited:?}");
        }
        let log = fs::read_to_string(cluster.path(&format!("node-{node}.log"))).unwrap();
        assert!(!(log + &audit(node)).contains("hush-hush"));
    }
    let expected = export(&cluster).await;

    let cluster = replace(cluster, 4, 100).await;
    shell(&cluster, "restore --no-wait").await.succeeds();
    assert!(export(&cluster).await == expected);
}

#[tokio::test]
async fn a_directory_that_the_nodes_cannot_see_is_filled_by_the_command() {
    let in_namespace = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-ec", script]);
        command
    };
    if !in_namespace("true").status().await.is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this machine allows no mount namespace");
    }
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    populate(&cluster).await;
    let script = r#"mount -t tmpfs none "$1"; "$0" backup "$1" --address "$2" 2>&1; "$0" backup "$1" --verify"#;
    let mut command = in_namespace(script);
    let said =
        run(command.arg(QUILLMARK).arg(directory.path()).arg(cluster.address(1))).await.succeeds();
    assert!(said.contains("by way of this command") && said.contains("intact: 120 keys"), "{said}");
    assert_eq!(files(directory.path(), ""), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn only_an_admin_may_back_up_but_any_client_may_list() {
    let cluster = Cluster::start_secure().await;
    populate(&cluster).await;
    let certificates = cluster.path("certs");
    let shell =
        async |line: &str| cluster.shell(&format!("{line} --tls {}", certificates.display())).await;
    let backup = format!("backup {}", cluster.path("backups").display());
    shell(&backup).await.succeeds();
    files(&certificates, "/admin.").iter().for_each(|file| fs::remove_file(file).unwrap());
    shell(&backup).await.fails_with("admin role");
    assert_eq!(shell("accounts").await.succeeds().lines().count() as u64, GROUPS);
    assert_eq!(cluster.client.list_accounts("", 0).await.unwrap().accounts.len() as u64, GROUPS);
}

async fn restore_sample(cluster: &Cluster) {
    cluster.shell(&format!("restore --no-wait {SAMPLE}")).await.succeeds();
}

/// The sample is a full backup and a later one that shares its parts. Never make it anew: a new
/// format gets a sample of its own.
#[tokio::test]
async fn the_first_format_can_still_be_restored() {
    let cluster = Cluster::start(3).await;
    restore_sample(&cluster).await;
    assert_eq!(export(&cluster).await, fs::read_to_string(format!("{SAMPLE}.jsonl")).unwrap());
}

#[tokio::test]
async fn a_backup_begins_though_every_sync_takes_seconds() {
    let mut cluster = Cluster::start(3).await;
    populate(&cluster).await;
    cluster
        .nodes
        .set_node_arguments(vec!["--workers=2".into(), "--inject-fsync-delay=1500ms".into()]);
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    run(cluster.command("backup").arg(cluster.path("series"))).await.succeeds();
}
