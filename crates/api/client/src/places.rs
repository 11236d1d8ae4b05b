//! The bound on a client's open calls, of which no busy account can take all.

use quillmark_proto::{Op, Request, group_of, op::Kind};
use smallvec::SmallVec;
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Groups that share a counter only look busier than they are.
const COUNTERS: u64 = 1 << 15;
/// For so many places there is one more, kept for calls whose groups have fewer than [`FEW`] others open.
const RESERVE_SHARE: usize = 8;
const FEW: u32 = 4;
const CROWD: u32 = 32;

/// How many other calls were open, as one began, in the busiest of its groups. A payment is judged by its merchant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Company {
    Alone,
    Some,
    Crowd,
}

pub(crate) struct Places {
    shared: Arc<Semaphore>,
    reserve: Arc<Semaphore>,
    /// The open calls, by group.
    open: Arc<[AtomicU32]>,
}

/// A call's place, until it is dropped.
pub(crate) struct Place {
    pub(crate) company: Company,
    open: Arc<[AtomicU32]>,
    counters: Counters,
    _permit: OwnedSemaphorePermit,
}

/// Those of a request's groups.
#[derive(Clone)]
pub(crate) struct Counters(SmallVec<[u16; 8]>);

impl Counters {
    pub(crate) fn of(request: &Request, groups: u64) -> Counters {
        let counter = |account: &[u8]| (group_of(account, groups) % COUNTERS) as u16;
        Counters(match &request.ops[..] {
            [Op { kind: Some(Kind::Transact(it)) }] => {
                it.legs.iter().map(|leg| counter(&leg.account)).collect()
            }
            _ => [counter(&request.account)].into_iter().collect(),
        })
    }

    fn within<'a>(&'a self, open: &'a [AtomicU32]) -> impl Iterator<Item = &'a AtomicU32> {
        self.0.iter().map(|&counter| &open[usize::from(counter)])
    }
}

impl Places {
    pub(crate) fn new(count: usize) -> Places {
        Places {
            shared: Arc::new(Semaphore::new(count)),
            reserve: Arc::new(Semaphore::new(count / RESERVE_SHARE)),
            open: (0..COUNTERS).map(|_| AtomicU32::new(0)).collect(),
        }
    }

    pub(crate) fn try_take(&self, counters: &Counters) -> Option<Place> {
        let from = |places: &Arc<Semaphore>| places.clone().try_acquire_owned().ok();
        let reserved = || (self.others(counters) < FEW).then(|| from(&self.reserve))?;
        Some(self.occupy(from(&self.shared).or_else(reserved)?, counters))
    }

    pub(crate) async fn take(&self, counters: &Counters) -> Place {
        if let Some(place) = self.try_take(counters) {
            return place;
        }
        let permit = self.shared.clone().acquire_owned().await;
        self.occupy(permit.expect("it is never closed"), counters)
    }

    fn others(&self, counters: &Counters) -> u32 {
        counters.within(&self.open).map(|it| it.load(Relaxed)).max().unwrap_or(0)
    }

    fn occupy(&self, permit: OwnedSemaphorePermit, counters: &Counters) -> Place {
        let company = match self.others(counters) {
            0 => Company::Alone,
            1..CROWD => Company::Some,
            CROWD.. => Company::Crowd,
        };
        counters.within(&self.open).for_each(|it| _ = it.fetch_add(1, Relaxed));
        Place { company, open: self.open.clone(), counters: counters.clone(), _permit: permit }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.counters.within(&self.open).for_each(|it| _ = it.fetch_sub(1, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::Leg;

    fn payment(payer: &str, payee: &str) -> Counters {
        let leg = |it: &str| Leg::new(it.to_owned(), []);
        let ops = vec![Op::transact([leg(payer), leg(payee)], "")];
        Counters::of(&Request { ops, ..Request::default() }, 400_000)
    }

    #[test]
    fn payments_to_one_merchant_leave_places_for_others() {
        let places = Places::new(700);
        let pay = |payer: u32| places.try_take(&payment(&payer.to_string(), "merchant"));
        let flood = Vec::from_iter((0..2_000).filter_map(pay));
        assert_eq!((flood.len(), flood[699].company), (700, Company::Crowd));
        assert_eq!(places.try_take(&payment("alice", "bob")).unwrap().company, Company::Alone);
        drop(flood);
        assert_eq!(pay(0).unwrap().company, Company::Alone);
    }
}
