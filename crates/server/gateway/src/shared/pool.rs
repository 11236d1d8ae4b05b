//! A shared resource with hierarchical fair sharing: the caller that holds the most is evicted
//! first.
//!
//! Holdings are summed by certificate, within that by host, and within that by connection. So a
//! caller gains nothing by spreading over connections, and those that share a certificate, or a
//! plain port, are still told apart.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio_util::sync::CancellationToken;

/// A caller gives way only to one that holds this many times less, so that two never take turns.
const MARGIN: u64 = 2;

/// A caller's certificate, host and connection, each as a number.
pub(crate) type Owner = [u64; 3];

pub(crate) struct Pool {
    /// Up to here, anyone may take more.
    ample: u64,
    limit: u64,
    root: Mutex<Branch>,
    reservations: AtomicU64,
}

#[derive(Default)]
struct Branch {
    held: u64,
    /// How many times its holdings count against those of its siblings.
    weight: u64,
    branches: FxHashMap<u64, Branch>,
    /// Only a reservation has one.
    evicted: Option<CancellationToken>,
    /// From then on, a reservation gives way without a margin.
    turn_ends: Option<Instant>,
}

/// What one call or connection holds of a pool. It loses all of that at once, or none.
pub(crate) struct Reservation {
    pool: Arc<Pool>,
    path: [u64; 4],
}

impl Pool {
    pub(crate) fn new(limit: u64) -> Arc<Pool> {
        Pool::with_reserve(limit, 0)
    }

    /// The heaviest callers are refused the last `reserve`, so that they seldom have to be evicted.
    pub(crate) fn with_reserve(limit: u64, reserve: u64) -> Arc<Pool> {
        Arc::new(Pool {
            ample: limit - reserve,
            limit,
            root: Mutex::default(),
            reservations: 0.into(),
        })
    }

    pub(crate) fn limit(&self) -> u64 {
        self.limit
    }

    pub(crate) fn held(&self) -> u64 {
        self.root.lock().held
    }

    /// What anyone may still take.
    pub(crate) fn free(&self) -> u64 {
        self.ample.saturating_sub(self.held())
    }

    /// An empty reservation. When `evicted` is cancelled, its owner must let go of all that it
    /// covers.
    pub(crate) fn reserve(
        self: &Arc<Pool>,
        owner: Owner,
        evicted: &CancellationToken,
    ) -> Reservation {
        self.weighted_reservation(owner, 1, evicted)
    }

    /// The same, for a certificate whose holdings count `weight` times.
    pub(crate) fn weighted_reservation(
        self: &Arc<Pool>,
        [certificate, host, connection]: Owner,
        weight: u64,
        evicted: &CancellationToken,
    ) -> Reservation {
        let path = [certificate, host, connection, self.reservations.fetch_add(1, Relaxed)];
        let mut root = self.root.lock();
        let leaf = path.iter().fold(&mut *root, |branch, key| {
            branch.branches.entry(*key).or_insert_with(|| Branch { weight, ..Branch::default() })
        });
        leaf.evicted = Some(evicted.clone());
        Reservation { pool: self.clone(), path }
    }

    /// A reservation of `amount`, for a pool whose reservations are never evicted. The reserve is
    /// only for callers that hold much less than another.
    pub(crate) fn try_reserve(self: &Arc<Pool>, owner: Owner, amount: u64) -> Option<Reservation> {
        let reservation = self.reserve(owner, &CancellationToken::new());
        let mut root = self.root.lock();
        let held = root.held + amount;
        let is_granted = held <= self.limit
            && (held <= self.ample || root.heavier_than(&reservation.path, amount).is_some())
            && root.change(&reservation.path, amount as i64);
        // Dropping the reservation takes the lock.
        drop(root);
        is_granted.then_some(reservation)
    }
}

impl Reservation {
    /// Takes more, if need be from callers that hold much more than this one then would.
    pub(crate) fn try_grow(&self, amount: u64) -> bool {
        let (Pool { ample, limit, .. }, mut root) = (&*self.pool, self.pool.root.lock());
        let mut has_room = root.held + amount <= *ample;
        while !has_room {
            let Some(heavier) = root.heavier_than(&self.path, amount) else { return false };
            if root.held + amount > *limit {
                root.evict(&heavier);
            }
            has_room = root.held + amount <= *limit;
        }
        root.change(&self.path, amount as i64)
    }

