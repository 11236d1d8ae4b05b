//! The node's side of a [survey](crate::reader::survey).

use crate::{Pieces, Source, reader::survey::GROUPS_AT_ONCE};
use futures::{StreamExt, stream};
use quillmark_ledger::GroupSurvey;
use quillmark_proto::{Cut, Piece, Revision, Surveyed, piece::Kind};
use std::{collections::BTreeSet, sync::Arc};
use tokio::task::block_in_place;

/// What looking at a group's head counts as, in pacing.
const HEAD_BYTES: usize = 64;
/// It waits for the node's pace each time that it has read this much.
const STEP_BYTES: usize = 128 << 10;

/// The pieces that answer a request with `surveys`.
pub(crate) fn answer<S: Source>(source: Arc<S>, groups: Vec<u64>, cut: Cut) -> Pieces {
    let cut = Arc::new(cut);
    let batches = stream::iter(groups).chunks(GROUPS_AT_ONCE).then(move |groups| {
        let (source, cut) = (source.clone(), cut.clone());
        async move {
            let closed = source.closed(groups.iter().copied().collect(), cut.time).await;
            stream::unfold(Batch { source, cut, groups, closed, done: 0 }, async |mut batch| {
                let (surveyed, bytes) =
                    (batch.done < batch.groups.len()).then(|| block_in_place(|| batch.step()))?;
                batch.source.pace(bytes).await;
                Some((Kind::Surveyed(surveyed), batch))
            })
        }
    });
    let kinds = batches.flatten().chain(stream::iter([Kind::End(Revision::default())]));
    kinds.map(|kind| Ok(Piece { kind: Some(kind) })).boxed()
}

struct Batch<S> {
    source: Arc<S>,
    cut: Arc<Cut>,
    groups: Vec<u64>,
    closed: BTreeSet<u64>,
    /// How many have been surveyed.
    done: usize,
}

impl<S: Source> Batch<S> {
    /// Surveys the next few groups, and says what that counts as. May block.
    fn step(&mut self) -> (Surveyed, usize) {
        let (mut surveyed, mut bytes) = (Surveyed::default(), 0);
        while let Some(&group) = self.groups.get(self.done).filter(|_| bytes < STEP_BYTES) {
            let finding =
                self.source.data().zip(self.source.applied(group)).and_then(|(data, head)| {
                    let mut survey = GroupSurvey::new(data, group, &self.cut);
                    let finding = survey.run(&head, self.closed.contains(&group));
                    bytes += survey.bytes();
                    finding.filter(|_| self.source.may_show(group, &head))
                });
            match finding {
                Some(it) if it.is_proved && it.sums.is_empty() && it.names.is_empty() => {}
                Some(it) => surveyed.findings.push(it),
                None => surveyed.skipped.push(group),
            }
            (self.done, bytes) = (self.done + 1, bytes + HEAD_BYTES);
        }
        (surveyed, bytes)
    }
}
