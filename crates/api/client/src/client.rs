//! The handle that callers hold.

use crate::{
    Committed, ConnectError, Error, Map, NodeConnection, Options, Page, Transacted,
    call::Call,
    driver,
    places::{Counters, Place, Places},
    refresh::SharedMap,
    seeds::Seeds,
};
use bytes::Bytes;
use quillmark_proto::{
    Leg, ListAccountsReply, ListAccountsRequest, NowReply, NowRequest, Op, OpResult, Refusal,
    Reply, Request, limits, refusal::Reason,
};
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// Nodes refuse a deadline over 60 s ahead. This leaves room for their clocks to be behind.
pub(crate) const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(55);
/// A node that has not told the time by then may be stopped, so the next is asked too.
const NOW_HEAD_START: Duration = Duration::from_millis(500);

/// A handle on a cluster. Clones are cheap, and share connections.
#[derive(Clone)]
pub struct Client {
    drivers: Arc<[mpsc::UnboundedSender<Call>]>,
    places: Arc<Places>,
    map: SharedMap,
    seeds: Seeds,
    pub(crate) options: Arc<Options>,
}

impl Client {
    /// Fetches the map from any of `seeds`, each a node's `host:port`.
    /// The client belongs to that cluster for good. It is an error if the seeds are of several.
    /// The client's tasks run on the Tokio runtime that this is called from.
    pub async fn connect(
        seeds: impl IntoIterator<Item = impl ToString>,
        options: Options,
    ) -> Result<Client, ConnectError> {
        assert!(options.connections_per_node > 0 && options.max_in_flight > 0);
        let seeds = Seeds::new(seeds)?;
        let map = SharedMap::connect(seeds.all().to_vec(), &options).await?;
        let options = Arc::new(options);
        let driver = |_| driver::spawn(seeds.clone(), map.clone(), options.clone());
        Ok(Client {
            drivers: (0..options.connections_per_node).map(driver).collect(),
            places: Arc::new(Places::new(options.max_in_flight)),
            map,
            seeds,
            options,
        })
    }

    /// The latest map that this client has seen.
    pub fn map(&self) -> Arc<Map> {
        self.map.load().clone()
    }

    /// Opens a new connection to one node, for its `Cluster` and `Admin` services.
    /// If another node has taken its address, that one refuses every call.
    pub async fn node(&self, id: u32) -> Result<NodeConnection, ConnectError> {
        let map = self.map();
        let unknown = || ConnectError::new(&format!("node {id}"), "it is not in the map");
        let address = map.address_of(id).ok_or_else(unknown)?;
        Ok(self.open(address).await?.only_to(id))
    }

    /// Where to ask for what any node can do, in order.
    pub(crate) fn addresses(&self) -> Vec<String> {
        let map = self.map();
        self.seeds
            .around(&map)
            .into_iter()
            .filter_map(|id| Some(self.seeds.address_of(id, &map)?.into()))
            .collect()
    }

    pub(crate) async fn open(&self, address: &str) -> Result<NodeConnection, ConnectError> {
        let connection = NodeConnection::open(address, self.options.tls.as_ref()).await?;
        Ok(connection.only_in(self.map().cluster()))
    }

    /// Has the map fetched again soon, if there is a newer one. Call it when a call to one
    /// [`node`](Client::node) has failed, since that node may have a new address.
    pub fn suspect_stale_map(&self) {
        self.map.suspect_stale();
    }

    /// Runs `ops` on `account`: in order, atomically, and at most once.
    ///
    /// Dropping the future does not withdraw the request.
    pub async fn execute(
        &self,
        account: impl Into<Bytes>,
        ops: impl IntoIterator<Item = Op>,
    ) -> Result<Committed, Error> {
        let (account, ops) = (account.into(), ops.into_iter().collect());
        self.request(Request { account, ops, ..Request::default() }).await.try_into()
    }

