//! Repairs this node's copy with records from the other replicas, and sends them its own.

use super::{
    check_group, in_background, peers, quarantine, refusal, report, survey,
    verification::{self, Pace},
};
use crate::Node;
use bytes::Bytes;
use quillmark_integrity::{
    CopyReport, Finding, Standing, adoption_in,
    mend::{Loan, Search},
};
use quillmark_model::{CopyId, Data, GroupId, ReplicaId};
use quillmark_proto::{ReadRecordsRequest, Records};
use quillmark_store::{Mark, SnapshotReader, decode_chunk};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{task::block_in_place, time::timeout};
use tonic::Status;

const PAGE_BYTES: usize = 1 << 20;
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);

type Page = VecDeque<(Bytes, Bytes)>;

pub(super) enum Outcome {
    /// With so many records.
    Mended(usize),
    /// Nothing that the others have makes it add up.
    InVain,
    /// Nothing that was read does, but not all could be.
    Interrupted,
}

/// `Admin.ReadRecords`. The copy may be damaged or stopped, since only the borrower's sums say what is right.
pub(crate) async fn lend(node: &Arc<Node>, request: ReadRecordsRequest) -> Result<Records, Status> {
    let (ReadRecordsRequest { group, start }, shared) = (request, node.clone());
    check_group(node, group)?;
    in_background(node, async move {
        let read = || {
            let copy = report::is_shown(&shared, group).then(|| shared.state.snapshot(group));
            let mut copy = copy.flatten().ok_or_else(|| refusal(group, "it shows no copy"))?;
            copy.seek(&start);
            copy.next_chunk(PAGE_BYTES).map_err(|error| refusal(group, error))
        };
        let chunk = block_in_place(read)?.unwrap_or_default();
        shared.snapshots.pace_archiving(chunk.len()).await;
        Ok(Records { chunk })
    })
    .await
}

/// Reads the copy once to add it up, and once more beside each of the `others`.
pub(super) async fn mend(node: &Node, group: GroupId, others: &[CopyReport]) -> Outcome {
    let has_copy =
        |it: &&CopyReport| !matches!(it.standing(), Standing::Empty | Standing::Surrendered);
    let lenders = Vec::from_iter(others.iter().filter(has_copy).map(|it| ReplicaId(it.replica)));
    let Some(mut copy) =
        block_in_place(|| node.state.snapshot(group)).filter(|_| !lenders.is_empty())
    else {
        return Outcome::InVain;
    };
    let own = verification::read(node, group, &mut copy, Pace::Awaited, |_, _| ()).await;
    let found =
        own.filter(|it| it.is_adopted).and_then(|it| Some((adoption_in(&it.adoption)?, it)));
    let Some((adoption, own)) = found else { return Outcome::InVain };
    let (mut search, mut outcome) = (Search::new(adoption.surplus), Outcome::InVain);
    for &lender in &lenders {
        if compare(node, group, &mut copy, lender, &mut search).await.is_none() {
            outcome = Outcome::Interrupted;
        }
        if let Some(loans) = block_in_place(|| search.solve()) {
            if !take(node, group, &own, &loans).await {
                return Outcome::Interrupted;
            }
            survey::expose(node, group, lenders);
            return Outcome::Mended(loans.len());
        }
    }
    outcome
}

/// Offers `search` each record in which the copy of `lender` differs from `copy`.
async fn compare(
    node: &Node,
    group: GroupId,
    copy: &mut SnapshotReader,
    lender: ReplicaId,
    search: &mut Search,
) -> Option<()> {
    copy.seek(&[]);
    let (mut own, mut is_all_read) = (Page::new(), false);
    let (mut lent, mut next) = (Page::new(), Some(Bytes::new()));
    loop {
        if own.is_empty() && !is_all_read {
            let keep = |key: &[u8], value: &[u8]| {
                own.push_back((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            };
            is_all_read = verification::read_on(node, copy, Pace::Awaited, keep).await.ok()?;
        }
        if let Some(start) = next.take_if(|_| lent.is_empty()) {
            lent = fetch(node, group, lender, start).await?;
            next = lent.back().map(|(key, _)| [key, &[0][..]].concat().into());
        }
        let Some(key) = own.front().into_iter().chain(lent.front()).map(|it| it.0.clone()).min()
        else {
            return Some(());
        };
        let [own, lent] =
            [&mut own, &mut lent].map(|page| page.pop_front_if(|it| it.0 == key).map(|it| it.1));
        if own != lent {
            // Copied, so that the page is not kept for its sake.
            let (key, lent) = (key.to_vec().into(), lent.map(|it| it.to_vec().into()));
            search.offer(lender, Loan { key, own, lent });
        }
    }
}

async fn fetch(node: &Node, group: GroupId, lender: ReplicaId, start: Bytes) -> Option<Page> {
    let request = ReadRecordsRequest { group, start };
    let asked = peers::ask(node, lender, request);
    let Records { chunk } = timeout(PAGE_TIMEOUT, asked).await.ok()??;
    let pairs = if chunk.is_empty() { Vec::new() } else { decode_chunk(&chunk).ok()? };
    Some(
        pairs
            .into_iter()
            .map(|(key, value)| (chunk.slice_ref(key), chunk.slice_ref(value)))
            .collect(),
    )
}

/// Writes `loans` into the copy, unless one of their records has changed.
pub(super) fn write(node: &Node, group: GroupId, own: &CopyReport, loans: &[Loan]) {
    let (state, copy) = (&node.state, CopyId(own.copy));
    block_in_place(|| {
        // So that nothing is written to it meanwhile, and no draft outlasts this.
        state.marks().amend_mark(group, copy, |mark| mark.max(Some(Mark::Stopped)));
        let is_current = state.applied(group).is_some_and(|it| it.copy == copy);
        if is_current && loans.iter().all(|it| state.get_uncached(group, copy, &it.key) == it.own) {
            state.patch(group, copy, loans.iter().map(|it| (&it.key[..], it.lent.as_deref())));
        }
        quarantine::resume(node, group, own, true);
    });
}

/// The same, and returns whether the copy then adds up.
async fn take(node: &Node, group: GroupId, own: &CopyReport, loans: &[Loan]) -> bool {
    write(node, group, own, loans);
    let proof = verification::prove(node, group, Pace::Awaited).await;
    let is_sound = proof.is_some_and(|it| it.finding() == Finding::Sound);
    if is_sound {
        node.metrics.scrub.mended.add(1);
        tracing::warn!(
            group,
            records = loans.len(),
            "this node's copy is mended with borrowed records"
        );
    }
    is_sound && quarantine::await_stored(node).await.is_ok()
}
