//! Moves the wave's replicas away and back, and watches for their space to be given back.

use super::{Director, Space, until};
use crate::{
    machine::disk_usage,
    monitor::status,
    plan::{Relation, Seat, span_of},
    record::Transfer,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use quillmark_client::NodeConnection;
use quillmark_proto::MoveRequest;
use std::collections::{BTreeMap, HashSet};

/// Fewer than a node allows, so that every call is in flight at once.
const CALLS_PER_CONNECTION: usize = 500;
/// Logs and compaction make a node's files swell and shrink, so not all of the space is awaited.
const SHARE_GIVEN_BACK: f64 = 0.8;

/// Groups to move, by the node they leave and the node they go to. 0 leaves that to the cluster.
type Moves = BTreeMap<(u32, u32), Vec<u64>>;

impl Director<'_> {
    pub(super) async fn run_wave(&mut self) -> Result<Transfer> {
        let directory = self.subject.data_directory(self.plan.stressed).await;
        let transfer = self.transfer_of(&self.plan.wave);
        self.memory.before_wave = Space {
            disk_bytes: directory.map_or(0, |directory| disk_usage(&directory)),
            staying_bytes: self.books.volume(stays).entry_bytes,
            leaving_bytes: transfer.entry_bytes,
        };
        self.move_all(self.wave()).await?;
        Ok(transfer)
    }

    pub(super) async fn run_sparse_wave(&self) -> Result<Transfer> {
        let groups = &self.plan.sparse_wave;
        let transfer = self.transfer_of(groups);
        self.move_all([((self.plan.stressed, 0), groups.clone())].into()).await?;
        Ok(transfer)
    }

    pub(super) async fn undo_wave(&self) -> Result<Transfer> {
        let transfer = self.transfer_of(&self.plan.wave);
        self.move_all(self.wave_undone().await?).await?;
        Ok(transfer)
    }

    pub(super) async fn await_cleanup(&self) -> Result<()> {
        let node = self.subject.node(self.plan.stressed).await?;
        until(async || Ok(status(&node).await?.cleanups_pending == 0)).await;
        Ok(())
    }

    /// Goes by the node's files, and allows for what has been written to it since the wave began.
    pub(super) async fn await_space(&self) -> Result<()> {
        self.await_cleanup().await?;
        let directory = self.subject.data_directory(self.plan.stressed).await?;
        let Space { disk_bytes, staying_bytes, leaving_bytes } = self.memory.before_wave;
        let owed = (leaving_bytes as f64 * SHARE_GIVEN_BACK) as u64;
        until(async || {
            let written = self.books.volume(stays).entry_bytes - staying_bytes;
            Ok(disk_usage(&directory) + owed <= disk_bytes + written)
        })
        .await;
        Ok(())
    }

    fn transfer_of(&self, groups: &[u64]) -> Transfer {
        let moved: HashSet<_> = groups.iter().collect();
        let entry_bytes =
            self.books.volume(|seat| seat.moves && moved.contains(&seat.group)).entry_bytes;
        Transfer { groups: groups.len() as u64, entry_bytes, ..Transfer::default() }
    }

    fn wave(&self) -> Moves {
        let inward = self.scenario.wave.as_ref().is_some_and(|wave| wave.inward);
        let mut moves = Moves::new();
        for &group in &self.plan.wave {
            let nodes = &span_of(&self.subject.map, group).nodes;
            let route = match inward {
                true => (nodes[group as usize % nodes.len()], self.plan.stressed),
                false => (self.plan.stressed, 0),
            };
            moves.entry(route).or_default().push(group);
        }
        moves
    }

    async fn wave_undone(&self) -> Result<Moves> {
        let current = self.subject.current_map(self.plan.stressed).await?;
        let mut moves = Moves::new();
        for &group in &self.plan.wave {
            let (now, first) = (span_of(&current, group), span_of(&self.subject.map, group));
            let from = now.nodes.iter().find(|node| !first.nodes.contains(node));
            let to = first.nodes.iter().find(|node| !now.nodes.contains(node));
            let (&from, &to) =
                from.zip(to).with_context(|| format!("group {group} never moved"))?;
            moves.entry((from, to)).or_default().push(group);
        }
        Ok(moves)
    }

    async fn move_all(&self, moves: Moves) -> Result<()> {
        let separately = self.scenario.wave.as_ref().is_some_and(|wave| wave.separately);
        let mut calls = Vec::new();
        for (&(from, to), groups) in &moves {
            let each = if separately { 1 } else { groups.len() };
            for groups in groups.chunks(each * CALLS_PER_CONNECTION) {
                let node = self.subject.node(from).await?;
                calls.extend(groups.chunks(each).map(|it| move_groups(node.clone(), it, from, to)));
            }
        }
        try_join_all(calls).await.map(drop)
    }
}

fn stays(seat: &Seat) -> bool {
    seat.relation != Relation::Stranger && !seat.moves
}

async fn move_groups(node: NodeConnection, groups: &[u64], from: u32, to: u32) -> Result<()> {
    let mut waiting: HashSet<u64> = groups.iter().copied().collect();
    let move_id = Bytes::copy_from_slice(&rand::random::<u128>().to_le_bytes());
    let request = MoveRequest { groups: groups.into(), from, to, move_id, ..Default::default() };
    let mut reports = node.cluster().r#move(request).await?.into_inner();
    while let Some(removed) = reports.message().await? {
        removed.groups.iter().for_each(|group| _ = waiting.remove(group));
    }
    ensure!(waiting.is_empty(), "{} removals were never acknowledged", waiting.len());
    Ok(())
}
