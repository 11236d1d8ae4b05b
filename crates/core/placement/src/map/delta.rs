//! The difference between two consecutive versions of the map.

use crate::{
    CommandId, Invalid, Map, NodeRecord, Span, Sum,
    map::{RecentCommand, invalid::require, rebalancer_state::Rebalancer, span::Pins},
};
use quillmark_model::{Assignment, ClusterVersion, GroupId, MapVersion, NodeId};
use serde::{Deserialize, Deserializer, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// So many commands are remembered whatever the time, in case the clock has jumped.
const MIN_RECENT_COMMANDS: usize = 1024;

/// One edit to the map. It holds results, not commands, so nodes need not agree on how to plan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    version: MapVersion,
    nodes: Vec<(NodeId, NodeRecord)>,
    /// Scattered groups mostly share a few placements, so each is spelt out once.
    placements: Vec<(Assignment, Pins)>,
    runs: Vec<Run>,
    metadata: Option<Assignment>,
    rebalancer: Rebalancer,
    commands: Vec<(CommandId, RecentCommand)>,
    #[serde(deserialize_with = "none_if_missing")]
    cluster_version: Option<ClusterVersion>,
    /// What the map came to where the edit was planned.
    #[serde(deserialize_with = "none_if_missing")]
    sum: Option<Sum>,
}

/// A delta that Quillmark 0.2 stored ends before the fields that use this.
fn none_if_missing<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or(None))
}

/// Leaves `skip` groups after the last run alone, and gives the next `count` a placement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    skip: u64,
    count: u64,
    placement: usize,
}

impl Delta {
    /// The version of the map that it makes.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// The nodes whose records it replaces, with the new ones.
    pub fn nodes(&self) -> &[(NodeId, NodeRecord)] {
        &self.nodes
    }

    /// How many runs of groups it edits, which is what applying it costs.
    pub fn run_count(&self) -> u64 {
        self.runs.len() as u64
    }

    /// The sum of the map that it makes, unless version 0.2 planned it.
    pub fn sum(&self) -> Option<Sum> {
        self.sum
    }

    /// Has every node that applies it check that it comes to the same as `next`.
    pub fn leading_to(self, next: &Map) -> Delta {
        Delta { sum: Some(next.sum()), ..self }
    }

    /// What turns `old` into `new`, or `None` if they differ in nothing but the version.
    pub(crate) fn between(old: &Map, new: &Map) -> Option<Delta> {
        let mut delta = Delta {
            version: new.version,
            nodes: changed_entries(&old.nodes, &new.nodes),
            placements: Vec::new(),
            runs: Vec::new(),
            metadata: (new.metadata != old.metadata).then(|| new.metadata.clone()),
            rebalancer: new.rebalancer.clone(),
            commands: changed_entries(&old.recent_commands, &new.recent_commands),
            cluster_version: Some(new.cluster_version).filter(|&it| it != old.cluster_version),
            sum: None,
        };
        delta.pack(new.spans.changed_since(&old.spans));
        let same = delta.nodes.is_empty()
            && delta.runs.is_empty()
            && delta.metadata.is_none()
            && delta.rebalancer == old.rebalancer
            && delta.commands.is_empty()
            && delta.cluster_version.is_none();
        (!same).then_some(delta)
    }

    fn pack(&mut self, spans: Vec<Span>) {
        let mut known = BTreeMap::new();
        let mut end = 0;
        for span in &spans {
            let Assignment { wanted, leaving, moving } = &span.assignment;
            let placement =
                *known.entry((wanted, leaving, moving, &span.pins)).or_insert_with(|| {
                    self.placements.push((span.assignment.clone(), span.pins.clone()));
                    self.placements.len() - 1
                });
            self.runs.push(Run { skip: span.groups.start - end, count: span.count(), placement });
            end = span.groups.end;
        }
    }

    /// The edited spans, which must all be among the first `groups`.
    pub(crate) fn unpack(&self, groups: GroupId) -> Result<Vec<Span>, Invalid> {
        let mut end: GroupId = 0;
        let span = |run: &Run| {
            let start = end.checked_add(run.skip)?;
            end = start.checked_add(run.count).filter(|&end| start < end && end <= groups)?;
            let (assignment, pins) = self.placements.get(run.placement)?.clone();
            Some(Span { groups: start..end, assignment, pins })
        };
        self.runs.iter().map(span).collect::<Option<_>>().ok_or(Invalid::Groups)
    }
}

