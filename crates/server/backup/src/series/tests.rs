use super::*;
use crate::Backup;
use std::{cell::Cell, fs, os::unix::fs::symlink};
use tempfile::TempDir;

async fn series() -> (Repository, TempDir) {
    let directory = TempDir::new().unwrap();
    (Repository::open(directory.path().to_str().unwrap()).await.unwrap(), directory)
}

fn cut_at(time: u64) -> BackupPlan {
    BackupPlan { cluster: "ours".into(), time, ..BackupPlan::default() }
}

async fn complete(repository: &Repository, id: &str, plan_checksum: u64) {
    let manifest = BackupManifest { plan_checksum, ..BackupManifest::default() };
    repository.write_once(&manifest_name(id), &manifest).await.unwrap();
}

/// As earlier versions wrote it.
async fn add(repository: &Repository, id: &str, plan: BackupPlan) {
    complete(repository, id, repository.write_once(&plan_name(id), &plan).await.unwrap()).await;
}

async fn back_up(repository: &Repository, plan: impl AsyncFn() -> Result<BackupPlan>) -> Place {
    let place = Place::begin(repository, plan).await.unwrap();
    complete(repository, &place.id, place.plan_checksum).await;
    place
}

async fn latest(repository: &Repository) -> String {
    Backup::open(repository, None).await.map_or_else(|it| format!("failed: {it:#}"), |it| it.id)
}

#[tokio::test]
async fn the_latest_backup_is_that_of_the_latest_cut_whatever_its_id() {
    let (repository, _directory) = series().await;
    for (serial, time) in (1..).zip([10, 40, 20, 30]) {
        add(&repository, &format!("00000{serial}-00000000"), cut_at(time)).await;
    }
    assert_eq!(latest(&repository).await, "000002-00000000");

    // An heir may have gone back to an earlier backup on purpose.
    add(&repository, "000005-00000000", BackupPlan { cluster: "heir".into(), ..cut_at(15) }).await;
    assert_eq!(latest(&repository).await, "000005-00000000");
}

#[tokio::test]
async fn backups_that_overlap_have_their_ids_in_the_order_of_their_cuts() {
    for (full, is_cut_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let ((repository, _directory), clock) = (series().await, Cell::new(1));
        let now = async || Ok(cut_at(clock.replace(clock.get() + 1)));
        let slow = async || {
            let (is_overtaken, early) = (clock.get() == 1, now().await?);
            for _ in 0..2 * u8::from(is_overtaken) {
                back_up(&repository, now).await;
            }
            Ok(BackupPlan { full, ..if is_cut_first { early } else { now().await? } })
        };
        back_up(&repository, slow).await;
        let mut times = Vec::new();
        for id in repository.backups().await.unwrap() {
            times.extend(Backup::open(&repository, Some(&id)).await.map(|it| it.time));
        }
        assert!(times.len() == 3 && times.is_sorted(), "{times:?}");
    }
}

#[tokio::test]
async fn a_backup_without_history_does_not_stand_in_for_one_with() {
    let (repository, _directory) = series().await;
    add(&repository, "000001-00000000", cut_at(0)).await;
    add(&repository, "000002-00000000", cut_at(0)).await;
    assert_eq!(latest(&repository).await, "000002-00000000");
    add(&repository, "000003-00000000", cut_at(10)).await;
    add(&repository, "000004-00000000", cut_at(0)).await;
    assert!(latest(&repository).await.contains("it has no history"));
    Backup::open(&repository, Some("000004-00000000")).await.unwrap();
}

#[tokio::test]
async fn a_lost_plan_leaves_the_latest_in_doubt_until_the_next_backup() {
    let (repository, directory) = series().await;
    add(&repository, "000001-00000000", cut_at(20)).await;
    add(&repository, "000002-00000000", cut_at(10)).await;
    let plan = directory.path().join("000001-00000000/plan");
    fs::write(&plan, "damaged").unwrap();
    assert!(latest(&repository).await.contains("may be later"));
    fs::remove_file(&plan).unwrap();
    assert!(latest(&repository).await.contains("may be later"));
    let next = back_up(&repository, async || Ok(cut_at(30))).await;
    assert_eq!(latest(&repository).await, next.id);
}

#[tokio::test]
async fn a_folder_that_cannot_be_read_is_not_passed_over() {
    // The first gives an error of its own, and the second stands for a disk that is not mounted.
    for target in ["000002-00000000", "unmounted"] {
        let (repository, directory) = series().await;
        add(&repository, "000001-00000000", cut_at(10)).await;
        symlink(target, directory.path().join("000002-00000000")).unwrap();
        let said = latest(&repository).await;
        assert!(said.starts_with("failed") && said.contains("000002-00000000"), "{said}");
    }
}

#[tokio::test]
async fn a_folder_that_is_named_for_dates_is_no_backup_but_an_emptied_backup_is() {
    // Version 0.3.0 numbered a series on from such a folder.
    for (first, next) in [("000007", "000008"), ("20250102", "20250103")] {
        let (repository, directory) = series().await;
        add(&repository, &format!("{first}-0000000a"), cut_at(10)).await;
        for name in ["20260101-20260131", "260101-20260131/scans", "01012026-31012026"] {
            fs::create_dir_all(directory.path().join(name)).unwrap();
        }
        assert_eq!(latest(&repository).await, format!("{first}-0000000a"));
        let id = back_up(&repository, async || Ok(cut_at(20))).await.id;
        assert!(id.starts_with(next), "{id}");
        for file in [plan_name(&id), manifest_name(&id)] {
            fs::remove_file(directory.path().join(file)).unwrap();
        }
        assert!(latest(&repository).await.contains("is partial"));
    }
}
