//! The cluster's health, from the reports of its nodes.

use crate::{
    Verdict,
    broken_links::divided,
    census::decode,
    notices::{MAX_EXAMPLES, notices},
    regressions::{regressions, silenced},
    verdict::list,
};
use bytes::Bytes;
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_proto::{Census, ClusterHealth};
use roaring::{MultiOps, RoaringTreemap};
use std::collections::BTreeMap;

/// A move can change a group's leader twice, and each change can spoil a look or two that overlap.
const MAX_LOOKS: usize = 4;

/// One look at every node, or the last few.
#[derive(Debug)]
pub struct Survey {
    groups: u64,
    /// The latest first.
    looks: Vec<Look>,
    /// Those of the latest.
    censuses: BTreeMap<NodeId, Census>,
    /// Everything but what the looks give.
    rest: ClusterHealth,
}

/// The groups that one look found to be sound, but for those that a later one found worse off.
#[derive(Debug)]
struct Look {
    /// Has a majority that is led, or is ready to elect, by the word of two of its members, or three of five.
    /// None of its voters has a full disk.
    serving: RoaringTreemap,
    /// Besides, the leader knows every voter to have caught up, every one bears it out, and they hear each
    /// other. If the nodes were asked about a stop, that goes for the voters that stay, which are a majority.
    replicated: RoaringTreemap,
}

impl Survey {
    /// Takes each node's census, or `None` if it did not answer.
    ///
    /// A leader alone cannot be believed. It sends no heartbeats of its own, so it may not know that it
    /// has been deposed, or that a follower has just died, or has restarted and may not speak.
    pub fn new<'a>(
        groups: u64,
        nodes: impl IntoIterator<Item = (NodeId, Option<&'a Census>)>,
    ) -> Survey {
        let mut rest = ClusterHealth { groups, ..ClusterHealth::default() };
        let mut censuses = BTreeMap::new();
        for (node, census) in nodes {
            let Some(census) = census else {
                rest.unreachable.push(node);
                continue;
            };
            censuses.insert(node, census.clone());
            for (condition, count) in &census.conditions {
                *rest.conditions.entry(condition.clone()).or_default() += count;
            }
            rest.awaited.extend(&census.awaited);
            rest.waiting.extend(census.waiting.iter().map(|why| format!("node {node}: {why}")));
        }
        let newest = censuses.values().max_by_key(|census| census.map_version);
        rest.moving = newest.map_or(0, |census| census.groups_moving);
        rest.exposed = newest.map_or(0, |census| census.groups_exposed);
        rest.warnings = newest.map(|census| census.warnings.clone()).unwrap_or_default();
        rest.notices = notices(&censuses);
        rest.awaited.sort_unstable();
        rest.awaited.dedup();
        rest.waiting.truncate(MAX_EXAMPLES);

        let [mut serving, mut replicated] = <[RoaringTreemap; 2]>::default();
        // The groups in which `speaker` says that it stands in some relation to `subject`.
        let word_of = |speaker, relation: fn(&Census) -> &BTreeMap<NodeId, Bytes>, subject| {
            let set = censuses.get(&speaker).and_then(|census| relation(census).get(&subject));
            set.map(|set| decode(set)).unwrap_or_default()
        };
        for (&node, census) in &censuses {
            let mut caught_up = decode(&census.caught_up);
            let mut seconded = RoaringTreemap::new();
            // It is given each other node's word once.
            let mut bear_out = |groups: RoaringTreemap| {
                if census.replicas <= 3 {
                    return serving |= groups;
                }
                serving |= &groups & &seconded;
                serving.extend(groups.contains(METADATA_GROUP).then_some(METADATA_GROUP));
                seconded |= groups;
            };
            for (&other, led) in &census.leading {
                let led = decode(led);
                let followed = word_of(other, |it| &it.following, node) & &led;
                let is_strained = censuses.get(&other).is_some_and(|it| it.is_strained);
                caught_up -= if is_strained { led.clone() } else { &led - &followed };
                // A voter without a leader will accept or elect one as soon as a client asks.
                // But it may be in a later term, so it says nothing for this leader's log.
                bear_out(followed | (word_of(other, |it| &it.leaderless, node) & led));
            }
            if !census.is_strained || census.stopping.contains(&node) {
                replicated |= caught_up;
            }
            // Idle groups elect at leisure, and any that a client asks for does so at once.
            for (&other, leaderless) in &census.leaderless {
                bear_out(word_of(other, |it| &it.leaderless, node) & decode(leaderless));
            }
        }
        censuses.values().for_each(|census| serving -= decode(&census.without_room));
        let staying = censuses.iter().filter(|(node, census)| !census.stopping.contains(node));
        staying.for_each(|(_, census)| replicated -= decode(&census.damaged));
        replicated -= divided(&censuses);
        Survey { groups, looks: vec![Look { serving, replicated }], censuses, rest }
    }

