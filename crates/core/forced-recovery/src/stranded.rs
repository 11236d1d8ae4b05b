//! How to end the intents that no group can: those that wait for a group with no copy left, or are in doubt.
//!
//! Such a *stranded* intent may be a leg of a transaction that was acknowledged. So it is completed, unless it
//! surely is not, or the operator says so. All legs of one request get one time, and none is made twice.

use quillmark_model::GroupId;
use quillmark_proto::{
    EndIntentRequest, Intent, Intents, ListIntentsRequest, group_of, limits::DEADLINE_AHEAD_MICROS,
};
use std::collections::{BTreeMap, BTreeSet};

/// An attempt may be a resend of a request that committed this much earlier.
pub(crate) const RESENT_WITHIN_NANOS: u64 = 2 * DEADLINE_AHEAD_MICROS * 1_000;

/// The intents of a cluster, as its leaders have listed them.
pub struct Undecided {
    groups: u64,
    /// By request id, and then by vote.
    intents: Vec<Intent>,
    /// The groups that have no copy left.
    pub lost: BTreeSet<GroupId>,
    /// Some other group that no node has answered for. Nothing should be ended while there is one.
    pub unheard: Option<GroupId>,
}

impl Undecided {
    /// Takes all pages of the nodes that have answered, in a cluster of so many `groups`.
    pub fn new(groups: u64, pages: &[Intents]) -> Undecided {
        let led = BTreeSet::from_iter(pages.iter().flat_map(|it| &it.led));
        let empty = BTreeSet::from_iter(
            pages.iter().flat_map(|it| it.empty.iter().map(|&group| (group, it.node))),
        );
        let remnants = pages.iter().flat_map(|it| &it.remnants);
        let left = BTreeMap::from_iter(
            remnants.flat_map(|it| (it.start..it.end).map(|group| (group, &it.nodes))),
        );
        let is_lost = |group: &GroupId| {
            !led.contains(group) && left[group].iter().all(|&node| empty.contains(&(*group, node)))
        };
        let lost = BTreeSet::from_iter(left.keys().copied().filter(is_lost));
        let unheard = (0..groups).find(|it| !led.contains(it) && !lost.contains(it));
        let mut intents = Vec::from_iter(pages.iter().flat_map(|it| it.intents.clone()));
        let key = |it: &Intent| (it.request_id.clone(), it.vote, it.group);
        intents.sort_by_key(key);
        intents.dedup_by_key(|it| key(it));
        Undecided { groups, intents, lost, unheard }
    }

    /// Those that only an operator can end.
    pub fn stranded(&self) -> impl Iterator<Item = &Intent> {
        self.intents.iter().filter(|it| self.lacks_decision(it) || self.lacks_witness(it))
    }

    fn lacks_decision(&self, intent: &Intent) -> bool {
        intent.is_in_doubt || self.others(intent).any(|it| self.lost.contains(&it))
    }

    /// Whether it waits to search the history of a lost group. Its home first decides every attempt at the request.
    fn lacks_witness(&self, intent: &Intent) -> bool {
        let mut witnesses = intent.witnesses.iter().map(|it| group_of(it, self.groups));
        intent.is_inherited
            && witnesses.any(|it| self.lost.contains(&it))
            && !self.alike(intent).any(|it| it.home.is_empty())
    }

    /// All intents of the same request.
    fn alike(&self, intent: &Intent) -> impl Iterator<Item = &Intent> {
        let first = self.intents.partition_point(|it| it.request_id < intent.request_id);
        self.intents[first..].iter().take_while(|it| it.request_id == intent.request_id)
    }

    /// How many that revived groups held have yet to end.
    pub fn inherited(&self) -> usize {
        self.intents.iter().filter(|it| it.is_inherited).count()
    }

