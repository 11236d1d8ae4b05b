//! A group's outstanding log writes, and what must follow each.

use crate::{LogWrite, Task, Turn};
use quillmark_model::{Applied, Envelope, LogRecord, MapVersion, Position, ReplicaId, Urgency};
use smallvec::SmallVec;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Writes(SmallVec<[OnPersisted; 1]>);

enum OnPersisted {
    AppendAccepted(ReplicaId, Option<Position>),
    Restored(Box<Applied>),
    Tombstone,
    /// A write with no entry, term or vote, which only keeps messages behind the earlier ones.
    Barrier,
    /// No write: it only waits for those before it.
    Enforced(MapVersion),
}

impl Writes {
    #[inline]
    pub(crate) fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether every entry, term and vote is durable. On a slow disk the replies to another's
    /// pre-votes follow each other without a gap, and must not keep this member from campaigning.
    #[inline]
    pub(crate) fn are_only_barriers(&self) -> bool {
        self.0.iter().all(|it| matches!(it, OnPersisted::Barrier | OnPersisted::Enforced(_)))
    }

    /// Whether a snapshot has yet to be installed. Until then the applier has the copy that it replaces.
    #[inline]
    pub(crate) fn is_restoring(&self) -> bool {
        self.0.iter().any(|it| matches!(it, OnPersisted::Restored(_)))
    }

    /// Notes that the write which was just started is a barrier.
    pub(crate) fn mark_as_barrier(&mut self) {
        *self.0.last_mut().expect("a write was started") = OnPersisted::Barrier;
    }

    pub(crate) fn start<T>(
        &mut self,
        record: LogRecord,
        then_send: Vec<Envelope>,
        urgency: Urgency,
        turn: &mut Turn<'_, T>,
    ) {
        self.0.push(match &record {
            LogRecord::Tombstone(_) => OnPersisted::Tombstone,
            LogRecord::Tail(tail) => match &tail.restore {
                Some(applied) => OnPersisted::Restored(applied.clone()),
                None => {
                    let index = tail.first_index + tail.entries.len() as u64 - 1;
                    let last =
                        tail.entries.last().map(|entry| Position { index, term: entry.term });
                    OnPersisted::AppendAccepted(tail.replica, last)
                }
            },
        });
        turn.effects.writes.push(LogWrite { group: turn.group, record, urgency, then_send });
    }

    /// Reports `version` through the applier, behind every write and task so far.
    pub(crate) fn enforce<T>(&mut self, version: MapVersion, turn: &mut Turn<'_, T>) {
        if self.is_idle() {
            turn.hand_to_applier(Task::Enforced(version));
        } else {
            self.0.push(OnPersisted::Enforced(version));
        }
    }

    /// Ends the oldest write. If it held entries, returns their owner and the last of them.
    pub(crate) fn finish<T>(&mut self, turn: &mut Turn<'_, T>) -> Option<(ReplicaId, Position)> {
        let mut persisted = None;
        let oldest = if self.0.len() > 1 { Some(self.0.remove(0)) } else { self.0.pop() };
        match oldest {
            Some(OnPersisted::AppendAccepted(replica, last)) => {
                persisted = last.map(|last| (replica, last))
            }
            Some(OnPersisted::Restored(applied)) => turn.hand_to_applier(Task::Install(applied)),
            Some(OnPersisted::Tombstone) => turn.hand_to_applier(Task::Destroy),
            Some(OnPersisted::Barrier) => {}
            Some(OnPersisted::Enforced(_)) | None => panic!("no write was outstanding"),
        }
        while let Some(&OnPersisted::Enforced(version)) = self.0.first() {
            self.0.remove(0);
            turn.hand_to_applier(Task::Enforced(version));
        }
        if self.is_idle() && self.0.spilled() {
            self.0 = SmallVec::new();
        }
        persisted
    }
}
