//! Writes whose every answer is checked, and data to be found again later.

use super::{Cluster, GROUPS, account_among, account_in, request, until};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use quillmark_client::{Client, Op};
use quillmark_proto::Entry;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinHandle;

/// Writers that each post to an account of their own, one entry after another. Not one posting may
/// fail, and each must see a balance that counts exactly the postings before it.
pub(crate) struct Load {
    writers: Vec<Writer>,
    stop: Arc<AtomicBool>,
    client: Client,
}

struct Writer {
    account: String,
    posted: Arc<AtomicU64>,
    task: JoinHandle<()>,
}

impl Load {
    /// A light load on every group.
    pub(crate) fn everywhere(cluster: &Cluster) -> Load {
        let accounts = (0..GROUPS).map(|group| account_in(group, "quiet"));
        Load::start(cluster, accounts, 200, Duration::from_millis(20))
    }

    /// Enough on every group to overflow a small spool at once.
    pub(crate) fn heavy_everywhere(cluster: &Cluster) -> Load {
        let groups = cluster.client.map().groups();
        let accounts = |group| ["one", "two", "three"].map(|it| account_among(groups, group, it));
        Load::start(cluster, (0..groups).flat_map(accounts), 2000, Duration::from_millis(10))
    }

    /// More bytes in flight than one group admits.
    pub(crate) fn saturating(cluster: &Cluster, group: u64) -> Load {
        let accounts = (0..256).map(|writer| account_in(group, &format!("hot{writer}")));
        Load::start(cluster, accounts, 16 << 10, Duration::ZERO)
    }

    /// Enough to make each of `groups` hot, even on a crowded machine.
    pub(crate) fn hot(cluster: &Cluster, groups: &[u64]) -> Load {
        let accounts =
            |&group| (0..8).map(move |writer| account_in(group, &format!("hot{writer}")));
        Load::start(cluster, groups.iter().flat_map(accounts), 8 << 10, Duration::ZERO)
    }

    fn start(
        cluster: &Cluster,
        accounts: impl Iterator<Item = String>,
        value_bytes: usize,
        pause: Duration,
    ) -> Load {
        let stop = Arc::new(AtomicBool::new(false));
        let writer = |account: String| {
            let posted = Arc::new(AtomicU64::new(0));
            let (client, name) = (cluster.client.clone(), account.clone());
            let (count, stop) = (posted.clone(), stop.clone());
            let task = tokio::spawn(async move {
                while !stop.load(Relaxed) {
                    post(&client, &name, count.load(Relaxed), value_bytes).await;
                    count.fetch_add(1, Relaxed);
                    tokio::time::sleep(pause).await;
                }
            });
            Writer { account, posted, task }
        };
        Load { writers: accounts.map(writer).collect(), stop, client: cluster.client.clone() }
    }

    /// Waits until every writer has had a posting acknowledged that it began after this call.
    pub(crate) async fn advance(&self) {
        let goals: Vec<u64> = self.writers.iter().map(|it| it.posted.load(Relaxed) + 2).collect();
        for (writer, goal) in self.writers.iter().zip(goals) {
            until(&format!("{} takes writes", writer.account), async || {
                assert!(!writer.task.is_finished(), "the writer of {} failed", writer.account);
                writer.posted.load(Relaxed) >= goal
            })
            .await;
        }
    }

    /// Stops, and checks that every account holds just what was acknowledged.
    pub(crate) async fn finish(self) {
        self.advance().await;
        self.stop.store(true, Relaxed);
        join_all(self.writers.into_iter().map(async |Writer { account, posted, task }| {
            task.await.unwrap();
            let posted = posted.load(Relaxed);
            let entries = read_range(&self.client, &account, "entry/", "entry0").await;
            let keys: Vec<_> = entries.into_iter().map(|entry| entry.key).collect();
            assert_eq!(keys, Vec::from_iter((0..posted).map(entry_key)), "{account}");
            let balance = self.client.get(account, "balance").await.unwrap();
            assert_eq!(balance.unwrap(), posted.to_string());
        }))
        .await;
    }
}

fn entry_key(number: u64) -> String {
    format!("entry/{number:08}")
}

async fn post(client: &Client, account: &str, number: u64, value_bytes: usize) {
    let ops = [
        Op::expect_missing(entry_key(number)),
        Op::put(entry_key(number), "posted"),
        // Overwritten each time, so that a heavy load does not make the group large.
        Op::put("memo", vec![number as u8; value_bytes]),
        Op::add("balance", 1, None),
    ];
    let committed = client.execute(account.to_owned(), ops).await;
    let committed = committed.unwrap_or_else(|error| panic!("{account}, entry {number}: {error}"));
    assert_eq!(committed.results[3].value, Some((number + 1).to_string().into()), "{account}");
}

async fn read_range(client: &Client, account: &str, start: &str, end: &str) -> Vec<Entry> {
    let (mut entries, mut next) = (Vec::new(), Some(Bytes::from(start.to_owned())));
    while let Some(start) = next {
        let page = client.scan(account.to_owned(), start, end.to_owned(), 1000).await.unwrap();
        entries.extend(page.entries);
        next = page.next;
    }
    entries
}

/// Incompressible data in one group.
pub(crate) struct Filling {
    pub(crate) account: String,
    values: u64,
}

impl Filling {
    const VALUE_BYTES: usize = 64 << 10;
    const VALUES_PER_MEBIBYTE: u64 = 16;

    fn new(group: u64, mebibytes: u64) -> Filling {
        let account = account_in(group, &format!("filling{}", rand::random::<u32>()));
        Filling { account, values: mebibytes * Self::VALUES_PER_MEBIBYTE }
    }

    pub(crate) async fn write(cluster: &Cluster, group: u64, mebibytes: u64) -> Filling {
        let filling = Filling::new(group, mebibytes);
        let put = |index| {
            cluster.client.put(filling.account.clone(), entry_key(index), Self::value(index))
        };
        for first in (0..filling.values).step_by(Self::VALUES_PER_MEBIBYTE as usize) {
            try_join_all((first..first + Self::VALUES_PER_MEBIBYTE).map(put)).await.unwrap();
        }
        filling
    }

    /// For a test that compares a digest with an earlier one. The outcomes of writes with ids are
    /// part of it, and are forgotten after a minute.
    pub(crate) async fn write_without_ids(
        cluster: &Cluster,
        group: u64,
        mebibytes: u64,
    ) -> Filling {
        let filling = Filling::new(group, mebibytes);
        let node = cluster.connect(cluster.nodes.running()[0]).await;
        let put = async |index| {
            let mut put =
                request(&filling.account, [Op::put(entry_key(index), Self::value(index))]);
            put.request_id.clear();
            until("it is written", async || node.ledger().execute(put.clone()).await.is_ok()).await;
        };
        for first in (0..filling.values).step_by(Self::VALUES_PER_MEBIBYTE as usize) {
            join_all((first..first + Self::VALUES_PER_MEBIBYTE).map(put)).await;
        }
        filling
    }

    pub(crate) async fn verify(&self, cluster: &Cluster) {
        let entries = read_range(&cluster.client, &self.account, "", "").await;
        assert_eq!(entries.len() as u64, self.values, "{}", self.account);
        for (index, entry) in (0..).zip(entries) {
            let intact = entry.key == entry_key(index) && entry.value == Self::value(index);
            assert!(intact, "{}: value {index} is wrong", self.account);
        }
    }

    fn value(index: u64) -> Vec<u8> {
        let mut value = vec![0; Self::VALUE_BYTES];
        SmallRng::seed_from_u64(index).fill_bytes(&mut value);
        value
    }
}