    /// The same, for a turn of some `length`. It also takes from any caller that holds more than this one
    /// does, if that has had its turn. The oldest reservation goes first.
    pub(crate) fn try_take_turn(&self, amount: u64, now: Instant, length: Duration) -> bool {
        while !self.try_grow(amount) {
            let mut root = self.pool.root.lock();
            match root.oldest_above(&self.path) {
                Some((turn_ends, path)) if turn_ends <= now => root.evict(&path),
                _ => return false,
            }
        }
        let mut root = self.pool.root.lock();
        let leaf =
            self.path.iter().try_fold(&mut *root, |branch, key| branch.branches.get_mut(key));
        leaf.map(|it| it.turn_ends = Some(now + length)).is_some()
    }

    /// Takes what cannot be refused. Whoever then holds the most may be evicted, even this
    /// reservation.
    pub(crate) fn grow(&self, amount: u64) {
        let mut root = self.pool.root.lock();
        root.change(&self.path, amount as i64);
        while root.held > self.pool.limit {
            let heaviest = root.heaviest_reservation();
            root.evict(&heaviest);
        }
    }

    pub(crate) fn shrink(&self, amount: u64) {
        self.pool.root.lock().change(&self.path, -(amount as i64));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.root.lock().remove(&self.path);
    }
}

impl Branch {
    /// False if the reservation has been evicted.
    fn change(&mut self, path: &[u64], by: i64) -> bool {
        let is_there = path.split_first().is_none_or(|(key, rest)| {
            self.branches.get_mut(key).is_some_and(|branch| branch.change(rest, by))
        });
        if is_there {
            self.held = self.held.strict_add_signed(by);
        }
        is_there
    }

    fn remove(&mut self, path: &[u64]) -> Option<Branch> {
        let (key, rest) = path.split_first()?;
        let reservation = match rest {
            [] => self.branches.remove(key)?,
            _ => self.branches.get_mut(key)?.remove(rest)?,
        };
        if self.branches.get(key).is_some_and(|branch| branch.branches.is_empty()) {
            self.branches.remove(key);
        }
        self.held -= reservation.held;
        Some(reservation)
    }

    fn evict(&mut self, path: &[u64]) {
        self.remove(path)
            .and_then(|reservation| reservation.evicted)
            .expect("it names a lease")
            .cancel();
    }

    /// Of equal connections or reservations, the oldest.
    fn heaviest(&self) -> Option<(&u64, &Branch)> {
        self.branches.iter().max_by_key(|(key, it)| (it.held * it.weight, Reverse(*key)))
    }

    fn heaviest_reservation(&self) -> Vec<u64> {
        let way = std::iter::successors(self.heaviest(), |(_, branch)| branch.heaviest());
        way.map(|(key, _)| *key).collect()
    }

    /// Among callers that hold more than the one at `path`, the reservation whose turn ends first,
    /// and when.
    fn oldest_above(&self, path: &[u64]) -> Option<(Instant, Vec<u64>)> {
        let own = path.first().and_then(|key| self.branches.get(key)).map_or(0, |it| it.held);
        let below = self.branches.iter().filter_map(|(key, branch)| {
            let (turn_ends, rest) = match path {
                [_] => None,
                [first, rest @ ..] if first == key => branch.oldest_above(rest),
                _ => (branch.held > own).then(|| branch.oldest_above(&[]))?,
            }?;
            Some((turn_ends, [vec![*key], rest].concat()))
        });
        below.chain(self.turn_ends.map(|it| (it, Vec::new()))).min()
    }