    /// Runs `legs` on up to 16 accounts: all or nothing, and at most once. Put the least busy first.
    ///
    /// They either write, with no `Get` or `Scan`, or only read. Each account's statement shows a write's `memo`.
    pub async fn transact(
        &self,
        legs: impl IntoIterator<Item = Leg>,
        memo: impl Into<Bytes>,
    ) -> Result<Transacted, Error> {
        let legs = Vec::from_iter(legs);
        let first =
            legs.first().ok_or_else(|| Error::Invalid(limits::Invalid::LegCount.to_string()));
        let mut done = self.execute(first?.account.clone(), [Op::transact(legs, memo)]).await?;
        Ok(Transacted { time: done.time, legs: done.results.pop().unwrap_or_default().legs })
    }

    /// The value at `key`, if any.
    pub async fn get(
        &self,
        account: impl Into<Bytes>,
        key: impl Into<Bytes>,
    ) -> Result<Option<Bytes>, Error> {
        Ok(self.execute_one(account, Op::get(key)).await?.value)
    }

    /// Sets `key` to `value`, and returns the group's new version.
    pub async fn put(
        &self,
        account: impl Into<Bytes>,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
    ) -> Result<u64, Error> {
        Ok(self.execute(account, [Op::put(key, value)]).await?.version)
    }

    /// Adds `delta` to the number at `key` unless that takes it below `floor`, and returns the sum.
    pub async fn add(
        &self,
        account: impl Into<Bytes>,
        key: impl Into<Bytes>,
        delta: i64,
        floor: Option<i64>,
    ) -> Result<i64, Error> {
        let sum = self.execute_one(account, Op::add(key, delta, floor)).await?.value;
        sum.and_then(|sum| str::from_utf8(&sum).ok()?.parse().ok()).ok_or(Error::OutcomeUnknown)
    }

    /// Up to `limit` keys in `[start, end)`. An empty `end` means no bound.
    pub async fn scan(
        &self,
        account: impl Into<Bytes>,
        start: impl Into<Bytes>,
        end: impl Into<Bytes>,
        limit: u32,
    ) -> Result<Page, Error> {
        Ok(self.execute_one(account, Op::scan(start, end, limit)).await?.into())
    }

    /// Like [`scan`](Client::scan), but descending. [`Page::next`] is the `end` of the next scan.
    pub async fn scan_reverse(
        &self,
        account: impl Into<Bytes>,
        start: impl Into<Bytes>,
        end: impl Into<Bytes>,
        limit: u32,
    ) -> Result<Page, Error> {
        let scan = Op::scan_reverse(start, end, limit);
        let OpResult { entries, more, .. } = self.execute_one(account, scan).await?;
        let next = entries.last().filter(|_| more).map(|entry| entry.key.clone());
        Ok(Page { entries, next })
    }

    /// One page of the cluster's accounts, from whichever node answers. Begin with an empty token.
    /// A page may be empty: the listing is over only when a reply has no token.
    pub async fn list_accounts(
        &self,
        page_token: impl Into<Bytes>,
        limit: u32,
    ) -> Result<ListAccountsReply, Error> {
        self.list_accounts_with_prefix(Bytes::new(), page_token, limit).await
    }

    /// The same, for the accounts whose names begin with `prefix`.
    pub async fn list_accounts_with_prefix(
        &self,
        prefix: impl Into<Bytes>,
        page_token: impl Into<Bytes>,
        limit: u32,
    ) -> Result<ListAccountsReply, Error> {
        let request =
            ListAccountsRequest { page_token: page_token.into(), limit, prefix: prefix.into() };
        let list = |node: NodeConnection| {
            let request = request.clone();
            async move { node.accounts().list(request).await }
        };
        self.ask_any(self.options.timeout, list).await
    }

    /// A time for a cut: at least that of every write that was answered before this call.
    /// It is [unavailable](Error::Unavailable) unless a majority of every group answers.
    pub async fn now(&self) -> Result<NowReply, Error> {
        self.ask_time(NowRequest::default()).await
    }

