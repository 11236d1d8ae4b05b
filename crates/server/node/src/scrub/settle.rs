//! Settles this node's [caveats](super::caveats) as soon as a witness can be read, and deletes its shelved
//! copies once they have nothing more to say. It does not wait for the scrubber's pass.

use super::{
    caveats::{Testimony, hear, index_of, is_witness, strike},
    landmarks::{recall, strike_cleared},
    peers::{self, is_written_off},
    spread::{Likeness, liken, raise},
};
use crate::Node;
use futures::{StreamExt, future::join_all, stream};
use quillmark_coordinator::View;
use quillmark_model::{Applied, CopyId, Data, GroupId, ReplicaId, World};
use quillmark_proto::Digest;
use quillmark_store::{Caveat, Reading, Shelved};
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

/// A group is looked at again after a pause that doubles, unless its circumstances change.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LAST_PAUSE: Duration = Duration::from_secs(6 * 3600);
/// What each open case adds to the time between two rounds, which bounds their cost.
const PAUSE_PER_CASE: Duration = Duration::from_micros(50);
/// A case that is still open by then will hardly settle itself.
const LONG_PAUSE: Duration = Duration::from_secs(30);
const GROUPS_AT_ONCE: usize = 8;

/// What has come of one group so far.
#[derive(Default)]
struct Case {
    circumstances: Circumstances,
    pause: Duration,
    looked_at: Option<Instant>,
    /// Of its shelved copies, each of which is read once in a boot.
    testimonies: FxHashMap<CopyId, Testimony>,
}

#[derive(Default, PartialEq)]
struct Circumstances {
    copies: Vec<CopyId>,
    /// How many have been taken.
    readings: usize,
    /// The group's other replicas, and whether each is present.
    others: Vec<(ReplicaId, bool)>,
    is_moving: bool,
    is_room_short: bool,
}

pub(crate) async fn run(node: Arc<Node>) {
    let mut cases: FxHashMap<GroupId, Case> = FxHashMap::default();
    loop {
        // Unevenly, since two comparisons of one group at once displace each other.
        let pause = FIRST_PAUSE + PAUSE_PER_CASE * cases.len() as u32;
        sleep(pause.mul_f64(0.5 + rand::random::<f64>())).await;
        let Some(view) = node.view.load_full() else { continue };
        let mut unsettled: BTreeMap<GroupId, Vec<CopyId>> = BTreeMap::new();
        for (group, copy) in node.state.unsettled_copies() {
            unsettled.entry(group).or_default().push(copy);
        }
        for group in node.state.groups_with_readings() {
            unsettled.entry(group).or_default();
        }
        cases.retain(|group, _| unsettled.contains_key(group));
        let mut due = Vec::new();
        for (group, copies) in unsettled {
            let mut case = cases.remove(&group).unwrap_or_default();
            match case.is_due(Circumstances::of(&node, &view, group, copies)) {
                true => due.push((group, case)),
                false => drop(cases.insert(group, case)),
            }
        }
        let looks = stream::iter(due).map(|(group, case)| look(node.clone(), group, case));
        cases.extend(looks.buffer_unordered(GROUPS_AT_ONCE).collect::<Vec<_>>().await);
    }
}

impl Circumstances {
    fn of(node: &Node, view: &View, group: GroupId, copies: Vec<CopyId>) -> Circumstances {
        let (assignment, own) = (view.assignment(group), view.own_replica(group));
        let others = assignment.iter().flat_map(|it| it.replicas()).filter(|&id| Some(id) != own);
        Circumstances {
            copies,
            readings: node.state.readings(group).iter().filter(|it| it.found.is_some()).count(),
            others: others.map(|id| (id, view.presence(id).is_some())).collect(),
            is_moving: assignment.is_some_and(|it| it.moving.is_some()),
            is_room_short: node.state.room().is_short(),
        }
    }
}

impl Case {
    fn is_due(&mut self, circumstances: Circumstances) -> bool {
        if circumstances != self.circumstances {
            (self.circumstances, self.pause) = (circumstances, Duration::ZERO);
        }
        self.looked_at.is_none_or(|at| at.elapsed() >= self.pause)
    }
}

