//! The command, from one round of answers to the next.

use crate::{
    Obstacle,
    cursors::Cursors,
    decision::{Decision, Group, condemned_last},
    survey::Survey,
};
use quillmark_model::{Disk, GroupId, LEAP, METADATA_GROUP, MapVersion, NodeId, ReplicaId};
use quillmark_proto::{DiskName, ListSurvivorsRequest, ReviveRequest, Survivor, Survivors};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

const GROUPS_PER_ORDER: usize = 10_000;
/// Keeps a question well under 1 MiB.
const MAX_ASKED: usize = 50_000;

/// One run of `quillmark cluster recover`.
#[derive(Debug, Default)]
pub struct Recovery {
    /// The version that every node must have: the newest when the last of them began to answer, or
    /// after the leap.
    barrier: MapVersion,
    /// The version from which a leap was last ordered.
    leap_from: Option<MapVersion>,
    /// The groups that some member would not list of its own accord.
    asked: BTreeSet<GroupId>,
    /// Those that the operator has agreed to revive.
    agreed: BTreeSet<GroupId>,
    /// Whether the operator has been asked at all.
    has_asked: bool,
    /// Whether a revived metadata group whose only copy is condemned counts as having none.
    may_give_up_metadata: bool,
    /// Whether it has been found so.
    gives_up_metadata: bool,
    /// The incarnations that answered in the last round.
    incarnations: BTreeSet<(Disk, u64)>,
    /// The survivors of each group that seemed lost in the last round.
    lost: BTreeMap<GroupId, Vec<Survivor>>,
    cursors: Cursors,
}

/// What to do before the next round.
#[derive(Debug, Clone, PartialEq)]
pub enum Step {
    /// Nothing. Give up if the obstacle lasts.
    Wait(Obstacle),
    /// Have the operator agree that these groups may lose their latest writes, or else give up.
    /// There are none if the map is only to go on without a metadata group that has no copy.
    Ask(BTreeSet<GroupId>),
    /// Send these orders, each to the process that answered for that disk. They may be lost.
    /// If the obstacle is [`Obstacle::Cursors`], ask for `note_recovery` too: see [`Recovery::note_cursors_ended`].
    Order(Vec<(DiskName, ReviveRequest)>, Obstacle),
    /// There is no next round. So many groups have no copy left.
    Done {
        /// The data groups among them need a backup.
        beyond_help: u64,
        /// Whether the metadata group is one of them.
        is_map_gone: bool,
        /// The groups that are revived but cannot serve, and the nodes of their condemned last copies.
        condemned: BTreeMap<GroupId, NodeId>,
    },
}

impl Recovery {
    /// A run that may go on without the metadata group for good, if its only copy is condemned.
    pub fn new(may_give_up_metadata: bool) -> Recovery {
        Recovery { may_give_up_metadata, ..Recovery::default() }
    }

    /// What to ask every node in the next round.
    pub fn question(&self) -> ListSurvivorsRequest {
        ListSurvivorsRequest { groups: self.asked.iter().copied().collect(), ..<_>::default() }
    }

    /// Takes the whole answer of every node that gave one, all asked for since the last step.
    pub fn step(&mut self, answers: &[Survivors]) -> Step {
        Survey::new(answers).and_then(|survey| self.decide(&survey)).unwrap_or_else(Step::Wait)
    }

    /// The metadata group has recorded a `note_recovery` that was sent after the last step, by this version.
    pub fn note_cursors_ended(&mut self, version: MapVersion) {
        self.cursors.note_end(version);
    }