    /// A reservation that must give way if the one at `path` wants `amount` more. It is never of
    /// the same connection.
    fn heavier_than(&self, path: &[u64], amount: u64) -> Option<Vec<u64>> {
        let (key, rest) = path.split_first().filter(|(_, rest)| !rest.is_empty())?;
        let (own, (other_key, other)) = (self.branches.get(key)?, self.heaviest()?);
        let wanted = ((own.held + amount) * own.weight).max(1);
        Some(match other.held * other.weight >= MARGIN * wanted {
            true => [vec![*other_key], other.heaviest_reservation()].concat(),
            false => [vec![*key], own.heavier_than(rest, amount)?].concat(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(
        pool: &Arc<Pool>,
        owner: Owner,
        amount: u64,
    ) -> Option<(Reservation, CancellationToken)> {
        let evicted = CancellationToken::new();
        let reservation = pool.reserve(owner, &evicted);
        reservation.try_grow(amount).then_some((reservation, evicted))
    }

    #[test]
    fn a_certificate_gains_nothing_by_spreading_over_connections() {
        let pool = Pool::new(12);
        let honest = take(&pool, [1, 1, 0], 2).unwrap();
        let greedy: Vec<_> = (1..100).filter_map(|it| take(&pool, [2, it, it], 1)).collect();
        assert_eq!(greedy.len(), 10);
        let more: Vec<_> = (0..100).filter_map(|_| take(&pool, [1, 1, 0], 1)).collect();
        let evicted = greedy.iter().filter(|it| it.1.is_cancelled()).count();
        assert_eq!((more.len(), evicted, honest.1.is_cancelled()), (2, 2, false));
        drop((honest, greedy, more));
        assert_eq!(pool.held(), 0);
        assert!(pool.root.lock().branches.is_empty());
    }

    #[test]
    fn those_that_share_a_certificate_are_told_apart_by_connection() {
        let pool = Pool::new(4);
        let greedy: Vec<_> = (0..9).filter_map(|_| take(&pool, [1, 1, 1], 1)).collect();
        let _light = take(&pool, [1, 1, 2], 1).unwrap();
        let evicted: Vec<_> = greedy.iter().map(|it| it.1.is_cancelled()).collect();
        assert_eq!(evicted, [true, false, false, false]);
        assert!(!greedy[0].0.try_grow(0) && take(&pool, [1, 1, 1], 1).is_none());
    }

    #[test]
    fn equals_give_way_once_they_have_had_their_turn_but_not_to_one_that_holds_as_much() {
        let (pool, began) = (Pool::new(2), Instant::now());
        let enter = |owner, second| {
            let (evicted, now) = (CancellationToken::new(), began + Duration::from_secs(second));
            let reservation = pool.reserve(owner, &evicted);
            reservation
                .try_take_turn(1, now, Duration::from_secs(60))
                .then_some((reservation, evicted))
        };
        let (first, second) = (enter([1, 1, 1], 0).unwrap(), enter([2, 1, 2], 1).unwrap());
        assert!(enter([3, 1, 3], 59).is_none() && enter([2, 1, 2], 99).is_none());
        let _third = enter([3, 1, 3], 99).unwrap();
        assert_eq!((first.1.is_cancelled(), second.1.is_cancelled()), (true, false));
        assert!(enter([3, 1, 4], 99).is_none() && enter([2, 1, 4], 99).is_some());
    }

    #[test]
    fn without_eviction_the_reserve_goes_to_light_callers_and_the_limit_holds() {
        let pool = Pool::with_reserve(12, 4);
        let heavy: Vec<_> = (0..99).filter_map(|_| pool.try_reserve([1, 1, 0], 1)).collect();
        let light: Vec<_> = (1..99).filter_map(|it| pool.try_reserve([1, 1, it], 1)).collect();
        assert_eq!((heavy.len(), light.len(), pool.held()), (8, 4, 12));
        drop((heavy, light));
        assert!(pool.root.lock().branches.is_empty());
    }

    #[test]
    fn the_heaviest_is_refused_the_reserve_and_evicted_only_at_the_limit() {
        let pool = Pool::with_reserve(100, 50);
        let (heavy, evicted) = take(&pool, [1, 1, 1], 50).unwrap();
        assert!(!heavy.try_grow(1));
        let (light, _) = take(&pool, [2, 2, 2], 20).unwrap();
        heavy.grow(30);
        assert!(!evicted.is_cancelled());
        light.grow(1);
        heavy.shrink(30);
        assert_eq!((evicted.is_cancelled(), pool.held()), (true, 21));
    }
}
