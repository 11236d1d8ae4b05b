//! Rules and holds, through every client.

use super::{clients, driver::Driver};
use crate::harness::{Cluster, TIMEOUT, until};
use serde_json::json;

const DAY_MILLIS: u64 = 86_400_000;

impl Driver {
    async fn is_declined(&self, call: serde_json::Value, reason: &str) {
        let outcome = self.call(&call).await;
        let is_expected = outcome.as_ref().is_err_and(|it| it.error[1] == reason);
        assert!(is_expected, "{self}: {call} gave {outcome:?}, not {reason}");
    }
}

/// An application's usual certificate may change no rules.
pub(super) async fn rules_are_denied(it: &Driver) {
    it.fails(json!(["open_account", "any", "EUR", null]), json!(["Denied"])).await;
    it.fails(json!(["set_floor", "any", null]), json!(["Denied"])).await;
}

pub(super) async fn rules_and_holds(it: &Driver) {
    let [bank, alice, shop, dollars, purse] =
        ["bank", "alice", "shop", "dollars", "purse"].map(|name| format!("{it}-ruled-{name}"));
    for (account, currency, floor) in [
        (&bank, "EUR", None),
        (&alice, "EUR", Some("-10")),
        (&shop, "EUR", Some("0")),
        (&dollars, "USD", None),
        (&purse, "USD", Some("0")),
    ] {
        it.ok(json!(["open_account", account, currency, floor])).await;
    }
    let euros = json!({"currency": "EUR"});
    it.ok(json!(["transfer", "wage", bank, alice, "100", euros])).await;
    it.gives(json!(["account", bank]), json!(["EUR", "open", null, "-100", "0"])).await;
    it.gives(json!(["account", "nobody"]), json!(null)).await;
    it.is_declined(json!(["transfer", "k", alice, "nobody", "1", euros]), "NO_RULES").await;
    it.is_declined(json!(["transfer", "k", alice, purse, "1", euros]), "WRONG_CURRENCY").await;
    it.is_declined(json!(["put", alice, "balance", "1"]), "WRONG_CURRENCY").await;
    let half = json!([[alice, [["add", "balance", "1", null]], "EUR"]]);
    it.fails(json!(["transact", half, ""]), json!(["Invalid"])).await;

    let hold = |id: &str, amount: &str| json!(["hold", alice, id, amount, "EUR", DAY_MILLIS]);
    let capture = |key: &str, amount: &str, keep_rest: bool| {
        let more = json!({"currency": "EUR", "hold": "h,", "keep_rest": keep_rest});
        json!(["transfer", key, alice, shop, amount, more])
    };
    for _ in 0..2 {
        it.ok(hold("h,", "70")).await;
        it.ok(capture("first", "20", true)).await;
    }
    let in_dollars = json!(["transfer", "wage", bank, alice, "100", {"currency": "USD"}]);
    it.fails(in_dollars, json!(["KeyReused", format!("100 to {alice}")])).await;
    it.is_declined(json!(["hold", alice, "h,", "70", "USD", DAY_MILLIS]), "HOLD_EXISTS").await;
    it.gives(json!(["get", alice, "payment/first"]), json!(format!(r"20 to {shop}, of hold h\,")))
        .await;
    it.gives(json!(["account", alice]), json!(["EUR", "open", "-10", "80", "50"])).await;
    it.is_declined(hold("h,", "71"), "HOLD_EXISTS").await;
    it.fails(hold("i", "41"), json!(["InsufficientFunds", "80"])).await;
    it.is_declined(capture("second", "51", false), "EXCEEDS_HOLD").await;
    it.ok(capture("second", "5", false)).await;
    it.is_declined(json!(["void", alice, "h,"]), "HOLD_ENDED").await;
    it.ok(hold("i", "85")).await;
    it.ok(json!(["set_state", alice, "frozen"])).await;
    for _ in 0..2 {
        it.ok(json!(["void", alice, "i"])).await;
    }
    it.gives(capture("first", "20", true), json!(null)).await;
    it.is_declined(json!(["transfer", "k", alice, shop, "1", euros]), "FROZEN").await;

    it.ok(json!(["set_state", alice, "open"])).await;
    let more = json!({"currency": "EUR", "in_return": [dollars, purse, "92", "USD"]});
    it.ok(json!(["transfer", "swap", alice, bank, "85", more])).await;
    let terms = format!("85 to {bank}, for 92 to {purse}, from {dollars}");
    it.gives(json!(["get", alice, "payment/swap"]), json!(terms)).await;
    it.gives(json!(["account", purse]), json!(["USD", "open", "0", "92", "0"])).await;
    it.ok(json!(["set_floor", alice, null])).await;
    it.gives(json!(["account", alice]), json!(["EUR", "open", null, "-10", "0"])).await;

    let (all, odd) = (format!("{it}-ruled-"), format!("{it}-ruled-odd"));
    let sums = it.ok(json!(["sum", all, "balance", null])).await;
    assert_eq!(sums[1], json!([["EUR", "0", 3], ["USD", "0", 2]]), "{it}");
    it.ok(json!(["put", odd, "balance", "much"])).await;
    it.fails(json!(["sum", all, "balance", null]), json!(["Invalid"])).await;
    it.gives(json!(["sum", all, "balance", sums[0]]), sums.clone()).await;
    it.gives(json!(["sum", purse, "balance", sums[0]]), json!([sums[0], [["USD", "92", 1]]])).await;
}

/// Bug 857.
#[tokio::test]
async fn a_repeat_in_another_currency_is_a_reuse_of_its_key_though_its_history_has_expired() {
    let cluster = Cluster::start(3).await;
    let clients = clients(&cluster, TIMEOUT).await;
    for (account, currency) in [("bank", "EUR"), ("shop", "EUR")] {
        clients[0].ok(json!(["open_account", account, currency, null])).await;
    }
    let pay = |currency| json!(["transfer", "rent", "bank", "shop", "5", {"currency": currency}]);
    clients[0].ok(pay("EUR")).await;
    let now = cluster.client.now().await.unwrap().time;
    cluster.shell(&format!("history expire --through {now} --yes")).await.succeeds();
    until("the payment's change has expired", async || {
        matches!(cluster.client.payment("bank", "rent").await, Err(quillmark_client::Error::TooOld))
    })
    .await;
    for it in &clients {
        it.fails(pay("USD"), json!(["KeyReused", "5 to shop"])).await;
        it.gives(pay("EUR"), json!(null)).await;
    }
}
