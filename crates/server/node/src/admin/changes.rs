//! `Admin.Change`: an operator's edit to the map.

use crate::Node;
use quillmark_control::{Event, objection_to_destroying};
use quillmark_ledger::NEAR_MICROS;
use quillmark_model::{Disk, DiskId, IncarnationId};
use quillmark_placement::{
    Change, Command, CommandId, MAX_NAME_BYTES, Refused, Retention, holder_at,
};
use quillmark_proto::{
    ChangeReply, ChangeRequest, DiskName, LeaderZones, Reservation, change_request::Change as Asked,
};
use std::time::Duration;
use tonic::Status;

const MAP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LEADER_ZONES: usize = 64;

pub(crate) async fn record(node: &Node, request: ChangeRequest) -> Result<ChangeReply, Status> {
    let ChangeRequest { change, id, is_checked, resendable_until_unix_micros } = request;
    let id = (!id.is_empty()).then(|| CommandId::try_from(&id[..])).transpose();
    let id = id.map_err(|_| Status::invalid_argument("an id must be empty or 16 bytes"))?;
    let once = |change| Command::Change { change, id };
    let command = match change.ok_or_else(|| Status::invalid_argument("no change was named"))? {
        Asked::Drain(node) => once(Change::Drain(node)),
        Asked::Resume(node) => once(Change::Resume(node)),
        Asked::Retire(node) => once(Change::Retire(node)),
        Asked::PauseRebalancer(paused) => once(Change::PauseRebalancer(paused)),
        Asked::PreferLeaders(LeaderZones { zones }) => {
            if zones.len() > MAX_LEADER_ZONES || zones.iter().any(|it| it.len() > MAX_NAME_BYTES) {
                return Err(Status::invalid_argument(format!(
                    "name at most {MAX_LEADER_ZONES} zones, of {MAX_NAME_BYTES} bytes each"
                )));
            }
            once(Change::PreferLeaders(zones))
        }
        Asked::KeepHistorySeconds(0) => {
            return Err(Status::invalid_argument("history must be kept for at least a second"));
        }
        Asked::KeepHistorySeconds(seconds) => {
            once(Change::KeepHistory(Duration::from_secs(seconds)))
        }
        Asked::NoteRecovery(_) => once(Change::NoteRecovery),
        Asked::BeginRestore(edits) => {
            // A later one was set while the old cluster's clocks were ahead, and hides those that matter.
            let latest = node.agreed_unix_micros().saturating_add(NEAR_MICROS);
            once(Change::BeginRestore(edits, resendable_until_unix_micros.min(latest)))
        }
        Asked::EndRestore(saved) => {
            if saved.expired_through.max(saved.history_begins)
                > node.budget.clock.latest_observed().time
            {
                return Err(Status::unavailable("that expiry is ahead of this node's ledger time"));
            }
            let kept_for = Duration::from_secs(saved.keep_history_seconds);
            let retention = Retention::saved(saved.expired_through, kept_for, saved.is_in_doubt);
            crate::beginning::note_restored(node, saved.history_begins);
            once(Change::EndRestore(saved.restore_edits, retention, saved.restored_through))
        }
        Asked::Upgrade(version) => match version.try_into() {
            Ok(version) => once(Change::Upgrade(version)),
            Err(_) => return Err(Status::invalid_argument("there is no such version")),
        },
        Asked::Reserve(Reservation { node, client_address, peer_address }) => {
            Command::Reserve(node, holder_at(&client_address, &peer_address))
        }
        Asked::TrustBoot(incarnation) => return trust(node, IncarnationId(incarnation)),
        Asked::Destroyed(DiskName { node: owner, id }) => {
            let disk = Disk { node: owner, id: DiskId(id) };
            if !is_checked && !node.view.load().as_ref().is_some_and(|view| view.can_judge(disk)) {
                return Err(Status::failed_precondition(format!(
                    "this node is no peer of node {owner}, and cannot tell whether that disk is running"
                )));
            }
            let view = node.view.load_full();
            if let Some(objection) = view.and_then(|view| objection_to_destroying(&view, disk)) {
                return Err(Status::failed_precondition(objection));
            }
            Command::Destroy(vec![disk])
        }
    };
    commit(node, command).await
}

/// `Changes.Expire`, for a time that has passed.
pub(crate) async fn expire(node: &Node, through: u64) -> Result<(), Status> {
    let ChangeReply { map_version } = commit(node, Change::ExpireHistory(through).into()).await?;
    // So that its caller is not then told otherwise by this node.
    let has_it = || node.view.load().as_ref().is_some_and(|it| it.map().version() >= map_version);
    crate::integrity::comes_true(MAP_TIMEOUT, has_it).await;
    Ok(())
}

pub(crate) async fn commit(node: &Node, command: Command) -> Result<ChangeReply, Status> {
    let recorded = node.control.command(command).await?;
    let committed = recorded.map_err(|refused| match refused {
        _ if refused.is_retryable() => Status::unavailable(refused.to_string()),
        Refused::IdTaken(_) => Status::already_exists(refused.to_string()),
        _ => Status::failed_precondition(refused.to_string()),
    })?;
    Ok(ChangeReply { map_version: committed.version })
}

fn trust(node: &Node, incarnation: IncarnationId) -> Result<ChangeReply, Status> {
    if incarnation != node.incarnation {
        return Err(Status::failed_precondition("this node has restarted since it was inspected"));
    }
    let view = node.view.load_full().ok_or_else(|| Status::unavailable("this node is starting"))?;
    node.control.tell(Event::Trust(incarnation));
    Ok(ChangeReply { map_version: view.map().version() })
}
