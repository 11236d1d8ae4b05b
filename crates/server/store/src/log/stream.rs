//! One stream of commits numbered from 1, dealt round the lanes so that their syncs can overlap.
//!
//! A lane has one commit in flight at most, and a commit counts only once all before it are synced.
//! After a crash the stream therefore ends at its first gap.

use super::{
    Commit, Write,
    disk::Faults,
    lane::Lane,
    panics,
    spares::{Sizes, Spares},
};
use crate::{
    OpenError, Options,
    directory::{Anchors, Directory},
};
use bytes::Bytes;
use std::{
    ops::RangeInclusive,
    sync::{Arc, mpsc},
    thread,
};

/// A lane's reader hands over commits until they are this many, or this large. It is two such batches ahead at most.
const BATCH_COMMITS: usize = 32;
const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Stream {
    lanes: Vec<Lane>,
    pub(super) faults: Arc<Faults>,
    /// Last, so that it outlives the lanes.
    _anchors: Arc<Anchors>,
}

impl Stream {
    pub(crate) fn open(directory: &Directory, options: &Options) -> Result<Stream, OpenError> {
        panics::stop_if_directory_fails();
        let faults = Arc::new(Faults::default());
        let sizes = Sizes::new(options, directory.lanes);
        let open_lane = |number: u64| {
            let path = directory.lane(number);
            let id = directory.store.wrapping_add(number);
            Lane::open(path, id, directory.is_new, sizes, Arc::clone(&faults))
        };
        let lanes = (0..directory.lanes).map(open_lane).collect::<Result<_, _>>()?;
        faults.set_delay(options.sync_delay);
        Ok(Stream { lanes, faults, _anchors: Arc::clone(&directory.anchors) })
    }

    pub(super) fn lane_count(&self) -> usize {
        self.lanes.len()
    }

    pub(crate) fn spares(&self) -> impl Iterator<Item = Arc<Spares>> {
        self.lanes.iter().map(|lane| Arc::clone(&lane.spares))
    }

    /// The index of the last commit before any gap.
    pub(crate) fn last(&self) -> u64 {
        self.next_of_each_lane().min().expect("there is a lane") - 1
    }

    /// Blanks the commits that a crash left beyond a gap, and fills the gap. Nobody was told of
    /// them, unless one of them says that the missing commit had been synced.
    pub(crate) fn close_gap(&self) -> Result<(), OpenError> {
        let (last, lanes) = (self.last(), self.lanes.len() as u64);
        let ends = self.next_of_each_lane().map(|next| next.saturating_sub(lanes));
        let beyond: Vec<_> = ends.filter(|&end| end > last).collect();
        for &index in &beyond {
            if self.read(index)?.synced > last {
                return Err(OpenError::damaged("acknowledged entries of the log are missing"));
            }
        }
        let Some(&end) = beyond.iter().max() else { return Ok(()) };
        let blank = Commit { synced: last, writes: vec![], ..self.read(last)? };
        // Backwards, so that the gap stays open until nothing is left behind it.
        for index in (last + 1..=end).rev() {
            self.append(index, self.encode(&blank, index));
        }
        Ok(())
    }

    pub(crate) fn read(&self, index: u64) -> Result<Commit, OpenError> {
        let mut found = None;
        self.replay(index..=index, |_, commit| found = Some(commit))?;
        Ok(found.expect("a replay shows every commit"))
    }

    /// Shows `visit` some commits, in order. Each lane is read by a new thread, as it must be.
    pub(crate) fn replay(
        &self,
        indexes: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Commit),
    ) -> Result<(), OpenError> {
        thread::scope(|scope| {
            let start_reader = |first: u64| {
                let (sender, batches) = mpsc::sync_channel(1);
                let mut indexes = (first..=*indexes.end()).step_by(self.lanes.len());
                scope.spawn(move || {
                    while let batch = self.read_batch(&mut indexes)
                        && !batch.is_empty()
                        && sender.send(batch).is_ok()
                    {}
                });
                batches.into_iter().flatten()
            };
            let mut readers: Vec<_> =
                indexes.clone().take(self.lanes.len()).map(start_reader).collect();
            for (index, lane) in indexes.clone().zip((0..readers.len()).cycle()) {
                visit(index, readers[lane].next().expect("a reader sends all its commits")?);
            }
            Ok(())
        })
    }

    /// Reads the next few of `indexes`, which must all be in one lane.
    fn read_batch(&self, indexes: impl Iterator<Item = u64>) -> Vec<Result<Commit, OpenError>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for index in indexes.take(BATCH_COMMITS) {
            let (lane, place) = self.locate(index);
            let commit = lane.read(place);
            bytes += commit.iter().flat_map(|it| &it.writes).map(Write::cost).sum::<usize>();
            batch.push(commit);
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        batch
    }

    pub(super) fn encode(&self, commit: &Commit, index: u64) -> Bytes {
        let (lane, place) = self.locate(index);
        commit.encode(lane.id, place)
    }

    pub(crate) fn decode(&self, encoded: &[u8], index: u64) -> Result<Commit, OpenError> {
        let (lane, place) = self.locate(index);
        Commit::decode(encoded, lane.id, place)
    }

    /// Writes and syncs an encoded commit. The one before it in its lane must be synced.
    pub(super) fn append(&self, index: u64, encoded: Bytes) {
        let (lane, place) = self.locate(index);
        lane.append(place, encoded);
    }

    /// Lets the commits before `index` go.
    pub(crate) fn cut_before(&self, index: u64) {
        for first_kept in (index..).take(self.lanes.len()) {
            let (lane, place) = self.locate(first_kept);
            lane.cut_before(place);
        }
    }

    /// Frees the files that hold only commits which have been cut.
    pub(crate) fn purge(&self) {
        self.lanes.iter().for_each(Lane::purge);
    }

    /// A commit's lane, and its place there. An index of 0 is nowhere.
    fn locate(&self, index: u64) -> (&Lane, u64) {
        let lanes = self.lanes.len() as u64;
        (&self.lanes[(index.saturating_sub(1) % lanes) as usize], index.div_ceil(lanes))
    }

    fn next_of_each_lane(&self) -> impl Iterator<Item = u64> {
        let lanes = self.lanes.len() as u64;
        self.lanes.iter().zip(1..).map(move |(lane, first)| first + lane.last() * lanes)
    }
}