async fn look(node: Arc<Node>, group: GroupId, mut case: Case) -> (GroupId, Case) {
    let own = block_in_place(|| node.state.applied(group));
    let has_left = own.is_none();
    own.iter().for_each(|own| strike_cleared(&node, group, own.copy));
    for Shelved { applied, caveats } in node.state.shelved(group) {
        if !case.testimonies.contains_key(&applied.copy)
            && let Some(copy) = block_in_place(|| node.state.snapshot_shelved(group, applied.copy))
        {
            case.testimonies.insert(applied.copy, hear(&node, copy, &caveats).await);
        }
        if let Some(testimony @ Testimony::None) = case.testimonies.get_mut(&applied.copy) {
            *testimony = recall(&node, group, applied.copy, &caveats);
        }
        match (case.testimonies.get(&applied.copy), &own) {
            (Some(Testimony::Equal(ids)), Some(own)) => {
                strike(&node, group, own.copy, |it| ids.contains(&it.id));
            }
            (Some(Testimony::Different), _) => {
                node.metrics.scrub.disputed.add(1);
                let index = applied.position.index;
                tracing::error!(
                    group,
                    index,
                    "a shelved copy differs from the one that replaced it"
                );
            }
            _ => {}
        }
    }
    let has_caveats = |own: &Applied| {
        let is_ripe = |it: &Caveat| !case.circumstances.is_moving || !it.checksums.is_empty();
        node.state.caveats(group, own.copy).iter().any(is_ripe)
    };
    let (own, shelved) = (own.filter(has_caveats), node.state.shelved(group));
    // Not sooner, since a caveat may still be being read, or be on its way in a snapshot.
    let readings = if case.pause >= LONG_PAUSE { node.state.readings(group) } else { Vec::new() };
    if own.is_some() || !shelved.is_empty() || !readings.is_empty() {
        let describe =
            async |&(id, _): &(ReplicaId, bool)| (id, peers::describe(&node, group, id).await);
        let others = join_all(case.circumstances.others.iter().map(describe)).await;
        if let Some(own) = own {
            seek_witness(&node, group, &own, &others, case.circumstances.is_moving).await;
        }
        for shelved in shelved {
            let testimony = case.testimonies.get(&shelved.applied.copy);
            if has_left && let Some(Testimony::Equal(ids)) = testimony {
                tell_bearers(&node, group, &shelved, ids, &others).await;
            }
            if review(&node, group, shelved, testimony, &others) && case.pause >= LONG_PAUSE {
                tracing::warn!(
                    group,
                    "a shelved copy is kept, as it may be the last independent one"
                );
            }
        }
        forget_idle_readings(&node, group, &readings, &others);
    }
    case.pause = (2 * case.pause).clamp(FIRST_PAUSE, LAST_PAUSE);
    case.looked_at = Some(Instant::now());
    (group, case)
}

/// The group's other replicas, and how their copies stand if they have said.
type Others = [(ReplicaId, Option<Digest>)];

fn is_borne_by_none(id: u64, others: &Others) -> bool {
    others.iter().all(|(_, it)| it.as_ref().is_some_and(|it| !it.caveats.contains(&id)))
}

/// Those that this node's copy bears. May block.
fn own_caveats(node: &Node, group: GroupId) -> Vec<Caveat> {
    node.state.applied(group).map(|it| node.state.caveats(group, it.copy)).unwrap_or_default()
}

/// Forgets those of `readings` whose caveats no replica bears.
fn forget_idle_readings(node: &Node, group: GroupId, readings: &[Reading], others: &Others) {
    let borne = block_in_place(|| own_caveats(node, group));
    let is_gone = |&id: &u64| borne.iter().all(|it| it.id != id) && is_borne_by_none(id, others);
    let idle = readings.iter().filter(|it| it.caveats.iter().all(is_gone));
    idle.for_each(|it| node.state.forget_reading(group, it));
}

