//! The latest backup of a series is of the real ledger, and of all of it.

use crate::backup::{export, files, populate, replace};
use crate::backup_faults::{Running, id_in, verify};
use crate::harness::{Cluster, GROUPS, scratch};
use quillmark_client::Op;
use std::fs;

const BOOKMARK: &str = "quillmark/unfinished-restore";

#[tokio::test]
async fn a_new_cluster_that_a_client_has_written_to_does_not_take_over_a_series() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.client.put("early", "balance", "5").await.unwrap();
    cluster.shell(&backup).await.fails_with("was not restored from them");
    cluster.shell(&format!("{backup} --full")).await.fails_with("was not restored from them");
    assert_eq!(fs::read_dir(path).unwrap().count(), 1);
}

#[tokio::test]
async fn a_cluster_that_was_restored_for_a_drill_does_not_take_over_the_series() {
    let (real, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    real.client.put("shop", "owed", "30").await.unwrap();
    real.shell(&backup).await.succeeds();
    let (before, drill) = (files(path, ""), Cluster::launch(3, |it| it.groups = 1).await);
    let output = drill.shell(&format!("restore --no-wait {}", path.display())).await;
    assert!(format!("{output:?}").contains("--take-over"), "{output:?}");
    output.succeeds();
    drill.shell(&backup).await.fails_with("with --take-over");
    assert_eq!(files(path, ""), before);
    real.shell(&backup).await.succeeds();
}

#[tokio::test]
async fn a_cluster_that_was_replaced_does_not_hide_the_backups_of_its_heir() {
    let (mut cluster, directory) = (Cluster::start(3).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait --take-over {}", path.display())).await.succeeds();
    cluster.shell(&backup).await.succeeds();

    // As a later take-over would leave it.
    fs::write(path.join("owners/2"), "another cluster").unwrap();
    cluster.shell(&backup).await.fails_with("was not restored from them");
}

#[tokio::test]
async fn a_restore_that_cannot_record_its_cluster_succeeds_and_names_the_file_to_make() {
    let (cluster, directory, copy) = (Cluster::start(3).await, scratch(), scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    populate(&cluster).await;
    cluster.shell(&backup).await.succeeds();
    let (expected, cluster) = (export(&cluster).await, replace(cluster, 3, GROUPS).await);
    // Root may write anywhere, but not into a file.
    fs::write(path.join("owners"), "").unwrap();
    let output = cluster.shell(&format!("restore --no-wait --take-over {}", path.display())).await;
    let (own, file) = (cluster.client.map().cluster().to_owned(), path.join("owners/1"));
    let name = format!("write {own} into the new file {}", file.display());
    assert!(format!("{output:?}").contains(&name), "{output:?}");
    output.succeeds();
    assert_eq!(export(&cluster).await, expected);

    fs::remove_file(path.join("owners")).unwrap();
    cluster.shell(&backup).await.fails_with(&name);
    cluster.shell(&format!("backup {}", copy.path().display())).await.succeeds();
    fs::create_dir(path.join("owners")).unwrap();
    fs::write(file, own).unwrap();
    cluster.shell(&backup).await.succeeds();
}

#[tokio::test]
async fn a_backup_of_an_empty_cluster_is_not_resumed_once_a_restore_has_filled_it() {
    let (cluster, series, elsewhere) = (Cluster::start(3).await, scratch(), scratch());
    populate(&cluster).await;
    cluster.shell(&format!("backup {}", series.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    let backup = format!("backup {}", elsewhere.path().display());
    cluster.shell(&backup).await.succeeds();
    // As an interruption leaves it.
    let path = elsewhere.path();
    for file in files(path, "/index/").iter().take(10).chain(&files(path, "/manifest")) {
        fs::remove_file(file).unwrap();
    }
    cluster.shell(&format!("restore --no-wait {}", series.path().display())).await.succeeds();
    cluster.shell(&format!("{backup} --resume")).await.fails_with("a restore may be filling it");
}

/// A restore makes such a bookmark if it was paused just after it had found the cluster empty.
#[tokio::test]
async fn a_bookmark_that_comes_and_goes_during_a_backup_does_not_spoil_it() {
    let (cluster, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    cluster.client.put("shop", "owed", "30").await.unwrap();
    // At its plan, and then at its only index.
    let mut backup = cluster.command("backup");
    let backup = Running::until_fault(backup.arg(directory.path()), "stop-twice", "#").await;
    cluster.client.put(BOOKMARK, "owner", "late").await.unwrap();
    backup.until_next_stop().await;
    cluster.client.execute(BOOKMARK, [Op::delete("owner")]).await.unwrap();
    backup.finish().await.succeeds();
    verify(directory.path()).await;
    let (expected, cluster) = (export(&cluster).await, replace(cluster, 3, GROUPS).await);
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
}

#[tokio::test]
async fn a_cluster_that_was_restored_and_abandoned_does_not_take_the_series_back() {
    let (first, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    let (backup, restore) =
        (format!("backup {path}"), format!("restore --no-wait --take-over {path}"));
    populate(&first).await;
    let id = id_in(&first.shell(&backup).await.succeeds()).to_owned();
    let drill = replace(first, 3, GROUPS).await;
    drill.shell(&restore).await.succeeds();
    let real = Cluster::start(3).await;
    real.shell(&restore).await.succeeds();
    real.shell(&backup).await.succeeds();
    drill.shell(&backup).await.fails_with("has been replaced since");
    real.shell(&backup).await.succeeds();

    // A cluster that goes back to an earlier backup on purpose is an heir all the same.
    let rolled_back = replace(drill, 3, GROUPS).await;
    rolled_back.shell(&format!("{restore} --id {id}")).await.succeeds();
    rolled_back.shell(&backup).await.succeeds();
}

#[tokio::test]
async fn a_confirmed_backup_is_not_hidden_by_that_of_a_drill_which_ran_beside_it() {
    let (real, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    let path = directory.path().display();
    let (backup, restore) =
        (format!("backup {path}"), format!("restore --no-wait --take-over {path}"));
    real.client.put("shop", "owed", "30").await.unwrap();
    real.shell(&backup).await.succeeds();
    let drill = Cluster::launch(3, |it| it.groups = 1).await;
    real.client.put("shop", "owed", "70").await.unwrap();

    // Each has found the series open to it, and has only its manifest left to write.
    let of_real = Running::until_sync(&mut real.command(&backup), "/manifest").await;
    let first = &fs::read_dir(directory.path()).unwrap().map(|it| it.unwrap().file_name()).min();
    drill.shell(&format!("{restore} --id {}", first.as_ref().unwrap().display())).await.succeeds();
    let of_drill = Running::until_sync(&mut drill.command(&backup), "/manifest").await;
    let of_real = of_real.finish().await;
    of_drill.finish().await.succeeds();
    of_real.fails_with("would hide this one");

    // The operator says which is real, and nothing that was confirmed is lost.
    let refusal = format!("{:?}", real.shell(&backup).await);
    let file = refusal.split_once("the new file ").unwrap().1.split(['\\', '"']).next().unwrap();
    fs::write(file, real.client.map().cluster()).unwrap();
    real.shell(&backup).await.succeeds();
    drill.shell(&backup).await.fails_with("has been replaced since");
    let restored = replace(drill, 3, 1).await;
    restored.shell(&restore).await.succeeds();
    assert_eq!(export(&restored).await, export(&real).await);
}

#[tokio::test]
async fn not_even_an_admin_can_stop_backups_by_paying_the_account_of_restores() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    cluster.client.put("shop", "balance", "30").await.unwrap();
    for line in ["transfer shop @ 5", "add @ balance 5", "put @ note text"] {
        let output = cluster.shell(&line.replace('@', BOOKMARK)).await;
        assert!(!output.is_success() && output.stderr().contains("is reserved"), "{output:?}");
    }
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
}

#[tokio::test]
async fn a_replaced_cluster_is_refused_before_its_heirs_first_backup() {
    let (old, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    let path = directory.path().display();
    old.client.put("shop", "owed", "30").await.unwrap();
    old.shell(&format!("backup {path}")).await.succeeds();
    let heir = Cluster::launch(3, |it| it.groups = 1).await;
    heir.shell(&format!("restore --no-wait --take-over {path}")).await.succeeds();
    let backups = || directory.path().read_dir().unwrap().count();
    let before = backups();
    old.shell(&format!("backup {path}")).await.fails_with("has been replaced since");
    assert_eq!(backups(), before, "the replaced cluster added to the series");
    heir.shell(&format!("backup {path}")).await.succeeds();
}
