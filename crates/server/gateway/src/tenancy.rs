//! Keeps a tenant, whose certificate has a prefix, to the accounts whose names begin with that.
//!
//! [`Access`](crate::access::Access) shuts it out of every method that is not known to be confined.

use crate::{ChangeBatches, Pieces, connection::caller::Caller};
use axum::{
    extract::Request as PageRequest,
    http::StatusCode,
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use quillmark_proto::{
    ReadGroupsRequest, Refusal, Request, limits::RESTORE_ACCOUNT, piece::Kind, refusal::Reason,
};
use quillmark_tls::Prefix;
use tonic::Status;

pub(crate) const NOT_FOR_TENANTS: &str =
    "this concerns the whole cluster, so a certificate that is limited to a prefix may not ask it";

impl Caller {
    fn prefix(&self) -> Option<&Prefix> {
        self.holder.as_ref()?.prefix.as_ref()
    }

    /// Refuses a request that names another's account, be that in a leg. Every cut first looks at the
    /// account of restores, which tells only whether one is under way, and which only an admin may write.
    pub(crate) fn check_accounts(&self, request: &Request) -> Result<(), Refusal> {
        let Some(prefix) = self.prefix() else { return Ok(()) };
        let is_allowed = |account| {
            prefix.covers(account) || account == RESTORE_ACCOUNT.as_bytes() && !request.writes()
        };
        match request.accounts().find(|&account| !is_allowed(account)) {
            None => Ok(()),
            Some(account) => Err(Refusal::new(Reason::Denied, outside(prefix, account))),
        }
    }

    /// Narrows the prefix of a listing or a sum to the caller's own, or refuses one that lies outside it.
    pub(crate) fn confine(&self, asked: &mut Bytes) -> Result<(), Status> {
        match self.prefix() {
            Some(own) if own.as_bytes().starts_with(asked) => {
                *asked = Bytes::copy_from_slice(own.as_bytes());
                Ok(())
            }
            Some(own) if !own.covers(asked) => Err(Status::permission_denied(outside(own, asked))),
            _ => Ok(()),
        }
    }

    /// A cut's prefix applies only to its keys, so a tenant may ask for nothing else of a group.
    pub(crate) fn confine_read(&self, request: &mut ReadGroupsRequest) -> Result<(), Status> {
        if self.prefix().is_none() {
            return Ok(());
        }
        let is_plain = !request.names_only && !request.inspects && request.shelved == 0;
        match &mut request.cut {
            Some(cut) if is_plain && cut.history_after.is_none() => {
                request.groups.iter_mut().for_each(|group| group.known_sum = None);
                self.confine(&mut cut.account_prefix)
            }
            _ => Err(Status::permission_denied(NOT_FOR_TENANTS)),
        }
    }

    /// Takes out the checksums that cover other accounts too. Guesses at those could be tested against them.
    pub(crate) fn confine_pieces(&self, pieces: Pieces) -> Pieces {
        if self.prefix().is_none() {
            return pieces;
        }
        let confined = pieces.map_ok(|mut piece| {
            if let Some(Kind::End(it) | Kind::Unchanged(it) | Kind::Refuted(it)) = &mut piece.kind {
                it.fingerprint = None;
            }
            piece
        });
        confined.boxed()
    }

    /// Leaves others' changes out of the feed. Its watermarks and cursors hold for the rest all the same.
    pub(crate) fn confine_feed(&self, batches: ChangeBatches) -> ChangeBatches {
        let Some(prefix) = self.prefix().cloned() else { return batches };
        let confined = batches.map_ok(move |mut batch| {
            batch.changes.retain(|change| prefix.covers(&change.account));
            batch
        });
        confined.boxed()
    }
}

/// The status page and its data name the busiest and the largest accounts.
pub(crate) async fn keep_from_pages(request: PageRequest, next: Next) -> Response {
    let caller: &Caller = request.extensions().get().expect("the listener names the caller");
    if caller.prefix().is_some() {
        return (StatusCode::FORBIDDEN, format!("Refused: {NOT_FOR_TENANTS}.\n")).into_response();
    }
    next.run(request).await
}

fn outside(prefix: &Prefix, name: &[u8]) -> String {
    format!(
        "this certificate may use only accounts whose names begin with `{prefix}`, and `{}` does not",
        name.escape_ascii()
    )
}
