//! Who runs next, and how many workers that is worth. Free of threads and clocks.

use crate::Config;
use std::{
    collections::{BTreeMap, VecDeque},
    iter,
};

/// While both kinds wait, a hot group gets a turn after this many batches of quiet ones.
const QUIET_BATCHES_IN_A_ROW: u32 = 3;
const UNHURRIED_BATCH: usize = 32;

/// Which queue a ready group joins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Quiet,
    /// Nobody waits for its mail, so it is run in large batches that wake few workers.
    Unhurried,
    Hot {
        last_turn_cost: u32,
    },
}

pub(crate) struct ReadyQueue<T> {
    config: Config,
    quiet: VecDeque<T>,
    unhurried: VecDeque<T>,
    /// Unhurried and hot groups take it in turns.
    unhurried_is_next: bool,
    /// By virtual time, then by arrival. A group is put as far past `virtual_time` as its last turn
    /// cost, so groups share cost evenly even if one message costs many budgets.
    hot: BTreeMap<(u64, u64), T>,
    virtual_time: u64,
    arrivals: u64,
    quiet_streak: u32,
}

impl<T> ReadyQueue<T> {
    pub(crate) fn new(config: Config) -> ReadyQueue<T> {
        assert!((1..=config.max_batch).contains(&config.min_batch), "{config:?}");
        ReadyQueue {
            config,
            quiet: VecDeque::new(),
            unhurried: VecDeque::new(),
            unhurried_is_next: false,
            hot: BTreeMap::new(),
            virtual_time: 0,
            arrivals: 0,
            quiet_streak: 0,
        }
    }

    pub(crate) fn push(&mut self, group: T, class: Class) {
        match class {
            Class::Quiet => self.quiet.push_back(group),
            Class::Unhurried => self.unhurried.push_back(group),
            Class::Hot { last_turn_cost } => {
                self.arrivals += 1;
                let start = self.virtual_time + u64::from(last_turn_cost);
                self.hot.insert((start, self.arrivals), group);
            }
        }
    }

    /// Adds to `batch` a share of the quiet groups, or one hot group, or some unhurried ones.
    /// They never mix, because nothing in a batch is finished until all of it is.
    pub(crate) fn take(&mut self, other_free_workers: usize, batch: &mut Vec<T>) {
        let others_wait = !(self.hot.is_empty() && self.unhurried.is_empty());
        if others_wait && (self.quiet.is_empty() || self.quiet_streak >= QUIET_BATCHES_IN_A_ROW) {
            self.quiet_streak = 0;
            return self.take_others(batch);
        }
        self.take_quiet(other_free_workers, batch);
        self.quiet_streak += u32::from(others_wait);
    }

    pub(crate) fn take_quiet(&mut self, other_free_workers: usize, batch: &mut Vec<T>) {
        let share = self.quiet.len().div_ceil(other_free_workers + 1);
        let size = share.clamp(self.config.min_batch, self.config.max_batch).min(self.quiet.len());
        batch.extend(self.quiet.drain(..size));
    }

    pub(crate) fn take_others(&mut self, batch: &mut Vec<T>) {
        if (self.unhurried.is_empty() || !self.unhurried_is_next)
            && let Some(((start, _), group)) = self.hot.pop_first()
        {
            (self.virtual_time, self.unhurried_is_next) = (start, true);
            return batch.push(group);
        }
        self.unhurried_is_next = false;
        batch.extend(self.unhurried.drain(..UNHURRIED_BATCH.min(self.unhurried.len())));
    }

    /// Adds to `batch` a turn's worth of each kind, for a lane that has no other workers.
    pub(crate) fn take_some_of_each(&mut self, batch: &mut Vec<T>) {
        self.take_quiet(0, batch);
        (0..2).for_each(|_| self.take_others(batch));
    }

    /// Fills `batch` up to `limit` with the groups that are not hot, and have waited too long.
    pub(crate) fn take_starved(
        &mut self,
        is_starved: impl Fn(&T) -> bool,
        limit: usize,
        batch: &mut Vec<T>,
    ) {
        for queue in [&mut self.quiet, &mut self.unhurried] {
            let room = limit.saturating_sub(batch.len());
            batch.extend(iter::from_fn(|| queue.pop_front_if(|it| is_starved(it))).take(room));
        }
    }

