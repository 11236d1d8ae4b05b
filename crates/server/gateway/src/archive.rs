//! The `Accounts` and `Archive` services. A caller may read through them every account that it may read by name.

use crate::{Backend, Pieces, admin::AdminService, connection::caller::Caller, node_calls::Relays};
use futures::StreamExt;
use parking_lot::Mutex;
use quillmark_proto::{
    BackupDestination, BeginBackupReply, BeginBackupRequest, HOLDER_HEADER, InitRequest,
    ListAccountsReply, ListAccountsRequest, ReadGroupsRequest, Refusal, SumReply, SumRequest,
    accounts_server::Accounts, archive_client::ArchiveClient, archive_server::Archive,
};
use std::{collections::HashSet, hash::BuildHasher};
use tonic::{Request, Response, Status};

const MAX_DESTINATIONS: usize = 1024;

/// The destinations that the audit log has, by a hash of each with its caller. A backup names its
/// own in hundreds of calls.
#[derive(Default)]
pub(crate) struct Destinations(Mutex<HashSet<u64>>);

impl Destinations {
    /// Whether `caller` may have the node write there. The audit log never sees the keys.
    fn allow(&self, caller: &Caller, destination: &BackupDestination) -> bool {
        let BackupDestination { location, settings, backup, .. } = destination;
        let names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
        let endpoint = names.iter().find_map(|name| settings.get(*name)).map(|it| without_user(it));
        let holder = caller.holder.as_ref().map(ToString::to_string);
        let mut known = self.0.lock();
        let hash =
            known.hasher().hash_one((holder, caller.address.ip(), location, &endpoint, backup));
        if caller.is_admin() {
            if known.len() >= MAX_DESTINATIONS {
                known.clear();
            }
            if !known.insert(hash) {
                return true;
            }
        }
        drop(known);
        let endpoint = endpoint.unwrap_or_default();
        caller.may_give(format_args!(
            "ReadGroups {{ location: {location:?}, endpoint: {endpoint:?}, backup: {backup:?} }}"
        ))
    }
}

/// A URL may have a password before its host.
fn without_user(url: &str) -> String {
    let start = url.find("://").map_or(0, |scheme| scheme + 3);
    let authority = url[start..].split(['/', '\\', '?', '#']).next().unwrap_or_default();
    [&url[..start], &url[start + authority.rfind('@').map_or(0, |at| at + 1)..]].concat()
}

impl<B> AdminService<B> {
    fn too_many_reads(&self) -> Status {
        let message = "this node is reading as many groups as it may".into();
        self.shared.refuse(Refusal { message, ..Refusal::busy(1_000_000) })
    }
}

#[tonic::async_trait]
impl<B: Backend> Accounts for AdminService<B> {
    async fn list(
        &self,
        call: Request<ListAccountsRequest>,
    ) -> Result<Response<ListAccountsReply>, Status> {
        let mut request = call.get_ref().clone();
        Caller::of(&call).confine(&mut request.prefix)?;
        let listing = self.backend.list_accounts(request);
        let listed = self.group_reads.list(Caller::of(&call), listing).await;
        listed.ok_or_else(|| self.too_many_reads())?.map(Response::new)
    }

    async fn sum(&self, call: Request<SumRequest>) -> Result<Response<SumReply>, Status> {
        let mut request = call.get_ref().clone();
        Caller::of(&call).confine(&mut request.prefix)?;
        let sum = self.backend.sum_accounts(request);
        let summed = self.group_reads.list(Caller::of(&call), sum).await;
        summed.ok_or_else(|| self.too_many_reads())?.map(Response::new)
    }
}

#[tonic::async_trait]
impl<B: Backend> Archive for AdminService<B> {
    type ReadGroupsStream = Pieces;
    type RelayGroupsStream = Pieces;

    async fn begin_backup(
        &self,
        call: Request<BeginBackupRequest>,
    ) -> Result<Response<BeginBackupReply>, Status> {
        self.require_admin(call)?;
        let cluster = self.describe(|backend, _| backend.init(InitRequest::default())).await?;
        let cluster =
            cluster.map_err(|_| Status::unavailable("this node has no cluster yet"))?.cluster;
        let keep_history_seconds = self.backend.retention().await?.keep_history_seconds;
        Ok(Response::new(BeginBackupReply { cluster, keep_history_seconds }))
    }

    async fn read_groups(
        &self,
        call: Request<ReadGroupsRequest>,
    ) -> Result<Response<Pieces>, Status> {
        if let Some(destination) = &call.get_ref().destination
            && !self.destinations.allow(Caller::of(&call), destination)
        {
            return Err(Status::permission_denied("this needs the admin role"));
        }
        let place =
            self.group_reads.enter(Caller::of(&call)).ok_or_else(|| self.too_many_reads())?;
        // Its barriers raise the groups' times, so no caller may choose one that is yet to come.
        let time = call.get_ref().cut.as_ref().map_or(0, |cut| cut.time);
        if time > self.backend.ledger_time()
            && time > self.timestamp_service.time_for_cut().await?.time
        {
            return Err(Status::out_of_range(format!("the time {time} is yet to come")));
        }
        let (caller, mut request) = (Caller::of(&call).clone(), call.into_inner());
        caller.confine_read(&mut request)?;
        let pieces = self.backend.read_groups(request, place.room())?;
        Ok(Response::new(place.relay(caller.confine_pieces(pieces))))
    }

    async fn relay_groups(
        &self,
        call: Request<ReadGroupsRequest>,
    ) -> Result<Response<Pieces>, Status> {
        // The holder takes the read for this node's, so it would not give way to a backup as a client's must.
        let caller = Caller::of(&call);
        let is_allowed = match &call.get_ref().destination {
            Some(destination) => self.destinations.allow(caller, destination),
            None => caller.is_admin() || caller.may_give(format_args!("RelayGroups")),
        };
        if !is_allowed {
            return Err(Status::permission_denied("this needs the admin role"));
        }
        let holder =
            call.metadata().get(HOLDER_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        let holder: u32 = holder.ok_or_else(|| {
            Status::invalid_argument(format!("the header `{HOLDER_HEADER}` must name a node"))
        })?;
        let chosen = Relays::read(call.metadata()).map_err(Status::invalid_argument)?;
        let place = self.group_reads.enter(caller).ok_or_else(|| self.too_many_reads())?;
        let Some((next, further)) = self.relays.next_hop(holder, chosen).await else {
            return Err(Status::unavailable(format!("no route leads to node {holder}")));
        };
        let (mut next, mut call) =
            (ArchiveClient::new(next.channel()), Request::new(call.into_inner()));
        let pieces = match further {
            Some(relays) => {
                call.metadata_mut().insert(HOLDER_HEADER, holder.into());
                relays.write(call.metadata_mut());
                next.relay_groups(call).await?
            }
            None => next.read_groups(call).await?,
        };
        Ok(Response::new(place.relay(pieces.into_inner().boxed())))
    }
}
