//! Sending a node's copy of one group, and proving it in the same reading.
//!
//! What is added up is decoded from the very blocks that are sent, and each block has its checksum by
//! then. So whoever finds the checksums right has just what two copies have agreed on.

use crate::{
    Pieces, Source,
    error::refuted,
    server::{
        scan::{Read, Scan},
        snapshot_limiter::{Frozen, SnapshotLimiter},
    },
};
use futures::{StreamExt, stream};
use quillmark_ledger::{CutReader, Head, NoCut, Scanner, revision};
use quillmark_model::Applied;
use quillmark_proto::{Cut, Piece, Revision, WantedGroup, piece::Kind};
use std::{cell::Cell, sync::Arc, time::Duration};
use tokio::{
    task::{block_in_place, yield_now},
    time::{Instant, sleep},
};
use tonic::Status;

/// How long a copy is given to reach the barrier. After that, the caller had better ask elsewhere.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(5);
const UNCUT: &str = "a copy that is no cut would lack history, and could split payments: upgrade this \
                     command to the nodes' version";

/// What the groups of one call have in common, as its request describes it.
#[derive(Clone)]
pub(crate) struct Call {
    pub(crate) first_hash: u64,
    pub(crate) names_only: bool,
    pub(crate) proves_names: bool,
    pub(crate) looks_ahead_after: Option<u64>,
    pub(crate) inspects: bool,
    pub(crate) cut: Option<Cut>,
}

