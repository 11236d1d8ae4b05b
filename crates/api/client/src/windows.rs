//! The credits that nodes have given for busy groups: see `GroupWindow` in `quillmark.proto`.

use quillmark_proto::GroupWindow;
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

const LIFETIME: Duration = Duration::from_secs(1);
const DEEP: u32 = 64;

/// A node, and a group.
pub(crate) type Key = (u32, u64);

#[derive(Default)]
pub(crate) struct Windows(FxHashMap<Key, Window>);

pub(crate) struct Window {
    size: u32,
    lapses_at: Instant,
    /// Requests sent before the first word of this window are not counted.
    in_flight: u32,
    /// The calls that wait for room, oldest first. Some may have ended since.
    held: VecDeque<u64>,
}

impl Window {
    pub(crate) fn is_full(&self, now: Instant) -> bool {
        self.in_flight >= self.size && now < self.lapses_at
    }

    /// Whether the node has enough of the group's requests to go on with.
    pub(crate) fn is_deep(&self) -> bool {
        self.in_flight >= DEEP
    }

    pub(crate) fn take_credit(&mut self) {
        self.in_flight += 1;
    }

    pub(crate) fn hold(&mut self, call: u64) {
        self.held.push_back(call);
    }
}

impl Windows {
    pub(crate) fn get(&mut self, key: Key) -> Option<&mut Window> {
        self.0.get_mut(&key)
    }

    pub(crate) fn set(&mut self, node: u32, given: GroupWindow, now: Instant) {
        let new = || Window { size: 0, lapses_at: now, in_flight: 0, held: VecDeque::new() };
        let window = self.0.entry((node, given.group)).or_insert_with(new);
        (window.size, window.lapses_at) = (given.requests.max(1), now + LIFETIME);
    }

    pub(crate) fn return_credit(&mut self, key: Key) {
        self.get(key).expect("a window outlives its credits").in_flight -= 1;
    }

    /// The oldest held call, if there is room for it.
    pub(crate) fn release(&mut self, key: Key, now: Instant) -> Option<u64> {
        self.get(key).filter(|window| !window.is_full(now))?.held.pop_front()
    }

    /// Forgets the windows that have lapsed and are not in use, and returns those that hold calls.
    pub(crate) fn tick(&mut self, now: Instant) -> Vec<Key> {
        self.0.retain(|_, it| now < it.lapses_at || it.in_flight > 0 || !it.held.is_empty());
        self.0.iter().filter(|(_, window)| !window.held.is_empty()).map(|(&key, _)| key).collect()
    }
}