async fn seek_witness(
    node: &Arc<Node>,
    group: GroupId,
    own: &Applied,
    others: &Others,
    is_moving: bool,
) {
    // A copy that has only taken the place of its source is as independent as that was.
    strike(node, group, own.copy, |it| {
        it.checksums.is_empty() && !is_moving && is_borne_by_none(it.id, others)
    });
    let caveats = node.state.caveats(group, own.copy);
    let described = others.iter().filter_map(|it| it.1.as_ref());
    let clears = |digest: &Digest| {
        let is_cleared = |it: &&Caveat| is_witness(digest, it) && index_of(it) <= digest.index;
        caveats.iter().filter(is_cleared).count()
    };
    let Some(witness) =
        described.filter(|it| clears(it) > 0).max_by_key(|it| (clears(it), it.index))
    else {
        return;
    };
    let likeness = liken(node, group, own.replica, &[ReplicaId(witness.replica)]).await;
    if let Likeness::Different(digests) = likeness {
        let voters = own.membership.members().filter(|&id| own.membership.votes(id));
        raise(node, group, &Vec::from_iter(voters), &digests).await;
    }
}

/// Has the replicas strike the caveats that a `shelved` copy has `cleared`. They would have learnt it
/// from a comparison with the copy that replaced it, but that has been moved away.
async fn tell_bearers(
    node: &Node,
    group: GroupId,
    shelved: &Shelved,
    cleared: &[u64],
    others: &Others,
) {
    // A caveat's sender is no witness to it.
    let is_cleared = |it: &&Caveat| cleared.contains(&it.id) && it.from != shelved.applied.replica;
    let tell = async |(replica, digest): &(ReplicaId, Option<Digest>)| {
        let is_borne = |it: &&Caveat| digest.iter().any(|copy| copy.caveats.contains(&it.id));
        let ids = Vec::from_iter(
            shelved.caveats.iter().filter(is_cleared).filter(is_borne).map(|it| it.id),
        );
        for id in ids {
            if !peers::strike(node, group, *replica, id).await {
                break;
            }
        }
    };
    join_all(others.iter().map(tell)).await;
}

/// Discards a shelved copy if no replica bears its caveats, or room is short and it is not the last witness
/// to an open one. Returns whether it is that.
///
/// One that was found equal is kept too, since the next snapshot may bring back a caveat that it cleared.
fn review(
    node: &Node,
    group: GroupId,
    Shelved { applied, mut caveats }: Shelved,
    testimony: Option<&Testimony>,
    others: &Others,
) -> bool {
    let Some(view) = node.view.load_full() else { return false };
    let borne = block_in_place(|| own_caveats(node, group));
    caveats
        .retain(|it| borne.iter().any(|own| own.id == it.id) || !is_borne_by_none(it.id, others));
    let has_other_witness = |caveat: &Caveat| {
        others.iter().any(|(id, digest)| match digest {
            Some(it) => is_witness(it, caveat),
            // It was away when this replica got that snapshot.
            None => {
                caveat.to == applied.replica
                    && *id != caveat.from
                    && applied.membership.votes(*id)
                    && !is_written_off(&view, group, *id)
            }
        })
    };
    let is_cleared =
        |it: &Caveat| matches!(testimony, Some(Testimony::Equal(ids)) if ids.contains(&it.id));
    let is_last_witness = !caveats.iter().all(|it| is_cleared(it) || has_other_witness(it));
    let is_spared = testimony != Some(&Testimony::Different) && node.state.room().is_short();
    if caveats.is_empty() || is_spared && !is_last_witness {
        block_in_place(|| node.state.discard_shelved(group, applied.copy));
    }
    is_last_witness
}

/// For an operator who has no more use for them.
pub(super) fn discard_all_shelved(node: &Node) {
    let copies = node.state.unsettled_copies();
    tracing::warn!("an operator has this node's shelved copies deleted");
    copies.into_iter().for_each(|(group, copy)| node.state.discard_shelved(group, copy));
}
