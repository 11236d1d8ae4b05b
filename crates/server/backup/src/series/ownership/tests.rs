use super::*;
use crate::{
    Backup,
    repository::names::{heir_name, manifest_name},
    series::Place,
};
use quillmark_proto::BackupManifest;
use std::{cell::Cell, fs};
use tempfile::TempDir;

struct Series {
    repository: Repository,
    directory: TempDir,
    clock: Cell<u64>,
}

impl Series {
    /// It has one backup, of the cluster `old`.
    async fn new() -> Series {
        let directory = TempDir::new().unwrap();
        let repository = Repository::open(directory.path().to_str().unwrap()).await.unwrap();
        let series = Series { repository, directory, clock: Cell::new(1) };
        series.back_up("old").await.unwrap();
        series
    }

    async fn admit(&self, name: &str) -> Result<u64> {
        let cluster = Candidate { id: name.as_bytes(), name, is_empty: false };
        ensure_may_add(&self.repository, &cluster).await
    }

    async fn begin(&self, name: &'static str, owner: u64) -> Place {
        let time = || self.clock.replace(self.clock.get() + 1);
        let plan =
            async || Ok(BackupPlan { cluster: name.into(), owner, time: time(), ..<_>::default() });
        Place::begin(&self.repository, plan).await.unwrap()
    }

    async fn finish(&self, Place { id, plan, plan_checksum, .. }: Place) -> Result<String> {
        let manifest = BackupManifest { plan_checksum, ..<_>::default() };
        self.repository.write_once(&manifest_name(&id), &manifest).await.unwrap();
        ensure_not_hidden(&self.repository, &id, &plan).await.map(|()| id)
    }

    async fn back_up(&self, name: &'static str) -> Result<String> {
        self.finish(self.begin(name, self.admit(name).await?).await).await
    }

    async fn take_over(&self, name: &str) {
        assert_eq!(hand_over(&self.repository, name, true).await, None);
    }

    async fn latest(&self) -> String {
        Backup::open(&self.repository, None).await.unwrap().id
    }
}

#[tokio::test]
async fn a_replaced_clusters_running_backup_hides_nothing_whenever_it_gets_its_id() {
    for steps_before in 0..3 {
        let series = Series::new().await;
        let (admitted, mut late) = (series.admit("old").await.unwrap(), None);
        if steps_before == 0 {
            late = Some(series.begin("old", admitted).await);
        }
        series.take_over("new").await;
        series.admit("old").await.unwrap_err();
        let own = series.begin("new", series.admit("new").await.unwrap()).await;
        if steps_before == 1 {
            late = Some(series.begin("old", admitted).await);
        }
        let own = series.finish(own).await.unwrap();
        let late = match late {
            Some(late) => late,
            None => series.begin("old", admitted).await,
        };
        assert_eq!(series.latest().await, own);
        assert!(series.finish(late).await.unwrap_err().to_string().contains("taken over"));
        assert_eq!(series.latest().await, own);
        let next = series.back_up("new").await.unwrap();
        assert_eq!(series.latest().await, next);
    }
}

#[tokio::test]
async fn until_the_new_owner_has_a_backup_the_latest_is_its_predecessors() {
    let series = Series::new().await;
    series.take_over("second").await;
    let last = series.back_up("second").await.unwrap();
    series.finish(series.begin("old", 0).await).await.unwrap_err();
    series.take_over("third").await;
    assert_eq!(series.latest().await, last);
}

#[tokio::test]
async fn of_clusters_that_take_over_at_once_exactly_one_may_back_up() {
    let (series, names) = (Series::new().await, ["a", "b", "c"]);
    futures::future::join_all(names.map(|it| hand_over(&series.repository, it, true))).await;
    let admitted = futures::future::join_all(names.map(|it| series.admit(it))).await;
    assert_eq!(admitted.iter().flatten().count(), 1, "{admitted:?}");
}

#[tokio::test]
async fn a_series_keeps_its_owner_and_its_count_when_the_files_expire() {
    let series = Series::new().await;
    for name in ["second", "second", "third"] {
        series.take_over(name).await;
    }
    series.back_up("third").await.unwrap();
    let owners = series.directory.path().join(OWNERS);
    fs::remove_file(owners.join("1")).unwrap();
    assert_eq!(series.admit("third").await.unwrap(), 2);
    fs::remove_dir_all(&owners).unwrap();
    assert_eq!(series.admit("third").await.unwrap(), 2);
    assert!(series.admit("old").await.unwrap_err().to_string().ends_with("owners/3"));
    series.take_over("fourth").await;
    assert_eq!(series.admit("fourth").await.unwrap(), 3);
}

#[tokio::test]
async fn an_operator_gives_the_series_to_a_cluster_by_writing_its_name() {
    let series = Series::new().await;
    let owners = series.directory.path().join(OWNERS);
    fs::create_dir(&owners).unwrap();
    for (file, text) in [("9", "old"), ("10", "\u{feff}new\r\n"), ("11.bak", "old"), ("012", "old")]
    {
        fs::write(owners.join(file), text).unwrap();
    }
    assert_eq!(series.admit("new").await.unwrap(), 10);
}

#[tokio::test]
async fn a_take_over_by_an_earlier_release_counts_until_there_is_a_numbered_owner() {
    let series = Series::new().await;
    let heir = heir_name(&series.latest().await, "heir");
    series.repository.put_new(&heir, Vec::new()).await.unwrap();
    series.back_up("heir").await.unwrap();
    series.admit("old").await.unwrap_err();
    series.take_over("new").await;
    series.admit("heir").await.unwrap_err();
}

#[tokio::test]
async fn of_two_clusters_that_begin_a_series_together_at_most_one_is_confirmed() {
    let series = Series::new().await;
    let (first, second) = (series.begin("old", 0).await, series.begin("other", 0).await);
    assert!(series.finish(first).await.unwrap_err().to_string().contains("would hide this one"));
    series.finish(second).await.unwrap();
}
