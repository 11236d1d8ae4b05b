//! How long a node waits for a repository, whose mount may hang for ever.

use anyhow::{Context, Result};
use std::{sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

const LIMIT: Duration = Duration::from_secs(20);
/// Work that has hung cannot be ended, and keeps a thread and a part.
const MAX_UNFINISHED: usize = 8;

/// Clones share the bound on unfinished work.
#[derive(Clone)]
pub(crate) struct Timeouts(Arc<Semaphore>);

impl Timeouts {
    pub(crate) fn new() -> Timeouts {
        Timeouts(Arc::new(Semaphore::new(MAX_UNFINISHED)))
    }

    /// It must do no harm if `work` ends after it has been given up on.
    pub(crate) async fn wait_for<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let outcome = async {
            let room = self.0.clone().acquire_owned().await?;
            let task = tokio::spawn(async move {
                let _held_even_if_given_up_on = room;
                work.await
            });
            task.await?
        };
        timeout(LIMIT, outcome).await.ok().context("the location does not answer")?
    }
}