fn changed_entries<K: Ord + Copy, V: PartialEq + Clone>(
    old: &Arc<BTreeMap<K, V>>,
    new: &Arc<BTreeMap<K, V>>,
) -> Vec<(K, V)> {
    if Arc::ptr_eq(old, new) {
        return Vec::new();
    }
    let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value));
    changed.map(|(key, value)| (*key, value.clone())).collect()
}

impl Map {
    /// Advances to the next version. On an error the map is unchanged.
    pub fn apply(&mut self, delta: &Delta) -> Result<(), Invalid> {
        let mut next = self.with_head_of(delta)?;
        let edits = delta.unpack(self.groups())?;
        for edit in &edits {
            for old in self.spans_in(edit.groups.clone()) {
                next.validate_change(edit.groups.start, &old.assignment, &edit.assignment)?;
            }
        }
        next.spans.overwrite(edits);
        require(delta.sum.is_none_or(|sum| sum == next.sum()), Invalid::Sum)?;
        *self = next;
        Ok(())
    }

    /// Whether all that `delta` was planned from, and replaces, adds up.
    pub fn is_sound_beneath(&self, delta: &Delta) -> bool {
        let are_sound =
            |edits: Vec<Span>| edits.into_iter().all(|it| self.are_spans_sound(it.groups));
        self.is_head_sound() && delta.unpack(self.groups()).is_ok_and(are_sound)
    }

    /// The next version, but with the spans of this one.
    pub(crate) fn with_head_of(&self, delta: &Delta) -> Result<Map, Invalid> {
        if delta.version != self.version + 1 {
            return Err(Invalid::OutOfOrder { map: self.version, delta: delta.version });
        }
        let mut next =
            Map { version: delta.version, rebalancer: delta.rebalancer.clone(), ..self.clone() };
        next.validate_version()?;
        if let Some(version) = delta.cluster_version {
            // By the stored version, since a log may still hold the edit that raised 9 to 10.
            require(version > self.cluster_version, Invalid::ClusterVersion)?;
            next.cluster_version = version;
        }
        for (node, record) in &delta.nodes {
            next.validate_node_change(*node, self.node(*node), record)?;
            Arc::make_mut(&mut next.nodes).insert(*node, record.clone());
        }
        if let Some(metadata) = &delta.metadata {
            next.validate_metadata(metadata)?;
            next.validate_change(quillmark_model::METADATA_GROUP, &self.metadata, metadata)?;
            next.metadata = metadata.clone();
        }
        for (assignment, pins) in &delta.placements {
            next.validate_placement(assignment, pins)?;
        }
        next.remember_commands(&delta.commands);
        Ok(next.with_head_summed_after(self))
    }

    /// Records the commands of one edit, and forgets those that are both old and not among the newest.
    fn remember_commands(&mut self, new: &[(CommandId, RecentCommand)]) {
        let Some((&(id, last), earlier)) = new.split_last() else { return };
        Arc::make_mut(&mut self.recent_commands).extend(earlier.iter().copied());
        let forgotten = self.forgettable_commands(last.time);
        let commands = Arc::make_mut(&mut self.recent_commands);
        forgotten.iter().for_each(|id| _ = commands.remove(id));
        commands.insert(id, last);
    }

    /// Those that a new command displaces, at the time `now`. It looks at all, so call it once an edit.
    pub(crate) fn forgettable_commands(&self, now: Duration) -> Vec<CommandId> {
        let commands = &self.recent_commands;
        let Some(surplus) = commands.len().checked_sub(MIN_RECENT_COMMANDS) else { return vec![] };
        let mut versions: Vec<_> = commands.values().map(|earlier| earlier.version).collect();
        let kept_from = *versions.select_nth_unstable(surplus).1;
        let old = commands.iter().filter(|(_, it)| it.version < kept_from && it.is_old(now));
        old.map(|(id, _)| *id).filter(|id| !self.is_open_reservation(id)).collect()
    }
}
