//! What a seed fixes for its whole run.
//!
//! Each seed has only some kinds of fault. With all of them at once a cluster would seldom get
//! far enough to go wrong.

use crate::{
    agenda::{MILLISECOND, Micros, SECOND},
    dice::Dice,
    faults::Fault,
};
use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_model::{DIRECTORY, GroupId, NodeId};
use quillmark_replica::Limits;
use std::time::Duration;

pub(crate) const MOST_NODES: NodeId = 7;

#[derive(Debug)]
pub(crate) struct Scenario {
    pub(crate) founders: NodeId,
    pub(crate) groups: u64,
    zones: Option<NodeId>,
    pub(crate) limits: Limits,
    pub(crate) disk_loss: DiskLoss,
    pub(crate) faults: Vec<Fault>,
    pub(crate) faults_begin: Micros,
    pub(crate) faults_end: Micros,
    /// The longest times between faults, between an operator's commands, and between operations.
    pub(crate) fault_gap: Micros,
    pub(crate) command_gap: Micros,
    pub(crate) operation_gap: Micros,
    /// The chance in a hundred that a delicate moment brings a fault on.
    pub(crate) ambushes: u64,
    /// The longest that a ready thread waits to run, and that an ordinary sync takes.
    pub(crate) scheduling: Micros,
    pub(crate) sync: Micros,
}

/// A group survives the loss of one disk at a time, so a seed loses them in only one way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskLoss {
    /// Wipes and rollbacks.
    Accident,
    /// Rollbacks of a single sync, which no peer may have heard of.
    Forgetting,
    /// The cluster gives up on nodes that have been away for this long.
    Repair(Duration),
}

impl Scenario {
    pub(crate) fn draw(dice: &mut Dice) -> Scenario {
        let faults_begin = dice.pick(&[0, SECOND, SECOND, SECOND]);
        let repair_after = Duration::from_micros(dice.within(2 * SECOND..6 * SECOND));
        let mut faults: Vec<_> = Fault::ALL.into_iter().filter(|_| dice.percent(50)).collect();
        faults.push(dice.pick(&Fault::ALL));
        let disk_loss = match dice.within(0..15) {
            0..3 => DiskLoss::Repair(repair_after),
            3..10 => DiskLoss::Accident,
            _ => DiskLoss::Forgetting,
        };
        if disk_loss == DiskLoss::Forgetting {
            faults.extend([Fault::LoseDisk; 8]);
        }
        Scenario {
            founders: dice.pick(&[3, 3, 4, 4, 4, 5, 5, 6, 7]),
            groups: dice.within(1..7),
            zones: dice.pick(&[None, None, None, Some(2), Some(3)]),
            limits: draw_limits(dice),
            disk_loss,
            faults,
            faults_begin,
            faults_end: faults_begin + dice.within(3 * SECOND..25 * SECOND),
            fault_gap: dice.pick(&[400 * MILLISECOND, 1500 * MILLISECOND, 4 * SECOND]),
            command_gap: dice.pick(&[300 * MILLISECOND, 2 * SECOND, 10 * SECOND]),
            operation_gap: dice.pick(&[30, 100, 400, 3_000]) * MILLISECOND,
            ambushes: dice.pick(&[0, 0, 2, 10]),
            scheduling: dice.pick(&[100, 2 * MILLISECOND, 30 * MILLISECOND]),
            sync: dice.pick(&[500, 5 * MILLISECOND, 30 * MILLISECOND]),
        }
    }

    /// The data groups, and then the directory.
    pub(crate) fn all_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups).chain([DIRECTORY])
    }

    pub(crate) fn repair_after(&self) -> Duration {
        match self.disk_loss {
            DiskLoss::Accident | DiskLoss::Forgetting => Duration::from_secs(300),
            DiskLoss::Repair(period) => period,
        }
    }

    /// A founder's file lists the founders, and a later node's lists all up to itself.
    pub(crate) fn file_of(&self, node: NodeId) -> ClusterFile {
        let entry = |id| NodeEntry {
            id,
            client: format!("node{id}:1"),
            peer: format!("node{id}:2"),
            zone: self.zones.map(|zones| format!("zone{}", id % zones)),
        };
        let nodes = (1..=node.max(self.founders)).map(entry).collect();
        ClusterFile { groups: self.groups, nodes }
    }
}

fn draw_limits(dice: &mut Dice) -> Limits {
    let entry_bytes = dice.pick(&[8 << 10, 64 << 10, 16 << 20]);
    Limits {
        group_log_bytes: dice.pick(&[500, 4 << 10, 1 << 20]).min(entry_bytes / 10),
        retained_bytes: entry_bytes * dice.pick(&[1, 6]) / 8,
        entry_bytes,
        backlog_bytes_per_second: dice.pick(&[100_000, 26_000_000]),
    }
}
