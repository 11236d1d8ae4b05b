//! The node as its client port sees it.

use crate::{
    Node,
    admin::{changes, faults, forced_recovery, init, moves, now, retention, status},
    beginning, feed, integrity,
    path::Waiter,
};
use quillmark_gateway::{Admitted, Backend, ChangeBatches, Pieces, Removals, Room};
use quillmark_model::{Assignment, ReplicaId, World};
use quillmark_proto::{
    Census, ChangeReply, ChangeRequest, ClusterMap, CondemnRequest, CopyReport, EndIntentRequest,
    FeedMessage, FollowRequest, GetHorizonRequest, GetMapRequest, InitReply, InitRequest,
    InjectFaultRequest, InspectCopyRequest, Inspection, Intents, ListAccountsReply,
    ListAccountsRequest, ListIntentsRequest, ListSurvivorsRequest, MakeLateLegRequest, MendReply,
    MendRequest, MoveRequest, NodeHorizon, NodeStatus, NowReply, ReadGroupsRequest,
    ReadMembershipReply, ReadMembershipRequest, ReadRecordsRequest, Records, Request,
    ReviveRequest, Survivors,
};
use quillmark_replica::Budget;
use quillmark_time::Purpose;
use std::{sync::Arc, time::Duration};
use tonic::Status;

pub(crate) struct NodeBackend(pub(crate) Arc<Node>);

impl Backend for NodeBackend {
    fn submit(&self, batch: impl Iterator<Item = Admitted>) {
        self.note_call();
        let is_bulk_waiting = self.0.budget.is_bulk_waiting(self.0.clock.now());
        // The ticket keeps the tag, so it need not take room in the log.
        let untagged = |Admitted { group, request, mut ticket }| {
            if is_bulk_waiting {
                ticket.note_bulk_waiting(Budget::MIN_BULK_BYTES);
            }
            (group, Request { tag: 0, ..request }, Waiter::Client(ticket))
        };
        let screened = batch.filter_map(|it| beginning::statements::screen(&self.0, it));
        quillmark_runtime::submit(&*self.0, screened.map(untagged));
    }

    fn note_round_trip(&self, round_trip: Duration) {
        // A moving average. It need not be exact, so threads may overwrite each other.
        let average = &self.0.metrics.client_round_trip;
        average.set((average.get() * 15 + round_trip.as_micros() as u64) / 16);
    }

    fn note_call(&self) {
        self.0.client_ports.note_call();
    }

    fn note_unreached(&self, node: u32) {
        self.0.client_ports.note_unreached(node);
    }

    fn unix_micros(&self) -> u64 {
        self.0.agreed_unix_micros()
    }

    fn doubts_clock(&self) -> bool {
        self.0.view.load().as_ref().is_none_or(|view| view.time_of_day().is_unchecked())
    }

    fn cluster(&self) -> String {
        self.0.cluster_name()
    }

    fn id(&self) -> Option<u32> {
        Some(self.0.settings.id)
    }

    fn groups(&self) -> u64 {
        self.0.settings.cluster.groups
    }

    fn client_address(&self, node: u32) -> Option<String> {
        self.0.client_address(node)
    }

    fn holds(&self, group: u64) -> bool {
        self.0.view.load().as_ref().is_some_and(|view| view.own_replica(group).is_some())
    }

    fn holders_elsewhere(&self, group: u64) -> Vec<u32> {
        let view = self.0.view.load();
        let assignment = view.as_ref().and_then(|view| view.assignment(group));
        let holders = assignment.into_iter().flat_map(Assignment::replicas).map(ReplicaId::node);
        let mut holders: Vec<_> = holders.filter(|&node| node != self.0.settings.id).collect();
        holders.sort_by_key(|&node| {
            view.as_ref().is_some_and(|view| view.unwilling().contains(&node))
        });
        holders
    }

    fn map(&self, request: GetMapRequest) -> Option<ClusterMap> {
        status::cluster_map(&self.0, request)
    }

    fn status(&self, groups: &[u64]) -> NodeStatus {
        status::node_status(&self.0, groups)
    }

    fn inspect(&self) -> Inspection {
        status::inspection(&self.0)
    }

    fn members(&self) -> Vec<u32> {
        status::members(&self.0)
    }

    fn has_retired(&self, node: u32) -> bool {
        status::has_retired(&self.0, node)
    }

    fn census(&self, stopping: &[u32]) -> Census {
        status::census(&self.0, stopping)
    }

    async fn removal_ack(&self) -> Option<quillmark_proto::RemovalAck> {
        crate::admin::removals::own_ack(&self.0).await
    }

    fn init(&self, request: InitRequest) -> Result<InitReply, Status> {
        init::answer(&self.0, &request)
    }

    async fn start_move(&self, request: MoveRequest) -> Result<Removals, Status> {
        moves::start(&self.0, request).await
    }

    async fn change(&self, request: ChangeRequest) -> Result<ChangeReply, Status> {
        changes::record(&self.0, request).await
    }

    async fn retention(&self) -> Result<quillmark_proto::Retention, Status> {
        let mapped = retention::describe(self.0.current_view().await?.map());
        Ok(quillmark_proto::Retention {
            history_begins: beginning::agreed_time(&self.0).await?,
            ..mapped
        })
    }

