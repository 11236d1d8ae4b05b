//! Sends the calls, takes sums, and in the end reads every history.

use super::record::{Call, Line, Op, Outcome, State};
use super::{wire, work, work::ACCOUNTS};
use crate::api::{self, op::Kind, reply};
use crate::{books::Teller, record::SECOND, recorder::now};
use futures::future::join_all;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

const LIFETIME: u64 = 3 * SECOND;
const MAX_COPIES: usize = 7;
/// Calls are sent this many at a time, so that they race.
const VOLLEY: u32 = 4;
/// Beyond this many open calls, new ones are left out.
const MAX_OPEN: usize = 64;
const SUM_TIMEOUT: Duration = Duration::from_secs(5);

impl Teller {
    /// Returns whether all could be opened.
    pub(in crate::books) async fn open_ruled(&self) -> bool {
        self.change_each(|work, account| work.open(account)).await
    }

    /// Sends `rate` calls a second until the teller stops, and then waits for all their deadlines.
    pub(in crate::books) async fn keep_racing(self: Arc<Self>, rate: u32) {
        let mut ticks = tokio::time::interval(Duration::from_secs(VOLLEY.into()) / rate);
        let mut open = JoinSet::new();
        while !self.is_closing.load(Relaxed) {
            ticks.tick().await;
            while open.try_join_next().is_some() {}
            for _ in (0..VOLLEY).take(MAX_OPEN.saturating_sub(open.len())) {
                let (teller, call) = (self.clone(), self.ruled_work.lock().next());
                open.spawn(async move { teller.call_ruled(call).await });
            }
        }
        open.join_all().await;
    }

    /// Any may fail, since faults go on.
    pub(in crate::books) async fn keep_summing(self: Arc<Self>) {
        while !self.is_closing.load(Relaxed) {
            _ = timeout(SUM_TIMEOUT, self.sum()).await;
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// First it changes each account's rules, after all deadlines. That waits for whatever is undecided.
    pub(in crate::books) async fn close_ruled(&self) {
        let last = self.books.lock().ruled.calls.iter().map(|it| it.sent).max().unwrap_or(0);
        sleep(Duration::from_micros((last + LIFETIME + SECOND / 2).saturating_sub(now()))).await;
        if self.change_each(|work, account| work.change(account, Op::SetState(State::Open))).await {
            let histories = join_all((0..ACCOUNTS).map(|it| self.history(it))).await;
            self.books.lock().ruled.histories =
                histories.into_iter().collect::<Option<_>>().unwrap_or_default();
        }
    }

    async fn change_each(&self, draw: impl Fn(&mut work::Work, usize) -> Call) -> bool {
        let until = now() + self.patience;
        let insist = async |account| {
            while now() < until {
                let call = draw(&mut self.ruled_work.lock(), account);
                if self.call_ruled(call).await {
                    return true;
                }
            }
            false
        };
        !join_all((0..ACCOUNTS).map(insist)).await.contains(&false)
    }

    /// Sends copies until one is answered, and sometimes more. Returns whether it was done.
    async fn call_ruled(&self, mut call: Call) -> bool {
        call.sent = now();
        let (deadline, first) = (call.sent + LIFETIME, call.legs[0].account);
        let request = self.spelling.ruled_request(&call, deadline);
        while call.outcomes.len() < MAX_COPIES && now() < deadline {
            let wait =
                if rand::random() { SECOND / 2 } else { deadline.saturating_sub(now()) + SECOND };
            let reply = self.routes.send(first, request.clone(), wait).await.1;
            let outcome = reply.and_then(|reply| {
                self.or_malformed(wire::outcome(&call, &reply), || format!("{reply:?} to {call:?}"))
            });
            let is_answered = matches!(outcome, Some(Outcome::Done(_) | Outcome::Declined { .. }));
            call.outcomes.push(outcome.unwrap_or(Outcome::Unknown));
            if is_answered && rand::random_bool(0.9) {
                break;
            }
            sleep(Duration::from_millis(rand::random_range(0..20 << call.outcomes.len()))).await;
        }
        let (token, is_done) = (call.token, call.time().is_some());
        let is_looked_up =
            is_done && call.legs[0].ops.contains(&Op::Key) && rand::random_ratio(1, 4);
        self.books.lock().ruled.calls.push(call);
        if is_looked_up {
            let keys = vec![wire::payment_key(token)];
            let asked =
                api::Statement { keys, of_key: true, limit: 1, reverse: true, ..<_>::default() };
            let found = self.ruled_page(first, asked).await;
            let found = found.map(|page| (token, page.changes.first().map(|it| it.time)));
            self.books.lock().ruled.lookups.extend(found);
        }
        is_done
    }

    /// Each of its calls goes to any node.
    async fn sum(&self) -> Option<()> {
        let prefix = work::prefix(self.spelling.run, rand::random());
        let mut request = api::SumRequest { prefix: prefix.clone().into(), ..<_>::default() };
        loop {
            let reply = self.routes.any().accounts().sum(request.clone()).await.ok()?.into_inner();
            if reply.next_page_token.is_empty() {
                let sum =
                    self.or_malformed(wire::sum(prefix, &reply), || format!("the sum {reply:?}"))?;
                self.books.lock().ruled.sums.push(sum);
                return Some(());
            }
            request.page_token = reply.next_page_token;
        }
    }

    async fn history(&self, account: usize) -> Option<Vec<Line>> {
        let (until, mut lines) = (now() + self.patience, Vec::<Line>::new());
        while now() < until {
            let after = lines.last().map_or(0, |it| it.time);
            let asked = api::Statement { after, limit: 1000, ..<_>::default() };
            let Some(page) = self.ruled_page(account, asked).await else {
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            for change in &page.changes {
                lines
                    .push(self.or_malformed(self.spelling.line(change), || format!("{change:?}"))?);
            }
            if !page.more {
                return Some(lines);
            }
        }
        None
    }

    async fn ruled_page(
        &self,
        account: usize,
        asked: api::Statement,
    ) -> Option<api::StatementResult> {
        let request = self.spelling.ruled_read(account, Kind::Statement(asked), now() + 2 * SECOND);
        match self.routes.send(account, request, 2 * SECOND).await.1?.outcome? {
            reply::Outcome::Done(mut done) => done.results.pop()?.statement,
            _ => None,
        }
    }
}
