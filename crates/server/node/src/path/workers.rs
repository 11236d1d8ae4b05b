//! The consensus workers. They only compute and read memory: all that could wait is handed to another thread.

use super::{Waiter, priority::priority_for};
use crate::Node;
use quillmark_model::{GroupId, METADATA_GROUP};
use quillmark_replica::{Effects, Input, Replica, Role, Visit};
use quillmark_runtime as runtime;
use quillmark_scheduler::{Handler, Inbox, WorkerRole};
use quillmark_telemetry::Stage;
use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

pub(crate) struct Worker {
    node: Arc<Node>,
    inputs: Vec<Input<Waiter>>,
    /// Gathered over a batch, so that many groups share each hand-off.
    effects: Effects<Waiter>,
    /// Counted over a batch too, since all workers share the node's counters.
    turns: u64,
    mail: u64,
    /// Whether groups were hot and how long they waited, with the number of those that were delivered together.
    waits: Vec<((bool, Duration), u64)>,
    /// When the first client's request of this batch was taken.
    taken: Option<Instant>,
}

impl Worker {
    pub(crate) fn new(node: Arc<Node>) -> Worker {
        Worker {
            node,
            inputs: Vec::new(),
            effects: Effects::default(),
            turns: 0,
            mail: 0,
            waits: Vec::new(),
            taken: None,
        }
    }
}

/// Stamps the clients' requests among `inputs`. Returns the time, if there are any.
fn note_turn(inputs: &mut [Input<Waiter>], now: &mut Option<Instant>) -> Option<Instant> {
    let tickets = inputs.iter_mut().filter_map(|input| match input {
        Input::Request(_, waiter) => waiter.client_mut(),
        _ => None,
    });
    tickets.fold(None, |_, ticket| {
        ticket.trace().note_turn(*now.get_or_insert_with(Instant::now));
        *now
    })
}

struct Prefetch;

impl Visit for Prefetch {
    fn visit<V: ?Sized>(&self, value: &V) {
        quillmark_scheduler::prefetch(value);
    }

    fn visit_room<V>(&self, items: &[V], count: usize) {
        quillmark_scheduler::prefetch_from(items.as_ptr().cast(), count * size_of::<V>());
    }
}

impl Handler for Worker {
    type State = Replica<Waiter>;
    type Message = Input<Waiter>;

    fn start(&mut self, role: WorkerRole) {
        priority_for(role).apply();
    }

    fn create(&mut self, group: GroupId) -> Replica<Waiter> {
        Replica::new(
            self.node.unloaded.remove(&group).map(|(_, stored)| stored).unwrap_or_default(),
        )
    }

    fn prefetch(&self, group: GroupId, replica: &Replica<Waiter>, pointers: usize) {
        let Node { appliers, state, .. } = &*self.node;
        replica.visit_memory(pointers, &Prefetch);
        match pointers {
            1 => {
                appliers.prefetch_place(group);
                state.prefetch_lock(group);
            }
            2 => {
                appliers.prefetch_state(group);
                state.prefetch_group(group, replica.may_store());
            }
            _ => appliers.with_idle(group, |applier| applier.visit_memory(&Prefetch)),
        }
    }

    fn turn(
        &mut self,
        group: GroupId,
        replica: &mut Replica<Waiter>,
        inbox: &mut Inbox<'_, Input<Waiter>>,
    ) -> Option<Instant> {
        let node = &*self.node;
        match self.waits.last_mut() {
            Some((wait, count)) if *wait == (inbox.hot(), inbox.waited()) => *count += 1,
            _ => self.waits.push(((inbox.hot(), inbox.waited()), 1)),
        }
        if replica.is_quiesced() {
            self.effects.spares.visit_memory(&Prefetch);
        }
        self.inputs.extend(&mut *inbox);
        self.turns += 1;
        self.mail += self.inputs.len() as u64;
        let (taken, sent) =
            (note_turn(&mut self.inputs, &mut self.taken), self.effects.messages.len());
        let before = replica.status().role;
        let timer = runtime::take_turn(node, group, replica, &mut self.inputs, &mut self.effects);
        if let Some(now) = taken.filter(|_| self.effects.messages.len() == sent) {
            node.recorder().note_held(group, now);
        }
        inbox.await_answers(replica.answers_needed());
        let after = replica.status().role;
        if before != after && group != METADATA_GROUP {
            node.metrics.role_changed(before, after);
            node.budget.led_groups.set(group, after == Role::Leader);
        }
        timer.map(|moment| node.clock.instant(moment))
    }

    fn end_batch(&mut self) {
        let (node, effects) = (&*self.node, &mut self.effects);
        runtime::flush(node, effects);
        self.taken = None;
        for ((is_hot, wait), count) in self.waits.drain(..) {
            node.metrics.telemetry.record_many(Stage::RunQueue, is_hot, wait, count);
        }
        node.metrics.turns.add(mem::take(&mut self.turns));
        node.metrics.mail.add(mem::take(&mut self.mail));
        node.metrics.rebuilds.add(mem::take(&mut effects.rebuilds));
        if effects.rewinds > 0 {
            node.metrics.rewinds.add(mem::take(&mut effects.rewinds));
        }
        if effects.elections > 0 {
            node.metrics.elections.add(mem::take(&mut effects.elections));
            node.metrics.handovers.add(mem::take(&mut effects.handovers));
        }
    }
}
