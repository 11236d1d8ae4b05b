//! The node's disk, as placement and operators see it.

use crate::Node;
use bytesize::ByteSize;
use quillmark_control::View;
use quillmark_ledger::account_of;
use quillmark_model::Moment;
use quillmark_placement::{AccountSize, Space};
use quillmark_proto::account_hash;
use quillmark_store::{AccountUsage, Usage};
use std::time::Duration;

/// While any data is refused, deletions and expiries wait no longer than this for the flush that makes them count.
const FLUSH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct SpaceGauge {
    next_flush: Moment,
}

impl SpaceGauge {
    /// `None` until the node has a map. It never waits.
    pub(crate) fn measure(&mut self, node: &Node) -> Option<Space> {
        let (view, now) = (node.view.load_full()?, node.clock.now());
        let is_refusing = view.is_disk_full() || !view.refused_accounts().is_empty();
        if is_refusing && now >= self.next_flush {
            self.next_flush = now + FLUSH_INTERVAL;
            node.state.engine().after_flush(FLUSH_INTERVAL, || ());
        }
        Some(measure(node, &view))
    }
}

fn measure(node: &Node, view: &View) -> Space {
    let (usage, room) = (node.state.tables().usage(), node.state.disk_space());
    // Lingering copies are purged before their room is needed, so no replica should move on their account.
    let lingering_bytes = node.state.cleanup().unpurged_bytes().min(usage.bytes);
    let lingering_bytes = if room.is_short() { 0 } else { lingering_bytes };
    let space = Space {
        data_bytes: usage.bytes - lingering_bytes,
        free_bytes: room.free_bytes + lingering_bytes,
        reserve_bytes: room.reserve_bytes,
        is_full: room.is_full,
        replicas: view.map().settled_replicas(node.settings.id),
        removed: (node.state.cleanup().cleanups_pending()
            + if room.is_short() { node.state.cleanup().unpurged_copies() } else { 0 })
            as u64,
        accounts: Vec::new(),
    };
    space.with_accounts(accounts(&usage).map(|(_, size)| size))
}

/// What an operator should know of a disk that is filling up, until it is full, and of data that has outgrown the memory.
pub(crate) fn notices(node: &Node, view: &View) -> Vec<String> {
    let (space, usage) = (measure(node, view), node.state.tables().usage());
    let refused = accounts(&usage).filter(|(_, it)| view.refused_accounts().contains(&it.hash));
    let refusals = refused.map(|(name, AccountSize { bytes, .. })| {
        format!(
            "its disk is nearly full, so account \"{}\", which takes {}, may add no data (expire \
             history and deleted data, add a node, or enlarge the disk)",
            name.escape_ascii(),
            ByteSize(bytes)
        )
    });
    let limit = "its disk has too little room for more replicas, even to repair a group";
    let cold = node.state.tables().has_too_many_numbers().then(|| {
        format!(
            "it stores more balances than the {} that fit in its memory, so postings wait for the \
             disk (raise --memory, or add a node)",
            node.state.tables().room_for_numbers()
        )
    });
    refusals
        .chain((space.is_at_limit() && !space.is_full).then(|| limit.into()))
        .chain(cold)
        .collect()
}

fn accounts(usage: &Usage) -> impl Iterator<Item = (&[u8], AccountSize)> {
    usage.accounts.iter().filter_map(|&AccountUsage { ref key, bytes, .. }| {
        let name = account_of(key)?;
        Some((name, AccountSize { hash: account_hash(name), bytes }))
    })
}
