//! Sending a node's copy of one group, and proving it in the same reading.
//!
//! What is added up is decoded from the very blocks that are sent, and each block has its checksum by
//! then. So whoever finds the checksums right has just what two copies have agreed on.

use crate::{
    Pieces, Source,
    block::{self, BLOCK_BYTES, BlockBuilder},
    freezer::{Freezer, Frozen},
};
use futures::{StreamExt, stream};
use quillmark_ledger::{Cursor, Head, Scanner, revision, weight_of};
use quillmark_proto::{Block, Piece, Revision, WantedGroup, account_hash, piece::Kind};
use std::{cell::Cell, sync::Arc, time::Duration};
use tokio::{
    task::{block_in_place, yield_now},
    time::{Instant, sleep},
};
use tonic::Status;

/// What a seek in the store counts as, in pacing.
const SEEK_BYTES: usize = 1 << 10;
const NAMES_PER_BLOCK: usize = 128;
/// How long a copy is given to reach the barrier. After that, the caller had better ask elsewhere.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(5);

/// What the groups of one call have in common, as its request describes it.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub(crate) first_hash: u64,
    pub(crate) names_only: bool,
    pub(crate) proves_names: bool,
    pub(crate) looks_ahead_after: Option<u64>,
    pub(crate) inspects: bool,
}

pub(crate) async fn send_group<S: Source>(
    source: Arc<S>,
    freezer: Freezer,
    WantedGroup { group, min_version, known_sum }: WantedGroup,
    call: Call,
) -> Result<Pieces, Status> {
    source.pace(SEEK_BYTES).await;
    await_version(&*source, group, min_version).await;
    let copy = freezer.freeze(source.clone(), group).await?;
    let copy = copy
        .filter(|copy| block_in_place(|| source.may_serve(group, copy)))
        .ok_or_else(|| absent(group))?;
    let head = Head::of(S::head(&copy));
    let revision = revision(&S::head(&copy).summary).unwrap_or_default();
    if let Some(head) = head {
        if revision.version < min_version {
            return Err(Status::unavailable(format!("its replica of group {group} is behind")));
        }
        if head.is_whole() && known_sum == Some(head.sums.contents()) {
            let kind = Some(Kind::Unchanged(Revision { sum: known_sum, ..revision }));
            return Ok(stream::iter([Ok(Piece { kind })]).boxed());
        }
    }
    let skims = call.names_only && !call.proves_names;
    let cursor = Cursor::at(if skims { call.first_hash } else { 0 });
    let place = Place { cursor, sum: (!skims).then_some(0), name: Vec::new() };
    let reading = Reading { source, group, copy, head, revision, call, place, bytes: 0 };
    let pieces = stream::try_unfold(Some(reading), async |reading| {
        let Some(mut reading) = reading else { return Ok(None) };
        let kind = reading.next().await?;
        let is_over = matches!(kind, Some(Kind::End(_) | Kind::Refuted(_)));
        Ok(Some((Piece { kind }, (!is_over).then_some(reading))))
    });
    Ok(pieces.flat_map(move |piece| stream::iter(end_if_refuted(group, piece))).boxed())
}

/// A caller that overlooked the piece would take the blocks for sound.
fn end_if_refuted(group: u64, piece: Result<Piece, Status>) -> Vec<Result<Piece, Status>> {
    match piece {
        Ok(Piece { kind: Some(Kind::Refuted(_)) }) => vec![piece, Err(refuted(group))],
        _ => vec![piece],
    }
}

pub(crate) fn absent(group: u64) -> Status {
    Status::unavailable(format!("it has no copy of group {group} to serve"))
}

pub(crate) fn refuted(group: u64) -> Status {
    Status::data_loss(format!("its copy of group {group} fails its proof"))
}

async fn await_version(source: &impl Source, group: u64, min_version: u64) {
    let end = Instant::now() + PATIENCE;
    let version = || Some(revision(&source.applied(group)?.summary)?.version);
    while block_in_place(version).is_some_and(|it| it < min_version) && Instant::now() < end {
        sleep(POLL).await;
    }
}

struct Reading<S: Source> {
    source: Arc<S>,
    group: u64,
    copy: Frozen<S::Copy>,
    /// `None` if it is bad.
    head: Option<Head>,
    revision: Revision,
    call: Call,
    place: Place,
    /// The size of the records that have been read.
    bytes: u64,
}

