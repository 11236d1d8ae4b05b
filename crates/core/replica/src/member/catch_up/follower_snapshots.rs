//! The snapshots that a follower sends on its leader's behalf.

use crate::{SnapshotOrder, Task, Turn, member::Member};
use quillmark_model::{Backpressure, Body, Ending, Moment, ReplicaId, Urgency};
use std::time::Duration;

/// An order may wait its turn for any time, but is given up once nothing has left for its receiver's node for so long.
const MAX_STANDSTILL: Duration = Duration::from_secs(10);

/// One order at most for each receiver. A restart forgets them, and their transfers too.
#[derive(Default, Hash)]
pub(crate) struct FollowerSnapshots(Vec<FollowerSnapshot>);

#[derive(Hash)]
struct FollowerSnapshot {
    order: SnapshotOrder,
    /// The entry that the copy must reach first, until the order has gone to the applier.
    awaited: Option<u64>,
    taken_at: Moment,
}

impl<T> Member<T> {
    /// Takes an order, or says how the same one stands. Its copy must reach the entry at `least`.
    pub(crate) fn take_order(&mut self, order: SnapshotOrder, least: u64, turn: &mut Turn<'_, T>) {
        let follower_snapshots = &mut self.kept.follower_snapshots.get_or_insert_default().0;
        follower_snapshots.retain(|it| it.order.term == order.term);
        let Some(place) = follower_snapshots.iter().position(|it| it.order.to == order.to) else {
            return follower_snapshots.push(FollowerSnapshot {
                order,
                awaited: Some(least),
                taken_at: turn.now,
            });
        };
        let FollowerSnapshot { order: earlier, awaited, taken_at } = &mut follower_snapshots[place];
        // If one read hangs, other copies may still be leaving.
        let sent_at = turn.budget.stalls.copy_sent_at(order.to.node());
        let sent_at = sent_at
            .filter(|_| turn.budget.backpressure() != Backpressure::Stalled)
            .unwrap_or_default();
        if turn.now - sent_at.max(*taken_at) > MAX_STANDSTILL {
            report(follower_snapshots.remove(place).order, Some(Ending::Final), turn);
        } else if order.is_urgent && !earlier.is_urgent {
            (*earlier, *awaited) = (order, awaited.or(Some(0)));
        } else if awaited.is_none() {
            // One that lags says nothing, and is passed over unless it catches up soon.
            report(order, None, turn);
        }
    }

    /// Passes on the orders that the copy is ready for, and drops those that it cannot carry out.
    pub(crate) fn tend_follower_snapshots(&mut self, is_restoring: bool, turn: &mut Turn<'_, T>) {
        let Some(follower_snapshots) = &mut self.kept.follower_snapshots else { return };
        // The applier forgets its orders then.
        let (consensus, is_unfit) = (&self.consensus, self.kept.is_quarantined || is_restoring);
        follower_snapshots.0.retain_mut(|FollowerSnapshot { order, awaited, .. }| {
            if order.term != consensus.term() {
                return false;
            }
            let has_reached = awaited.is_none_or(|index| index <= consensus.agreed());
            let is_named = consensus.membership().members().any(|id| id == order.to);
            if is_unfit || has_reached && !is_named {
                report(*order, Some(Ending::Final), turn);
                return false;
            }
            if has_reached && awaited.take().is_some() {
                let SnapshotOrder { leader, to, is_urgent, .. } = *order;
                *order = SnapshotOrder::new(consensus, leader, to, is_urgent);
                turn.hand_to_applier(Task::SendSnapshot(*order));
            }
            // A learner that has been promoted has its copy, and the leader needs no word of that.
            !(has_reached && order.is_move && consensus.membership().votes(order.to))
        });
        self.kept.follower_snapshots.take_if(|it| it.0.is_empty());
    }

    /// Tells the leader that the transfer to `to` is over, if it was the leader's order.
    pub(crate) fn end_follower_snapshot(
        &mut self,
        to: ReplicaId,
        how: Ending,
        turn: &mut Turn<'_, T>,
    ) {
        let Some(follower_snapshots) = &mut self.kept.follower_snapshots else { return };
        for ended in
            follower_snapshots.0.extract_if(.., |it| it.order.to == to && it.awaited.is_none())
        {
            report(ended.order, Some(how), turn);
        }
    }
}

fn report<T>(order: SnapshotOrder, ending: Option<Ending>, turn: &mut Turn<'_, T>) {
    let body = Body::SnapshotStatus { to: order.to, ending };
    turn.send(order.from, order.leader, order.term, body, Urgency::Lazy);
}
