//! A node's part in `quillmark cluster recover`.

use crate::Node;
use prost::Message;
use quillmark_ledger::{Head, Scanner, preview, visit_intents};
use quillmark_model::{Applied, Data, GroupId, METADATA_GROUP};
use quillmark_proto::{ListSurvivorsRequest, ReviveRequest, Survivor, Survivors};
use quillmark_replica::ForcedRecovery;
use quillmark_runtime::forced_recovery;
use quillmark_runtime::forced_recovery::Log;
use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use tonic::Status;

/// For each page.
const INTENTS_BYTES: usize = 2 << 20;
const INTENTS_TIME: Duration = Duration::from_millis(500);

pub(crate) fn survivors(node: &Node, request: ListSurvivorsRequest) -> Option<Survivors> {
    let mut room = request.with_intents.then_some(INTENTS_BYTES);
    let list = || forced_recovery::survivors(node, request, |it| log_of(node, it));
    let mut page = node.loaded.load(Relaxed).then(list)??;
    let (began, found) = (Instant::now(), std::mem::take(&mut page.survivors));
    for mut survivor in found {
        if room.is_some() && !page.survivors.is_empty() && began.elapsed() > INTENTS_TIME {
            page.next = Some(survivor.group);
            break;
        }
        survivor.is_condemned = node.state.marks().holds_quarantined(survivor.group);
        room = room.map(|room| add_intents(node, &mut survivor, room));
        page.survivors.push(survivor);
    }
    Some(page)
}

/// Adds those that a forced recovery would inherit, and the payments that it would make, since it
/// commits the whole log. Returns how much of `room` is left.
fn add_intents(node: &Node, survivor: &mut Survivor, mut room: usize) -> usize {
    let group = survivor.group;
    let is_clear = |it: Applied| {
        it.position.index >= survivor.last_index
            && Head::of(&it).is_none_or(|head| head.final_through >= head.time)
    };
    let may_have_any = group != METADATA_GROUP && !node.state.applied(group).is_none_or(is_clear);
    let Some(copy) = may_have_any.then(|| node.state.snapshot(group)).flatten() else {
        return room;
    };
    let next = copy.applied().position.index + 1;
    let entries = node.replicas.inspect(group, |it| it.entries_from(next)).unwrap_or_default();
    // The command proves the copy afterwards, and so hears of a read that fails.
    let scan: Scanner<'_> = &|start, end, visit| _ = copy.scan(start, end, visit);
    let payments = preview((group, copy.applied(), scan), &entries, |scan| {
        visit_intents(scan, |intent| {
            if let Some(left) = room.checked_sub(intent.encoded_len()) {
                room = left;
                survivor.intents.push(intent);
            } else {
                survivor.intents_left_out += 1;
            }
        })
    });
    for payment in payments {
        match room.checked_sub(payment.encoded_len()) {
            Some(left) => {
                room = left;
                survivor.payments.push(payment);
            }
            None => survivor.intents_left_out += 1,
        }
    }
    room
}

pub(crate) fn revive(node: &Node, mut order: ReviveRequest) -> Result<(), Status> {
    if order.survivors.iter().any(|survivor| survivor.term > ForcedRecovery::MAX_TERM) {
        return Err(Status::invalid_argument("a term may be at most 2^60"));
    }
    if order.cursors_ended_in == 0 && !order.survivors.is_empty() {
        return Err(Status::failed_precondition(
            "no group is revived until the feed's cursors are void; recover with the `quillmark` \
             command of the nodes' own release",
        ));
    }
    order.without_metadata &= node.state.marks().holds_quarantined(METADATA_GROUP);
    if node.loaded.load(Relaxed) {
        forced_recovery::revive(node, order, |group| log_of(node, group));
    }
    Ok(())
}

fn log_of(node: &Node, group: GroupId) -> Option<Log> {
    node.replicas.inspect(group, Log::of).flatten()
}
