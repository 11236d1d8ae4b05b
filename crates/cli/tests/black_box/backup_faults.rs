//! A backup that is reported complete can be restored, whatever went on beside it.

use crate::backup::{S3, export, files, populate, replace};
use crate::harness::{
    Cluster, FsyncFault, GROUPS, Output, TIMEOUT, quillmark, request, run, scratch, until,
};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use quillmark_client::Op;
use std::{fs, path::Path, process::Stdio};
use tokio::{
    process::{Child, Command},
    time::timeout,
};

/// A command that runs beside the test.
pub(crate) struct Running(Child);

impl Running {
    pub(crate) fn start(command: &mut Command) -> Running {
        Running(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }

    /// Starts it, and waits until it has stopped at its first sync of a path that has `words` in it.
    pub(crate) async fn until_sync(command: &mut Command, words: &str) -> Running {
        Running::until_fault(command, "stop-once", words).await
    }

    /// Starts it, and waits until that [`FsyncFault`] has stopped it.
    pub(crate) async fn until_fault(command: &mut Command, fault: &str, words: &str) -> Running {
        let fault = FsyncFault::new(fault, words).await;
        let running = Running::start(command.envs(fault.environment.clone()));
        running.await_stop().await;
        running
    }

    pub(crate) async fn until_next_stop(&self) {
        self.signal(Signal::SIGCONT);
        self.await_stop().await;
    }

    async fn pause(&self) {
        self.signal(Signal::SIGSTOP);
        self.await_stop().await;
    }

    async fn await_stop(&self) {
        let stat = format!("/proc/{}/stat", self.0.id().unwrap());
        until("it stops", async || fs::read_to_string(&stat).unwrap().contains(") T ")).await;
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id().unwrap() as i32), signal).unwrap();
    }

    pub(crate) async fn kill(mut self) {
        self.0.kill().await.unwrap();
    }

    /// Wakes it if it is paused.
    pub(crate) async fn finish(self) -> Output {
        self.signal(Signal::SIGCONT);
        let output = tokio::time::timeout(TIMEOUT, self.0.wait_with_output()).await;
        let output = output.expect("it did not end").unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        let is_success = output.status.success();
        Output::of(if is_success { Ok(text(output.stdout)) } else { Err(text(output.stderr)) })
    }
}

pub(crate) fn id_in(said: &str) -> &str {
    said.split(' ').nth(1).unwrap()
}

pub(crate) async fn verify(path: &Path) -> String {
    run(quillmark("backup --verify").arg(path)).await.succeeds()
}

#[tokio::test]
async fn a_restore_succeeds_beside_a_node_that_has_been_cut_off_since_it_started() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let mut deposit = request("shop", [Op::add("balance", 5, None)]);
    deposit.deadline_unix_micros = quillmark_proto::unix_micros() + 15_000_000;
    assert_eq!(cluster.client.request(deposit).await.version, 1);
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    drop(cluster);
    let mut cluster = Cluster::launch(3, |options| options.proxied = true).await;
    for other in [1, 2] {
        cluster.nodes.network().cut(3, other);
        cluster.nodes.network().cut(other, 3);
    }
    cluster.nodes.restart(3).await.unwrap();
    // It takes over a minute, since that node does not say what time it is.
    let mut restore = cluster.command(&format!("restore {}", directory.path().display()));
    let output = timeout(4 * TIMEOUT, restore.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn an_interrupted_restore_is_finished_beside_a_node_that_has_been_cut_off_since_it_started() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    populate(&cluster).await;
    let expected = export(&cluster).await;
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    drop(cluster);
    let mut cluster = Cluster::launch(3, |options| options.proxied = true).await;
    let restore = format!("restore --no-wait {}", directory.path().display());
    // It stops as it sends the first of the backup's keys, and so has recorded a deadline.
    Running::until_fault(&mut cluster.command(&restore), "stop-at-send", "balance")
        .await
        .kill()
        .await;
    for other in [1, 2] {
        cluster.nodes.network().cut(3, other);
        cluster.nodes.network().cut(other, 3);
    }
    cluster.nodes.restart(3).await.unwrap();
    // It takes over a minute, since that node does not say what time it is.
    let output = timeout(4 * TIMEOUT, cluster.command(&restore).output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(export(&cluster).await, expected);
}

#[tokio::test]
async fn what_comes_before_a_full_backup_can_be_deleted_though_another_ran_beside_it() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    let first = cluster.shell(&backup).await.succeeds();
    let full = Running::until_sync(cluster.command(&backup).arg("--full"), "/index").await;
    cluster.shell(&backup).await.succeeds();
    full.finish().await.succeeds();
    assert!(cluster.shell(&backup).await.succeeds().contains("60 groups were unchanged"));
    fs::remove_dir_all(path.join(id_in(&first))).unwrap();
    verify(path).await;
}

#[tokio::test]
async fn a_full_backup_whose_plan_was_late_comes_after_those_that_could_not_see_it() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    // It has chosen its id.
    let full = Running::until_sync(cluster.command(&backup).arg("--full"), "/plan").await;
    cluster.shell(&backup).await.succeeds();
    let full = full.finish().await.succeeds();
    for folder in fs::read_dir(path).unwrap().map(Result::unwrap) {
        if folder.file_name().to_str().unwrap() < id_in(&full) {
            fs::remove_dir_all(folder.path()).unwrap();
        }
    }
    verify(path).await;
}