    /// The unhurried groups are left out, since they wait on purpose.
    pub(crate) fn waiting(&self) -> usize {
        self.quiet.len() + self.hot.len()
    }

    pub(crate) fn unhurried(&self) -> usize {
        self.unhurried.len()
    }

    /// How many workers it would be worth waking for what is queued.
    pub(crate) fn workers_wanted(&self) -> usize {
        self.wanted_for_quiet() + self.wanted_for_others()
    }

    pub(crate) fn wanted_for_quiet(&self) -> usize {
        self.quiet.len().div_ceil(self.config.min_batch)
    }

    pub(crate) fn wanted_for_others(&self) -> usize {
        self.hot.len() + self.unhurried.len().div_ceil(self.config.unhurried_per_worker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: Class = Class::Hot { last_turn_cost: 100 };
    const QUIET_GROUP: usize = usize::MAX;

    /// Workers that finish their batches in rotation, beside hot groups that never run dry.
    struct Simulation {
        queue: ReadyQueue<usize>,
        batches: Vec<Vec<usize>>,
        next: usize,
    }

    impl Simulation {
        fn new(workers: usize, hot_groups: usize) -> Simulation {
            let mut queue = ReadyQueue::new(Config::default());
            (0..hot_groups).for_each(|group| queue.push(group, HOT));
            Simulation { queue, batches: vec![Vec::new(); workers], next: 0 }
        }

        /// Returns the batch that the next worker takes.
        fn step(&mut self) -> &[usize] {
            self.next = (self.next + 1) % self.batches.len();
            let batch = &mut self.batches[self.next];
            for group in batch.drain(..).filter(|&group| group != QUIET_GROUP) {
                self.queue.push(group, HOT);
            }
            self.queue.take(0, batch);
            batch
        }
    }

    #[test]
    fn hot_groups_spread_over_the_workers() {
        let mut simulation = Simulation::new(8, 5);
        assert_eq!(simulation.queue.workers_wanted(), 5);
        for step in 0..1_000 {
            assert!(simulation.step().len() <= 1, "one worker holds several hot groups");
            let busy = simulation.batches.iter().filter(|batch| !batch.is_empty()).count();
            assert!(step < 8 || busy == 5, "a hot group waits while a worker idles");
        }
    }

    #[test]
    fn a_quiet_group_waits_for_at_most_one_more_hot_turn_however_many_are_queued() {
        for hot_groups in [5, 8, 100] {
            let mut simulation = Simulation::new(8, hot_groups);
            for round in 0..1_000 {
                simulation.queue.push(QUIET_GROUP, Class::Quiet);
                assert!((0..2).any(|_| simulation.step() == [QUIET_GROUP]));
                for _ in 0..round / 10 % 3 {
                    simulation.step();
                }
            }
        }
    }

    #[test]
    fn a_flood_of_quiet_groups_leaves_hot_ones_their_share() {
        let mut simulation = Simulation::new(1, 2);
        (0..100_000).for_each(|_| simulation.queue.push(QUIET_GROUP, Class::Quiet));
        let turns: Vec<usize> = (0..800).map(|_| simulation.step()[0]).collect();
        for group in 0..2 {
            assert_eq!(turns.iter().filter(|&&taken| taken == group).count(), 100);
        }
    }

    #[test]
    fn hot_groups_share_cost_rather_than_turns() {
        let (costs, mut spent) = ([100, 1_000], [0u32; 2]);
        let (mut queue, mut batch) = (ReadyQueue::new(Config::default()), Vec::new());
        (0..2).for_each(|group| queue.push(group, HOT));
        for _ in 0..1_000 {
            queue.take(0, &mut batch);
            let group = batch.pop().unwrap();
            spent[group] += costs[group];
            queue.push(group, Class::Hot { last_turn_cost: costs[group] });
            assert!(spent[0].abs_diff(spent[1]) <= 1_000);
        }
    }

    #[test]
    fn a_batch_is_sized_to_what_is_ready_and_who_is_free() {
        for (ready, other_free_workers, size) in [(3, 7, 3), (40, 7, 16), (80, 3, 20), (80, 0, 32)]
        {
            let (mut queue, mut batch) = (ReadyQueue::new(Config::default()), Vec::new());
            (0..ready).for_each(|group| queue.push(group, Class::Quiet));
            queue.take(other_free_workers, &mut batch);
            assert_eq!(batch, Vec::from_iter(0..size));
        }
    }
}