    /// Also counts as sound whatever an `earlier` look found to be.
    ///
    /// The nodes do not answer at the same instant, so one look can miss a group whose leadership
    /// is changing hands. A look that begins after it has ended is unlikely to miss the same one.
    /// But it vouches for no group that has had a regression since, and only the last few looks
    /// count.
    pub fn or(mut self, earlier: &Survey) -> Survey {
        let now = |node| self.censuses.get(node);
        let silenced = earlier.censuses.iter().map(|(node, before)| silenced(before, now(node)));
        let full = self.censuses.values().map(|it| decode(&it.without_room));
        let in_doubt = silenced.union() | full.union();
        let staying = earlier.censuses.iter().filter(|(node, it)| !it.stopping.contains(node));
        let worse = staying.map(|(node, before)| regressions(before, now(node)));
        let worse = worse.union() | divided(&self.censuses);
        self.looks.extend(earlier.looks.iter().map(|it| Look {
            serving: &it.serving - &in_doubt,
            replicated: &it.replicated - &worse,
        }));
        self.looks.truncate(MAX_LOOKS);
        self
    }

    /// Whether some group seems unable to serve, and may only have been missed.
    pub fn needs_another_look(&self) -> bool {
        self.has_looks_left() && Verdict::of(&self.health()) == Verdict::Unavailable
    }

    /// Whether the looks so far are so few that another may well find more.
    pub fn has_looks_left(&self) -> bool {
        self.looks.len() < MAX_LOOKS
    }

    /// Why the nodes that the censuses were asked about must not be stopped now, if so.
    ///
    /// Each group that they hold must keep a majority, and every voter that stays must have caught up.
    /// A majority alone would not do, since a restarted replica needs the answer of every member.
    pub fn objection_to_stopping(&self) -> Option<String> {
        if self.censuses.is_empty() {
            return Some("no node answers".into());
        }
        let concerned = self.censuses.values().map(|it| decode(&it.concerned)).union();
        let mut groups = concerned - self.replicated();
        let metadata = groups.remove(METADATA_GROUP).then(|| "the metadata group".to_owned());
        let examples: Vec<_> = groups.iter().take(MAX_EXAMPLES).collect();
        let data =
            (!groups.is_empty()).then(|| format!("groups {}", list(&examples, groups.len())));
        let named: Vec<_> = metadata.into_iter().chain(data).collect();
        (!named.is_empty()).then(|| {
            format!("too few copies that have caught up would be left of {}", named.join(", and "))
        })
    }

    /// The nodes that did not answer the last look.
    pub fn unreachable(&self) -> &[NodeId] {
        &self.rest.unreachable
    }

    /// Whether `group`, which may be the metadata group, can serve.
    pub fn serves(&self, group: GroupId) -> bool {
        self.looks.iter().any(|it| it.serving.contains(group))
    }

    /// Whether every voter of `group` is in touch and has caught up.
    pub fn is_replicated(&self, group: GroupId) -> bool {
        self.looks.iter().any(|it| it.replicated.contains(group))
    }

    fn replicated(&self) -> RoaringTreemap {
        self.looks.iter().map(|it| &it.replicated).union()
    }

