//! What a node must have heard from the others before it expires anything.

use super::{Protected, due_here, is_metadata_majority, short_of};
use crate::Io;
use quillmark_control::Event;
use quillmark_ledger::Thresholds;
use quillmark_model::{Disk, Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// From its first use, so that slow answers cannot wear it out.
const LIFETIME: Duration = Duration::from_secs(2);

/// It covers only what was due when it was asked for. It is good once the metadata group has since confirmed the
/// node's map, and a majority of that group's nodes have told of their holds.
#[derive(Debug)]
pub struct Permit {
    asked_at: Moment,
    asked_for: Thresholds,
    answers: BTreeMap<Disk, Protected>,
    first_used_at: Option<Moment>,
}

impl Permit {
    /// Also returns the nodes to ask for their holds, of which this may be one.
    pub fn ask(io: &impl Io) -> Option<(Permit, Vec<NodeId>)> {
        let view = io.view()?;
        let (asked_for, asked_at) = (due_here(io, &view)?, io.now());
        io.tell(Event::ConfirmMap);
        let nodes = view.map().metadata().wanted.iter().map(|it| it.node()).collect();
        Some((Permit { asked_at, asked_for, answers: BTreeMap::new(), first_used_at: None }, nodes))
    }

    /// Takes in the answer of the node that runs on `disk`.
    pub fn hear(&mut self, disk: Disk, held: Protected) {
        self.answers.insert(disk, held);
    }

    /// How far a step that is proposed now may go. `None` if the permit is not yet good, or no longer.
    pub fn limit(&mut self, io: &impl Io) -> Option<Thresholds> {
        let (view, now) = (io.view()?, io.now());
        let is_map_current = view.current_as_of() >= Some(self.asked_at);
        let remembers = |disk| self.answers.get(&disk).is_some_and(|it| !it.is_incomplete);
        let knows_holds = is_metadata_majority(&view, remembers);
        if !is_map_current
            || !knows_holds
            || now - *self.first_used_at.get_or_insert(now) > LIFETIME
        {
            return None;
        }
        let due = due_here(io, &view)?.min(self.asked_for);
        Some(self.answers.values().fold(due, |due, &held| short_of(held, due)))
    }
}
