//! The next version of the map, while it is being planned.

use crate::{
    CommandId, Conditions, Delta, Location, Map, NodeRecord, NodeState, Refused, Span,
    map::RecentCommand, rebalance::tally::Tallies,
};
use quillmark_model::{Assignment, MapVersion, NodeId, ReplicaId, Replicas};
use std::{cell::OnceCell, collections::BTreeMap, ops::RangeInclusive, rc::Rc, sync::Arc};

pub(crate) const MAX_RECENT_COMMANDS: usize = 1 << 16;

/// Planners edit a copy of the map freely. The delta is whatever differs at the end.
#[derive(Clone)]
pub(crate) struct MapEdit<'a> {
    pub(crate) map: Map,
    pub(crate) conditions: &'a Conditions,
    base: &'a Map,
    /// Passed from each move that lets the planner choose to the next, if nothing comes between.
    pub(crate) tallies: Option<Tallies>,
    /// Those that this version obeys. They are kept apart from the map's, which are too many to copy
    /// along with each edit.
    commands: BTreeMap<CommandId, RecentCommand>,
    /// How many of the map's commands are still remembered after this version, at most.
    kept_commands: Rc<OnceCell<usize>>,
}

impl<'a> MapEdit<'a> {
    pub(crate) fn new(base: &'a Map, conditions: &'a Conditions) -> MapEdit<'a> {
        let map = Map { version: base.version + 1, ..base.clone() };
        let (commands, kept_commands) = Default::default();
        MapEdit { map, conditions, base, tallies: None, commands, kept_commands }
    }

    pub(crate) fn into_delta(mut self) -> Option<Delta> {
        if !self.commands.is_empty() {
            Arc::make_mut(&mut self.map.recent_commands).extend(self.commands);
        }
        Delta::between(self.base, &self.map)
    }

    /// The version that obeyed the command with this id, if that was lately.
    pub(crate) fn recorded_at(&self, id: Option<CommandId>) -> Option<MapVersion> {
        let id = id?;
        Some(self.commands.get(&id).or_else(|| self.map.recent_commands.get(&id))?.version)
    }

    /// The ids within `range` of the commands that were obeyed lately.
    pub(crate) fn recorded_within(
        &self,
        range: RangeInclusive<CommandId>,
    ) -> impl Iterator<Item = &CommandId> {
        let earlier = self.map.recent_commands.range(range.clone());
        earlier.chain(self.commands.range(range)).map(|(id, _)| id)
    }

    pub(crate) fn remember(&mut self, id: Option<CommandId>) -> Result<(), Refused> {
        id.map_or(Ok(()), |id| self.remember_among(id, MAX_RECENT_COMMANDS))
    }

    /// Fails if the map would then remember more than `most` commands, of whatever kind.
    pub(crate) fn remember_among(&mut self, id: CommandId, most: usize) -> Result<(), Refused> {
        let recent = RecentCommand { version: self.map.version, time: self.conditions.now };
        self.commands.insert(id, recent);
        let kept = self.kept_commands.get_or_init(|| {
            self.base.recent_commands.len() - self.base.forgettable_commands(recent.time).len()
        });
        if kept + self.commands.len() > most {
            return Err(Refused::TooManyCommands);
        }
        Ok(())
    }

    pub(crate) fn standing(&self, node: NodeId) -> Result<NodeState, Refused> {
        self.map.node(node).map(|record| record.standing).ok_or(Refused::UnknownNode(node))
    }

    pub(crate) fn set_node(&mut self, node: NodeId, mut record: NodeRecord) {
        let Location { client, peer, .. } = &record.location;
        record.moved |= self.map.node(node).is_some_and(|old| {
            old.moved || (&old.location.client, &old.location.peer) != (client, peer)
        });
        Arc::make_mut(&mut self.map.nodes).insert(node, record);
    }

    pub(crate) fn edit_node(&mut self, node: NodeId, edit: impl FnOnce(&mut NodeRecord)) {
        edit(Arc::make_mut(&mut self.map.nodes).get_mut(&node).expect("the node was checked"));
    }

    pub(crate) fn set_state(&mut self, node: NodeId, standing: NodeState) {
        self.edit_node(node, |record| record.standing = standing);
    }

    /// How many nodes are meant to go on holding data.
    pub(crate) fn staying(&self) -> usize {
        self.map.nodes.values().filter(|record| record.stays_for_data()).count()
    }

    pub(crate) fn is_down(&self, node: NodeId) -> bool {
        self.conditions.down.contains(&node)
            || self.map.node(node).is_some_and(NodeRecord::is_missing)
    }

    pub(crate) fn is_unwilling(&self, node: NodeId) -> bool {
        self.conditions.unwilling.contains(&node)
    }

    /// Whether `node` can be given replicas or leaderships now.
    pub(crate) fn is_open(&self, node: NodeId) -> bool {
        // A node that was declared dead may be unfenced, so that it votes in the groups that it has
        // left.
        self.standing(node) == Ok(NodeState::Active)
            && self.map.nodes[&node].stays()
            && !self.is_down(node)
            && !self.is_full(node)
    }

    pub(crate) fn is_full(&self, node: NodeId) -> bool {
        self.conditions.full.contains(&node)
    }

    /// Whether `replica` can be expected to vote now.
    pub(crate) fn is_sound(&self, replica: ReplicaId) -> bool {
        !self.map.needs_repair(replica) && !self.is_down(replica.node())
    }

    /// Whether `node` may be given a new replica of a group with this assignment.
    pub(crate) fn admits(&self, assignment: &Assignment, node: NodeId) -> bool {
        wanted_on(assignment, node).is_none() && self.leaving_on(assignment, node).is_none()
    }

    pub(crate) fn leaving_on(&self, assignment: &Assignment, node: NodeId) -> Option<ReplicaId> {
        assignment.leaving.iter().copied().find(|&id| id.node() == node && self.map.is_current(id))
    }

    /// The replica to want on `node`. A disk has one place for each group, so if a replica is still
    /// leaving it, that one is called back.
    pub(crate) fn replica_for(&self, assignment: &Assignment, node: NodeId) -> ReplicaId {
        self.leaving_on(assignment, node).unwrap_or(ReplicaId::new(node, self.map.version))
    }

    /// The only way in which the set of wanted replicas ever changes.
    pub(crate) fn wanting(&self, old: &Assignment, wanted: Replicas) -> Assignment {
        // A replica added earlier in this edit was never published, so it has nothing to leave.
        let published =
            old.leaving.iter().chain(&old.wanted).filter(|id| id.version() < self.map.version);
        let leaving = published.filter(|id| !wanted.contains(id)).copied().collect();
        Assignment { wanted, leaving, moving: Some(self.map.version) }
    }

    /// `old`, with a replica on `to` in the place of the one on `from`.
    pub(crate) fn replacing(&self, old: &Assignment, from: NodeId, to: NodeId) -> Assignment {
        let wanted = old
            .wanted
            .iter()
            .map(|&id| if id.node() == from { self.replica_for(old, to) } else { id });
        self.wanting(old, wanted.collect())
    }

    /// Lays disjoint `edits` over the spans.
    pub(crate) fn overwrite(&mut self, mut edits: Vec<Span>) {
        edits.sort_unstable_by_key(|span| span.groups.start);
        self.map.spans.overwrite(edits);
    }
}

/// The replica that `assignment` wants on `node`.
pub(crate) fn wanted_on(assignment: &Assignment, node: NodeId) -> Option<ReplicaId> {
    assignment.wanted.iter().copied().find(|id| id.node() == node)
}
