//! Choosing the time of a cut, and reading all groups as of it in no particular order.

use crate::{
    Reader,
    block::{self, Record},
    compat::unadopted::next_confirmed,
    reader::range_reader::{Ended, RangeReader, Step},
};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quillmark_client::Error;
use quillmark_proto::{Cut, ReadGroupsRequest, WantedGroup};
use rand::seq::SliceRandom;
use std::{
    mem,
    time::{Duration, Instant},
};

const MAX_GROUPS_PER_RANGE: usize = 1024;
const RANGES_PER_NODE: usize = 2;
/// A node that has restarted knows of no hold until the next.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// A cut can do without a hold, and there is none while the metadata group lacks its majority.
const HOLD_PATIENCE: Duration = Duration::from_secs(3);

impl Reader {
    /// A time that covers every write which has been acknowledged, unless an earlier one is `wanted`.
    pub async fn time_for_cut(&self, wanted: Option<u64>) -> Result<u64> {
        let began = Instant::now();
        let now = loop {
            match self.client.now().await {
                Err(Error::Unavailable) if self.pause_to_retry(began).await => {}
                Err(Error::Unavailable) => bail!(
                    "there is no time for a cut, since a majority of some group does not answer. \
                     `quillmark status` says which nodes are missing"
                ),
                now => break now.context("there is no time for a cut")?.time,
            }
        };
        let time = wanted.unwrap_or(now);
        ensure!(time <= now, "that time is yet to come: the ledger's is {now}");
        // History that is not held may be kept for only a second, so a new time comes after its hold.
        let held = tokio::time::timeout(HOLD_PATIENCE, self.client.hold_history(time)).await;
        Ok(wanted.or(held.ok().and_then(Result::ok).map(|it| it.time)).unwrap_or(now))
    }

    /// Keeps the changes with times beyond `after` from expiring, until `work` is done, if this is an admin.
    pub async fn holding<T>(&self, after: u64, work: impl Future<Output = T>) -> T {
        let renew = async {
            loop {
                // If any expires all the same, the work finds that out.
                _ = self.client.hold_history(after).await;
                tokio::time::sleep(RENEWAL_INTERVAL).await;
            }
        };
        tokio::select! {
            never = renew => never,
            done = work => done,
        }
    }
}

/// The request for a cut of these groups.
pub(crate) fn request(cut: Cut, groups: impl IntoIterator<Item = u64>) -> ReadGroupsRequest {
    let groups = groups.into_iter().map(|group| WantedGroup { group, ..<_>::default() }).collect();
    ReadGroupsRequest { groups, cut: Some(cut), ..<_>::default() }
}

/// Has `add` gather each group's records in something that `begin` makes, and passes that to `end` once it is proved.
pub(crate) async fn gather<T>(
    reader: &Reader,
    (cut, groups): (Cut, Vec<u64>),
    begin: impl Fn() -> T,
    add: impl Fn(&mut T, Vec<Record>),
    end: impl FnMut(T, Ended) -> Result<()>,
) -> Result<()> {
    let end = Mutex::new(end);
    let read = async |groups: &[u64]| {
        let mut range_reader =
            RangeReader::new(reader, request(cut.clone(), groups.iter().copied()), None);
        let mut under_way = begin();
        while let Some(step) = next_confirmed(&mut range_reader).await? {
            match step {
                Step::Block(block) => add(&mut under_way, block::decode(&block.data)?),
                Step::End(ended) => end.lock()(mem::replace(&mut under_way, begin()), ended)?,
                Step::Abandoned(group) => bail!(
                    "no copy of group {group} could be proved. Try again once every node is up, and \
                     if that does not help, run `cluster mend`"
                ),
                _ => under_way = begin(),
            }
        }
        Ok(())
    };
    let at_once = reader.client.map().nodes().len() * RANGES_PER_NODE;
    let size = groups.len().div_ceil(4 * at_once).clamp(1, MAX_GROUPS_PER_RANGE);
    let mut walks = Vec::from_iter(groups.chunks(size));
    // Neighbouring groups mostly have one leader.
    walks.shuffle(&mut rand::rng());
    stream::iter(walks).map(Ok).try_for_each_concurrent(at_once, read).await
}
