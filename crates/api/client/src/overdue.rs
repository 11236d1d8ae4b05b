//! Which copies have been awaited for long enough, so that another should go.

use crate::{call::Call, link::FULL_BATCH_BYTES, links::Links};
use rustc_hash::FxHashMap;
use std::time::Duration;
use tokio::time::Instant;

/// How long past its deadline a copy's answer is awaited, since any answer beats "unknown".
const GRACE: Duration = Duration::from_millis(50);
/// A copy unanswered for this long is sent again, even if its node answers others.
/// It doubles each time.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// Requests of this size are rationed, since it may be their own bytes that hold them up.
const LARGE_BYTES: usize = 4 << 10;
/// No more of them are sent again while so much that was is unanswered.
const RATION_BYTES: usize = 256 << 10;

/// One pass over the open calls. Returns the ids of those to take out of flight.
pub(crate) fn find(calls: &mut FxHashMap<u64, Call>, links: &mut Links, now: Instant) -> Vec<u64> {
    let (mut awaited, mut resent) = (FxHashMap::<u32, (usize, usize)>::default(), 0);
    for call in calls.values() {
        let Some(flight) = call.flight else { continue };
        let (sum, largest) = awaited.entry(flight.node).or_default();
        (*sum, *largest) = (*sum + call.bytes(), call.bytes().max(*largest));
        if call.was_overdue && call.bytes() >= LARGE_BYTES {
            resent += call.bytes();
        }
    }
    let next_batch = |&(sum, largest): &(usize, usize)| sum.min(FULL_BATCH_BYTES + largest);
    links.tick(|node| awaited.get(&node).map(next_batch), now);

    let (mut ids, mut large) = (Vec::new(), Vec::new());
    for (&id, call) in calls {
        let Some(flight) = &mut call.flight else { continue };
        if now >= call.deadline {
            ids.extend((now >= call.deadline + GRACE).then_some(id));
            continue;
        }
        let progress = links.progress(flight.node);
        // Its turn has not come while only earlier copies are answered.
        if flight.number > progress.latest_answered {
            flight.since = flight.since.max(progress.replied_at.unwrap_or(flight.since));
        }
        let is_stranded = progress.silent_at.is_some_and(|at| flight.since <= at);
        let limit = progress.patience.stretch(RESEND_AFTER * (1 << call.times_forgotten));
        if !is_stranded && now < flight.since + limit {
            continue;
        }
        if call.bytes() < LARGE_BYTES || call.was_overdue {
            call.note_overdue(!is_stranded);
            ids.push(id);
        } else {
            large.push((id, call, is_stranded));
        }
    }
    large.sort_unstable_by_key(|(id, ..)| *id);
    for (id, call, is_stranded) in large {
        if resent < RATION_BYTES {
            resent += call.bytes();
            call.note_overdue(!is_stranded);
            ids.push(id);
        }
    }
    ids
}
