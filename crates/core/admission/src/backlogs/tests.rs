use super::*;
use std::collections::VecDeque;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A leader and its follower, whose pools each get through so many tasks a millisecond.
#[derive(Default)]
struct Pair {
    now: Moment,
    backlogs: [Backlogs; 2],
    queues: [VecDeque<Moment>; 2],
}

#[derive(Default)]
struct Tally {
    refused: usize,
    /// In the follower's pool, and in the leader's.
    waits: [Vec<Duration>; 2],
}

impl Pair {
    fn run(&mut self, millis: u64, offered: usize, capacities: [usize; 2]) -> Tally {
        let (mut tally, follower) = (Tally::default(), 2);
        for _ in 0..millis {
            self.now = self.now + MILLISECOND;
            let (now, leader) = (self.now, &self.backlogs[1]);
            if now.0.is_multiple_of(100_000) {
                leader.set_neighbours([(follower, self.backlogs[0].own(now))].into(), now);
            }
            for _ in 0..offered {
                match leader.admit([follower].into_iter(), now) {
                    true => self.queues.iter_mut().for_each(|queue| queue.push_back(now)),
                    false => tally.refused += 1,
                }
            }
            for (node, queue) in self.queues.iter_mut().enumerate() {
                for _ in 0..capacities[node] {
                    let Some(since) = queue.pop_front() else { break };
                    self.backlogs[node].observe(queue.len(), now);
                    tally.waits[node].push(now - since);
                }
            }
        }
        tally.waits.iter_mut().for_each(|waits| waits.sort());
        tally
    }
}

#[test]
fn a_flood_is_served_at_capacity_with_short_waits_and_then_forgotten() {
    for times in [2, 5, 10] {
        let mut pair = Pair::default();
        pair.run(3_000, 10 * times, [10, 10]);
        let [_, waits] = pair.run(10_000, 10 * times, [10, 10]).waits;
        assert!(waits.len() >= 99_000, "{times}: {}", waits.len());
        assert!(
            waits[waits.len() / 2] < 100 * MILLISECOND,
            "{times}: {:?}",
            waits[waits.len() / 2]
        );
        pair.run(1_000, 5, [10, 10]);
        assert_eq!(pair.run(1_000, 5, [10, 10]).refused, 0);
    }
}

#[test]
fn a_follower_with_a_slower_pool_does_not_fall_ever_further_behind() {
    let mut pair = Pair::default();
    pair.run(3_000, 20, [10, 40]);
    let [waits, _] = pair.run(10_000, 20, [10, 40]).waits;
    assert!(waits.len() >= 85_000, "{}", waits.len());
    assert!(waits.last() < Some(&(500 * MILLISECOND)), "{:?}", waits.last());
}

#[test]
fn a_stall_or_a_pool_that_is_slow_but_not_crowded_refuses_nothing() {
    let mut pair = Pair::default();
    let steps = [(1_000, 100), (300, 0), (1_000, 100)];
    assert!(steps.into_iter().all(|(millis, each)| pair.run(millis, 5, [each; 2]).refused == 0));

    let backlogs = Backlogs::default();
    for now in (0..1_000).map(|tens| Moment(tens * 10_000)) {
        backlogs.observe(50, now);
        assert!(backlogs.admit(std::iter::empty(), now));
    }
}

#[test]
fn only_the_groups_of_a_crowded_neighbour_are_refused() {
    let (backlogs, now) = (Backlogs::default(), Moment(0));
    backlogs.set_neighbours([(2, 2 * FOLLOWER_TARGET)].into(), now);
    let taken = |node| (0..1_000).filter(|_| backlogs.admit([node].into_iter(), now)).count();
    assert!((245..=255).contains(&taken(2)));
    assert_eq!(taken(3), 1_000);
}
