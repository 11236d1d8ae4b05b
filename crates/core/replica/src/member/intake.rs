//! Which requests a member refuses before they wait at all.

use super::{Member, requests};
use crate::Turn;
use quillmark_model::{METADATA_GROUP, NodeId};
use quillmark_proto::{Refusal, Request};

impl<T> Member<T> {
    pub(crate) fn enqueue(&mut self, request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        // The metadata group must go on, since it may take a repair to free the memory.
        if turn.budget.is_exhausted()
            && turn.group != METADATA_GROUP
            && !self.is_modest(&request, turn)
        {
            return turn.refuse(ticket, Refusal::busy(100_000));
        }
        if let Some(node) = self.lacks_room_for(&request, turn) {
            return turn.refuse(ticket, Refusal::disk_full(node));
        }
        if self.consensus.membership().has_sole_voter()
            && request.writes()
            && turn.group != METADATA_GROUP
        {
            let message =
                "this group was revived, and takes writes once it has other copies".into();
            return turn.refuse(ticket, Refusal { message, ..Refusal::busy(100_000) });
        }
        self.requests.enqueue(request, ticket);
    }

    /// Whether `request` is small, and all that this group asks of the node's memory. The entries that
    /// fill it may belong to groups without a majority, which must not stop those that have one.
    fn is_modest(&self, request: &Request, turn: &Turn<'_, T>) -> bool {
        self.requests.is_empty()
            && self.lasting.retention.budgeted_bytes.pending == 0
            && requests::is_small(request)
            && !turn.budget.is_behind_with_applying()
    }

    /// A node whose disk is too full for `request`. Only the leader can ask this, before it
    /// proposes: every replica must apply what is committed, whatever room it has.
    fn lacks_room_for(&self, request: &Request, turn: &Turn<'_, T>) -> Option<NodeId> {
        if turn.group == METADATA_GROUP || !self.consensus.is_leader() {
            return None;
        }
        if turn.budget.is_disk_exhausted() && request.writes() {
            return Some(self.id().node());
        }
        let membership = self.consensus.membership();
        let is_full = |id| turn.world.presence(id).is_some_and(|it| it.is_disk_full);
        let full = membership.members().find(|&id| membership.votes(id) && is_full(id))?;
        request.adds_data().then_some(full.node())
    }
}
