//! The commands that change a node's membership state: drain, resume and retire.

use crate::{
    Map, NodeState, Refused,
    map::{copyset::Copyset, edit::MapEdit},
};
use quillmark_model::{DiskId, GroupId, NodeId};

impl Map {
    /// A group of the retiring `node` that has more retiring nodes than there are others to take their
    /// places. One that is drained or declared dead takes none.
    pub fn group_with_nowhere_to_go(&self, node: NodeId) -> Option<GroupId> {
        let is = |node: &NodeId, standing| self.nodes[node].standing == standing;
        let takes =
            |node: &&NodeId| is(node, NodeState::Active) && self.nodes[*node].stays_for_data();
        let takers = self.nodes.keys().filter(takes).count();
        let is_stuck = |copyset: Copyset| {
            let retiring = copyset.iter().filter(|it| is(it, NodeState::Retiring)).count();
            copyset.contains(&node) && retiring > takers - copyset.iter().filter(takes).count()
        };
        let mut spans = self.spans_of(node).take_while(|_| takers < self.replicas());
        spans.find(|span| is_stuck(Copyset::of(&span.assignment))).map(|span| span.groups.start)
    }
}

impl MapEdit<'_> {
    pub(crate) fn drain(&mut self, node: NodeId) -> Result<(), Refused> {
        match self.standing(node)? {
            NodeState::Drained => return Ok(()),
            NodeState::Active => self.check_can_stop(node)?,
            standing => return Err(Refused::WrongNodeState { node, standing }),
        }
        self.set_state(node, NodeState::Drained);
        Ok(())
    }

    pub(crate) fn resume(&mut self, node: NodeId) -> Result<(), Refused> {
        match self.standing(node)? {
            standing @ NodeState::Retired => {
                return Err(Refused::WrongNodeState { node, standing });
            }
            NodeState::Active => {}
            _ => {
                self.set_state(node, NodeState::Active);
                self.mend_metadata();
            }
        }
        Ok(())
    }

    pub(crate) fn retire(&mut self, node: NodeId) -> Result<(), Refused> {
        match self.standing(node)? {
            NodeState::Retiring | NodeState::Retired => {}
            NodeState::Active | NodeState::Drained => {
                self.set_state(node, NodeState::Retiring);
                self.check_enough_stay()?;
                self.check_can_stop(node)?;
                if let Some(group) = self.map.group_with_nowhere_to_go(node) {
                    return Err(Refused::NowhereToPut(group));
                }
                self.map.rebalancer.has_work = true;
            }
        }
        Ok(())
    }

    pub(crate) fn depart(&mut self, node: NodeId, disk: DiskId) -> Result<(), Refused> {
        let record = self.map.node(node).ok_or(Refused::UnknownNode(node))?;
        if record.standing != NodeState::Retired {
            return Err(Refused::WrongNodeState { node, standing: record.standing });
        }
        if record.disk() != disk {
            return Err(Refused::WrongDisk(node));
        }
        self.edit_node(node, |record| record.departed = true);
        Ok(())
    }

    /// Retires each retiring node that no group lists any more. A missing one is given up on, since
    /// it has no neighbours left to say when it is overdue.
    pub(crate) fn finish_departures(&mut self) {
        let going = self.map.nodes.iter().filter(|(_, record)| {
            record.standing == NodeState::Retiring || record.is_missing() && !record.is_gone()
        });
        let listed = |node| {
            self.map.assignments().any(|(_, each)| each.replicas().any(|id| id.node() == node))
        };
        let emptied: Vec<NodeId> =
            going.map(|(&node, _)| node).filter(|&node| !listed(node)).collect();
        for node in emptied {
            self.edit_node(node, |record| match record.standing {
                NodeState::Retiring => record.standing = NodeState::Retired,
                _ => record.given_up = true,
            });
        }
    }

    pub(crate) fn check_enough_stay(&self) -> Result<(), Refused> {
        if self.staying() < self.map.replicas() { Err(Refused::TooFewNodes) } else { Ok(()) }
    }

    /// A drained node may be stopped at any moment, so it does not count towards a majority.
    fn check_can_stop(&self, node: NodeId) -> Result<(), Refused> {
        self.check_spare(node, |id| {
            self.is_sound(id) && self.standing(id.node()) != Ok(NodeState::Drained)
        })
    }
}