    /// What to ask every node, for the commits that bear on `intents`.
    pub fn question(intents: &[&Intent]) -> ListIntentsRequest {
        let born = intents.iter().map(|it| it.born).min().unwrap_or(0);
        let request_ids = intents.iter().map(|it| it.request_id.clone()).collect();
        ListIntentsRequest {
            start: None,
            request_ids,
            after: born.saturating_sub(RESENT_WITHIN_NANOS),
        }
    }

    /// The order that completes a stranded intent, given the `answers` to that, or that undoes it if it must not commit.
    pub fn ending(&self, intent: &Intent, answers: &[Intents]) -> EndIntentRequest {
        let &Intent { group, born, coordinator, ref request_id, .. } = intent;
        let votes = self.votes(intent, answers).unwrap_or_default();
        EndIntentRequest { group, request_id: request_id.clone(), born, coordinator, votes }
    }

    fn votes(&self, intent: &Intent, answers: &[Intents]) -> Option<Vec<u64>> {
        let (id, after) = (&intent.request_id, intent.born.saturating_sub(RESENT_WITHIN_NANOS));
        let commits = Vec::from_iter(
            answers
                .iter()
                .flat_map(|it| &it.commits)
                .filter(|it| it.request_id == id && it.time > after),
        );
        let has_committed = |group| commits.iter().any(|it| it.group == group);
        let alike = || self.alike(intent);
        let time = commits.iter().map(|it| it.time).max().or(alike().map(|it| it.vote).max())?;
        // Of several attempts, the last that can have this time.
        let chosen = |group| {
            alike()
                .filter(|it| it.group == group && it.vote <= time && !has_committed(group))
                .last()
        };
        chosen(intent.group).filter(|it| it.vote == intent.vote)?;
        if !intent.home.is_empty() {
            // As in a trace, only expiry excuses a missing change if the home is left. That is always unsure,
            // since this intent's own status query has barred the attempt there.
            let is_traced = !self.lacks_decision(intent);
            let gaps = answers
                .iter()
                .map(|it| if is_traced { &it.expired_through } else { &it.unsure_through });
            let may_have_voted = |group: GroupId| {
                self.lost.contains(&group)
                    || chosen(group).is_some()
                    || gaps.clone().any(|it| it.get(&group) >= Some(&intent.born))
            };
            let mut witnesses = intent.witnesses.iter().map(|it| group_of(it, self.groups));
            return (!commits.is_empty() || witnesses.all(may_have_voted)).then(|| vec![time]);
        }
        let vote = |group| {
            let is_its =
                |it: &&Intent| (it.born, it.coordinator) == (intent.born, intent.coordinator);
            let may_have_voted =
                !commits.is_empty() || intent.is_in_doubt || self.lost.contains(&group);
            chosen(group).filter(is_its).map(|it| it.vote).or(may_have_voted.then_some(time))
        };
        self.others(intent).map(vote).collect()
    }

