//! What every client must do. Each test runs the same steps through all of them at once.

mod calls;
mod connecting;
mod driver;
mod faults;
mod fresh_ids;
mod outages;
mod payments;
mod proxies;
mod retries;
mod rules;
mod rust;
mod split_pages;
mod whole_ledger;

use crate::harness::{Cluster, TIMEOUT};
use driver::{Driver, Language};
use futures::future::join_all;
use serde_json::{Value, json};
use std::{path::Path, time::Duration};

/// A client in each language, which has yet to connect.
fn drivers() -> [Driver; Language::ALL.len()] {
    Language::ALL.map(Driver::start)
}

/// A client in each language, with the cluster's certificate if it has any.
async fn clients(cluster: &Cluster, timeout: Duration) -> Vec<Driver> {
    let certs = Some(cluster.path("certs")).filter(|it| it.exists());
    let addresses = cluster.nodes.client_addresses();
    join_all(drivers().map(|it| connected(it, &addresses, timeout, certs.as_deref()))).await
}

/// A timeout that is brief for the sake of a test's requests also limits each try at this.
async fn connected(
    driver: Driver,
    addresses: &[String],
    timeout: Duration,
    certs: Option<&Path>,
) -> Driver {
    let mut outcome = json!(null);
    for _ in 0..TIMEOUT.as_secs() / timeout.as_secs() {
        match driver.connect(addresses, timeout, certs).await {
            Ok(_) => return driver,
            Err(failure) => outcome = json!([failure.error, failure.message]),
        }
    }
    panic!("{driver} did not connect: {outcome}");
}

impl Driver {
    /// Makes a call that must succeed, and returns its result.
    async fn ok(&self, call: Value) -> Value {
        self.call(&call).await.unwrap_or_else(|failure| panic!("{self}: {call}: {failure:?}"))
    }

    async fn gives(&self, call: Value, expected: Value) {
        assert_eq!(self.ok(call.clone()).await, expected, "{self}: {call}");
    }

    async fn fails(&self, call: Value, expected: Value) {
        let outcome = self.call(&call).await;
        let is_expected = outcome.as_ref().is_err_and(|it| it.error == expected);
        assert!(is_expected, "{self}: {:.300} gave {outcome:?}, not {expected}", call.to_string());
    }
}
