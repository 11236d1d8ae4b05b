//! What senders and workers share: the groups, the queues and the timers.

use crate::{
    Config,
    buffers::Buffers,
    current_lane,
    dispatcher::Dispatcher,
    lane_queue::LaneQueue,
    ready::Class,
    slot::SlotId,
    table::{Table, spread},
    time::{Clock, Time},
    timers::Timers,
};
use smallvec::SmallVec;
use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A long delivery gives the workers something to start on this often.
pub(crate) const GROUPS_AT_ONCE: usize = 32;

/// A group on its way to a worker.
#[derive(Clone, Copy)]
pub(crate) struct Ready {
    pub(crate) id: SlotId,
    pub(crate) class: Class,
    /// The lane that it belongs to.
    pub(crate) lane: u8,
    pub(crate) since: Time,
}

pub(crate) type ReadyGroups = SmallVec<[Ready; GROUPS_AT_ONCE]>;

pub(crate) struct Shared<S, M: Send> {
    pub(crate) config: Config,
    pub(crate) dispatcher: Dispatcher<Ready>,
    pub(crate) timers: Timers,
    pub(crate) clock: Clock,
    pub(crate) groups: Table<S, M>,
    pub(crate) buffers: Buffers<M>,
    /// How many of the first lanes share the mail of threads that are not lanes.
    pub(crate) open_lanes: AtomicUsize,
    lanes: OnceLock<Vec<LaneQueue>>,
}

impl<S, M: Send> Shared<S, M> {
    pub(crate) fn new(config: Config) -> Shared<S, M> {
        Shared {
            config,
            dispatcher: Dispatcher::new(config),
            timers: Timers::default(),
            clock: Clock::start(),
            groups: Table::new(config.expected_groups),
            buffers: Buffers::new(),
            open_lanes: 1.into(),
            lanes: OnceLock::new(),
        }
    }

    pub(crate) fn set_lanes(&self, lanes: Vec<LaneQueue>) {
        assert!(self.lanes.set(lanes).is_ok(), "a router has one pool in its life");
    }

    pub(crate) fn lanes(&self) -> &[LaneQueue] {
        self.lanes.get().map_or(&[], Vec::as_slice)
    }

    /// The lane that gets a group which is free to move, when this thread sends it mail.
    pub(crate) fn lane_for(&self, key: u64) -> u8 {
        let lanes = self.lanes().len();
        let any_open = || spread(key, self.open_lanes.load(Relaxed).min(lanes));
        current_lane().filter(|&own| own < lanes).unwrap_or_else(any_open) as u8
    }

    /// Queues groups that have been made ready, and leaves `groups` empty.
    pub(crate) fn queue(&self, groups: &mut ReadyGroups) {
        self.offer_to_lanes(groups);
        if !groups.is_empty() {
            self.dispatcher.push(groups.drain(..).map(|ready| (ready, ready.class)));
        }
    }

    /// Each quiet group goes to its own lane, or else to the next that has room. The rest are left in `groups`.
    pub(crate) fn offer_to_lanes(&self, groups: &mut ReadyGroups) {
        let lanes = self.lanes();
        for distance in 0..lanes.len() {
            for (owner, lane) in lanes.iter().cycle().skip(distance).take(lanes.len()).enumerate() {
                if groups.is_empty() {
                    return;
                }
                let wanted = |it: &Ready| it.class == Class::Quiet && usize::from(it.lane) == owner;
                lane.keep(groups, wanted, self.config.lane_batch);
            }
        }
    }
}
