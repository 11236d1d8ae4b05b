//! `Admin.InjectFault`

use crate::Node;
use quillmark_control::Event;
use quillmark_placement::Damage;
use quillmark_proto::InjectFaultRequest;
use quillmark_store::Fault;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tonic::Status;

pub(crate) fn inject(node: &Node, request: InjectFaultRequest) -> Result<(), Status> {
    if !node.settings.allow_fault_injection {
        return Err(Status::failed_precondition(
            "this node was not started with --allow-fault-injection",
        ));
    }
    node.log.set_sync_delay(Duration::from_micros(request.sync_delay_micros));
    if let Some(are_withheld) = request.withhold_snapshots {
        node.snapshots.are_withheld.store(are_withheld, Relaxed);
    }
    let damage = [
        (request.alter_group, Fault::Alter),
        (request.garble_group, Fault::Garble),
        (request.malform_group, Fault::Malform),
        (request.drop_group, Fault::Drop),
        (request.drop_page_group, Fault::DropPage),
        (request.stale_group, Fault::Stale),
        (request.miscache_group, Fault::Miscache),
        (request.misfilter_group, Fault::Misfilter),
        (request.behead_group, Fault::Behead),
    ];
    for (group, fault) in damage {
        group.into_iter().for_each(|group| node.state.inject(group, fault));
    }
    if let Some(group) = request.garble_map_at {
        node.control.tell(Event::DamageMap(Damage::Replica(group, node.settings.id)));
    }
    node.budget.clock.observe(request.ledger_time);
    if request.fail_next_sync {
        node.log.fail_next_sync();
    }
    Ok(())
}