    fn survivors(&self, request: ListSurvivorsRequest) -> Option<Survivors> {
        forced_recovery::survivors(&self.0, request)
    }

    fn figures(&self) -> quillmark_proto::Figures {
        crate::admin::figures::figures(&self.0)
    }

    fn zone(&self, node: u32) -> Option<String> {
        self.0.view.load().as_ref()?.map().node(node)?.location.zone()
    }

    fn note_backup(&self, backup: quillmark_proto::BackupNote) -> Result<(), Status> {
        self.0.last_backup.note(backup, &self.0)
    }

    fn revive(&self, order: ReviveRequest) -> Result<(), Status> {
        forced_recovery::revive(&self.0, order)
    }

    fn ledger_time(&self) -> u64 {
        self.0.budget.clock.latest_observed().time
    }

    async fn reach_time(&self, time: u64) -> Result<(), Status> {
        crate::ledger_time::reach(&self.0, time).await
    }

    async fn store_time(&self, time: u64, time_limit: Duration) -> bool {
        crate::ledger_time::store(&self.0, time, time_limit).await
    }

    fn latest_observed(&self, request: GetHorizonRequest) -> Option<NodeHorizon> {
        let latest_observed = now::latest_observed(&self.0, request)?;
        Some(NodeHorizon {
            kept_after: latest_observed.kept_after.max(beginning::time(&self.0)),
            ..latest_observed
        })
    }

    fn beginning(&self) -> Option<quillmark_proto::HistoryBeginning> {
        beginning::answer(&self.0)
    }

    fn now(&self, answers: &[NodeHorizon], purpose: Purpose) -> Result<NowReply, Vec<u64>> {
        now::conclude(&self.0, answers, purpose)
    }

    fn confirms_hold(&self, answers: &[NodeHorizon]) -> bool {
        now::confirms_hold(&self.0, answers)
    }

    fn follow(&self, request: FollowRequest, room: Room) -> Result<ChangeBatches, Status> {
        feed::follow(&self.0, &request, room)
    }

    async fn ask_feed(&self, question: FeedMessage) -> Result<FeedMessage, Status> {
        feed::answer_peer(&self.0, question).await
    }

    async fn expire(&self, through: u64) -> Result<(), Status> {
        changes::expire(&self.0, through).await
    }

    fn read_groups(&self, request: ReadGroupsRequest, room: Room) -> Result<Pieces, Status> {
        let time = request.cut.as_ref().map(|cut| cut.time);
        let pieces = retention::read_groups(&self.0, request, room)?;
        Ok(beginning::screen_cut(self.0.clone(), time, pieces))
    }

    async fn sum_accounts(
        &self,
        request: quillmark_proto::SumRequest,
    ) -> Result<quillmark_proto::SumReply, Status> {
        self.0.archive.sum_accounts(self.0.clone(), request).await
    }

    async fn list_accounts(
        &self,
        request: ListAccountsRequest,
    ) -> Result<ListAccountsReply, Status> {
        self.0.archive.list_accounts(self.0.clone(), request).await
    }

    async fn inspect_copy(&self, request: InspectCopyRequest) -> Result<CopyReport, Status> {
        integrity::report::answer(&self.0, request).await
    }

    async fn read_records(&self, request: ReadRecordsRequest) -> Result<Records, Status> {
        integrity::record_repair::lend(&self.0, request).await
    }

    async fn mend(&self, request: MendRequest) -> Result<MendReply, Status> {
        integrity::mend::answer(&self.0, request).await
    }

    async fn read_membership(&self, request: ReadMembershipRequest) -> Option<ReadMembershipReply> {
        crate::membership::read_here(&self.0, request).await
    }

    async fn list_intents(&self, request: ListIntentsRequest) -> Result<Intents, Status> {
        crate::admin::intents::list(self.0.clone(), request).await
    }

    async fn end_intent(&self, request: EndIntentRequest) -> Result<(), Status> {
        crate::admin::intents::end(self.0.clone(), request).await
    }

    async fn make_late_leg(&self, request: MakeLateLegRequest) -> Result<(), Status> {
        crate::admin::intents::make_late_leg(self.0.clone(), request).await
    }

    async fn condemn(&self, request: CondemnRequest) -> Result<(), Status> {
        integrity::quarantine::condemn(&self.0, request).await
    }

    fn inject_fault(&self, request: InjectFaultRequest) -> Result<(), Status> {
        faults::inject(&self.0, request)
    }
}

impl Node {
    /// Empty until the node has a map on its disk.
    pub(crate) fn cluster_name(&self) -> String {
        let published = self.view.load().as_ref().map(|view| view.map().cluster());
        let cluster = published.or_else(|| self.control.report().cluster);
        cluster.map_or_else(String::new, |id| format!("{:016x}", id.0))
    }

    /// This node's file comes before the map, so that it can name a proxy, except for another node
    /// that has moved, or whose link goes through none.
    pub(crate) fn client_address(&self, node: u32) -> Option<String> {
        let view = self.view.load();
        let record = view.as_ref().and_then(|view| view.map().node(node));
        let is_outdated = node != self.settings.id
            && record
                .is_some_and(|it| it.moved || self.transport.dials_at(node, &it.location.peer));
        let listed = self.settings.cluster.node(node).filter(|_| !is_outdated);
        listed.map(|entry| &entry.client).or(record.map(|it| &it.location.client)).cloned()
    }
}
