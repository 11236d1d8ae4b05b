//! What waits inside a process: mail, tasks, the log's jobs and the spool.

use crate::{event_queue::Micros, oracle::AttemptId};
use quillmark_model::{Entry, Excerpt, GroupId, Position, Urgency};
use quillmark_replica::{Applier, Input, Replica, Task};
use quillmark_runtime::{self as runtime, AfterSync, Write};
use std::collections::VecDeque;

pub(crate) type Waiter = runtime::Waiter<AttemptId>;

/// Names an answer that a node owes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ticket {
    Client(AttemptId),
    ControlPlane(u64),
    Operator(u64),
}

pub(crate) struct Seat {
    pub(crate) replica: Replica<Waiter>,
    pub(crate) mailbox: VecDeque<Input<Waiter>>,
    pub(crate) timer: Option<Micros>,
    /// Whether a turn is due or under way.
    pub(crate) scheduled: bool,
    /// Whether it has been woken since its last turn began.
    pub(crate) woken: bool,
    pub(crate) has_had_turn: bool,
    /// The last entry that it handed to its present copy before it heard of any damage.
    pub(crate) entrusted: Position,
    pub(crate) knows_of_damage: bool,
}

impl Seat {
    pub(crate) fn note_committed(&mut self, entries: &[(u64, Entry)]) {
        if let Some((index, entry)) = entries.last().filter(|_| !self.knows_of_damage) {
            self.entrusted = Position { index: *index, term: entry.term };
        }
    }

    pub(crate) fn note_handed(&mut self, task: &Task) {
        match task {
            Task::Quarantine => self.knows_of_damage = true,
            Task::Install(_) | Task::Destroy => {
                (self.entrusted, self.knows_of_damage) = (Position::default(), false);
            }
            _ => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct ApplierSeat {
    pub(crate) applier: Applier,
    pub(crate) tasks: VecDeque<Task>,
}

pub(crate) const RECENT_SYNCS: usize = 9;

pub(crate) struct Job {
    pub(crate) write: Write,
    pub(crate) urgency: Urgency,
    pub(crate) then: AfterSync,
    pub(crate) submitted: Micros,
}

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) waiting: Vec<Job>,
    /// The sync under way.
    pub(crate) syncing: Vec<Job>,
    pub(crate) began: Micros,
    /// When the last sync ended.
    pub(crate) ended: Micros,
    /// How long the last few took.
    pub(crate) recent: [Micros; RECENT_SYNCS],
}

impl Job {
    pub(crate) fn owner(&self) -> Option<GroupId> {
        if let Write::Record(group, _) = self.write { Some(group) } else { None }
    }
}

/// Oldest first. Like the real one, it is lost with the process.
#[derive(Default)]
pub(crate) struct Spool(pub(crate) VecDeque<(GroupId, Excerpt)>);

impl Spool {
    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|(_, excerpt)| excerpt.cost()).sum()
    }

    pub(crate) fn read(&self, group: GroupId, after: u64) -> Vec<Excerpt> {
        let own = self.0.iter().filter(|(owner, _)| *owner == group).map(|(_, excerpt)| excerpt);
        own.skip_while(|excerpt| excerpt.last().index < after).cloned().collect()
    }
}