impl<S: Source> Reading<S> {
    async fn next(&mut self) -> Result<Option<Kind>, Status> {
        if self.place.cursor.is_at_end() {
            return Ok(Some(self.verdict(&self.place)));
        }
        let (mut place, first_hash) = (self.place.clone(), self.call.first_hash);
        let read = |scan: Scanner<'_>| match (self.call.names_only, self.call.proves_names) {
            (false, _) => place.records(scan),
            (true, false) => place.skim(scan),
            (true, true) => place.names(scan, first_hash),
        };
        let (block, bytes) = self.step(read).await?;
        self.bytes += bytes as u64;
        if self.call.looks_ahead_after.take_if(|it| self.bytes > *it).is_some() {
            let mut ahead = place.clone();
            while !ahead.cursor.is_at_end() {
                self.step(|scan| ahead.names(scan, u64::MAX)).await?;
                // So that heartbeats go on.
                yield_now().await;
            }
            if let refuted @ Kind::Refuted(_) = self.verdict(&ahead) {
                return Ok(Some(refuted));
            }
        }
        self.place = place;
        Ok(block.map(Kind::Block))
    }

    /// Reads a little, at the node's pace.
    async fn step(&self, read: impl FnOnce(Scanner<'_>) -> Read) -> Result<Read, Status> {
        let Reading { source, group, copy, .. } = self;
        let read = block_in_place(|| {
            let failure = Cell::new(None);
            let read = read(&|start, end, visit| {
                if let Err(error) = S::scan(copy, start, end, visit) {
                    failure.set(Some(error));
                }
            });
            failure.take().map_or(Ok(read), Err)
        });
        let (block, cost) = read.map_err(|error| {
            Status::unavailable(format!("its copy of group {group} cannot be read: {error}"))
        })?;
        source.pace(cost).await;
        match block_in_place(|| source.may_serve(*group, copy)) {
            true => Ok((block, cost)),
            false => Err(absent(*group)),
        }
    }

    /// The last piece, for a reading that has ended at `place`.
    fn verdict(&self, Place { cursor, sum, .. }: &Place) -> Kind {
        let revision = Revision { sum: *sum, ..self.revision };
        if let Some(head) = self.head.filter(|_| !cursor.has_met_damage()) {
            match sum.map(|sum| sum.wrapping_sub(head.sums.contents())) {
                surplus if !head.is_whole() => return Kind::End(Revision { surplus, ..revision }),
                None | Some(0) => return Kind::End(revision),
                Some(_) => {}
            }
        }
        if !self.call.inspects {
            self.source.prove_soon(self.group);
        }
        Kind::Refuted(revision)
    }
}

/// What is to be sent, and how many bytes reading it counts as.
type Read = (Option<Block>, usize);

/// How far a reading has got.
#[derive(Clone)]
struct Place {
    cursor: Cursor,
    /// Of all records so far, unless some are skipped.
    sum: Option<u64>,
    /// The last account that was seen, where only names are sent.
    name: Vec<u8>,
}

impl Place {
    fn records(&mut self, scan: Scanner<'_>) -> Read {
        let mut block = BlockBuilder::default();
        self.cursor.visit(scan, |account, key, value| block.add(account, key, value));
        let (bytes, block) = (block.bytes(), block.finish());
        // One that does not decode adds nothing, and so fails the proof.
        let records = block.as_ref().and_then(|it| block::decode(&it.data).ok());
        self.add(block::sum(&records.unwrap_or_default()));
        (block, bytes)
    }

    /// Reads every record, but sends only the names from `first_hash` on.
    fn names(&mut self, scan: Scanner<'_>, first_hash: u64) -> Read {
        let (mut block, mut sum, mut bytes) = (BlockBuilder::default(), 0u64, 0);
        self.cursor.visit(scan, |account, key, value| {
            sum = sum.wrapping_add(weight_of(account, key, value));
            bytes += account.len() + key.len() + value.len();
            if self.name != account && account_hash(account) >= first_hash {
                block.add(account, &[], &[]);
                self.name = account.into();
            }
            bytes < BLOCK_BYTES
        });
        self.add(sum);
        (block.finish(), bytes)
    }

    /// Reads only the first key of each account.
    fn skim(&mut self, scan: Scanner<'_>) -> Read {
        let (mut block, mut seeks) = (BlockBuilder::default(), 0);
        while seeks < NAMES_PER_BLOCK
            && let Some(account) = self.cursor.skip_account(scan)
        {
            block.add(&account, &[], &[]);
            seeks += 1;
        }
        let cost = block.bytes() + seeks * SEEK_BYTES;
        (block.finish(), cost)
    }

    fn add(&mut self, more: u64) {
        self.sum = self.sum.map(|sum| sum.wrapping_add(more));
    }
}