    /// The same, and for a minute no change with a time beyond `after` expires. It needs the admin role.
    pub async fn hold_history(&self, after: u64) -> Result<NowReply, Error> {
        self.ask_time(NowRequest { hold_after: Some(after) }).await
    }

    async fn ask_time(&self, request: NowRequest) -> Result<NowReply, Error> {
        self.ask_any(NOW_HEAD_START, |it| async move { it.changes().now(request).await }).await
    }

    /// Like [`submit`](Client::submit), but waits: for room among those in flight, then the reply.
    pub async fn request(&self, mut request: Request) -> Reply {
        let time_left = self.settle_deadline(&mut request, self.options.clock.0());
        let counters = Counters::of(&request, self.map.load().groups());
        let room = tokio::time::timeout(time_left, self.places.take(&counters)).await;
        let writes = request.writes();
        let (sender, reply) = oneshot::channel();
        self.start(request, room.ok(), |reply| drop(sender.send(reply)));
        let stopped = |_| Refusal::unanswered(writes, "the runtime stopped").into();
        reply.await.unwrap_or_else(stopped)
    }

    /// Sends `request` without blocking, from any thread, and calls `done` once with the answer.
    ///
    /// A missing deadline is filled in, and so is a write's missing `request_id`. An id of the caller's
    /// own needs a deadline of its own, since a resend is only known by both. The answer
    /// echoes the request's `tag`, and comes no later than about 75 ms past the deadline. A refusal
    /// covers every copy that was sent, so anything but `OUTCOME_UNKNOWN` means that nothing was
    /// written. `NOT_LEADER` means that no leader answered in time.
    ///
    /// `done` must be quick: it runs on the client's task, or at once on this thread if the request
    /// is invalid or [`Options::max_in_flight`] is reached, which is `BUSY`.
    pub fn submit(&self, request: Request, done: impl FnOnce(Reply) + Send + 'static) {
        let place = self.places.try_take(&Counters::of(&request, self.map.load().groups()));
        self.start(request, place, done);
    }

    fn start(
        &self,
        mut request: Request,
        place: Option<Place>,
        done: impl FnOnce(Reply) + Send + 'static,
    ) {
        let tag = request.tag;
        let Some(place) = place else {
            return done(Reply { tag, ..Refusal::busy(0).into() });
        };
        let now = self.options.clock.0();
        let time_left = self.settle_deadline(&mut request, now);
        let chooses_id = request.request_id.is_empty() && request.writes();
        if chooses_id {
            request.request_id = rand::random::<[u8; limits::ID_BYTES]>().to_vec().into();
        }
        // Checked here as well, since an oversized request would break a stream that others share.
        if let Err(invalid) = limits::check(&request, now) {
            return done(Reply {
                tag,
                ..Refusal::new(Reason::Invalid, invalid.to_string()).into()
            });
        }
        let group = self.map.load().group_of(&request.account);
        let driver = &self.drivers[(group % self.drivers.len() as u64) as usize];
        let call = Call::new(request, chooses_id, group, time_left, place, Box::new(done));
        if let Err(unsent) = driver.send(call) {
            unsent.0.give_up();
        }
    }

    /// Gives `request` a deadline if it has neither that nor an id, and returns the time left until it.
    fn settle_deadline(&self, request: &mut Request, now_unix_micros: u64) -> Duration {
        if request.deadline_unix_micros == 0 && request.request_id.is_empty() {
            let timeout = self.options.timeout.min(MAX_REQUEST_TIMEOUT).as_micros() as u64;
            request.deadline_unix_micros = now_unix_micros.saturating_add(timeout);
        }
        Duration::from_micros(request.deadline_unix_micros.saturating_sub(now_unix_micros))
    }

    pub(crate) async fn execute_one(
        &self,
        account: impl Into<Bytes>,
        op: Op,
    ) -> Result<OpResult, Error> {
        self.execute(account, [op]).await?.results.pop().ok_or(Error::OutcomeUnknown)
    }
}
