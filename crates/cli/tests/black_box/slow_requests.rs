//! An operator explains one slow payment from its request id.

use crate::{
    harness::{Browser, Cluster, account_in, find, until},
    transactions::{post, result, transact},
};
use quillmark_proto::InjectFaultRequest;
use serde_json::Value;

#[tokio::test]
async fn a_payment_that_waited_for_its_followers_disks_says_so() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let [payer, shop] = [1, 2].map(|node| account_in(cluster.group_led_by(node), "account"));
    let pay = || transact([post(&payer, -1, None), post(&shop, 1, None)]);
    result(cluster.client.request(pay()).await);
    for node in [2, 3] {
        let slow = InjectFaultRequest { sync_delay_micros: 150_000, ..Default::default() };
        cluster.connect(node).await.admin().inject_fault(slow).await.unwrap();
    }

    // On a crowded machine, something else may hold a payment up for longer still.
    let (id, line) = find("a payment is slow for its disks", async || {
        let payment = pay();
        let id = String::from_iter(payment.request_id.iter().map(|byte| format!("{byte:02x}")));
        result(cluster.client.request(payment).await);
        let line = find("the payment is on record", async || {
            let output = cluster.shell(&format!("slow --request-id {id}")).await;
            let mut lines = output.stdout().lines().map(|line| line.parse::<Value>().unwrap());
            lines.find(|line| line["outcome"] == "done")
        })
        .await;
        let longest = &line["stages"][0];
        let is_disk = line["cause"] == "disk" && longest["stage"] == "log" && longest["node"] != 1;
        is_disk.then_some((id, line))
    })
    .await;
    assert_eq!([&line["request_id"], &line["kind"], &line["stage"]], [&id, "payment", "log"]);
    let parts = line["stages"].as_array().unwrap().iter().map(|it| it["ms"].as_f64().unwrap());
    assert!((parts.sum::<f64>() - line["ms"].as_f64().unwrap()).abs() < 1e-3, "{line}");

    assert!(
        cluster.shell(&format!("slow --payments --account {shop}")).await.succeeds().contains(&id)
    );
    assert_eq!(cluster.shell("slow --limit 1").await.succeeds().lines().count(), 1);
    let unknown = format!("slow --request-id {}", "0".repeat(32));
    cluster.shell(&unknown).await.exits_with(1, "no node has that request on record");
    cluster.shell("slow --request-id 12").await.exits_with(2, "32 hexadecimal digits");

    let node = line["node"].as_u64().unwrap() as u32;
    let counters = cluster.inspect(node).await.counters;
    assert!(counters[r#"slow_requests_total{class="payment",cause="disk"}"#] > 0);
    let mut page = Browser::open(&format!("http://{}/", cluster.address(node))).await;
    until("the status page explains it too", async || {
        page.texts("#slow tr").await.iter().any(|row| row.contains(&id) && row.contains("The disk"))
    })
    .await;
    page.close().await;
}
