//! Where groups were last found to be led.

/// Enough for the groups of three failed nodes, in 2 MiB that is touched only once a hint arrives.
const SLOTS: u64 = 1 << 18;

/// A direct-mapped cache from group to leader. Losing an entry costs one redirect.
pub(crate) struct Hints {
    /// The group's high bits, then the node. Node 0 means none.
    slots: Vec<(u32, u32)>,
}

impl Hints {
    pub(crate) fn new() -> Hints {
        Hints { slots: Vec::new() }
    }

    pub(crate) fn get(&self, group: u64) -> Option<u32> {
        let (high, node) = *self.slots.get((group % SLOTS) as usize)?;
        (node != 0 && high == (group / SLOTS) as u32).then_some(node)
    }

    pub(crate) fn set(&mut self, group: u64, node: u32) {
        if self.slots.is_empty() {
            self.slots = vec![(0, 0); SLOTS as usize];
        }
        self.slots[(group % SLOTS) as usize] = ((group / SLOTS) as u32, node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_colliding_group_evicts_and_never_inherits() {
        let mut hints = Hints::new();
        hints.set(7, 2);
        assert_eq!((hints.get(7), hints.get(7 + SLOTS)), (Some(2), None));
        hints.set(7 + SLOTS, 3);
        assert_eq!((hints.get(7), hints.get(7 + SLOTS)), (None, Some(3)));
    }
}
