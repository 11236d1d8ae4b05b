//! Bulkheads, which keep the calls for groups that have stopped from crowding out those for others.
//!
//! No node knows which groups have stopped. But a group stops either by itself, or with all those
//! that are on the same nodes. So the calls that share a group, or its holders, share a limit.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tokio::sync::{Semaphore, SemaphorePermit};

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Group(u64),
    Holders(Vec<u32>),
}

impl Key {
    /// How many calls that have long found no leader may be trying at once. Their attempts take
    /// streams of the one connection to each node, and once one has found a leader, all are quick.
    fn attempts(&self) -> usize {
        match self {
            Key::Group(_) => 16,
            Key::Holders(_) => 64,
        }
    }

    /// The most room that they may hold while so much is `free`. So some stays free, however many stop.
    fn most_bytes(&self, free: u64) -> u64 {
        match self {
            Key::Group(_) => free / 2,
            Key::Holders(_) => free,
        }
    }
}

struct Share {
    calls: usize,
    bytes: u64,
    attempts: Arc<Semaphore>,
}

#[derive(Default)]
pub(crate) struct ReplicaSetQuotas(Mutex<FxHashMap<Key, Share>>);

/// One call's part in the shares of its group and of its holders.
pub(crate) struct QuotaShare<'a> {
    quotas: &'a ReplicaSetQuotas,
    shares: [(Key, Arc<Semaphore>); 2],
    bytes: u64,
}

impl ReplicaSetQuotas {
    /// For a call that takes `bytes` of some room.
    pub(crate) fn join(&self, group: u64, mut holders: Vec<u32>, bytes: u64) -> QuotaShare<'_> {
        holders.sort_unstable();
        let mut all = self.0.lock();
        let shares = [Key::Group(group), Key::Holders(holders)].map(|key| {
            let share = all.entry(key.clone()).or_insert_with(|| Share {
                calls: 0,
                bytes: 0,
                attempts: Arc::new(Semaphore::new(key.attempts())),
            });
            (share.calls, share.bytes) = (share.calls + 1, share.bytes + bytes);
            (key, share.attempts.clone())
        });
        QuotaShare { quotas: self, shares, bytes }
    }
}

impl QuotaShare<'_> {
    /// Whether the other calls of its shares leave it its room, of which so much is then `free`.
    pub(crate) fn fits(&self, free: u64) -> bool {
        let all = self.quotas.0.lock();
        self.shares.iter().all(|(key, _)| all[key].bytes - self.bytes <= key.most_bytes(free))
    }

    /// Waits until it may make an attempt, which it may for as long as it keeps the result.
    pub(crate) async fn turn(&self) -> [Option<SemaphorePermit<'_>>; 2] {
        let [(_, group), (_, holders)] = &self.shares;
        [group.acquire().await.ok(), holders.acquire().await.ok()]
    }
}

impl Drop for QuotaShare<'_> {
    fn drop(&mut self) {
        let mut all = self.quotas.0.lock();
        for (key, _) in &self.shares {
            let share = all.get_mut(key).expect("it has joined");
            (share.calls, share.bytes) = (share.calls - 1, share.bytes - self.bytes);
            if share.calls == 0 {
                all.remove(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn calls_that_keep_trying_leave_turns_to_other_groups_and_to_other_holders() {
        let quotas = ReplicaSetQuotas::default();
        let groups = [(0, [1, 2]), (1, [2, 1]), (2, [1, 2]), (3, [1, 2]), (4, [1, 2]), (5, [1, 3])];
        let calls = groups.map(|(group, on)| [(); 20].map(|()| quotas.join(group, on.to_vec(), 0)));
        let turns = calls.each_ref().map(|calls| {
            calls.iter().filter_map(|it| it.turn().now_or_never()).collect::<Vec<_>>()
        });
        assert_eq!(turns.map(|it| it.len()), [16, 16, 16, 16, 0, 16]);
        drop(calls);
        assert!(quotas.0.lock().is_empty());
    }
}