    /// The counts.
    pub fn health(&self) -> ClusterHealth {
        let mut all = RoaringTreemap::new();
        all.insert_range(0..self.groups);
        let serving = self.looks.iter().map(|it| &it.serving).union();
        let unavailable = &all - &serving;
        let under_replicated = (all & serving) - self.replicated();
        ClusterHealth {
            unavailable: unavailable.len(),
            under_replicated: under_replicated.len(),
            unavailable_examples: unavailable.iter().take(MAX_EXAMPLES).collect(),
            under_replicated_examples: under_replicated.iter().take(MAX_EXAMPLES).collect(),
            metadata_serves: self.serves(METADATA_GROUP),
            metadata_replicated: self.is_replicated(METADATA_GROUP),
            ..self.rest.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::census;
    use quillmark_model::{
        Condition::{self, *},
        ReplicaId, Replicas,
    };

    fn on<const N: usize>(nodes: [NodeId; N]) -> Replicas {
        nodes.into_iter().map(|node| ReplicaId::new(node, 1)).collect()
    }

    /// Each node's conditions, for groups 0, 1 and so on.
    fn survey(nodes: &[&[Condition]]) -> Survey {
        let censuses: Vec<_> =
            nodes.iter().map(|it| census((0..).zip(it.iter().cloned()))).collect();
        Survey::new(nodes[0].len() as u64, (1..).zip(censuses.iter().map(Some)))
    }

    fn counts(survey: &Survey) -> (u64, u64) {
        (survey.health().unavailable, survey.health().under_replicated)
    }

    #[test]
    fn a_group_that_two_claim_does_not_hide_one_that_nobody_claims() {
        let survey = survey(&[
            &[Leading(on([2, 3])), NoQuorum],
            &[Leading(on([1, 3])), NoQuorum],
            &[Following(1), NoQuorum],
        ]);
        assert_eq!(survey.health().unavailable_examples, [1]);
    }

    #[test]
    fn a_leader_is_believed_only_as_far_as_its_followers_bear_it_out() {
        assert_eq!(
            counts(&survey(&[&[Leading(on([2, 3]))], &[Following(1)], &[Following(1)]])),
            (0, 0)
        );
        assert_eq!(
            counts(&survey(&[&[LeadingShort(on([2]))], &[Following(1)], &[Following(1)]])),
            (0, 1)
        );
        assert_eq!(
            counts(&survey(&[&[Leading(on([2, 3]))], &[Following(1)], &[Recovering]])),
            (0, 1)
        );
        assert_eq!(counts(&survey(&[&[Leading(on([2, 3]))], &[Following(1)]])), (0, 1));
        assert_eq!(counts(&survey(&[&[Leading(on([2, 3]))], &[Recovering], &[Joining]])), (1, 0));
    }

    #[test]
    fn a_group_with_a_copy_in_a_strained_store_is_short_of_it() {
        for strained in 0..3 {
            let mut censuses =
                [Leading(on([2, 3])), Following(1), Following(1)].map(|it| census([(0, it)]));
            censuses[strained].is_strained = true;
            assert_eq!(counts(&Survey::new(1, (1..).zip(censuses.iter().map(Some)))), (0, 1));
        }
    }

    #[test]
    fn a_group_with_a_bad_copy_is_short_of_it() {
        for bad in 0..3 {
            let mut all = [Leading(on([2, 3])), Following(1), Following(1)];
            all[bad] = all[bad].clone().with_bad_copy();
            assert_eq!(counts(&survey(&[&all[..1], &all[1..2], &all[2..]])), (0, 1));
        }
    }

    #[test]
    fn a_group_with_a_voter_on_a_full_disk_cannot_serve() {
        let unavailable = |on_full_disk: Condition| {
            let mut censuses = [LeadingShort(on([2])), Following(1), on_full_disk.clone()]
                .map(|it| census([(0, it)]));
            censuses[2].without_room = crate::without_room([(0, on_full_disk)]);
            counts(&Survey::new(1, (1..).zip(censuses.iter().map(Some)))).0
        };
        assert_eq!([Following(1), Recovering, Joining].map(unavailable), [1, 1, 0]);
    }

    #[test]
    fn a_deposed_leader_gets_no_credit_for_the_followers_of_another() {
        assert_eq!(
            counts(&survey(&[&[Leading(on([2, 3]))], &[Following(4)], &[Following(4)]])),
            (1, 0)
        );
        let lost = [Leaderless(on([1]))];
        assert_eq!(counts(&survey(&[&[Leading(on([2, 3]))], &lost, &lost])), (0, 1));
    }

    #[test]
    fn a_group_without_a_leader_can_serve_if_two_voters_name_each_other() {
        assert_eq!(counts(&survey(&[&[Leaderless(on([2]))], &[Leaderless(on([1]))]])), (0, 1));
        let apart = [Leaderless(on([3]))];
        assert_eq!(counts(&survey(&[&apart, &apart, &[Recovering]])), (1, 0));
    }

    #[test]
    fn a_former_member_does_not_stand_in_for_a_present_one() {
        assert_eq!(
            counts(&survey(&[&[Leading(on([2, 4]))], &[Following(1)], &[Following(1)]])),
            (0, 1)
        );
    }

    #[test]
    fn a_second_look_finds_a_group_that_was_changing_hands() {
        let first = survey(&[
            &[Leading(on([2, 3])), Following(1)],
            &[Following(1), Following(1)],
            &[Following(1), Following(1)],
        ]);
        let second = survey(&[
            &[Following(1), Leading(on([2, 3]))],
            &[Following(1), Following(1)],
            &[Following(1), Following(1)],
        ]);
        assert_eq!(counts(&second), (1, 0));
        assert_eq!(counts(&second.or(&first)), (0, 0));
    }

    #[test]
    fn an_earlier_look_does_not_vouch_for_a_node_that_has_since_died() {
        let censuses =
            [Leading(on([2, 3])), Following(1), Following(1)].map(|it| census([(0, it)]));
        let look = |dead| {
            Survey::new(1, (1..).zip(&censuses).map(|(id, it)| (id, (id != dead).then_some(it))))
        };
        assert_eq!(counts(&look(3).or(&look(0))), (0, 1));
    }

    #[test]
    fn an_earlier_look_excuses_a_change_of_leader_and_nothing_else() {
        let earlier = survey(&[&[Leading(on([2, 3]))], &[Following(1)], &[Following(1)]]);
        let look = |it: &[Condition; 3]| survey(&[&it[..1], &it[1..2], &it[2..]]);
        let just_elected = [Following(2), LeadingShort(on([1, 3])), Following(2)];
        for (now, is_excused) in [
            (&just_elected, true),
            (&[Leading(on([2, 3])), Leaderless(on([1, 3])), Following(2)], true),
            (&[LeadingShort(on([2, 3])), Following(1), Following(1)], false),
            (&[Leading(on([2, 3])), Following(1), Recovering], false),
            (&[NoQuorum, LeadingShort(on([3])), Following(2)], false),
        ] {
            assert_eq!(look(now).or(&earlier).is_replicated(0), is_excused, "{now:?}");
        }
        assert!(!look(&just_elected).or(&look(&just_elected).or(&earlier)).is_replicated(0));
    }

    #[test]
    fn an_earlier_look_does_not_hide_an_outage_that_has_begun_since() {
        let look = |it: &[Census]| Survey::new(1, (1..).zip(it.iter().map(Some)));
        let of = |it: [Condition; 3]| it.map(|it| census([(0, it)]));
        for is_strained in [false, true] {
            let sound = of([Leading(on([2, 3])), Following(1), Following(1)])
                .map(|it| Census { is_strained, ..it });
            let mut full = sound.clone();
            full[2].without_room = crate::set_of([0]);
            let stalled = of([Stalled, Following(1), Following(1)]);
            let restarted = of([Leading(on([2, 3])), Recovering, Recovering]);
            for now in [&full[..], &stalled, &restarted, &sound[..1]] {
                assert!(!look(now).or(&look(&sound)).serves(0), "{now:?}");
                assert!(!look(now).or(&look(now).or(&look(&sound))).serves(0), "{now:?}");
            }
        }
    }

    #[test]
    fn only_the_last_few_looks_count() {
        let mut looks = survey(&[&[Leading(on([2, 3]))], &[Following(1)], &[Following(1)]]);
        for since in 1..2 * MAX_LOOKS {
            looks = survey(&[&[Following(2)], &[Following(1)], &[Following(1)]]).or(&looks);
            assert_eq!([looks.serves(0), looks.is_replicated(0)], [since < MAX_LOOKS; 2]);
        }
    }

    #[test]
    fn no_stop_is_safe_if_nobody_answers() {
        assert!(Survey::new(1, [(1, None)]).objection_to_stopping().is_some());
    }

    #[test]
    fn the_census_of_a_full_node_is_small() {
        let spans = (0..240_000).map(|index| (index / 200 * 4_000 + index % 200, Following(1)));
        assert!(census(spans).following[&1].len() < 10_000);
    }
}
