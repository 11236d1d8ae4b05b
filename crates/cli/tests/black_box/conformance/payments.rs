//! Finding a payment, through every client.

use super::driver::Driver;
use serde_json::json;

/// With TLS, most clients' writes are forwarded, and must still be put down to their own certificate.
pub(super) async fn are_found(it: &Driver, has_tls: bool) {
    let [alice, shop, fees] = ["alice", "shop", "fees"].map(|name| format!("{it}-found-{name}"));
    it.ok(json!(["add", alice, "balance", "100"])).await;
    for key in ["1", "10", "2"] {
        it.gives(json!(["payment", alice, key]), json!(null)).await;
        let more = json!({"fees": [[fees, "1"]], "memo": key});
        let time = it.ok(json!(["transfer", key, alice, shop, "5", more])).await;
        let legs = json!([[alice, "", "-6"], [shop, "", "5"], [fees, "", "1"]]);
        let caller = if has_tls { "(client)" } else { "" };
        it.gives(json!(["payment", alice, key]), json!([time, key, alice, caller, legs])).await;
    }
    let first = it.ok(json!(["repeat", "plain", alice, shop, "7"])).await;
    it.gives(json!(["repeat", "plain", alice, shop, "7"]), first).await;
    it.gives(json!(["payment", shop, "1"]), json!(null)).await;
    it.fails(json!(["payment", alice, ""]), json!(["Invalid"])).await;
}