    fn decide(&mut self, survey: &Survey) -> Result<Step, Obstacle> {
        let incarnations =
            survey.answers.iter().map(|(&disk, answer)| (disk, answer.boot)).collect();
        let earlier_incarnations = mem::replace(&mut self.incarnations, incarnations);
        let newest = survey.newest.map_version;
        let given_up = self.copy_to_give_up(survey);
        let has_leapt = self.leap_from.is_some_and(|from| newest >= from + LEAP);
        // A node that was away may bring a later map, and another run of this command may make a leap.
        if !self.incarnations.is_subset(&earlier_incarnations) || newest >= self.barrier + LEAP {
            self.barrier = newest;
        }
        survey.require(|disk| disk.listed)?;
        survey.require_informed(self.barrier)?;

        let metadata = given_up
            .map_or_else(|| decision_for(survey, METADATA_GROUP, false), |_| Decision::BeyondHelp);
        let keeper = match metadata {
            Decision::Lost(best) | Decision::Pending(best) => holder(survey, METADATA_GROUP, best),
            _ => given_up.and_then(|last| holder(survey, METADATA_GROUP, last)),
        };
        let is_map_lost = match metadata {
            Decision::Lost(_) | Decision::BeyondHelp => true,
            Decision::Pending(_) => {
                keeper.is_some_and(|(disk, _)| !survey.answers[&disk].is_map_current)
            }
            _ => survey.newest.metadata_destroyed,
        };
        let is_unconfirmed = survey.answers.values().any(|answer| !answer.is_map_current);
        let must_confirm =
            is_unconfirmed && (is_map_lost || survey.groups.contains_key(&METADATA_GROUP));
        if is_map_lost || must_confirm {
            // An edit that no survivor saw may have given any node a replica.
            survey.require(|disk| disk.current)?;
        }

        let decision = |&group| match group {
            METADATA_GROUP => (group, metadata),
            _ => (group, decision_for(survey, group, !is_map_lost)),
        };
        let decisions: BTreeMap<_, _> = survey.groups.keys().map(decision).collect();
        let those = |fits: &dyn Fn(Decision) -> bool| {
            let fitting = decisions.iter().filter(|(_, decision)| fits(**decision));
            fitting.map(|(&group, _)| group).collect::<BTreeSet<_>>()
        };
        let room = MAX_ASKED - self.asked.len();
        self.asked.extend(those(&|decision| decision == Decision::Unknown).into_iter().take(room));
        let steady =
            self.keep_steady(survey, those(&|decision| matches!(decision, Decision::Lost(_))));
        let left = Obstacle::Groups(
            those(&|it| !matches!(it, Decision::Alive | Decision::BeyondHelp)).len(),
        );
        let is_map_gone = metadata == Decision::BeyondHelp || survey.newest.metadata_destroyed;
        let is_recorded = survey.require_recorded().is_ok();
        let is_map_ready = if is_map_gone {
            // Nothing else will ever lift a fence, confirm a map, or let a sole voter be read.
            (has_leapt || survey.newest.metadata_destroyed) && is_recorded && !must_confirm
        } else {
            is_map_lost || !must_confirm
        };
        if left == Obstacle::Groups(0) && is_map_ready {
            // Until then the survivors may be counting on a member that a later map has dropped.
            if is_map_lost { survey.require_agreement() } else { survey.require_recorded() }?;
            let empty = those(&|decision| decision == Decision::BeyondHelp).len() as u64;
            let beyond_help = empty + survey.newest.groups_destroyed;
            return Ok(Step::Done { beyond_help, is_map_gone, condemned: condemned(survey) });
        }

        let must_leap = is_map_lost && !(has_leapt && is_recorded);
        if must_leap {
            survey.require_agreement()?;
        }
        let at_stake = |decision| {
            matches!(decision, Decision::Lost(_))
                || must_leap && matches!(decision, Decision::Pending(_))
        };
        let new = &those(&at_stake) - &self.agreed;
        if !new.is_empty() || is_map_gone && !self.has_asked {
            self.has_asked = true;
            self.agreed.extend(&new);
            return Ok(Step::Ask(new));
        }

        // A revived group may have lost the entry by which it promised that a time was final.
        let time = survey.answers.values().map(|it| it.time).max().unwrap_or(0);
        let order = |disk: Disk, order| {
            (name(disk), ReviveRequest { boot: survey.answers[&disk].boot, time, ..order })
        };
        let blank = || ReviveRequest { map_version: newest, ..ReviveRequest::default() };
        if must_leap {
            if matches!(metadata, Decision::Lost(_)) && !steady.contains(&METADATA_GROUP) {
                return Err(left);
            }
            // The node that is to make the next edits can tell whether it has made one already.
            let first = survey.answers.keys().next().expect("a node has answered");
            let leaper = keeper.map_or(*first, |(disk, _)| disk);
            self.leap_from = Some(newest);
            self.cursors.note_leap(survey);
            let leap =
                ReviveRequest { leap: true, without_metadata: given_up.is_some(), ..blank() };
            return Ok(Step::Order(vec![order(leaper, leap)], left));
        }

        // Only an incarnation that had begun before this round knows that it has missed nothing
        // since.
        let lasting = earlier_incarnations.intersection(&self.incarnations).map(|&(disk, _)| disk);
        let unconfirmed =
            lasting.filter(|disk| must_confirm && !survey.answers[disk].is_map_current);
        let mut orders: Vec<_> = unconfirmed
            .map(|disk| order(disk, ReviveRequest { confirm: true, ..blank() }))
            .collect();
        if let Err(obstacle) = survey.require_recorded() {
            return Ok(Step::Order(orders, obstacle));
        }
        let Some(cursors_ended_in) =
            self.cursors.ended_in(survey, has_leapt.then_some(self.barrier))
        else {
            return Ok(Step::Order(
                orders,
                if steady.is_empty() { left } else { Obstacle::Cursors },
            ));
        };
        let mut chosen = BTreeMap::<_, Vec<_>>::new();
        for (disk, survivor) in
            steady.iter().filter_map(|&it| forced_recovery(survey, it, decisions[&it]))
        {
            chosen.entry(disk).or_default().push(survivor);
        }
        for (disk, survivors) in chosen {
            // Any map from the barrier on lists the same survivors, and more edits may follow each round.
            let map_version = self.barrier;
            let revive = |part: &[_]| ReviveRequest {
                survivors: part.to_vec(),
                map_version,
                cursors_ended_in,
                ..blank()
            };
            orders.extend(survivors.chunks(GROUPS_PER_ORDER).map(|part| order(disk, revive(part))));
        }
        Ok(Step::Order(orders, left))
    }

