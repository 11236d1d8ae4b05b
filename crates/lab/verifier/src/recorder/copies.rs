//! Reads the nodes' own copies of groups, which no request to a leader would show.

use super::{ACCOUNTS_PER_GROUP, FIRST_CLONE_ID, Recorder, link::Link, now, wire};
use crate::api::{self, piece::Kind};
use crate::record::{Audit, Event, GroupCopy, Probe};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, future::join_all, stream};
use rand::seq::IndexedRandom;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const GROUPS_AT_ONCE: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const BLOCK_FORMAT: u8 = 1;

impl Recorder {
    /// Records every copy of each group. `versions` are those at which the accounts were audited.
    pub(super) async fn read_copies(&self, versions: &[Option<u64>]) {
        let until = now() + self.options.settle_timeout.as_micros() as u64;
        // The checker misses the copies of a group that has none in the record.
        let placement = self.placement().await.unwrap_or_default();
        let read = async |(index, (group, nodes)): (usize, (u64, Vec<u32>))| {
            let Some(version) = versions[index * ACCOUNTS_PER_GROUP] else { return };
            for node in nodes {
                let audits = loop {
                    let read = self.read_copy(node, index, version);
                    let read = timeout(self.options.settle_timeout, read).await;
                    match read.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                        Err(_) if now() < until => sleep(Duration::from_millis(100)).await,
                        read => break read.map_err(|error| format!("{error:#}")),
                    }
                };
                self.log(&Event::Copy(GroupCopy { node, group, audits }));
            }
        };
        let groups = stream::iter(placement.into_iter().enumerate());
        groups.for_each_concurrent(GROUPS_AT_ONCE, read).await;
    }

    async fn read_copy(&self, node: u32, index: usize, min_version: u64) -> Result<Vec<Audit>> {
        let link = self.link(node).context("the node joined after the recording began")?;
        let wanted =
            api::WantedGroup { group: self.groups[index], min_version, ..Default::default() };
        let request =
            api::ReadGroupsRequest { groups: vec![wanted], inspects: true, ..Default::default() };
        let mut pieces = link.archive().read_groups(request).await?.into_inner();
        let accounts = (index * ACCOUNTS_PER_GROUP..).take(ACCOUNTS_PER_GROUP);
        let mut audits: Vec<_> =
            accounts.map(|account| Audit { account, ..Audit::default() }).collect();
        while let Some(piece) = pieces.message().await? {
            match piece.kind {
                Some(Kind::Block(block)) => self.audit_block(&block.data, &mut audits)?,
                Some(Kind::End(revision)) => {
                    audits.iter_mut().for_each(|audit| audit.version = revision.version);
                    return Ok(audits);
                }
                _ => {}
            }
        }
        bail!("the group had no end")
    }

    fn audit_block(&self, block: &[u8], audits: &mut [Audit]) -> Result<()> {
        let [BLOCK_FORMAT, packed @ ..] = block else { bail!("a block of another format") };
        let records = lz4_flex::block::decompress_size_prepended(packed)?;
        let mut rest = &records[..];
        while !rest.is_empty() {
            let (name, key, value) = (field(&mut rest)?, field(&mut rest)?, field(&mut rest)?);
            let is_its = |audit: &&mut Audit| self.accounts[audit.account].name.as_bytes() == name;
            let entry = api::Entry { key, value };
            if let Some(audit) = audits.iter_mut().find(is_its)
                && wire::audit_entry(audit, &entry).is_none()
            {
                audit.strays.push(entry.key.escape_ascii().to_string());
            }
        }
        Ok(())
    }

    /// Asks for the copy of each replica that has just been removed, or else of an earlier one.
    pub(super) async fn probe_removed(self: Arc<Self>) {
        let mut probed = 0;
        while self.is_running() {
            sleep(Duration::from_millis(100)).await;
            let removed = self.removed.lock().clone();
            let earlier = removed[..probed].choose(&mut rand::rng());
            let probes = removed[probed..].iter().chain(earlier).flat_map(|&(node, group)| {
                // The checker knows whose clone one was.
                let is_asked = move |link: &&Link| link.id == node || link.id >= FIRST_CLONE_ID;
                self.links().iter().filter(is_asked).map(move |link| (link, group))
            });
            let probes: Vec<_> = probes.collect();
            join_all(probes.iter().map(|&(link, it)| timeout(PROBE_TIMEOUT, self.probe(link, it))))
                .await;
            probed = removed.len();
        }
    }

    async fn probe(&self, link: &Link, group: u64) {
        let groups = vec![api::WantedGroup { group, ..Default::default() }];
        let request = api::ReadGroupsRequest { groups, names_only: true, ..Default::default() };
        let (sent, mut was_served) = (now(), false);
        if let Ok(mut pieces) = link.archive().read_groups(request).await {
            while !was_served && let Ok(Some(piece)) = pieces.get_mut().message().await {
                was_served = piece.kind.is_some();
            }
        }
        let received = now();
        // It may have been a new replica, and only a look that follows at once is sure to show that.
        if !was_served || self.ask_roles(link).await.is_some() {
            self.log(&Event::Probe(Probe { node: link.id, group, sent, received, was_served }));
        }
    }
}

/// Takes off some bytes that follow their length.
fn field(rest: &mut &[u8]) -> Result<Vec<u8>> {
    let length = prost::decode_length_delimiter(&mut *rest)?;
    ensure!(length <= rest.len(), "a record is cut short");
    let field;
    (field, *rest) = rest.split_at(length);
    Ok(field.into())
}
