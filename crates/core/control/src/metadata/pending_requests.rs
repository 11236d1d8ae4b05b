//! Carries metadata requests to whichever node leads the metadata group.

use crate::message::{Body, MetadataRequest, PendingId};
use crate::metadata::{backoff::Backoff, relay_routes::RelayRoutes};
use crate::outbox::Actions;
use quillmark_liveness::Monitor;
use quillmark_model::{IncarnationId, Moment, NodeId};
use quillmark_placement::{Change, Command, DiskState, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// How long a member may stay silent before the next is tried.
const TIMEOUT: Duration = Duration::from_millis(500);
/// The pause after a redirection, but for the first. There may be no leader to find just now.
const BACKOFF: Duration = Duration::from_millis(50);
/// Every so many hints, the next member is tried instead. Silent members can only guess, and may
/// name each other.
const MAX_HINTS: u32 = 3;

/// Why a metadata request was sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Operator(u64),
    Join,
    Depart,
    Confirm,
    Voucher,
    MapFreshness,
    Versions,
    Done,
    Absent,
    Filling,
    Hot,
    Needs,
    Destroy,
}

#[derive(Debug)]
pub(crate) struct PendingRequests {
    incarnation: IncarnationId,
    open: BTreeMap<PendingId, PendingRequest>,
    /// The member thought to lead, or 0.
    leader: NodeId,
    /// Goes round the members whenever there is no better guess.
    turn: usize,
    /// Whether the next report of missing neighbours goes to every member.
    tells_all: bool,
    /// While it pauses, only operators' commands are sent or expire.
    backoff: Backoff,
    pub(crate) relay_routes: RelayRoutes,
}

#[derive(Debug)]
struct PendingRequest {
    purpose: Purpose,
    metadata_request: MetadataRequest,
    deadline: Moment,
    send_at: Moment,
    /// The node whose answer is awaited.
    asked: Option<NodeId>,
    redirections: u32,
    /// Whether a copy may have gone through other nodes.
    is_relayed: bool,
}

impl PendingRequest {
    fn is_operators(&self) -> bool {
        matches!(self.purpose, Purpose::Operator(_))
    }

    /// An operator's command may not, since a late copy could outlive its refusal. Its caller can ask
    /// another node. But an expiry is never refused, and a late copy of it changes nothing.
    fn may_be_relayed(&self) -> bool {
        !self.is_operators()
            || matches!(
                self.metadata_request,
                MetadataRequest::Command(Command::Change { change: Change::ExpireHistory(_), .. })
            )
    }
}

impl PendingRequests {
    pub(crate) fn new(node: NodeId, incarnation: IncarnationId) -> PendingRequests {
        PendingRequests {
            incarnation,
            open: BTreeMap::new(),
            leader: 0,
            turn: 0,
            tells_all: false,
            backoff: Backoff::new(incarnation),
            relay_routes: RelayRoutes::new(node, incarnation),
        }
    }

    /// Begins a pause, if the metadata group has left this node unanswered for too long.
    pub(crate) fn back_off(&mut self, map: &Map, now: Moment) {
        if self.open.is_empty() {
            self.backoff.reset();
        } else if let Some(pause) = self.backoff.wait(map, now) {
            self.relay_routes.paused = pause;
        }
    }

    pub(crate) fn is_pausing(&self, now: Moment) -> bool {
        self.backoff.is_pausing(now)
    }

