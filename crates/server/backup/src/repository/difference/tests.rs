use super::*;
use crate::repository::{bases_in, names::folder_of, pack::pack};
use quillmark_proto::BackupIndex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, fs};

/// One group, and a series of its backups.
struct Series {
    directory: tempfile::TempDir,
    repository: Repository,
    random: StdRng,
    records: BTreeMap<Vec<u8>, Record>,
    backups: usize,
    extents: Vec<Extent>,
}

impl Series {
    async fn new() -> Series {
        let directory = tempfile::tempdir().unwrap();
        let repository = Repository::open(directory.path().to_str().unwrap()).await.unwrap();
        let (random, records) = (StdRng::seed_from_u64(1), BTreeMap::new());
        let mut series =
            Series { directory, repository, random, records, backups: 0, extents: Vec::new() };
        (0..4_000).for_each(|key| series.put(key));
        series
    }

    fn put(&mut self, key: u32) {
        let value = Vec::from_iter((0..80).map(|_| self.random.random::<u8>())).into();
        let record =
            Record { account: format!("u{}", key % 50).into(), key: key.to_string().into(), value };
        let mut order = Vec::new();
        write_order(&record.account, &record.key, &record.value, &mut order);
        self.records.insert(order, record);
    }

    /// Returns how many bytes it has stored.
    async fn back_up(&mut self, error_in_sum: u64) -> Result<u64, Status> {
        self.backups += 1;
        let (id, records) =
            (format!("{:06}-0", self.backups), Vec::from_iter(self.records.values().cloned()));
        let ranges = vec![HashRange { extents: self.extents.clone(), ..<_>::default() }];
        let (index, groups) = (format!("{id}/base"), bases_in(&ranges).map(Some).collect());
        self.repository.write_once(&index, &BackupIndex { ranges }).await.unwrap();
        let blocks = records.chunks(500).map(|records| {
            let mut block = BlockBuilder::default();
            records.iter().for_each(|it| _ = block.add(&it.account, &it.key, &it.value));
            Kind::Block(block.finish().unwrap())
        });
        let end = Revision { sum: Some(block::sum(&records) ^ error_in_sum), ..<_>::default() };
        let kinds = Vec::from_iter(blocks.chain([Kind::End(end)]));
        let pieces = stream::iter(kinds).map(|it| Ok(Piece { kind: Some(it) })).boxed();
        let bases = Bases { index, groups };
        let packed =
            pack(pieces, self.repository.clone(), (id.clone(), bases), Some(Timeouts::new()));
        let pieces: Vec<Piece> = packed.try_collect().await?;
        let extent = |it: Piece| if let Kind::Extent(it) = it.kind? { Some(it) } else { None };
        self.extents = pieces.into_iter().filter_map(extent).collect();

        let mut merge = Merge::new(self.repository.clone(), layers_of(&self.extents));
        for record in &records {
            assert_eq!(merge.first().await.unwrap().unwrap().1, record);
            merge.pass(true);
        }
        assert!(merge.first().await.unwrap().is_none());
        Ok(self.extents.iter().filter(|it| folder_of(&it.part) == id).map(|it| it.length).sum())
    }
}

#[tokio::test]
async fn a_long_series_stores_little_each_time_and_reads_back_in_order() {
    let mut series = Series::new().await;
    let whole = series.back_up(0).await.unwrap();
    for round in 0..40 {
        for change in 0..10 {
            let old = series.random.random_range(0..4_000);
            series.put(old);
            series.put(4_000 + round * 10 + change);
            let place = series.random.random_range(0..series.records.len());
            let gone = series.records.keys().nth(place).unwrap().clone();
            series.records.remove(&gone);
        }
        let stored = series.back_up(0).await.unwrap();
        assert!(stored < whole / 50, "{stored} of {whole} in round {round}");
        assert_eq!(layers_of(&series.extents).len(), MAX_LAYERS.min(round as usize + 2));
    }
}

#[tokio::test]
async fn a_damaged_block_is_stored_again() {
    let mut series = Series::new().await;
    series.back_up(0).await.unwrap();
    let Extent { part, offset, .. } = series.extents.last().unwrap().clone();
    let path = series.directory.path().join(part);
    let mut bytes = fs::read(&path).unwrap();
    bytes[offset as usize + 9] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_ne!(series.back_up(0).await.unwrap(), 0);
}

#[tokio::test]
async fn blocks_of_which_most_has_gone_are_not_referred_to_for_ever() {
    let mut series = Series::new().await;
    series.back_up(0).await.unwrap();
    series.records.retain(|_, it| it.key.ends_with(b"7"));
    assert_eq!(series.back_up(0).await.unwrap(), 0);
    series.back_up(0).await.unwrap();
    assert!(series.extents.iter().all(|it| it.part.starts_with("000003")));
}

#[tokio::test]
async fn a_difference_that_misses_the_copys_sum_is_refused() {
    let mut series = Series::new().await;
    series.back_up(0).await.unwrap();
    assert!(series.back_up(1).await.unwrap_err().message().contains("do not add up"));
}
