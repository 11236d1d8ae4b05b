//! Remembers in which groups other nodes have lately paid, so that a recovery need ask only those.
//!
//! It keeps that in memory. A recovery that finds it restarted, out of reach or too forgetful sweeps instead.

use super::Process;
use quillmark_ledger::Terms;
use quillmark_model::{Announcement, Checkpoint, GroupId, NodeId};
use quillmark_time::LedgerClock;
use rustc_hash::FxHashMap;
use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

/// No group has such a number.
const FIRST_ADDRESS: GroupId = 1 << 62;
/// The groups of a node's earlier incarnations are forgotten.
const KEPT_INCARNATIONS: usize = 2;

/// What a step names in place of a group if it is for `node` itself.
pub fn address_of(node: NodeId) -> GroupId {
    FIRST_ADDRESS + GroupId::from(node)
}

/// The reverse.
pub fn addressee(group: GroupId) -> Option<NodeId> {
    group.checked_sub(FIRST_ADDRESS)?.try_into().ok()
}

/// What one process knows of other holders' payers.
#[derive(Default)]
pub struct Neighbour(Mutex<BTreeMap<Process, Payers>>);

#[derive(Default)]
struct Payers {
    /// The serial number of the last announcement of each.
    groups: FxHashMap<GroupId, u64>,
    forgotten: Checkpoint,
}

impl Neighbour {
    /// Returns the ledger time for its answer. The payments are dated after that.
    pub fn note(&self, holder: Process, announcement: Announcement, clock: &LedgerClock) -> u64 {
        let (Announcement { serial, groups, checkpoint, .. }, mut all) =
            (announcement, self.lock());
        if !all.contains_key(&holder) {
            let earlier = all.iter_mut().rev().filter(|(it, _)| it.0 == holder.0);
            earlier.skip(KEPT_INCARNATIONS - 1).for_each(|(_, it)| it.forget_all());
        }
        let payers = all.entry(holder).or_default();
        if checkpoint.through > payers.forgotten.through {
            payers.forgotten = checkpoint;
            payers.groups.retain(|_, &mut serial| serial >= checkpoint.born_before);
        }
        for group in groups {
            let last = payers.groups.entry(group).or_default();
            *last = serial.max(*last);
        }
        clock.latest_observed().time
    }

    /// The only groups that may have credits which a sealed prepare has yet to deposit. `None` if it cannot tell.
    ///
    /// A payment that is announced afterwards is dated beyond the expiry, and so has no effect.
    pub fn list(&self, holder: Process, terms: Terms, clock: &LedgerClock) -> Option<Vec<GroupId>> {
        clock.observe(terms.expiry);
        let all = self.lock();
        let Some(Payers { groups, forgotten }) = all.get(&holder) else { return Some(Vec::new()) };
        (forgotten.through <= terms.through).then(|| groups.keys().copied().collect())
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Process, Payers>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Payers {
    fn forget_all(&mut self) {
        let forgotten = Checkpoint { born_before: u64::MAX, through: u64::MAX };
        *self = Payers { groups: FxHashMap::default(), forgotten };
    }
}