    pub(crate) fn count(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn is_running(&self, purpose: Purpose) -> bool {
        self.open.values().any(|pending_request| pending_request.purpose == purpose)
    }

    pub(crate) fn pending_id(&self, outbox: &mut Actions) -> PendingId {
        PendingId { incarnation: self.incarnation, number: outbox.token() }
    }

    pub(crate) fn start(
        &mut self,
        pending_id: PendingId,
        purpose: Purpose,
        metadata_request: MetadataRequest,
        deadline: Moment,
    ) {
        let send_at = Moment(0);
        let pending_request = PendingRequest {
            purpose,
            metadata_request,
            deadline,
            send_at,
            asked: None,
            redirections: 0,
            is_relayed: false,
        };
        self.open.insert(pending_id, pending_request);
    }

    /// Forgets the pending requests for `purpose`.
    pub(crate) fn cancel(&mut self, purpose: Purpose) {
        self.open.retain(|_, pending_request| pending_request.purpose != purpose);
    }

    /// Has the next report of missing neighbours go to every member at once, so that it waits for no dead one.
    pub(crate) fn tell_all(&mut self) {
        self.tells_all = true;
    }

    /// Closes a pending request that `leader` has answered, directly or by this `way`.
    pub(crate) fn finish(
        &mut self,
        pending_id: PendingId,
        leader: NodeId,
        way: &[NodeId],
        now: Moment,
    ) -> Option<Purpose> {
        // A direct answer ends the detour, even if it comes second.
        if way.is_empty() || self.open.contains_key(&pending_id) {
            self.relay_routes.remember(way);
        }
        let pending_request = self.open.remove(&pending_id)?;
        self.leader = leader;
        self.backoff.reset();
        // A relayed copy is answered directly too, perhaps over a link that works only that way.
        if !way.is_empty() {
            self.relay_routes.prove(way, now);
        } else if !pending_request.is_relayed {
            self.relay_routes.prove(&[leader], now);
        }
        Some(pending_request.purpose)
    }

    pub(crate) fn redirect(
        &mut self,
        pending_id: PendingId,
        from: NodeId,
        hint: NodeId,
        now: Moment,
    ) {
        if let Some(pending_request) =
            self.open.get_mut(&pending_id).filter(|it| it.asked == Some(from))
        {
            pending_request.redirections += 1;
            let count = pending_request.redirections;
            pending_request.send_at = if count > 1 { now + BACKOFF } else { now };
            pending_request.asked = None;
            self.leader = if count.is_multiple_of(MAX_HINTS) { 0 } else { hint };
        }
    }

    /// Gives up on the pending requests whose time has run out by `now`.
    pub(crate) fn expire(&mut self, now: Moment) -> Vec<Purpose> {
        let runs = self.runs(now);
        let expired = self.open.extract_if(.., |_, it| runs(it) && it.deadline <= now);
        expired.map(|(_, pending_request)| pending_request.purpose).collect()
    }

    /// Sends whatever is due.
    pub(crate) fn pursue(
        &mut self,
        map: &Map,
        monitor: &Monitor,
        now: Moment,
        outbox: &mut Actions,
    ) {
        self.back_off(map, now);
        let runs = self.runs(now);
        for (&pending_id, pending_request) in
            self.open.iter_mut().filter(|(_, it)| runs(it) && it.send_at <= now)
        {
            let request =
                || Body::MetadataRequest(pending_id, pending_request.metadata_request.clone());
            if pending_request.may_be_relayed() {
                if pending_request.asked.is_some() || pending_request.redirections == 0 {
                    pending_request.is_relayed |= self.relay_routes.follow(request, outbox);
                }
                if let Some(silent) = pending_request.asked {
                    self.relay_routes.search((request, silent), (map, monitor), now, outbox);
                    pending_request.is_relayed = true;
                }
            }
            if pending_request.asked == Some(self.leader) || map.node(self.leader).is_none() {
                let members = members_to_ask(map);
                self.leader = members[self.turn % members.len()];
                self.turn += 1;
            }
            let is_unanswered = pending_request.asked.is_some();
            (pending_request.asked, pending_request.send_at) = (Some(self.leader), now + TIMEOUT);
            let mut asked = BTreeSet::from([self.leader]);
            // Any member that hears the leader relays these two.
            let tells_all = match pending_request.purpose {
                Purpose::Absent => mem::take(&mut self.tells_all),
                Purpose::Needs => is_unanswered,
                _ => false,
            };
            if tells_all {
                asked.extend(members_to_ask(map));
            }
            for member in asked {
                outbox.send(member, request());
            }
        }
    }

    /// The end of a pause waits for the next heartbeat to wake the node.
    pub(crate) fn next_wake(&self, now: Moment) -> Option<Moment> {
        let runs = self.runs(now);
        self.open.values().filter(|it| runs(it)).map(|it| it.send_at).min()
    }

    fn runs(&self, now: Moment) -> impl Fn(&PendingRequest) -> bool + use<> {
        let is_pausing = self.is_pausing(now);
        move |pending_request| !is_pausing || pending_request.is_operators()
    }
}

/// The metadata group's members, less those that are destroyed if any other is left.
pub(super) fn members_to_ask(map: &Map) -> Vec<NodeId> {
    let state = |id| map.state_of(map.disk_of(id)?);
    let (destroyed, others): (Vec<_>, Vec<_>) =
        map.metadata().replicas().partition(|&id| state(id) == Some(DiskState::Destroyed));
    if others.is_empty() { destroyed } else { others }.iter().map(|id| id.node()).collect()
}
