//! The limits of a turn, a batch and a mailbox.

use std::time::Duration;

/// How a pool shares out its time. Cost is roughly bytes.
#[derive(Debug, Clone, Copy)]
pub struct Config {
    /// How many groups can be found without a lock.
    pub expected_groups: usize,
    /// The most messages in one turn.
    pub turn_messages: u32,
    /// A turn ends once it has cost this much.
    pub turn_cost: u64,
    /// [`Delivery::try_send`](crate::Delivery::try_send) refuses while a mailbox holds more than this.
    pub mailbox_cost: u64,
    /// How many quiet groups a worker takes on before it is worth waking another.
    pub min_batch: usize,
    /// The most quiet groups in a batch. A hot group is always a batch of its own.
    pub max_batch: usize,
    /// How many quiet groups may wait for one [`Lane`](crate::Lane). More go to other lanes, and then to other workers.
    pub lane_batch: usize,
    /// After this, deferred mail is treated as prompt.
    pub max_deferral: Duration,
    /// A group that is not hot, and has waited this long for the other workers, is run by the first lane.
    pub max_starvation: Duration,
    /// How many workers run only quiet groups. While one is free, the others leave those to it.
    /// They are at most a third of a pool's threads.
    pub reserved_workers: usize,
    /// How often mail that can wait a little is read.
    pub unhurried_period: Duration,
    /// How often mail that nobody waits for is read.
    pub lazy_period: Duration,
    /// How often mail is read that other mail should have followed.
    pub idle_period: Duration,
    /// How many groups with only such mail a worker takes on before it is worth waking another.
    pub unhurried_per_worker: usize,
}

impl Default for Config {
    /// For handlers that only compute, where a turn is often cheaper than waking a thread.
    fn default() -> Config {
        Config {
            // Gains lookups without a lock: with sixteen fetched at a time, a write took 163 µs of
            // CPU against 175 to 182. Off because the table is allocated in full, and only the
            // caller knows its size. Set it for many groups, as a node does:
            // journal/investigations/hot-account.md.
            expected_groups: 0,
            turn_messages: 128,
            turn_cost: 64 << 10,
            mailbox_cost: 4 << 20,
            min_batch: 16,
            max_batch: 32,
            lane_batch: 12,
            max_deferral: Duration::from_millis(10),
            max_starvation: Duration::from_millis(10),
            // Gains quiet turns where the cores run out: a p99 of 32 and 29 ms against 61 and 33,
            // on two machines of 8 cores. Off because it did harm (80 and 45 against 73 and 34)
            // unless the other threads had a lower priority. Turn it on together with that, as a
            // node does: journal/44-thread-priorities.md.
            reserved_workers: 0,
            unhurried_period: Duration::from_millis(2),
            lazy_period: Duration::from_millis(10),
            idle_period: Duration::from_millis(100),
            unhurried_per_worker: 256,
        }
    }
}

impl Config {
    /// For handlers that may wait on a disk, and so would hold up the rest of a batch.
    pub fn blocking() -> Config {
        Config { min_batch: 1, max_batch: 1, unhurried_per_worker: 32, ..Config::default() }
    }
}
