//! Work that may visit every span, and so must not run where it would hold up a heartbeat.

use crate::{
    codec::{self, Recovered},
    map::records,
    message::PendingId,
    metadata::layout::{self, Damaged},
};
use quillmark_model::NodeId;
use quillmark_placement::{
    Answer, Attempt, Command, Conditions, Delta, Map, plan_attempts, rebalance,
};
use quillmark_proto::Op;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

const MAX_PER_ROUND: usize = 512;
/// Every node applies an edit on the thread that sends its heartbeats. On the most fragmented map
/// this many groups take about 100 ms, and the largest single command about 200.
const MAX_GROUPS_PER_ROUND: usize = 20_000;

/// How many of the first `requests` may go into one edit. The very first always may.
pub(super) fn round_size<'a>(requests: impl Iterator<Item = Option<&'a Command>>) -> usize {
    let mut groups = 0;
    let fits = |&(place, command): &(usize, Option<&Command>)| {
        groups += match command {
            Some(Command::Move { groups, .. }) => groups.len(),
            Some(Command::Done(reports)) => reports.len(),
            _ => 0,
        };
        place == 0 || groups <= MAX_GROUPS_PER_ROUND
    };
    requests.take(MAX_PER_ROUND).enumerate().take_while(fits).count()
}

/// What a copy of an operator's command belongs to. A node's own command needs no final refusal.
pub(super) fn attempt_at(command: &Command, from: NodeId, id: PendingId) -> Option<Attempt> {
    matches!(command, Command::Move { .. } | Command::Change { .. } | Command::Reserve(..)).then(
        || Attempt {
            series: xxh3_64(&codec::encode(&(from, id.incarnation, command))),
            number: id.number,
        },
    )
}

/// A computation without side effects. The placement driver awaits one at a time.
#[derive(Debug, Clone)]
pub struct Job {
    pub(crate) token: u64,
    pub(crate) work: Work,
}

#[derive(Debug, Clone)]
pub(crate) enum Work {
    /// Plans the rebalancer's next step if `rebalances` and there is one, and otherwise `commands`.
    Plan {
        map: Arc<Map>,
        conditions: Box<Conditions>,
        rebalances: bool,
        commands: Vec<(Command, Option<Attempt>)>,
    },
    /// Puts together the map that the metadata group's records hold.
    Restore(Recovered),
}

/// What a [`Job`] came to.
#[derive(Debug, Clone)]
pub struct Computed {
    pub(crate) token: u64,
    pub(crate) output: Output,
}

#[derive(Debug, Clone)]
pub(crate) enum Output {
    Planned {
        /// The delta, and the operations that commit it.
        edit: Option<(Arc<Delta>, Vec<Op>)>,
        /// One for each command, unless the rebalancer had a step to take.
        results: Option<Vec<Answer>>,
        /// Whether the rebalancer was asked.
        rebalanced: bool,
    },
    /// The map that was planned against does not add up.
    Unsound,
    Restored(Result<Option<Arc<Map>>, Damaged>),
}

impl Job {
    /// Does the work, which can take seconds. Give the control plane the result, as
    /// [`Event::Computed`](crate::Event::Computed).
    pub fn run(self) -> Computed {
        let output = match self.work {
            Work::Plan { map, .. } if !map.is_head_sound() => Output::Unsound,
            Work::Plan { map, conditions, rebalances, commands } => {
                let step = rebalances.then(|| rebalance(&map, &conditions)).flatten();
                let (delta, results) = match step {
                    Some(delta) => (Some(delta), None),
                    None if commands.is_empty() => (None, Some(Vec::new())),
                    None => {
                        let commands =
                            commands.iter().map(|(command, attempt)| (command, *attempt));
                        let (delta, results) = plan_attempts(&map, commands, &conditions);
                        (delta, Some(results))
                    }
                };
                match delta.map(|delta| layout::append(&map, delta)) {
                    Some(None) => Output::Unsound,
                    edit => {
                        Output::Planned { edit: edit.flatten(), results, rebalanced: rebalances }
                    }
                }
            }
            Work::Restore(records) => {
                let restored = records::restore(&records).map_err(|_| Damaged);
                Output::Restored(restored.map(|found| found.map(|(_, map)| Arc::new(map))))
            }
        };
        Computed { token: self.token, output }
    }
}
