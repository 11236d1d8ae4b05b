//! Asks the nodes for the sums or the names of many groups at once.
//!
//! A cut freezes each copy, and reads all of it. A *survey* reads only what it is asked for, and spends next to
//! nothing on a group that is empty. Whatever it cannot vouch for is skipped, and is then read in the usual way.
//! So a survey never fails, and has no waits or repairs of its own.

use crate::Reader;
use futures::{StreamExt, stream};
use quillmark_proto::{Cut, Finding, ReadGroupsRequest, Surveyed, piece::Kind};
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};

/// The groups that one exchange with each peer covers.
pub(crate) const GROUPS_AT_ONCE: usize = 2048;
const CALLS_PER_NODE: usize = 2;

/// What has come of a survey. A group that is in neither list holds nothing that was asked for.
#[derive(Default)]
pub(crate) struct Survey {
    /// Each is proved, or two copies have given it.
    pub(crate) findings: Vec<Finding>,
    /// Ascending.
    pub(crate) skipped: Vec<u64>,
    /// As in a [`Revision`](quillmark_proto::Revision), by each call.
    pub(crate) restore_edits: BTreeSet<u32>,
}

/// A group that has no answer yet.
#[derive(Default)]
struct Pending {
    asked: Vec<u32>,
    /// What one copy has given, if that awaits a second.
    unproved: Option<Finding>,
}

/// Sums the cut's only key in these groups, or if it has none, finds their accounts' names.
pub(crate) async fn survey(
    reader: &Reader,
    cut: &Cut,
    groups: impl IntoIterator<Item = u64>,
) -> Survey {
    let mut all = Survey::default();
    let mut pending = Vec::from_iter(groups.into_iter().map(|it| (it, Pending::default())));
    while !pending.is_empty() {
        let mut shares = BTreeMap::<u32, Vec<BTreeMap<u64, Pending>>>::new();
        for (group, it) in pending.drain(..) {
            let Some(node) = reader.node_for(group, &it.asked) else {
                all.skipped.push(group);
                continue;
            };
            let calls = shares.entry(node).or_default();
            if calls.last().is_none_or(|it| it.len() == GROUPS_AT_ONCE) {
                calls.push(BTreeMap::new());
            }
            calls.last_mut().expect("there is one").insert(group, it);
        }
        let lanes = shares.into_iter().map(|(node, mut calls)| {
            // Neighbouring groups mostly have the same followers.
            calls.shuffle(&mut rand::rng());
            let ask = move |groups| ask(reader, node, cut, groups);
            stream::iter(calls).map(ask).buffer_unordered(CALLS_PER_NODE).boxed()
        });
        let mut answers = stream::select_all(lanes);
        while let Some((node, groups, answer)) = answers.next().await {
            all.take(node, groups, answer, &mut pending);
        }
    }
    all.skipped.sort_unstable();
    all
}

type Answer = Option<(Surveyed, u32)>;

/// The answer is `None` if the node has failed. Otherwise it comes with the count of restores.
async fn ask(
    reader: &Reader,
    node: u32,
    cut: &Cut,
    groups: BTreeMap<u64, Pending>,
) -> (u32, BTreeMap<u64, Pending>, Answer) {
    // Another call may have found it silent since these were shared out.
    if reader.avoided().contains(&node) {
        return (node, groups, None);
    }
    let request = ReadGroupsRequest {
        surveys: true,
        ..crate::reader::cut::request(cut.clone(), groups.keys().copied())
    };
    let (mut pieces, mut all) = (reader.open(node, request).await, Surveyed::default());
    let answer = loop {
        match pieces.next().await.map(|piece| piece.map(|it| it.kind)) {
            Some(Ok(Some(Kind::Surveyed(mut some)))) => {
                all.findings.append(&mut some.findings);
                all.skipped.append(&mut some.skipped);
            }
            Some(Ok(Some(Kind::End(revision)))) => break Some((all, revision.restore_edits)),
            // That is for a restore or for the time, and not the node's fault.
            Some(Err(status)) if status.code() == tonic::Code::OutOfRange => break None,
            _ => {
                reader.note_failure(node);
                break None;
            }
        }
    };
    (node, groups, answer)
}

impl Survey {
    /// Takes a node's answer for some `groups`. Those that need another node's go to `pending`.
    fn take(
        &mut self,
        node: u32,
        mut groups: BTreeMap<u64, Pending>,
        answer: Answer,
        pending: &mut Vec<(u64, Pending)>,
    ) {
        let mut ask_another = |group, mut it: Pending| {
            it.asked.push(node);
            pending.push((group, it));
        };
        let Some((Surveyed { findings, skipped }, restore_edits)) = answer else {
            return groups.into_iter().for_each(|(group, it)| ask_another(group, it));
        };
        self.restore_edits.insert(restore_edits);
        self.skipped.extend(skipped.into_iter().filter(|it| groups.remove(it).is_some()));
        for finding in findings {
            match groups.remove(&finding.group) {
                Some(it) if finding.is_proved || it.unproved.as_ref() == Some(&finding) => {
                    self.findings.push(finding);
                }
                Some(Pending { unproved: Some(_), .. }) => self.skipped.push(finding.group),
                Some(it) => ask_another(finding.group, Pending { unproved: Some(finding), ..it }),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finding_without_a_proof_counts_only_once_a_second_copy_has_given_the_same() {
        let finding = |group, is_proved, name: &'static str| Finding {
            group,
            is_proved,
            names: vec![name.into()],
            ..Finding::default()
        };
        let (mut all, mut pending) =
            (Survey::default(), Vec::from_iter((0..6).map(|it| (it, Pending::default()))));
        let mut answer = |node, surveyed: Option<Surveyed>| {
            let groups = pending.drain(..).collect();
            all.take(node, groups, surveyed.map(|it| (it, 0)), &mut pending);
            Vec::from_iter(pending.iter().map(|it| it.0))
        };
        let findings = vec![
            finding(1, true, "a"),
            finding(2, false, "b"),
            finding(3, false, "c"),
            finding(4, false, "d"),
        ];
        assert_eq!(answer(1, Some(Surveyed { findings, skipped: vec![5] })), [2, 3, 4]);
        assert_eq!(answer(2, None), [2, 3, 4]);
        let findings =
            vec![finding(2, false, "b"), finding(3, false, "damaged"), finding(4, true, "e")];
        assert_eq!(answer(3, Some(Surveyed { findings, skipped: Vec::new() })), [0; 0]);
        assert_eq!(
            all.findings,
            [finding(1, true, "a"), finding(2, false, "b"), finding(4, true, "e")]
        );
        assert_eq!(all.skipped, [5, 3]);
    }
}
