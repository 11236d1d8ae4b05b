//! An account's history, and its past values.

use crate::{Client, Error, client::MAX_REQUEST_TIMEOUT};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use quillmark_proto::{Change, Statement, StatementResult, op::Kind};
use std::time::Duration;
use tokio::time::timeout;

const PAGE_CHANGES: u32 = 1000;
/// How long the ledger's time is asked for, to see whether a statement is worth waiting for.
const PRESENT_PATIENCE: Duration = Duration::from_secs(1);
/// Before every write. On the wire, 0 would leave the choice of a time to the node.
const EARLIEST: u64 = 1;

/// The ledger times that a statement covers. By default, all that are kept, oldest first.
#[derive(Debug, Clone, Copy, Default)]
pub struct Period {
    /// Only changes later than this. Without it, from the oldest that is kept.
    pub after: Option<u64>,
    /// Only changes up to and including this. Without it, all that were made before the first page.
    pub through: Option<u64>,
    /// The newest first.
    pub reverse: bool,
}

impl Client {
    /// What each write in `period` did to `account`, fetched a page at a time.
    ///
    /// All pages cover one period, which is final. If some of it expires meanwhile, the stream ends
    /// with [`Error::TooOld`].
    pub fn statement(
        &self,
        account: impl Into<Bytes>,
        period: Period,
    ) -> BoxStream<'_, Result<Change, Error>> {
        let account = account.into();
        let first = Statement { limit: PAGE_CHANGES, may_split: true, ..period.into() };
        let pages = stream::try_unfold(Some(first), move |wanted| {
            let account = account.clone();
            async move {
                let Some(wanted) = wanted else { return Ok::<_, Error>(None) };
                let page = self.statement_page(account, wanted.clone()).await?;
                let next = next_page(wanted, &page);
                Ok(Some((stream::iter(page.changes).map(Ok), next)))
            }
        });
        pages.try_flatten().boxed()
    }

    /// One page of a statement, with the period that it covers and the values of up to eight keys.
    pub async fn statement_page(
        &self,
        account: impl Into<Bytes>,
        wanted: Statement,
    ) -> Result<StatementResult, Error> {
        let latest = wanted.after.max(wanted.through);
        if self.is_too_early_for(latest).await {
            return Err(Error::NotYet);
        }
        match self.execute_one(account, Kind::Statement(wanted).into()).await {
            Err(Error::Busy) if latest / 1000 > self.options.clock.0() => Err(Error::NotYet),
            result => result?.statement.map(|page| *page).ok_or(Error::Unavailable),
        }
    }

    /// Whether `time` will not have come by the end of a call. This machine's clock may be behind the
    /// ledger's time, so only that can confirm it.
    async fn is_too_early_for(&self, time: u64) -> bool {
        let allowed = self.options.timeout.min(MAX_REQUEST_TIMEOUT);
        let due = time.saturating_sub(allowed.as_nanos() as u64);
        if due / 1000 <= self.options.clock.0() {
            return false;
        }
        let present = timeout(PRESENT_PATIENCE.min(allowed / 4), self.now()).await;
        matches!(present, Ok(Ok(present)) if due > present.time)
    }

    /// What `key` held at a ledger `time`. Any accounts that are read at one time show one cut.
    pub async fn get_at(
        &self,
        account: impl Into<Bytes>,
        key: impl Into<Bytes>,
        time: u64,
    ) -> Result<Option<Bytes>, Error> {
        let period = Period { through: Some(time), ..Period::default() };
        let wanted = Statement { keys: vec![key.into()], ..period.into() };
        Ok(self.statement_page(account, wanted).await?.values.pop().map(|entry| entry.value))
    }
}

impl From<Period> for Statement {
    fn from(Period { after, through, reverse }: Period) -> Statement {
        let [after, through] = [after, through].map(|time| time.map_or(0, |it| it.max(EARLIEST)));
        Statement { after, through, reverse, ..Statement::default() }
    }
}

fn next_page(wanted: Statement, page: &StatementResult) -> Option<Statement> {
    let last = page.changes.last().filter(|_| page.more)?;
    let (after, through) = match wanted.reverse {
        true => (page.after.max(EARLIEST), last.time - u64::from(!page.is_split)),
        false => (last.time, page.through),
    };
    let after_request_id = page.is_split.then(|| last.request_id.clone());
    Some(Statement { after, through, after_request_id, ..wanted })
}