    fn others(&self, intent: &Intent) -> impl Iterator<Item = GroupId> {
        intent.others.iter().map(|account| group_of(account, self.groups))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::intents::{Commit, Remnant};

    const LOST: GroupId = 0;

    fn intent(group: GroupId, (born, vote): (u64, u64), others: &[GroupId]) -> Intent {
        let account_in = |&group: &GroupId| {
            (0..)
                .map(|it: u32| it.to_string())
                .find(|it| group_of(it.as_bytes(), 3) == group)
                .unwrap()
                .into()
        };
        Intent {
            group,
            born,
            vote,
            others: others.iter().map(account_in).collect(),
            ..<_>::default()
        }
    }

    fn away(group: GroupId, times: (u64, u64)) -> Intent {
        Intent { home: "payer".into(), ..intent(group, times, &[LOST]) }
    }

    /// The votes that end each stranded one, given the group and time of a commit.
    fn endings(intents: &[Intent], commit: Option<(GroupId, u64)>) -> Vec<Vec<u64>> {
        let remnants = vec![Remnant { start: LOST, end: LOST + 1, nodes: Vec::new() }];
        let all = Undecided::new(
            3,
            &[Intents { intents: intents.into(), led: vec![1, 2], remnants, ..<_>::default() }],
        );
        let commit = commit.map(|(group, time)| Commit { group, time, ..<_>::default() });
        let answers = [Intents { commits: Vec::from_iter(commit), ..<_>::default() }];
        all.stranded().map(|it| all.ending(it, &answers).votes).collect()
    }

    #[test]
    fn the_legs_of_one_request_get_one_time_and_none_is_made_twice() {
        assert_eq!(endings(&[away(1, (1, 5)), away(2, (1, 7))], None), [[7], [7]]);
        assert_eq!(endings(&[away(1, (1, 5))], Some((2, 9))), [[9]]);
        assert_eq!(endings(&[away(1, (1, 5)), away(1, (6, 7))], None), [vec![], vec![7]]);
        assert_eq!(endings(&[away(1, (1, 5)), away(1, (10, 11))], Some((2, 9))), [vec![9], vec![]]);
        assert_eq!(endings(&[away(1, (1, 5))], Some((1, 9))), [[0; 0]]);
    }

    #[test]
    fn a_leg_is_undone_if_a_group_that_is_left_has_surely_never_voted() {
        let witnesses = intent(1, (0, 0), &[LOST, 2]).others;
        let lone = Intent { witnesses, ..away(1, (3, 5)) };
        assert_eq!(endings(&[lone.clone(), away(2, (3, 7))], None), [[7], [7]]);
        let all = Undecided {
            groups: 3,
            intents: vec![lone.clone()],
            lost: [LOST].into(),
            unheard: None,
        };
        for (unsure_through, votes) in [(2, vec![]), (3, vec![5])] {
            let answer = Intents { unsure_through: [(2, unsure_through)].into(), ..<_>::default() };
            assert_eq!(all.ending(&lone, &[answer]).votes, votes);
        }
    }

    /// Its home is group 2, and its third group is lost.
    fn inherited() -> Intent {
        let witnesses = intent(1, (0, 0), &[2, LOST]).others;
        Intent { home: "payer".into(), witnesses, is_inherited: true, ..intent(1, (3, 5), &[2]) }
    }

    #[test]
    fn an_inherited_leg_with_a_lost_witness_ends_as_the_history_of_its_home_shows() {
        assert_eq!(endings(&[inherited()], Some((2, 9))), [[9]]);
        let all =
            Undecided { groups: 3, intents: vec![inherited()], lost: [LOST].into(), unheard: None };
        for (expired_through, votes) in [(2, vec![]), (3, vec![5])] {
            let answer = Intents {
                unsure_through: [(2, 3)].into(),
                expired_through: [(2, expired_through)].into(),
                ..<_>::default()
            };
            assert_eq!(all.ending(&inherited(), &[answer]).votes, votes);
        }
    }

    #[test]
    fn a_lost_witness_strands_no_leg_that_its_home_can_still_end() {
        assert!(endings(&[Intent { is_inherited: false, ..inherited() }], None).is_empty());
        assert_eq!(endings(&[inherited(), intent(2, (3, 4), &[1, LOST])], None), [[5, 5]]);
    }

    #[test]
    fn a_home_commits_without_a_lost_group_only_if_all_others_have_voted() {
        let home = intent(1, (1, 5), &[LOST, 2]);
        let sibling = Intent { home: "payer".into(), ..intent(2, (1, 4), &[1]) };
        assert_eq!(endings(&[home.clone(), sibling], None), [[5, 4]]);
        assert_eq!(endings(&[home], None), [[0; 0]]);
    }

    #[test]
    fn a_group_is_lost_only_if_every_replica_that_is_left_says_that_it_holds_nothing() {
        let remnants = vec![Remnant { start: 0, end: 2, nodes: vec![4] }];
        let all = Undecided::new(
            3,
            &[Intents { node: 4, led: vec![2], empty: vec![0], remnants, ..<_>::default() }],
        );
        assert_eq!((all.lost, all.unheard), ([0].into(), Some(1)));
    }
}