#[tokio::test]
async fn a_backup_is_not_complete_if_what_it_refers_to_was_deleted_meanwhile() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    let first = cluster.shell(&backup).await.succeeds();
    let slow = Running::until_sync(&mut cluster.command(&backup), "/index").await;
    cluster.shell(&format!("{backup} --full")).await.succeeds();
    fs::remove_dir_all(path.join(id_in(&first))).unwrap();
    slow.finish().await.fails_with("is missing");
}

#[tokio::test]
async fn a_backup_that_was_resumed_is_not_spoilt_when_its_first_command_wakes() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    let first = Running::until_sync(&mut cluster.command(&backup), "/index/").await;
    cluster.shell(&format!("{backup} --resume")).await.succeeds();
    let indexes = files(path, "/index/").into_iter().filter(|it| !format!("{it:?}").contains('#'));
    let indexes: Vec<_> = indexes.map(|index| (fs::read(&index).unwrap(), index)).collect();
    first.finish().await.succeeds();
    assert!(indexes.iter().all(|(bytes, index)| fs::read(index).unwrap() == *bytes));
    verify(path).await;
}

#[tokio::test]
async fn a_backup_in_s3_is_resumed_beside_its_first_command_only_by_conditional_writes() {
    let (s3, cluster) = (S3::start(None).await, Cluster::start(3).await);
    let command = |line, key| {
        let mut command = s3.command(&cluster, line);
        command.env("AWS_ACCESS_KEY_ID", key);
        command
    };
    populate(&cluster).await;
    let first = Running::start(&mut command("backup", "slow"));
    s3.ask("GET", "/held").await;
    let careless = run(&mut command("backup --resume", "careless")).await;
    careless.fails_with("ignores conditional writes");

    let (mut resume, mut verify) =
        (command("backup --resume", "operator"), command("backup --verify", "operator"));
    first.pause().await;
    run(&mut resume).await.succeeds();
    // The writes that were held arrive now.
    s3.ask("GET", "/release").await;
    run(&mut verify).await.succeeds();
    drop(first.finish().await);
    assert!(run(&mut verify).await.succeeds().contains("intact: 120 keys"));
}

/// Backs up while every node's writing of parts suffers `fault`.
async fn share_is_relayed_on(fault: &str) {
    let (fault, directory) = (FsyncFault::new(fault, "/parts/").await, scratch());
    let cluster = Cluster::launch(3, |it| it.node_environment = fault.environment.clone()).await;
    populate(&cluster).await;
    let output = cluster.shell(&format!("backup {}", directory.path().display())).await;
    assert!(verify(directory.path()).await.contains("intact: 120 keys"));
    assert!(format!("{output:?}").contains("by way of this command"), "{output:?}");
    output.succeeds();
}

#[tokio::test]
async fn the_share_of_a_node_whose_parts_do_not_reach_the_location_is_relayed() {
    share_is_relayed_on("vanish").await;
}

#[tokio::test]
async fn the_share_of_a_node_whose_parts_read_back_wrong_is_relayed() {
    share_is_relayed_on("spoil").await;
}

#[tokio::test]
async fn a_backup_whose_parts_all_read_back_wrong_gets_no_manifest() {
    let (fault, directory) = (FsyncFault::new("spoil", "/parts/").await, scratch());
    let cluster = Cluster::launch(3, |it| it.node_environment = fault.environment.clone()).await;
    cluster.client.put("shop", "owed", "30").await.unwrap();
    let mut backup = cluster.command_within("backup", "2s");
    run(backup.arg(directory.path()).envs(fault.environment.clone()))
        .await
        .fails_with("wrong checksum");
    assert!(files(directory.path(), "/manifest").is_empty());
}

#[tokio::test]
async fn the_share_of_a_node_whose_mount_hangs_is_relayed() {
    share_is_relayed_on("hang").await;
}

#[tokio::test]
async fn a_backup_is_not_resumed_to_its_end_if_a_finished_slice_has_lost_a_part() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    for kind in ["/manifest", "/parts/"] {
        fs::remove_file(files(path, kind).remove(0)).unwrap();
    }
    cluster.shell(&format!("{backup} --resume")).await.fails_with("is missing");
}

#[tokio::test]
async fn the_name_of_a_new_location_is_synced() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (fault, path) =
        (FsyncFault::new("print", "/").await, directory.path().canonicalize().unwrap());
    populate(&cluster).await;
    let mut backup = cluster.command(&format!("backup {}/new/ledger", path.display()));
    let said = run(backup.envs(fault.environment.clone())).await.succeeds();
    for folder in [path.join("new/ledger"), path.join("new"), path] {
        assert!(said.contains(&format!("synced {}\n", folder.display())), "{folder:?}");
    }
}

#[tokio::test]
async fn a_new_cluster_joins_a_series_only_once_it_has_been_restored() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    let (expected, cluster) = (export(&cluster).await, replace(cluster, 3, GROUPS).await);
    cluster.shell(&backup).await.fails_with("this cluster is empty");
    assert_eq!(fs::read_dir(path).unwrap().count(), 1);
    cluster.shell(&format!("restore --no-wait --take-over {}", path.display())).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
    cluster.shell(&backup).await.succeeds();
}

#[tokio::test]
async fn a_backup_of_an_empty_cluster_does_not_take_in_part_of_a_restore_that_begins_meanwhile() {
    let (cluster, series, elsewhere) = (Cluster::start(3).await, scratch(), scratch());
    populate(&cluster).await;
    cluster.shell(&format!("backup {}", series.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    let backup =
        Running::until_sync(cluster.command("backup").arg(elsewhere.path()), "/index").await;
    cluster.shell(&format!("restore --no-wait {}", series.path().display())).await.succeeds();
    backup.finish().await.fails_with("a restore may be filling it");
}
