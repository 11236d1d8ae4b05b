//! Fetching a map page by page, for a node that has none or is too far behind for deltas.
//!
//! The source remembers nothing. Each answer has the deltas that it has applied since the last one,
//! and then the next pages as they now are, so edits do not make a transfer start again.

use crate::{
    message::{Body, PendingId},
    outbox::Actions,
};
use quillmark_model::{MapVersion, Moment, NodeId};
use quillmark_placement::{Assembly, Delta, Map, PAGE_GROUPS, Page, Sum};
use std::{sync::Arc, time::Duration};

/// How long an answer is awaited before the question is repeated.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// A transfer that makes no progress for this long is dropped, so that another can begin.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Transfer {
    source: NodeId,
    pub(crate) pending_id: PendingId,
    pub(crate) assembly: Assembly,
    /// What the source of the last piece says that its map adds up to.
    pub(crate) sum: Sum,
    ask_at: Moment,
    progressed_at: Moment,
}

impl Transfer {
    pub(crate) fn new(
        (source, pending_id): (NodeId, PendingId),
        (assembly, sum): (Assembly, Sum),
        now: Moment,
    ) -> Transfer {
        Transfer { source, pending_id, assembly, sum, ask_at: now, progressed_at: now }
    }

    /// Whether it is still worth going on with, for a node that wants no map before `oldest`.
    pub(crate) fn is_alive(&self, oldest: MapVersion, now: Moment) -> bool {
        oldest <= self.assembly.version() && now - self.progressed_at < TRANSFER_TIMEOUT
    }

    /// Asks for the next pages, if that is due. Any node that is far enough `ahead` can stand in
    /// for a source that does not answer.
    pub(crate) fn pursue(
        &mut self,
        ahead: Option<(NodeId, MapVersion)>,
        now: Moment,
        outbox: &mut Actions,
    ) {
        let Some(first) = self.assembly.missing_page().filter(|_| self.ask_at <= now) else {
            return;
        };
        let version = self.assembly.version();
        if now - self.progressed_at >= ANSWER_TIMEOUT {
            let stand_in = ahead.filter(|&(_, other)| other >= version);
            self.source = stand_in.map_or(self.source, |(node, _)| node);
        }
        self.ask_at = now + ANSWER_TIMEOUT;
        outbox.send(self.source, Body::FetchPages { version, first });
    }

    /// Takes in as much of an answer as fits. It may be a late or a repeated one.
    pub(crate) fn receive(
        &mut self,
        deltas: &[Arc<Delta>],
        (pages, sum): (Vec<Page>, Sum),
        now: Moment,
    ) {
        let progress = |assembly: &Assembly| (assembly.version(), assembly.missing_page());
        let before = progress(&self.assembly);
        deltas.iter().for_each(|delta| _ = self.assembly.apply(delta));
        pages.into_iter().for_each(|page| _ = self.assembly.place(page));
        if progress(&self.assembly) != before {
            (self.ask_at, self.progressed_at, self.sum) = (now, now, sum);
        }
    }
}

/// How many spans to handle at one go. Even a small map takes several, so that the path that a
/// large one needs is in daily use.
fn batch_spans(map: &Map) -> u64 {
    map.groups().div_ceil(4).min(PAGE_GROUPS / 2)
}

/// One batch of pages, from the `first` on.
pub(crate) fn pages_from(map: &Map, first: u64) -> Vec<Page> {
    let (mut pages, mut spans) = (Vec::new(), 0);
    for page in (first..map.pages()).map(|index| map.page(index)) {
        spans += page.span_count();
        pages.push(page);
        if spans >= batch_spans(map) {
            break;
        }
    }
    pages
}

#[cfg(test)]
mod tests;