pub(crate) async fn send_group<S: Source>(
    source: Arc<S>,
    snapshot_limiter: SnapshotLimiter,
    (WantedGroup { group, min_version, min_time, known_sum, .. }, is_closed): (WantedGroup, bool),
    call: Call,
) -> Result<Pieces, Status> {
    let time = call.cut.as_ref().map_or(0, |cut| cut.time);
    let is_final =
        |head: Head| head.final_through >= min_time.max(if is_closed { 0 } else { time });
    let is_ready = |it: &Applied| {
        Head::of(it).is_none_or(is_final)
            && revision(&it.summary).is_none_or(|it| it.version >= min_version)
    };
    let stored = await_head(&*source, group, is_ready).await;
    // Most groups of a young cluster have never been written to, and freezing costs more than their barrier.
    if call.cut.is_some() && stored.as_ref().is_some_and(is_untouched) {
        return Ok(only(Kind::End(Revision { sum: Some(0), ..Revision::default() })));
    }
    let copy = snapshot_limiter.freeze(source.clone(), group).await?;
    let copy = copy
        .filter(|copy| block_in_place(|| source.may_serve(group, copy)))
        .ok_or_else(|| absent(group))?;
    let head = Head::of(S::head(&copy));
    let mut revision = revision(&S::head(&copy).summary).unwrap_or_default();
    let scan = match head.zip(call.cut.clone()) {
        Some((mut head, cut)) => {
            if is_closed {
                head.final_through = head.final_through.max(time);
            }
            Scan::cutting(CutReader::new(head, cut).map_err(|it| no_cut(group, it))?)
        }
        None if call.names_only && !call.proves_names => Scan::skimming(call.first_hash),
        None if !call.names_only && !call.inspects && head.is_some_and(has_history) => {
            return Err(Status::invalid_argument(UNCUT));
        }
        None => Scan::proving(),
    };
    if let Some(head) = head {
        if revision.version < min_version || head.time < min_time {
            return Err(Status::unavailable(format!("its replica of group {group} is behind")));
        }
        if head.final_through < min_time {
            let why = format!("its copy of group {group} holds undecided transactions");
            return Err(Status::aborted(why));
        }
        let is_as_stored = head.is_whole() && !(call.cut.is_some() && head.has_changed_after(time));
        let all = head.sums.contents().wrapping_add(head.sums.history());
        (revision.fingerprint, revision.is_loading) =
            (is_as_stored.then_some(all), head.is_loading);
        if known_sum.is_some() && known_sum == revision.fingerprint {
            return Ok(only(Kind::Unchanged(revision)));
        }
    }
    let reading = Reading { source, group, copy, head, revision, call, scan, bytes: 0 };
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

fn no_cut(group: u64, why: NoCut) -> Status {
    match why {
        NoCut::Open => Status::unavailable(format!(
            "its replica of group {group} is behind, or holds a transaction that is not yet decided"
        )),
        NoCut::Expired(time) => Status::out_of_range(format!(
            "that time is too old: group {group} keeps only its changes after {time}"
        )),
    }
}

fn only(kind: Kind) -> Pieces {
    stream::iter([Ok(Piece { kind: Some(kind) })]).boxed()
}

/// Changes that have expired count, and so do those that are still to come of its intents.
fn has_history(head: Head) -> bool {
    head.has_changed_after(0) || head.final_through < head.time
}

/// Whether no write has run there. One that has changed nothing may still be resent.
pub(crate) fn is_unused(revision: Revision) -> bool {
    revision.version == 0 && revision.resendable_until_unix_micros == 0
}

fn is_untouched(applied: &Applied) -> bool {
    let is_empty = |head: Head| head.is_whole() && head.sums.contents() == 0;
    Head::of(applied).is_some_and(is_empty) && revision(&applied.summary).is_some_and(is_unused)
}

/// The head of the node's copy, if it is ready in time.
async fn await_head(
    source: &impl Source,
    group: u64,
    is_ready: impl Fn(&Applied) -> bool,
) -> Option<Applied> {
    let end = Instant::now() + PATIENCE;
    loop {
        // Handing a thread over costs more than all else that an empty group needs.
        let read = || source.applied(group);
        let applied = if source.has_head_in_memory(group) { read() } else { block_in_place(read) }?;
        if is_ready(&applied) {
            return Some(applied);
        }
        if Instant::now() >= end {
            return None;
        }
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
    scan: Scan,
    /// The size of the records that have been read.
    bytes: u64,
}

impl<S: Source> Reading<S> {
    async fn next(&mut self) -> Result<Option<Kind>, Status> {
        if self.scan.is_at_end() {
            return match (self.verdict(&self.scan), self.scan.lost_balance()) {
                (Kind::End(_), Some((account, time))) => Err(Status::out_of_range(format!(
                    "that time is too old: the account `{}` keeps its balances only from {time} on",
                    quillmark_proto::shown(account)
                ))),
                (verdict, _) => Ok(Some(verdict)),
            };
        }
        let (mut scan, first_hash) = (self.scan.clone(), self.call.first_hash);
        let read = |copy: Scanner<'_>| match self.call.names_only {
            true => scan.names(copy, first_hash),
            false => scan.records(copy),
        };
        let (block, bytes) = self.step(read).await?;
        self.bytes += bytes as u64;
        if self.call.looks_ahead_after.take_if(|it| self.bytes > *it).is_some() {
            let mut ahead = scan.clone();
            while !ahead.is_at_end() {
                self.step(|copy| ahead.names(copy, u64::MAX)).await?;
                // So that heartbeats go on.
                yield_now().await;
            }
            if let refuted @ Kind::Refuted(_) = self.verdict(&ahead) {
                return Ok(Some(refuted));
            }
        }
        self.scan = scan;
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

    /// The last piece, for a reading that has ended.
    fn verdict(&self, scan: &Scan) -> Kind {
        let revision = Revision { sum: scan.sum, ..self.revision };
        if let Some((head, surplus)) = self.head.and_then(|it| Some((it, scan.surplus(&it)?))) {
            let surplus = scan.sum.map(|_| surplus);
            if !head.is_whole() {
                let is_independent = surplus.is_some()
                    && block_in_place(|| self.source.is_independent(self.group, &self.copy));
                return Kind::End(Revision { surplus, is_independent, ..revision });
            }
            if let None | Some(0) = surplus {
                return Kind::End(revision);
            }
        }
        if !self.call.inspects {
            self.source.verify_soon(self.group);
        }
        Kind::Refuted(revision)
    }
}