    /// The metadata group's only voter, if it is to be given up. That takes a question and a leap of its own.
    fn copy_to_give_up(&mut self, survey: &Survey) -> Option<u64> {
        let held = survey.groups.get(&METADATA_GROUP).filter(|_| self.may_give_up_metadata)?;
        let last = condemned_last(&Vec::from_iter(held.iter().map(|it| it.1)))?;
        if !mem::replace(&mut self.gives_up_metadata, true) {
            (self.leap_from, self.has_asked) = (None, false);
        }
        Some(last)
    }

    /// Those of the `lost` groups whose logs were the same in the last round. Nodes answer at different
    /// times, so only two rounds that agree show a state that the group was really in.
    fn keep_steady(&mut self, survey: &Survey, lost: BTreeSet<GroupId>) -> BTreeSet<GroupId> {
        let logs = |group: GroupId| {
            let with_data = survey.groups[&group].iter().filter(|(_, it)| it.last_index > 0);
            let log = |&(_, it): &(Disk, &Survivor)| Survivor { members: Vec::new(), ..it.clone() };
            (group, with_data.map(log).collect())
        };
        let earlier = mem::replace(&mut self.lost, lost.iter().copied().map(logs).collect());
        lost.into_iter().filter(|group| earlier.get(group) == self.lost.get(group)).collect()
    }
}

fn decision_for(survey: &Survey, group: GroupId, may_have_later_maps: bool) -> Decision {
    let survivors: Vec<_> =
        survey.groups.get(&group).into_iter().flatten().map(|it| it.1).collect();
    Group { survivors: &survivors, newest_map: survey.newest.map_version, may_have_later_maps }
        .decision()
}

fn condemned(survey: &Survey) -> BTreeMap<GroupId, NodeId> {
    let last = |(&group, held): (&GroupId, &Vec<(Disk, &Survivor)>)| {
        let survivors: Vec<_> = held.iter().map(|it| it.1).collect();
        Some((group, ReplicaId(condemned_last(&survivors)?).node()))
    };
    survey.groups.iter().filter_map(last).collect()
}

fn holder<'a>(survey: &Survey<'a>, group: GroupId, replica: u64) -> Option<(Disk, &'a Survivor)> {
    survey.groups.get(&group)?.iter().copied().find(|(_, it)| it.replica == replica)
}

/// The order that revives a lost group, in a term that no survivor has reached.
fn forced_recovery(
    survey: &Survey,
    group: GroupId,
    decision: Decision,
) -> Option<(Disk, Survivor)> {
    let Decision::Lost(best) = decision else { return None };
    let (disk, &Survivor { last_term, last_index, .. }) = holder(survey, group, best)?;
    let term = survey.groups[&group].iter().map(|(_, it)| it.term).max()?.saturating_add(1);
    Some((disk, Survivor { group, term, last_term, last_index, ..Survivor::default() }))
}

fn name(disk: Disk) -> DiskName {
    DiskName { node: disk.node, id: disk.id.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica can check only that the term is new to itself.
    #[test]
    fn a_group_goes_on_in_a_term_that_no_survivor_has_reached() {
        let log = |term, (last_term, last_index)| Survivor {
            group: 7,
            term,
            last_term,
            last_index,
            ..Survivor::default()
        };
        let answer = |node, log| Survivors {
            disk: Some(DiskName { node, id: 1 }),
            survivors: vec![Survivor { replica: node.into(), ..log }],
            ..Survivors::default()
        };
        let answers = [answer(1, log(9, (2, 50))), answer(2, log(3, (3, 40)))];
        let (disk, order) =
            forced_recovery(&Survey::new(&answers).unwrap(), 7, Decision::Lost(2)).unwrap();
        assert_eq!((disk.node, order), (2, log(10, (3, 40))));
    }
}
