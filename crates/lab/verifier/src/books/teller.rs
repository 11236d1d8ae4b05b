//! Makes payments as a careless but correct client might, and writes down every answer.

use super::record::{Attempt, Books, Call, Outcome};
use super::work::{ACCOUNTS, Work};
use super::{routes::Routes, rules, wire::Spelling};
use crate::{api, record::SECOND, recorder::names_in, recorder::now};
use anyhow::{Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::sleep};

const OPENING_BALANCE: i64 = 300;
const LIFETIME: u64 = 3 * SECOND;
const MAX_ATTEMPTS: usize = 7;
/// Beyond this many seconds' worth of open calls, new ones are left out.
const BACKLOG_SECONDS: usize = 8;
/// Calls are sent this many at a time, so that they race.
const VOLLEY: u32 = 4;
/// There is one call to the accounts with rules for this many others.
const RULED_RARITY: u32 = 3;

/// A record of payments, in progress.
pub struct Teller {
    pub(super) spelling: Spelling,
    pub(super) routes: Routes,
    pub(super) books: Mutex<Books>,
    /// The greatest time of any answer.
    pub(super) latest: AtomicU64,
    pub(super) is_closing: AtomicBool,
    /// How long a cluster that is left in peace may take to answer, in microseconds.
    pub(super) patience: u64,
    pub(super) ruled_work: Mutex<rules::Work>,
    work: Mutex<Work>,
    tasks: Mutex<JoinSet<()>>,
    /// It outlasts the others.
    follower: Mutex<JoinSet<()>>,
}

impl Teller {
    /// Names its accounts, two in each of the first of `groups`. The very first is the busiest.
    pub fn new(
        nodes: &[(u32, String)],
        groups: &[u64],
        all_groups: u64,
        seed: u64,
        patience: Duration,
    ) -> Result<Arc<Teller>> {
        let groups = groups[..groups.len().min(ACCOUNTS / 2)].iter().cycle().take(ACCOUNTS);
        let accounts: Vec<_> =
            groups.flat_map(|&group| Some((names_in(group, all_groups).next()?, group))).collect();
        let mut books = Books { run: rand::random(), accounts, ..Books::default() };
        // Each is in the group of the account that has its number, and so has its route.
        books.ruled.accounts =
            rules::names(books.run, books.accounts.iter().map(|it| it.1), all_groups);
        let teller = Teller {
            spelling: books.spelling(),
            routes: Routes::new(),
            books: Mutex::new(books),
            latest: AtomicU64::new(0),
            is_closing: AtomicBool::new(false),
            patience: patience.as_micros() as u64,
            ruled_work: Mutex::new(rules::Work::new(seed)),
            work: Mutex::new(Work::new(seed)),
            tasks: Mutex::default(),
            follower: Mutex::default(),
        };
        teller.set_nodes(nodes)?;
        Ok(Arc::new(teller))
    }

    /// Tells it the id and the client address of each node that there is now.
    pub fn set_nodes(&self, nodes: &[(u32, String)]) -> Result<()> {
        self.routes.set_nodes(nodes)
    }

    /// Opens the accounts, and begins to send `rate` calls a second and to read statements and the feed.
    pub async fn begin(self: &Arc<Self>, rate: u32) -> Result<()> {
        let is_open = self.deposit_in_each(OPENING_BALANCE, true).await && self.open_ruled().await;
        ensure!(
            is_open,
            "an account could not be opened: {:?}",
            self.books.lock().malformed.first()
        );
        self.follower.lock().spawn(self.clone().keep_following(self.latest.load(Relaxed)));
        let mut tasks = self.tasks.lock();
        tasks.spawn(self.clone().keep_paying(rate.max(1)));
        tasks.spawn(self.clone().keep_racing((rate / RULED_RARITY).max(1)));
        tasks.spawn(self.clone().keep_summing());
        tasks.spawn(self.clone().keep_reading_pages());
        tasks.spawn(self.clone().keep_reading_cuts());
        Ok(())
    }

    /// Ends the load. It returns once every call has ended.
    pub async fn stop(&self) {
        self.is_closing.store(true, Relaxed);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.join_all().await;
    }

