//! Has each group that this node leads adopted, if it was stored before there were sums.

use crate::{
    Node,
    integrity::{
        comes_true,
        peers::is_gone,
        quarantine, report,
        survey::{Names, Survey, expose},
        verification::{self, Pace},
    },
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use quillmark_integrity::compat::adoption::{Vote, is_outvoted, vote};
use quillmark_integrity::{CopyReport, adoption_in};
use quillmark_ledger::{Adoption, ContentChecksum, Head};
use quillmark_model::{Applied, CopyId, Data, GroupId, LogRecord, ReplicaId, Stored, World};
use quillmark_runtime::snapshots;
use quillmark_store::State;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

const AT_ONCE: usize = 16;
const PAUSE: Duration = Duration::from_secs(1);
/// What each group that is left adds to the pause between two rounds, which bounds their cost.
const PAUSE_PER_GROUP: Duration = Duration::from_micros(200);
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The same copies are not read again for so long, once they have been found to differ.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(6 * 3600);

/// The copies, how many of them could be compared, and when.
type Dispute = ((Names, usize), Instant);

#[derive(Default)]
pub(crate) struct Adoptions {
    /// The groups whose copies here may not be adopted, or not verified since.
    pending: Mutex<BTreeSet<GroupId>>,
    /// What each of those added up to when it was last read in this incarnation, as for a vote.
    readings: Mutex<BTreeMap<GroupId, (CopyId, ContentChecksum)>>,
    disputes: Mutex<BTreeMap<GroupId, Dispute>>,
}

impl Adoptions {
    /// For the `groups` that a starting node has found in a store that version 0.2 has used, and those that
    /// an earlier incarnation has left `unproved`.
    pub(crate) fn new<'a>(
        state: &State,
        groups: impl IntoIterator<Item = (&'a GroupId, &'a Stored)>,
        unproved: Vec<GroupId>,
    ) -> Adoptions {
        let pending = Mutex::new(BTreeSet::from_iter(unproved));
        let adoptions = Adoptions { pending, ..Adoptions::default() };
        for (&group, _) in groups.into_iter().filter(|it| is_pending(it.1)) {
            adoptions.note(state, group);
        }
        adoptions
    }

    /// For a copy that is not adopted. The store is told, since a crash may come between adoption
    /// and verification.
    pub(crate) fn note(&self, state: &State, group: GroupId) {
        let mut pending = self.pending.lock();
        if pending.insert(group) {
            state.legacy().set_unproved(group, true);
        }
    }

    /// For one that has just been read, with the head `applied`.
    pub(in crate::integrity) fn note_reading(
        &self,
        state: &State,
        group: GroupId,
        applied: &Applied,
        proof: &CopyReport,
    ) {
        self.note(state, group);
        if let Some((head, adoption)) = Head::of(applied).zip(adoption_in(&proof.adoption)) {
            self.readings.lock().insert(group, (applied.copy, head.sums.plus(adoption.surplus)));
        }
    }

    fn forget(&self, state: &State, group: GroupId) {
        self.readings.lock().remove(&group);
        self.disputes.lock().remove(&group);
        let mut pending = self.pending.lock();
        if pending.remove(&group) {
            state.legacy().set_unproved(group, false);
        }
    }

    /// Whether a copy whose group is adopted has yet to be verified. A reading before that counts,
    /// if it came to the very sums that the copy has now. May block.
    fn lacks_verification(&self, state: &State, group: GroupId) -> bool {
        let due = || state.applied(group).and_then(|it| Some((it.copy, Head::of(&it)?.sums)));
        let reading = self.readings.lock().get(&group).copied();
        let is_pending = self.pending.lock().contains(&group);
        is_pending && (reading.is_none() || reading != due())
    }

    pub(crate) fn count(&self) -> usize {
        self.pending.lock().len()
    }

    /// Whether these very copies have been found to, lately. It only spares reading them again.
    pub(in crate::integrity) fn is_known_to_differ(&self, survey: &Survey) -> bool {
        let holds =
            |(known, at): &Dispute| *known == parties(survey) && at.elapsed() < DISPUTE_TIMEOUT;
        self.disputes.lock().get(&survey.group).is_some_and(holds)
    }

    pub(in crate::integrity) fn note_dispute(&self, survey: &Survey) {
        let (group, copies) = (survey.group, survey.others.iter().chain([&survey.own]));
        let copies = Vec::from_iter(copies.map(describe));
        tracing::error!(group, ?copies, "the copies differ, and nothing shows which is right");
        self.disputes.lock().insert(group, (parties(survey), Instant::now()));
    }

    pub(crate) fn disputed(&self) -> Vec<GroupId> {
        self.disputes.lock().keys().copied().collect()
    }
}

