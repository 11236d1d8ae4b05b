//! The buffers that hold mail. An idle mailbox has none, and an empty one is used again.
//!
//! This is a magazine allocator: each thread keeps a few buffers of its own, and trades them with
//! the others only a magazine at a time. So mail needs no allocation, even if one thread sends it all
//! and another reads it all, and it is mostly written to memory that is in the cache.

use crate::table::prefetch_from;
use parking_lot::Mutex;
use std::{cell::RefCell, collections::VecDeque};
use thread_local::ThreadLocal;

const BUFFERS_PER_MAGAZINE: usize = 64;
/// The most magazines that no thread holds.
const SPARE_MAGAZINES: usize = 64;
/// A buffer that has grown beyond this many messages is freed.
const KEPT_CAPACITY: usize = 8;

/// Messages, each with its cost.
pub(crate) type Buffer<M> = VecDeque<(M, u32)>;

pub(crate) struct Buffers<M: Send> {
    own: ThreadLocal<RefCell<Vec<Buffer<M>>>>,
    spare: Mutex<Vec<Vec<Buffer<M>>>>,
}

impl<M: Send> Buffers<M> {
    pub(crate) fn new() -> Buffers<M> {
        Buffers { own: ThreadLocal::new(), spare: Mutex::default() }
    }

    /// An empty buffer. The next is fetched meanwhile, since a sender has mail for many groups.
    pub(crate) fn take(&self) -> Buffer<M> {
        let mut own = self.own.get_or_default().borrow_mut();
        if own.is_empty() {
            own.extend(self.spare.lock().pop().into_iter().flatten());
        }
        let buffer = own.pop().unwrap_or_default();
        if let Some(next) = own.last() {
            prefetch_from(next.as_slices().0.as_ptr().cast(), size_of::<(M, u32)>());
        }
        buffer
    }

    /// Takes back a buffer that is empty.
    pub(crate) fn give(&self, mut buffer: Buffer<M>) {
        if buffer.capacity() > KEPT_CAPACITY {
            return;
        }
        buffer.clear(); // So its next message goes at its start.
        let mut own = self.own.get_or_default().borrow_mut();
        own.push(buffer);
        if own.len() >= 4 * BUFFERS_PER_MAGAZINE {
            let coldest = own.drain(..BUFFERS_PER_MAGAZINE).collect();
            let mut spare = self.spare.lock();
            if spare.len() < SPARE_MAGAZINES {
                spare.push(coldest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_thread_gives_back_serves_another_and_is_bounded() {
        let buffers = Buffers::<u8>::new();
        let used = || VecDeque::with_capacity(KEPT_CAPACITY);
        (0..100_000).for_each(|_| buffers.give(used()));
        let take_all = || (0..).take_while(|_| buffers.take().capacity() > 0).count();
        let reused = std::thread::scope(|scope| scope.spawn(take_all).join().unwrap());
        assert_eq!(reused, SPARE_MAGAZINES * BUFFERS_PER_MAGAZINE);
    }
}
