//! Reads statements: under load, at the end, and from a restored cluster.

use super::record::{Page, Question};
use super::{Teller, routes::Routes, work::ACCOUNTS};
use crate::api::{refusal::Reason, reply::Outcome};
use crate::{record::SECOND, recorder::now};
use anyhow::Result;
use futures::future::join_all;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

const PAGES_AT_ONCE: usize = 4;

impl Teller {
    /// Asks for spans of all ages and lengths, in both directions.
    pub(super) async fn keep_reading_pages(self: Arc<Self>) {
        let opened = self.latest.load(Relaxed);
        let before = |time: u64| time.saturating_sub(1 << rand::random_range(0..41)).max(opened);
        while !self.is_closing.load(Relaxed) {
            let question = |_| {
                let through = before(self.latest.load(Relaxed));
                Question {
                    account: rand::random_range(0..if rand::random() { 4 } else { ACCOUNTS }),
                    after: if rand::random_bool(0.8) { before(through) } else { 0 },
                    through: if rand::random() { through } else { 0 },
                    limit: rand::random_range(0..12),
                    reverse: rand::random(),
                }
            };
            let questions: Vec<_> = (0..PAGES_AT_ONCE).map(question).collect();
            self.keep(join_all(questions.into_iter().map(|it| self.page(&self.routes, it))).await);
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Asks every account for its money at one time, which is the newest that it knows.
    pub(super) async fn keep_reading_cuts(self: Arc<Self>) {
        while !self.is_closing.load(Relaxed) {
            let through = self.latest.load(Relaxed);
            let question = |account| Question { account, through, ..Question::default() };
            self.keep(
                join_all((0..ACCOUNTS).map(|it| self.insist(&self.routes, question(it)))).await,
            );
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn keep(&self, pages: Vec<Option<Page>>) {
        self.books.lock().pages.extend(pages.into_iter().flatten());
    }

    /// Records every account's history in the cluster of `nodes`, which a backup at `time` was restored into.
    pub async fn read_restored(&self, nodes: &[(u32, String)], time: u64) -> Result<()> {
        let routes = Routes::new();
        routes.set_nodes(nodes)?;
        let pages = self.histories(&routes, 0).await;
        self.books.lock().restored = Some((time, pages));
        Ok(())
    }

    /// An account's last page is missing if that could not be read.
    pub(super) async fn histories(&self, routes: &Routes, through: u64) -> Vec<Page> {
        let history = async |account| {
            let mut asked = Question { account, through, limit: 1000, ..Question::default() };
            let mut pages = Vec::new();
            while let Some(page) = self.insist(routes, asked).await {
                let last = page.changes.last().map(|it| it.time).filter(|_| page.more);
                pages.push(page);
                let Some(last) = last.filter(|&last| last > asked.after) else { break };
                asked.after = last;
            }
            pages
        };
        join_all((0..ACCOUNTS).map(history)).await.into_iter().flatten().collect()
    }

    async fn insist(&self, routes: &Routes, asked: Question) -> Option<Page> {
        let until = now() + self.patience;
        while now() < until {
            if let Some(page) = self.page(routes, asked).await {
                return Some(page);
            }
            sleep(Duration::from_millis(100)).await;
        }
        None
    }

    async fn page(&self, routes: &Routes, asked: Question) -> Option<Page> {
        let sent = now();
        let request = self.spelling.statement(asked, sent + 2 * SECOND);
        for _ in 0..3 {
            let reply = routes.send(asked.account, request.clone(), 2 * SECOND).await.1?;
            match &reply.outcome {
                Some(Outcome::Refusal(it)) if it.reason() == Reason::NotLeader => continue,
                Some(Outcome::Refusal(it))
                    if matches!(it.reason(), Reason::Busy | Reason::Expired) =>
                {
                    break;
                }
                _ => {}
            }
            let page = self.spelling.page(asked, sent, &reply);
            return self.or_malformed(page, || format!("{asked:?} got {reply:?}"));
        }
        None
    }
}
