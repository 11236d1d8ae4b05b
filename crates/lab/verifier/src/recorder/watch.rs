//! Moves replicas, and asks the nodes and `quillmark status` how things stand.

use super::{ACCOUNTS_PER_GROUP, Recorder, link::Link, now};
use crate::api::{self, replica_status::Role};
use crate::record::{Ending, Event, Move, Removal, Roles};
use anyhow::{Context, Result};
use futures::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use std::{sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{sleep, timeout};

const MOVE_TIMEOUT: Duration = Duration::from_secs(4);
const MAP_TIMEOUT: Duration = Duration::from_secs(30);

impl Recorder {
    pub(super) async fn watch_status(self: Arc<Self>) {
        while self.is_running() {
            self.command("status --timeout 2s", None, Duration::from_secs(10)).await;
            sleep(Duration::from_secs(1)).await;
        }
    }

    pub(super) async fn watch_roles(self: Arc<Self>, link: usize) {
        while self.is_running() {
            if let Some(link) = self.links().get(link) {
                let _ = timeout(Duration::from_secs(2), self.ask_roles(link)).await;
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Waits until a node has a map that admits its disk, or has been answering for a while without
    /// one, as on an empty directory that cannot be admitted yet.
    pub(crate) async fn await_map(&self, node: u32) {
        let Some(link) = self.link(node) else { return };
        let mut answers = 0;
        for _ in 0..600 {
            if let Ok(status) = link.cluster().get_status(api::GetStatusRequest::default()).await {
                answers += 1;
                if status.into_inner().map_version > 0 || answers > 100 {
                    return;
                }
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }

    /// Tells a node to have its copy of group 0 replaced. It may have none, and may refuse.
    pub(crate) async fn condemn(&self, node: u32) -> Option<()> {
        let link = self.link(node)?;
        let order = async {
            let request = api::GetStatusRequest { groups: vec![0] };
            let status = link.cluster().get_status(request).await.ok()?.into_inner();
            let replica = status.described.first()?.replica;
            link.admin().condemn(api::CondemnRequest { replica, ..<_>::default() }).await.ok()
        };
        timeout(MAP_TIMEOUT, order).await.ok()?.map(drop)
    }

    pub(super) async fn ask_roles(&self, link: &Link) -> Option<()> {
        let sent = now();
        let request = api::GetStatusRequest { groups: self.groups.clone() };
        let status = link.cluster().get_status(request).await.ok()?.into_inner();
        let mut replicas: Vec<_> = (status.described.iter())
            .filter(|replica| {
                !matches!(replica.role(), Role::Absent | Role::Removed | Role::Unspecified)
            })
            .map(|replica| (replica.group, replica.replica))
            .collect();
        replicas.sort_unstable();
        self.log(&Event::Roles(Roles { node: link.id, sent, received: now(), replicas }));
        Some(())
    }

    /// Begins a move every second or so. One that is not reported in time is asked for again, by its
    /// id, so that removals are also acknowledged during and after faults. When the load ends, those
    /// that are left have as long as `cluster wait`.
    pub(super) async fn moves(self: Arc<Self>) {
        let mut unfinished: Vec<(api::MoveRequest, u64)> = Vec::new();
        while self.is_running() {
            if let Ok(Some(request)) = timeout(Duration::from_secs(1), self.draw_move()).await
                && !self.settling.load(Relaxed)
            {
                unfinished.push((request, now()));
            }
            self.follow_all(&mut unfinished).await;
            sleep(Duration::from_millis(rand::random_range(200..1500))).await;
        }
        let until = now() + self.options.settle_timeout.as_micros() as u64;
        while !unfinished.is_empty() && now() < until {
            self.follow_all(&mut unfinished).await;
            sleep(Duration::from_millis(200)).await;
        }
        unfinished.iter().for_each(|open| self.log_move(open, None));
    }

    async fn follow_all(&self, unfinished: &mut Vec<(api::MoveRequest, u64)>) {
        let followed = (unfinished.iter())
            .map(|(request, asked)| timeout(MOVE_TIMEOUT, self.follow(request.clone(), *asked)));
        let mut endings = join_all(followed).await.into_iter().map(|it| it.ok().flatten());
        unfinished.retain(|open| {
            endings.next().flatten().inspect(|&ending| self.log_move(open, Some(ending))).is_none()
        });
    }

    fn log_move(&self, (request, asked): &(api::MoveRequest, u64), ending: Option<Ending>) {
        let (node, groups) = (request.from, request.groups.clone());
        self.log(&Event::Move(Move { node, groups, asked: *asked, ending }));
    }

    async fn draw_move(&self) -> Option<api::MoveRequest> {
        let [asked, from] = [(); 2].map(|()| self.any_link());
        let map = asked.cluster().get_map(api::GetMapRequest::default()).await.ok()?.into_inner();
        let is_there = |&group: &u64| holders(&map, group).contains(&from.id);
        let mut groups: Vec<u64> = self.groups.iter().copied().filter(is_there).collect();
        groups.shuffle(&mut rand::rng());
        groups.truncate(self.options.groups_per_move);
        let move_id = rand::random::<[u8; 16]>().into();
        (map.nodes.len() > 3 && !groups.is_empty()).then(|| api::MoveRequest {
            groups,
            from: from.id,
            move_id,
            ..Default::default()
        })
    }

    /// Records each removal, and at once asks the removed replica for data. Says how the move ended, if it has.
    async fn follow(&self, request: api::MoveRequest, asked: u64) -> Option<Ending> {
        let node = request.from;
        let refusal = |status: tonic::Status| {
            use tonic::Code::{Aborted, FailedPrecondition, InvalidArgument};
            matches!(status.code(), Aborted | FailedPrecondition | InvalidArgument)
                .then_some(Ending::Refused)
        };
        let mut reports = match self.any_link().cluster().r#move(request).await {
            Ok(reports) => reports.into_inner(),
            Err(status) => return refusal(status),
        };
        loop {
            let removed = match reports.message().await {
                Ok(Some(removed)) => removed,
                Ok(None) => return Some(Ending::Finished),
                Err(status) => return refusal(status),
            };
            let acknowledged = now();
            for (&group, &bound) in removed.groups.iter().zip(&removed.replicas) {
                self.log(&Event::Removal(Removal { node, group, bound, asked, acknowledged }));
                self.removed.lock().push((node, group));
            }
            let Some(link) = self.link(node) else { continue };
            let indexes =
                removed.groups.iter().filter_map(|group| self.groups.binary_search(group).ok());
            let reads =
                join_all(indexes.map(|index| self.read_from(index * ACCOUNTS_PER_GROUP, link)));
            tokio::join!(reads, self.ask_roles(link));
        }
    }

    /// The nodes of each group, by the newest map that any node has.
    pub(crate) async fn placement(&self) -> Result<Vec<(u64, Vec<u32>)>> {
        let maps = join_all(self.links().iter().map(async |link| {
            let mut cluster = link.cluster();
            let map = timeout(MAP_TIMEOUT, cluster.get_map(api::GetMapRequest::default()));
            Some(map.await.ok()?.ok()?.into_inner())
        }));
        let newest = maps.await.into_iter().flatten().max_by_key(|map| map.version);
        let map = newest.filter(|map| map.groups > 0).context("no node gave a map")?;
        Ok(self.groups.iter().map(|&group| (group, holders(&map, group).to_vec())).collect())
    }

    pub(super) fn link(&self, node: u32) -> Option<&Link> {
        self.links().iter().find(|link| link.id == node)
    }

    pub(super) fn any_link(&self) -> &Link {
        self.links().choose(&mut rand::rng()).expect("a cluster has nodes")
    }
}

fn holders(map: &api::ClusterMap, group: u64) -> &[u32] {
    let span = map.spans.get(map.spans.partition_point(|span| span.end <= group));
    span.map_or(&[], |span| &span.nodes)
}
