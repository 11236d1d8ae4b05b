//! A backup stores only the records that the one before it lacks.

use crate::backup::{S3, export, files, replace};
use crate::backup_faults::{Running, id_in, verify};
use crate::harness::{Cluster, FsyncFault, UNTHROTTLED, run, scratch};
use futures::future::try_join_all;
use quillmark_client::Op;
use std::{fs, ops::Range, path::Path};

/// The keys are scattered, so that later records of history fall between earlier ones.
async fn post(cluster: &Cluster, numbers: Range<u64>) {
    let post = |number: u64| {
        let key = format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let ops = [Op::put(key.clone(), key.repeat(2)), Op::add("balance", 7, None)];
        cluster.client.execute(format!("u{}", number % 20), ops)
    };
    for some in Vec::from_iter(numbers).chunks(200) {
        try_join_all(some.iter().copied().map(post)).await.unwrap();
    }
}

fn bytes_in(folder: &Path) -> u64 {
    files(folder, "").iter().map(|it| it.metadata().unwrap().len()).sum()
}

#[tokio::test]
async fn a_backup_after_few_writes_is_small_and_restores_with_its_history() {
    let launch =
        Cluster::launch(3, |it| (it.groups, it.node_arguments) = (2, vec![UNTHROTTLED.into()]));
    let (cluster, directory) = (launch.await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    post(&cluster, 0..4_000).await;
    let first = path.join(id_in(&cluster.shell(&backup).await.succeeds()));
    for round in 0..2 {
        post(&cluster, 4_000 + round * 40..4_040 + round * 40).await;
        cluster.client.execute(format!("u{round}"), [Op::delete("balance")]).await.unwrap();
        let next = path.join(id_in(&cluster.shell(&backup).await.succeeds()));
        let (first, next) = (bytes_in(&first), bytes_in(&next));
        assert!(next < first / 20, "{next} bytes after {first}");
    }
    let contents =
        async |it: &Cluster| (export(it).await, it.shell("statement u1").await.succeeds());
    let expected = contents(&cluster).await;
    let cluster = replace(cluster, 3, 3).await;
    cluster.shell(&format!("restore --no-wait --take-over {}", path.display())).await.succeeds();
    assert_eq!(contents(&cluster).await, expected);
}

#[tokio::test]
async fn a_backup_builds_on_nothing_before_a_full_one() {
    let (cluster, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    let mut folders = Vec::new();
    for (round, flag) in (0..).zip(["", "", " --full", ""]) {
        post(&cluster, round * 100..round * 100 + 100).await;
        folders.push(path.join(id_in(&cluster.shell(&format!("{backup}{flag}")).await.succeeds())));
    }
    folders[..2].iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    verify(path).await;
    // The last one does rest on the full one, and says so when that has gone.
    fs::remove_dir_all(&folders[2]).unwrap();
    cluster.shell(&format!("{backup} --verify")).await.fails_with("is missing");
    cluster.shell(&backup).await.succeeds();
    verify(path).await;
}

/// The blocks that hold its history have had keys too.
#[tokio::test]
async fn a_cluster_whose_keys_have_all_been_deleted_is_backed_up() {
    let (cluster, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    let backup = format!("backup {}", directory.path().display());
    for number in 0..1_000_u64 {
        cluster.client.execute("u", [Op::add("balance", number as i64, None)]).await.unwrap();
    }
    cluster.shell(&backup).await.succeeds();
    cluster.client.execute("u", [Op::delete("balance")]).await.unwrap();
    cluster.shell(&backup).await.succeeds();
    assert!(verify(directory.path()).await.contains("intact: 0 keys"));
}

/// A round of payments, replaced values and deletes, of which every third lets history expire.
async fn change(cluster: &Cluster, round: u64) {
    let before = cluster.client.now().await.unwrap().time;
    post(cluster, 2_000 + round * 100..2_100 + round * 100).await;
    for number in 0..10 {
        let (account, long) = (format!("u{number}"), format!("{round}").repeat(50 + number));
        let ops = [Op::put("note\0", long), Op::delete(format!("k{round}"))];
        let ops = ops.into_iter().chain([Op::put(format!("k{}", round + 1), "1")]);
        cluster.client.execute(account.clone(), ops).await.unwrap();
        let pay = format!("transfer {account} u{} 3 --key pay-{round}", number + 10);
        cluster.shell(&pay).await.succeeds();
    }
    if round % 3 == 1 {
        cluster.shell(&format!("history expire --yes --through {before}")).await.succeeds();
    }
}

/// The keys, and all changes that are sure to be kept.
async fn ledger(cluster: &Cluster, after: u64, through: u64) -> (String, Vec<String>) {
    let changes = cluster.shell(&format!("changes --after {after} --through {through}")).await;
    let mut changes = Vec::from_iter(changes.succeeds().lines().map(String::from));
    changes.sort();
    (cluster.shell(&format!("export --at {through}")).await.succeeds(), changes)
}

async fn restore_each_of_a_series(s3: Option<S3>) {
    let launch =
        Cluster::launch(3, |it| (it.groups, it.node_arguments) = (3, vec![UNTHROTTLED.into()]));
    let (mut cluster, directory) = (launch.await, scratch());
    let at_location = async |cluster: &Cluster, line: &str| {
        let said = match &s3 {
            Some(s3) => run(&mut s3.command(cluster, line)).await,
            None => run(cluster.command(line).arg(directory.path())).await,
        };
        assert!(!format!("{said:?}").contains("by way of this command"), "{said:?}");
        said.succeeds()
    };
    cluster.shell("history keep 100y").await.succeeds();
    post(&cluster, 0..2_000).await;
    let mut cases = Vec::new();
    for round in 0..4 {
        change(&cluster, round).await;
        let now = cluster.client.now().await.unwrap();
        let (after, through) = (now.kept_after, now.time);
        // The last is restored to a time before its own.
        let until = if round == 3 { format!(" --through {through}") } else { String::new() };
        if round == 3 {
            post(&cluster, 9_000..9_100).await;
        }
        let said = at_location(&cluster, "backup").await;
        let restore = format!("restore --no-wait --id {}{until}", id_in(&said));
        cases.push((restore, after, through, ledger(&cluster, after, through).await));
    }
    for (restore, after, through, expected) in cases {
        cluster = replace(cluster, 3, 2).await;
        at_location(&cluster, &restore).await;
        assert_eq!(export(&cluster).await, expected.0, "{restore}");
        assert_eq!(ledger(&cluster, after, through).await, expected, "{restore}");
    }
}

#[tokio::test]
async fn each_backup_of_a_series_is_restored_after_deletes_and_expiry() {
    restore_each_of_a_series(None).await;
}

#[tokio::test]
async fn each_backup_of_a_series_in_s3_is_restored_after_deletes_and_expiry() {
    restore_each_of_a_series(Some(S3::start(None).await)).await;
}

#[tokio::test]
async fn a_backup_is_whole_though_the_one_before_it_was_killed_or_is_damaged() {
    let launch =
        Cluster::launch(3, |it| (it.groups, it.node_arguments) = (3, vec![UNTHROTTLED.into()]));
    let (cluster, directory) = (launch.await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    let back_up = async |round: u64, flag: &str| {
        post(&cluster, 2_000 + round * 100..2_100 + round * 100).await;
        let said = cluster.shell(&format!("{backup}{flag}")).await.succeeds();
        verify(path).await;
        path.join(id_in(&said))
    };
    let spoil = |file: &Path| {
        let mut bytes = fs::read(file).unwrap();
        bytes[9] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    post(&cluster, 0..2_000).await;
    let first = back_up(0, "").await;
    for (round, flag) in [(1, " --resume"), (3, "")] {
        post(&cluster, 2_000 + round * 100..2_100 + round * 100).await;
        Running::until_sync(&mut cluster.command(&backup), "/index/").await.kill().await;
        back_up(round + 1, flag).await;
    }
    files(&first, "/parts/").iter().for_each(|it| spoil(it));
    cluster.shell(&format!("{backup} --verify")).await.fails_with("wrong checksum");
    let last = back_up(5, "").await;
    fs::remove_file(&files(&last, "/parts/")[0]).unwrap();
    cluster.shell(&format!("{backup} --verify")).await.fails_with("is missing");
    files(&back_up(6, "").await, "/index/").iter().for_each(|it| spoil(it));
    back_up(7, "").await;

    let expected = export(&cluster).await;
    let cluster = replace(cluster, 3, 2).await;
    cluster.shell(&format!("restore --no-wait {}", path.display())).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
}

#[tokio::test]
async fn the_command_finds_the_new_records_of_a_node_that_cannot_write_to_the_location() {
    let (fault, directory) = (FsyncFault::new("vanish", "/parts/").await, scratch());
    let launch = Cluster::launch(3, |it| {
        (it.groups, it.node_environment) = (2, fault.environment.clone());
    });
    let (cluster, path) = (launch.await, directory.path());
    let mut sizes = Vec::new();
    for numbers in [0..1_000, 1_000..1_040] {
        post(&cluster, numbers).await;
        let said = cluster.shell(&format!("backup {}", path.display())).await;
        assert!(format!("{said:?}").contains("by way of this command"), "{said:?}");
        sizes.push(bytes_in(&path.join(id_in(&said.succeeds()))));
    }
    assert!(sizes[1] < sizes[0] / 5, "{sizes:?}");
    assert!(verify(path).await.contains("intact: 1060 keys"));
}
