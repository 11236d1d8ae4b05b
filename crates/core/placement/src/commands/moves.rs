//! Starting the moves that an operator asks for, and finishing moves of every kind.

use crate::{
    CommandId, MAX_GROUPS_PER_COMMAND, MAX_SPANS, NodeState, Refused, Removal, Span,
    commands::leader_zones::Favoured,
    map::{
        copyset::Copyset,
        edit::{MapEdit, wanted_on},
        quorum::wants_majority,
        totals::is_arriving,
    },
    rebalance::topology::Topology,
};
use quillmark_model::{
    Assignment, GroupId, METADATA_GROUP, MapVersion, NodeId, ReplicaId, Replicas,
};

/// When the planner chooses, it does so afresh for at least this many parts of a move.
const PARTS: u64 = 16;

impl MapEdit<'_> {
    pub(crate) fn start_move(
        &mut self,
        groups: &[GroupId],
        from: NodeId,
        to: NodeId,
        move_id: Option<CommandId>,
    ) -> Result<Vec<Removal>, Refused> {
        let groups = self.check_names(groups, from, to)?;
        if let Some(recorded) = self.recorded_at(move_id) {
            return groups.into_iter().map(|group| self.recall(group, from, recorded)).collect();
        }
        let (removals, sources) = self.find_sources(&groups, from, to)?;
        let sources = self.map.in_blocks(sources);
        let mut edits = match to {
            0 => self.send_anywhere(sources, from)?,
            _ => sources
                .into_iter()
                .map(|span| Span { assignment: self.replacing(&span.assignment, from, to), ..span })
                .collect(),
        };
        for edit in &mut edits {
            let target = edit.assignment.wanted.iter().max().expect("the newest replica").node();
            self.check_move(edit, target)?;
            // Only a node that the operator chose is waited for until it has room.
            if to == 0 && self.is_full(target) {
                return Err(Refused::NowhereToPut(edit.groups.start));
            }
            pin(edit, &[from, target]);
        }
        // A move that was under way is now the operator's, and so outlasts the return of `from`.
        let mut adopted = Vec::new();
        for group in groups {
            let mut span = self.span_of(group).over(group..group + 1);
            if span.assignment.moving.is_some() && !span.pins.contains(&from) {
                pin(&mut span, &[from]);
                adopted.push(span);
            }
        }
        edits.extend(self.map.in_blocks(adopted));
        let most_spans = self.map.spans.count().max(MAX_SPANS);
        self.overwrite(edits);
        if self.map.spans.count() > most_spans {
            return Err(Refused::TooManySpans);
        }
        self.remember(move_id)?;
        Ok(removals)
    }

    /// The distinct groups, ascending, if they and the nodes exist.
    fn check_names(
        &self,
        groups: &[GroupId],
        from: NodeId,
        to: NodeId,
    ) -> Result<Vec<GroupId>, Refused> {
        self.standing(from)?;
        if to != 0 {
            self.standing(to)?;
        }
        if self.map.node(to).is_some_and(|it| it.location.witness) {
            return Err(Refused::Witness(to));
        }
        if from == to {
            return Err(Refused::SameNode);
        }
        if groups.len() > MAX_GROUPS_PER_COMMAND {
            return Err(Refused::TooManyGroups);
        }
        if let Some(&unknown) = groups.iter().find(|&&group| group >= self.map.groups()) {
            return Err(Refused::UnknownGroup(unknown));
        }
        let mut groups = groups.to_vec();
        groups.sort_unstable();
        groups.dedup();
        Ok(groups)
    }

    fn span_of(&self, group: GroupId) -> &Span {
        self.map.spans.get(group).expect("the group was checked")
    }

    /// What is left to do in `group` of the move that `version` recorded.
    fn recall(
        &self,
        group: GroupId,
        from: NodeId,
        version: MapVersion,
    ) -> Result<Removal, Refused> {
        let Span { assignment: Assignment { wanted, leaving, .. }, pins, .. } = self.span_of(group);
        let removed = |id: &ReplicaId| id.node() == from && id.version() < version;
        if let Some(replica) = wanted.iter().copied().find(removed) {
            // The move pinned each of its groups. Whoever follows this one finds it cancelled.
            let called_off = pins.contains(&from).then_some(Removal { group, replica });
            return called_off.ok_or(Refused::MoveIdReused(group));
        }
        let replica = leaving.iter().copied().filter(removed).max();
        Ok(Removal { group, replica: replica.unwrap_or(ReplicaId::new(from, version - 1)) })
    }

    /// Each group's removal, and the runs of groups in which it has yet to be started.
    fn find_sources(
        &self,
        groups: &[GroupId],
        from: NodeId,
        to: NodeId,
    ) -> Result<(Vec<Removal>, Vec<Span>), Refused> {
        let (mut removals, mut sources, mut busy) = (Vec::new(), Vec::<Span>::new(), None);
        for &group in groups {
            let span = self.span_of(group);
            match self.removable(group, from, to) {
                // Held back, so that nobody is told to retry a move that is wrong anyway.
                Err(refused) if refused.is_retryable() => busy = busy.or(Some(refused)),
                replica => removals.push(Removal { group, replica: replica? }),
            }
            match sources.last_mut() {
                _ if span.assignment.moving.is_some() => {}
                Some(run) if run.groups.end == group && span.groups.start < group => {
                    run.groups.end += 1
                }
                _ => sources.push(span.over(group..group + 1)),
            }
        }
        busy.map_or(Ok((removals, sources)), Err)
    }

    /// The replica that moving `group` off `from` removes, whether or not that has already begun.
    fn removable(&self, group: GroupId, from: NodeId, to: NodeId) -> Result<ReplicaId, Refused> {
        let assignment = &self.span_of(group).assignment;
        let wanted = wanted_on(assignment, from);
        let leaving = assignment.leaving.iter().copied().filter(|id| id.node() == from).max();
        let replica = wanted.or(leaving).ok_or(Refused::NotOnNode { group, node: from })?;
        // A repeat knows only the version of the move, and so awaits the word of the disk of that time.
        if !self.map.is_current(replica) {
            return Err(Refused::AlreadyMoving(group));
        }
        let target = wanted_on(assignment, to);
        if wanted.is_none() && (to == 0 || target.is_some_and(|id| is_arriving(assignment, id))) {
            return Ok(replica);
        }
        // A repair that is yet to start goes first: this move might take the only node it can use.
        let needs_repair =
            assignment.wanted.iter().any(|&id| id != replica && self.map.needs_repair(id));
        match target {
            Some(_) => Err(Refused::AlreadyOnNode { group, node: to }),
            None if assignment.moving.is_some() || needs_repair => {
                Err(Refused::AlreadyMoving(group))
            }
            None => Ok(replica),
        }
    }

    fn send_anywhere(&mut self, sources: Vec<Span>, from: NodeId) -> Result<Vec<Span>, Refused> {
        let mut topology = match self.tallies.take() {
            Some(tallies) => Topology::resume(self, tallies),
            None => Topology::of(self),
        };
        let piece =
            sources.iter().map(Span::count).sum::<u64>().div_ceil(PARTS).min(topology.piece());
        let mut edits = Vec::new();
        for span in sources {
            edits.extend(topology.scatter(span, from, piece)?);
        }
        self.tallies = Some(topology.nodes);
        Ok(edits)
    }

    /// Whether `edit` may bring in a replica on `to`.
    fn check_move(&self, edit: &Span, to: NodeId) -> Result<(), Refused> {
        let (group, standing) = (edit.groups.start, self.standing(to)?);
        if standing != NodeState::Active {
            return Err(Refused::WrongNodeState { node: to, standing });
        }
        if self.map.nodes[&to].given_up {
            return Err(Refused::GivenUp(to));
        }
        if let Some(other) = self.provisional_beside(to, Copyset::of(&edit.assignment).without(to))
        {
            return Err(Refused::Provisional { group, node: to, other });
        }
        let safe = |span: &Span| wants_majority(&span.assignment, |id| self.is_sound(id));
        if safe(self.span_of(group)) && !safe(edit) {
            return Err(Refused::CostsMajority { group, other: to });
        }
        Ok(())
    }

    pub(crate) fn finish_moves(
        &mut self,
        reports: &[(GroupId, MapVersion)],
    ) -> Result<(), Refused> {
        if reports.len() > MAX_GROUPS_PER_COMMAND {
            return Err(Refused::TooManyGroups);
        }
        // Nobody can have completed a move that this very edit starts.
        let is_current = |&(group, version): &(GroupId, MapVersion)| {
            // Once most of the new voters are destroyed, the best copy may be one that is leaving.
            let is_safe = |it: &Assignment| wants_majority(it, |id| !self.map.is_destroyed(id));
            let is_done = |it: &Assignment| it.moving == Some(version) && is_safe(it);
            version < self.map.version && self.map.assignment(group).is_some_and(is_done)
        };
        let mut groups: Vec<GroupId> =
            reports.iter().copied().filter(is_current).map(|(group, _)| group).collect();
        groups.sort_unstable();
        groups.dedup();
        if groups.pop_if(|group| *group == METADATA_GROUP).is_some() {
            self.map.metadata = finished(&self.map.metadata);
            self.mend_metadata();
        }
        let favoured = Favoured::of(&self.map);
        let edit = |group| {
            let Span { assignment, pins, .. } = self.span_of(group);
            let assignment = favoured.rank(finished(assignment));
            Span { groups: group..group + 1, assignment, pins: pins.clone() }
        };
        self.overwrite(groups.into_iter().map(edit).collect());
        Ok(())
    }
}

/// Notes the two ends of a move. Only the latest few are kept.
fn pin(span: &mut Span, ends: &[NodeId]) {
    for &node in ends {
        span.pins.retain(|pinned| *pinned != node);
        if span.pins.len() == span.pins.inline_size() {
            span.pins.remove(0);
        }
        span.pins.push(node);
    }
}

fn finished(assignment: &Assignment) -> Assignment {
    Assignment { wanted: assignment.wanted.clone(), leaving: Replicas::new(), moving: None }
}
