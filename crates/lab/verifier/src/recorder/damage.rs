//! Damages a node's copies as bad memory would, and demands that they become sound again.

use super::{Recorder, link::Link, now};
use crate::api::copy_report::{Finding, Standing};
use crate::api::{self, InjectFaultRequest, inspect_copy_request::Depth};
use crate::record::{Event, Lookup, SECOND, Work};
use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::seq::IndexedRandom;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const METADATA_GROUP: u64 = u64::MAX;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How many of an account's last entries are read after the damage. Some have been deleted.
const ENTRIES_READ: usize = 3;

type Field = fn(&mut InjectFaultRequest) -> &mut Option<u64>;

const KINDS: [(&str, Field); 8] = [
    ("alter", |it| &mut it.alter_group),
    ("garble", |it| &mut it.garble_group),
    ("malform", |it| &mut it.malform_group),
    ("drop", |it| &mut it.drop_group),
    ("stale", |it| &mut it.stale_group),
    ("miscache", |it| &mut it.miscache_group),
    ("misfilter", |it| &mut it.misfilter_group),
    ("behead", |it| &mut it.behead_group),
];

impl Recorder {
    /// Damages each copy that the nodes have of the groups in use, and then reads what was hit.
    pub(crate) async fn damage(&self, kind: &str, nodes: &[u32]) -> Result<()> {
        let kinds: Vec<_> = KINDS.iter().filter(|it| kind == "any" || kind == it.0).collect();
        for &node in nodes {
            let link = self.link(node).context("no such node")?;
            for group in self.groups_and_metadata() {
                let (name, field) = kinds.choose(&mut rand::rng()).context("no such damage")?;
                if inspect(link, group, Depth::Describe).await.is_ok_and(|it| it.replica != 0) {
                    let mut request = InjectFaultRequest::default();
                    *field(&mut request) = Some(group);
                    timeout(CALL_TIMEOUT, link.admin().inject_fault(request)).await??;
                    let what = format!("damaged: {name}, group {group}, node {node}");
                    self.log(&Event::Note { at: now(), what });
                }
            }
        }
        join_all((0..self.accounts.len()).map(|account| self.read_last_entries(account))).await;
        Ok(())
    }

    /// Damage goes to the last key of a group, which the steady load would seldom read.
    async fn read_last_entries(&self, account: usize) {
        let mut tokens = self.accounts[account].acknowledged.lock().clone();
        tokens.sort_by_cached_key(|token| token.to_string());
        let lookups = [Lookup::Gets, Lookup::Scans { reverse: false }];
        let reads = tokens.into_iter().rev().take(ENTRIES_READ).flat_map(|token| {
            lookups.map(|by| {
                self.call(account, Work::Read { entry: Some(token), by }, now() + 2 * SECOND)
            })
        });
        join_all(reads).await;
    }

    /// Has a node prove its copies, as its scrubber would, until each is sound and in service.
    pub(crate) async fn prove(&self, node: u32) -> Result<()> {
        let link = self.link(node).context("no such node")?;
        let until = now() + self.options.settle_timeout.as_micros() as u64;
        let prove_one = async |group| {
            while let Err(error) = ensure_sound(link, group).await {
                if now() > until {
                    let what = format!("node {node}'s copy of group {group} stayed bad: {error:#}");
                    return self.log(&Event::Misbehaved { at: now(), what });
                }
                sleep(Duration::from_millis(500)).await;
            }
        };
        join_all(self.groups_and_metadata().map(prove_one)).await;
        Ok(())
    }

    fn groups_and_metadata(&self) -> impl Iterator<Item = u64> {
        self.groups.iter().copied().chain([METADATA_GROUP])
    }
}

async fn ensure_sound(link: &Link, group: u64) -> Result<()> {
    let copy = inspect(link, group, Depth::Prove).await?;
    let is_sound = (copy.finding(), copy.standing()) == (Finding::Sound, Standing::Serving);
    ensure!(copy.replica == 0 || is_sound, "{copy:?}");
    Ok(())
}

async fn inspect(link: &Link, group: u64, depth: Depth) -> Result<api::CopyReport> {
    let request = api::InspectCopyRequest { group, depth: depth.into() };
    Ok(timeout(CALL_TIMEOUT, link.admin().inspect_copy(request)).await??.into_inner())
}
