//! Has the nodes prove the copies that groups were revived from.

use super::mend;
use crate::support::{progress::Progress, target::Target};
use futures::{StreamExt, stream};
use quillmark_client::NodeConnection;
use quillmark_proto::{
    CopyReport, InspectCopyRequest, copy_report::Finding, inspect_copy_request::Depth,
};
use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

const POLL: Duration = Duration::from_millis(200);
/// How long a node may take to store its revivals, or to load them after a restart.
const STORING_TIMEOUT: Duration = Duration::from_secs(20);
/// How long calls to a node may keep failing.
const AWAY_TIMEOUT: Duration = Duration::from_secs(90);
const PROOFS_AT_ONCE: usize = 16;

/// The groups of which no copy was proved. One that has no sums yet passes if it can be read.
#[derive(Default)]
pub(super) struct Unproved {
    /// Every copy has failed.
    pub(super) unsound: BTreeSet<u64>,
    /// Nothing is known of some copy.
    pub(super) unchecked: BTreeSet<u64>,
}

/// Each of `groups` comes with the addresses at which it has survived.
pub(super) async fn prove(target: &Target, groups: BTreeMap<u64, BTreeSet<String>>) -> Unproved {
    let addresses: BTreeSet<_> = groups.values().flatten().collect();
    let provers =
        BTreeMap::from_iter(addresses.into_iter().map(|it| (it, Prover::new(target, it))));
    let check = async |(&group, addresses): (&u64, &BTreeSet<String>)| {
        let mut is_known = true;
        for address in addresses {
            match provers[address].is_sound(group).await {
                Some(true) => return None,
                found => is_known &= found.is_some(),
            }
        }
        (!addresses.is_empty()).then_some((group, is_known))
    };
    let (mut left, mut unproved) = (groups.len() as u64, Unproved::default());
    let mut progress = Progress::new();
    let mut checks = stream::iter(&groups).map(check).buffer_unordered(PROOFS_AT_ONCE);
    while let Some(failure) = checks.next().await {
        progress.report(left, format!("{left} surviving copies are left to prove"));
        left -= 1;
        match failure {
            Some((group, true)) => _ = unproved.unsound.insert(group),
            Some((group, false)) => _ = unproved.unchecked.insert(group),
            None => {}
        }
    }
    unproved
}

/// One node. Its proofs share a connection, since one for each would use up this machine's ports.
struct Prover<'a> {
    target: &'a Target,
    address: &'a str,
    /// Once it is open, it connects again by itself.
    connection: OnceCell<NodeConnection>,
    failing_since: Cell<Option<Instant>>,
    answering_since: Cell<Instant>,
}

impl<'a> Prover<'a> {
    fn new(target: &'a Target, address: &'a str) -> Prover<'a> {
        Prover {
            target,
            address,
            connection: OnceCell::new(),
            failing_since: Cell::new(None),
            answering_since: Cell::new(Instant::now()),
        }
    }

    /// `None` if the node cannot be asked, or no longer has the copy.
    async fn is_sound(&self, group: u64) -> Option<bool> {
        loop {
            let report = self.report(group).await?;
            if report.finding() != Finding::Unread {
                return Some(matches!(report.finding(), Finding::Sound | Finding::Unadopted));
            }
            if self.answering_since.get().elapsed() > STORING_TIMEOUT {
                return (report.replica != 0).then_some(false);
            }
            sleep(POLL).await;
        }
    }

    /// A node that stays away is awaited once, and not once for each group.
    async fn report(&self, group: u64) -> Option<CopyReport> {
        let is_over = |since: Option<Instant>| since.is_some_and(|it| it.elapsed() > AWAY_TIMEOUT);
        let mut first_failure = None;
        while !is_over(self.failing_since.get()) && !is_over(first_failure) {
            if let Some(report) = self.ask(group).await {
                self.failing_since.set(None);
                return Some(report);
            }
            self.answering_since.set(Instant::now());
            first_failure.get_or_insert_with(Instant::now);
            self.failing_since.update(|it| it.or(Some(Instant::now())));
            sleep(POLL).await;
        }
        None
    }

    async fn ask(&self, group: u64) -> Option<CopyReport> {
        let node = self.connection.get_or_try_init(|| self.target.open(self.address)).await.ok()?;
        let request = InspectCopyRequest { group, depth: Depth::Prove.into() };
        let answer = timeout(mend::PATIENCE, node.admin().inspect_copy(request)).await;
        Some(answer.ok()?.ok()?.into_inner())
    }
}