pub(in crate::integrity) async fn run(node: Arc<Node>) {
    loop {
        sleep(PAUSE + PAUSE_PER_GROUP * node.copies.adoptions.count() as u32).await;
        if node.loaded.load(Relaxed) {
            let groups = node.copies.adoptions.pending.lock().clone();
            let attempts = stream::iter(groups).map(|group| {
                let node = node.clone();
                tokio::spawn(async move { attempt(&node, group).await })
            });
            attempts.buffer_unordered(AT_ONCE).count().await;
        }
    }
}

fn is_pending(stored: &Stored) -> bool {
    let (arriving, has_entries) = match &stored.record {
        Some(LogRecord::Tail(tail)) => (tail.restore.as_deref(), !tail.entries.is_empty()),
        _ => (None, false),
    };
    let head = arriving.or(stored.applied.as_ref()).map(quillmark_integrity::describe);
    may_need_adoption(&head.unwrap_or_default(), has_entries)
}

/// A copy that was never written needs none, unless entries of version 0.2 are yet to be replayed on it.
fn may_need_adoption(copy: &CopyReport, has_entries: bool) -> bool {
    copy.index > 0 && !copy.is_adopted || has_entries && !copy.has_receipt
}

pub(in crate::integrity) async fn attempt(node: &Node, group: GroupId) -> Vote {
    let own = block_in_place(|| report::describe(node, group)).unwrap_or_default();
    if !may_need_adoption(&own, own.logged > own.index) {
        // The leader exposes a copy that it has outvoted, but not one that was away, or if either crashes.
        if block_in_place(|| node.copies.adoptions.lacks_verification(&node.state, group)) {
            verification::prove(node, group, Pace::Awaited).await;
        }
        node.copies.adoptions.forget(&node.state, group);
        return Vote::Needless;
    }
    if !own.leads || own.is_adopted {
        return Vote::Short;
    }
    let mut survey = Survey::beside(node, group, own).await;
    if node.copies.adoptions.is_known_to_differ(&survey) {
        return Vote::Disputed;
    }
    let Some(view) = node.view.load_full() else { return Vote::Early };
    let wanted = view.assignment(group).map_or(&[][..], |it| &it.wanted);
    let is_replaced = |id| is_gone(&view, id) && !wanted.contains(&id);
    let rule = |own: &_, others: &[_]| vote(own, others, is_replaced);
    match survey.decide(node, rule).await.unwrap_or(Vote::Early) {
        Vote::Adopt(adoption) if propose(node, group, adoption, PROPOSAL_TIMEOUT).await => {
            let may_differ =
                |it: &&CopyReport| it.has_receipt && adoption_in(&it.adoption) != Some(adoption);
            let all = survey.others.iter().chain([&survey.own]);
            expose(node, group, all.filter(may_differ).map(|it| ReplicaId(it.replica)).collect());
            Vote::Needless
        }
        Vote::Adopt(adoption) => {
            if is_outvoted(&survey.own, adoption) {
                block_in_place(|| quarantine::stop(node, group, &survey.own));
            }
            Vote::Early
        }
        Vote::Disputed => {
            node.copies.adoptions.note_dispute(&survey);
            Vote::Disputed
        }
        vote => vote,
    }
}

fn parties(survey: &Survey) -> (Names, usize) {
    (survey.names(), survey.others.iter().filter(|it| it.has_receipt).count())
}

/// Shows which copies are alike.
fn describe(report: &CopyReport) -> String {
    let node = ReplicaId(report.replica).node();
    format!("node {node} has {:08x}", xxhash_rust::xxh3::xxh3_64(&report.adoption) as u32)
}

/// Has the group propose `adoption` if it is led here, and returns whether this node's copy takes one in time.
pub(in crate::integrity) async fn propose(
    node: &Node,
    group: GroupId,
    adoption: Adoption,
    time_limit: Duration,
) -> bool {
    snapshots::adopt(node, group, adoption);
    let head = || Head::of(&block_in_place(|| node.state.applied(group))?);
    comes_true(time_limit, || head().is_some_and(|it| it.adoptions > adoption.after)).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::{Entry, EntryKind, Membership, Position, Tail};

    #[test]
    fn a_group_whose_first_writes_are_only_in_the_log_is_listed() {
        let replica = ReplicaId::new(1, 1);
        let never_written = Applied {
            replica,
            copy: CopyId::BOOTSTRAP,
            position: Position::BOOTSTRAP,
            membership: Membership::bootstrap([replica].into_iter().collect()),
            summary: <_>::default(),
        };
        let listed = |entries| {
            let entry = Entry { term: 1, kind: EntryKind::Requests, data: <_>::default() };
            let (entries, hard_state) = (vec![entry; entries], <_>::default());
            let tail = Tail {
                replica,
                hard_state,
                restore: None,
                first_index: 2,
                entries: entries.into(),
            };
            let (applied, record) = (Some(never_written.clone()), Some(LogRecord::Tail(tail)));
            is_pending(&Stored { applied, is_quarantined: false, record })
        };
        assert_eq!([0, 1].map(listed), [false, true]);
    }
}