    /// Reads every account's history, once the load has stopped and every fault has been mended.
    ///
    /// First each balance is written, after all deadlines. That waits for whatever is undecided.
    pub async fn close(&self) {
        let last = self.books.lock().calls.iter().map(|call| call.deadline).max().unwrap_or(0);
        sleep(Duration::from_micros((last + SECOND / 2).saturating_sub(now()))).await;
        self.close_ruled().await;
        if self.deposit_in_each(1, false).await {
            let end = self.latest.load(Relaxed);
            let pages = self.histories(&self.routes, end).await;
            self.books.lock().closing = pages;
            self.await_watermark(end).await;
        }
        self.follower.lock().abort_all();
    }

    /// Hands over the record.
    pub fn take_books(&self) -> Books {
        std::mem::take(&mut self.books.lock())
    }

    async fn deposit_in_each(&self, amount: i64, is_transact: bool) -> bool {
        let until = now() + self.patience;
        let insist = async |account| {
            while now() < until {
                let call = self.work.lock().deposit(account, amount, is_transact);
                if self.call(call, LIFETIME).await {
                    return true;
                }
            }
            false
        };
        !join_all((0..ACCOUNTS).map(insist)).await.contains(&false)
    }

    async fn keep_paying(self: Arc<Self>, rate: u32) {
        let mut ticks = tokio::time::interval(Duration::from_secs(VOLLEY.into()) / rate);
        let mut open = JoinSet::new();
        while !self.is_closing.load(Relaxed) {
            ticks.tick().await;
            while open.try_join_next().is_some() {}
            let room = (rate as usize * BACKLOG_SECONDS).saturating_sub(open.len());
            for _ in (0..VOLLEY).take(room) {
                let (teller, call) = (self.clone(), self.work.lock().next());
                // Now and then, about as long as a payment takes.
                let is_brief = rand::random_ratio(1, 15);
                let lifetime = if is_brief { 1 << rand::random_range(8..17) } else { LIFETIME };
                open.spawn(async move { teller.call(call, lifetime).await });
            }
        }
        open.join_all().await;
    }

    /// Sends copies until one is answered, and sometimes more. Returns whether it was done.
    async fn call(&self, mut call: Call, lifetime: u64) -> bool {
        call.deadline = now() + lifetime;
        let (request, mut attempts) = (self.spelling.request(&call), Vec::new());
        while attempts.len() < MAX_ATTEMPTS {
            let copies = if rand::random_bool(0.05) { 2 } else { 1 };
            attempts.extend(join_all((0..copies).map(|_| self.attempt(&call, &request))).await);
            let is_open = |it: &Attempt| matches!(it.outcome, Outcome::Refused | Outcome::Unknown);
            if now() > call.deadline || !(attempts.iter().all(is_open) || rand::random_bool(0.1)) {
                break;
            }
            sleep(Duration::from_millis(rand::random_range(0..20 << attempts.len()))).await;
        }
        attempts.shrink_to_fit();
        call.attempts = attempts;
        let is_done = call.acknowledged().is_some();
        self.books.lock().calls.push(call);
        is_done
    }

    async fn attempt(&self, call: &Call, request: &api::Request) -> Attempt {
        let sent = now();
        // The short wait leaves time to resend it while this copy is in doubt.
        let wait =
            if rand::random() { SECOND / 2 } else { call.deadline.saturating_sub(sent) + SECOND };
        let (node, reply) = self.routes.send(call.legs[0].account, request.clone(), wait).await;
        let received = now();
        let outcome = reply.and_then(|reply| {
            self.latest.fetch_max(reply.time, Relaxed);
            self.or_malformed(self.spelling.outcome(call, &reply), || {
                format!("{reply:?} to {call:?}")
            })
        });
        Attempt { node, sent, received, outcome: outcome.unwrap_or(Outcome::Unknown) }
    }

    pub(super) fn or_malformed<T>(&self, read: Option<T>, what: impl Fn() -> String) -> Option<T> {
        if read.is_none() {
            self.books.lock().malformed.push(format!("{:.2000}", what()));
        }
        read
    }
}
