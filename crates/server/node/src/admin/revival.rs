//! A node's part in `quillmark cluster recover`.

use crate::Node;
use prost::Message;
use quillmark_ledger::{Head, visit_intents};
use quillmark_model::{Data, GroupId, METADATA_GROUP};
use quillmark_proto::{ListSurvivorsRequest, ReviveRequest, Survivor, Survivors};
use quillmark_replica::Revival;
use quillmark_wiring::revival::{self, Log};
use std::sync::atomic::Ordering::Relaxed;
use tonic::Status;

/// For each page.
const INTENTS_BYTES: usize = 2 << 20;

pub(crate) fn survivors(node: &Node, request: ListSurvivorsRequest) -> Option<Survivors> {
    let mut room = request.with_intents.then_some(INTENTS_BYTES);
    let list = || revival::survivors(node, request, |it| log_of(node, it));
    let mut page = node.loaded.load(Relaxed).then(list)??;
    for survivor in &mut page.survivors {
        survivor.is_condemned = node.state.marks().holds_condemned(survivor.group);
        room = room.map(|room| add_intents(node, survivor, room));
    }
    Some(page)
}

/// Returns how much of `room` is left.
fn add_intents(node: &Node, survivor: &mut Survivor, mut room: usize) -> usize {
    let head = node.state.applied(survivor.group).and_then(|it| Head::of(&it));
    let may_have_any = head.is_some_and(|it| it.final_through < it.time);
    if let Some(copy) = may_have_any.then(|| node.state.snapshot(survivor.group)).flatten() {
        // The command proves the copy afterwards, and so hears of a read that fails.
        visit_intents(&|start, end, visit| _ = copy.scan(start, end, visit), |intent| {
            if let Some(left) = room.checked_sub(intent.encoded_len()) {
                room = left;
                survivor.intents.push(intent);
            } else {
                survivor.intents_left_out += 1;
            }
        });
    }
    room
}

pub(crate) fn revive(node: &Node, mut order: ReviveRequest) -> Result<(), Status> {
    if order.survivors.iter().any(|survivor| survivor.term > Revival::MAX_TERM) {
        return Err(Status::invalid_argument("a term may be at most 2^60"));
    }
    if order.cursors_ended_in == 0 && !order.survivors.is_empty() {
        return Err(Status::failed_precondition(
            "no group is revived until the feed's cursors are void; recover with the `quillmark` \
             command of the nodes' own release",
        ));
    }
    order.without_metadata &= node.state.marks().holds_condemned(METADATA_GROUP);
    if node.loaded.load(Relaxed) {
        revival::revive(node, order, |group| log_of(node, group));
    }
    Ok(())
}

fn log_of(node: &Node, group: GroupId) -> Option<Log> {
    node.replicas.inspect(group, Log::of).flatten()
}
