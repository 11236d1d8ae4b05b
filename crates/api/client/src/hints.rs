//! Where groups were last found to be led, and which nodes are unwilling to lead any.

use rustc_hash::FxHashSet;
use std::time::Duration;
use tokio::time::Instant;

/// How long a hint that names an unwilling node is kept, since that node is about to hand the group over.
const FLEETING: Duration = Duration::from_secs(1);
/// The same for those from before it was unwilling. Nodes may differ on that for a moment, and a purge reads every slot.
const SOON: Duration = Duration::from_millis(100);
/// Enough for the groups of three failed nodes, in 2 MiB that is touched only once a hint arrives.
const SLOTS: u64 = 1 << 18;

/// A direct-mapped cache from group to leader. Losing an entry costs one redirect.
pub(crate) struct Hints {
    /// The group's high bits, then the node. Node 0 means none.
    slots: Vec<(u32, u32)>,
    unwilling: FxHashSet<u32>,
    /// When the hints that name those are to be dropped, if there are any.
    purge_at: Option<Instant>,
}

impl Hints {
    pub(crate) fn new(unwilling: &[u32]) -> Hints {
        Hints { slots: Vec::new(), unwilling: unwilling.iter().copied().collect(), purge_at: None }
    }

    pub(crate) fn get(&self, group: u64) -> Option<u32> {
        let (high, node) = *self.slots.get((group % SLOTS) as usize)?;
        (node != 0 && high == (group / SLOTS) as u32).then_some(node)
    }

    pub(crate) fn set(&mut self, group: u64, node: u32, now: Instant) {
        if self.slots.is_empty() {
            self.slots = vec![(0, 0); SLOTS as usize];
        }
        self.slots[(group % SLOTS) as usize] = ((group / SLOTS) as u32, node);
        if self.is_unwilling(node) {
            self.purge_at.get_or_insert(now + FLEETING);
        }
    }

    pub(crate) fn is_unwilling(&self, node: u32) -> bool {
        self.unwilling.contains(&node)
    }

    pub(crate) fn set_unwilling(&mut self, node: u32, is_unwilling: bool, now: Instant) {
        if !is_unwilling {
            self.unwilling.remove(&node);
        } else if self.unwilling.insert(node) {
            self.purge_at.get_or_insert(now + SOON);
        }
    }

    /// Drops the hints that name unwilling nodes, if it is time to.
    pub(crate) fn expire(&mut self, now: Instant) {
        if self.purge_at.take_if(|at| *at <= now).is_some() {
            for &node in &self.unwilling {
                self.slots.iter_mut().filter(|slot| slot.1 == node).for_each(|slot| slot.1 = 0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_colliding_group_evicts_and_never_inherits() {
        let mut hints = Hints::new(&[]);
        hints.set(7, 2, Instant::now());
        assert_eq!((hints.get(7), hints.get(7 + SLOTS)), (Some(2), None));
        hints.set(7 + SLOTS, 3, Instant::now());
        assert_eq!((hints.get(7), hints.get(7 + SLOTS)), (None, Some(3)));
    }

    #[test]
    fn a_hint_that_names_an_unwilling_node_does_not_last() {
        let (mut hints, now) = (Hints::new(&[]), Instant::now());
        [(7, 1), (8, 2)].into_iter().for_each(|(group, node)| hints.set(group, node, now));
        hints.set_unwilling(1, true, now);
        hints.expire(now + SOON);
        hints.set(9, 1, now + SOON);
        hints.expire(now + FLEETING);
        assert_eq!([7, 8, 9].map(|group| hints.get(group)), [None, Some(2), Some(1)]);
        hints.expire(now + SOON + FLEETING);
        assert_eq!([8, 9].map(|group| hints.get(group)), [Some(2), None]);
    }
}
