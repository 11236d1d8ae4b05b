//! What an operator watches: the status page, and the metrics behind the alert rules.

use crate::harness::{Browser, Cluster, Load, Move, UNTHROTTLED, account_in, until};
use quillmark_proto::{InjectFaultRequest, unix_micros};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

/// Waits until some element that matches `selector` has an acceptable text.
async fn shows(browser: &mut Browser, selector: &str, accept: impl Fn(&str) -> bool) {
    let is_shown = async || browser.texts(selector).await.iter().any(|text| accept(text));
    until(&format!("the page shows what it should in `{selector}`"), is_shown).await;
}

fn number_before(text: &str, suffix: &str) -> Option<f64> {
    text.strip_suffix(suffix)?.replace(',', "").parse().ok()
}

#[tokio::test]
async fn the_status_page_follows_a_cluster_in_a_real_browser() {
    let mut cluster = Cluster::start_with(4, &["--workers=3", "--inject-delete-delay=10m"]).await;
    let load = Load::everywhere(&cluster);
    let mut page = Browser::open(&format!("http://{}/", cluster.address(1))).await;

    shows(&mut page, "#state", |text| text == "ready").await;
    shows(&mut page, "#verdict", |text| text.starts_with("The cluster is healthy")).await;
    for node in 1..=4 {
        let address = cluster.address(node);
        shows(&mut page, "#nodes tr", |row| row.contains(&address) && row.contains("healthy"))
            .await;
    }
    shows(&mut page, "#bars path", |_| true).await;
    shows(&mut page, "#p99", |text| number_before(text, " ms") > Some(0.0)).await;
    shows(&mut page, "#admitted", |text| number_before(text, "") > Some(0.0)).await;
    shows(&mut page, "#workers", |text| number_before(text, "% of 3").is_some()).await;
    shows(&mut page, "#stages tr", |row| row.starts_with("total") && row.contains(" ms")).await;

    // Clients name the accounts, so a name must never be taken for markup.
    let group = cluster.group_led_by(1);
    let merchant = account_in(group, "<i>merchant</i>");
    let rush = async {
        loop {
            let put = |_| cluster.client.put(merchant.clone(), "key", "value");
            futures::future::try_join_all((0..16).map(put)).await.unwrap();
        }
    };
    let hottest = format!("{merchant}\t{group}\t");
    tokio::select! {
        () = shows(&mut page, "#hottest tr:nth-child(2)", |row| row.starts_with(&hottest)) => {}
        () = rush => {}
    }

    shows(&mut page, "#cleanups", |text| text == "0").await;
    Move::new(&[group], 1, 4).finish(&cluster).await;
    shows(&mut page, "#cleanups", |text| text == "1").await;
    load.finish().await;

    cluster.kill(2).await;
    shows(&mut page, "#nodes tr", |row| row.starts_with('2') && row.contains("down")).await;
    shows(&mut page, "#verdict", |text| text.starts_with("The cluster is degraded")).await;
    shows(&mut page, "#causes li", |text| text == "Nodes that do not answer: 2").await;
    cluster.kill(1).await;
    shows(&mut page, "#state", |text| text == "not answering").await;
    page.close().await;
}

#[tokio::test]
async fn the_status_page_of_one_node_shows_the_whole_cluster() {
    let mut cluster = Cluster::launch(6, |options| {
        options.zones = Some(3);
        let flags = [UNTHROTTLED, "--memory=256MiB", "--allow-fault-injection"];
        options.node_arguments = flags.map(String::from).into();
    })
    .await;
    let mut page = Browser::open(&format!("http://{}/", cluster.address(1))).await;
    shows(&mut page, "#backup", |text| text == "None known").await;
    shows(&mut page, "#unwell", |text| text == "None of 6").await;
    shows(&mut page, "#zones tr:nth-child(4)", |row| row.contains("\t2 of 2\t")).await;
    shows(&mut page, "#disks tr:nth-child(7)", |row| row.contains("iB") && row.ends_with('%'))
        .await;

    let said =
        cluster.shell(&format!("backup {}", cluster.path("backups").display())).await.succeeds();
    let id = said.split(' ').nth(1).unwrap();
    shows(&mut page, "#backup-id", |text| text.starts_with(id)).await;

    // The page's own node has no part in this account.
    let group = (0..).find(|&it| !cluster.client.map().nodes_of(it).contains(&1)).unwrap();
    let merchant = account_in(group, "<i>café</i>");
    let put = |key: u32, bytes| {
        let value = Vec::from_iter((0..bytes).map(|_| rand::random::<u8>()));
        cluster.client.put(merchant.clone(), key.to_string(), value)
    };
    for key in 0..600 {
        put(key, 60_000).await.unwrap();
    }
    let is_merchants = |row: &str| row.starts_with(&format!("{merchant}\t"));
    shows(&mut page, "#largest tr:nth-child(2)", |it| is_merchants(it) && it.contains("MiB")).await;
    let rush = async {
        loop {
            futures::future::try_join_all((0..16).map(|_| put(600, 1))).await.unwrap();
        }
    };
    tokio::select! {
        () = shows(&mut page, "#hottest tr:nth-child(2)", is_merchants) => {}
        () = rush => {}
    }

    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    assert!(cluster.http_get(2, "/cluster.json").await.1.contains(id));
    cluster.kill(6).await;
    let slow = InjectFaultRequest { sync_delay_micros: 200_000, ..Default::default() };
    cluster.connect(3).await.admin().inject_fault(slow).await.unwrap();
    let load = Load::everywhere(&cluster);
    shows(&mut page, "#symptoms", |it| it.contains("slow: 3") && it.contains("down: 6")).await;
    shows(&mut page, "#zones tr", |row| row.contains("\t1 of 2\t")).await;
    load.finish().await;
    page.close().await;
}

#[tokio::test]
async fn every_series_that_an_alert_names_is_exported() {
    let cluster = Cluster::start(3).await;
    let metrics = cluster.http_get(1, "/metrics").await.1;

    // The rules spell labels in full, and in the order in which they are exported.
    let words = ALERTS.split([' ', '\n', '(', ')', '[']);
    let named: Vec<_> = words.filter(|word| word.starts_with("quillmark_")).collect();
    assert!(!named.is_empty());
    // Only a node that has certificates says when they expire.
    for series in named.into_iter().filter(|series| !series.contains("certificate")) {
        let end = if series.ends_with("_info") { "{cluster_id=\"" } else { " " };
        assert!(metrics.contains(&format!("\n{series}{end}")), "{series} is not in {metrics}");
    }
}

#[tokio::test]
async fn a_node_says_when_its_certificates_expire() {
    let counters = Cluster::start_secure().await.inspect(1).await.counters;
    let days_left = |certificate| {
        let series = format!("certificate_expiry_timestamp_seconds{{certificate={certificate:?}}}");
        (counters[&series] - unix_micros() / 1_000_000).div_ceil(86_400)
    };
    assert_eq!(["own", "authority"].map(days_left), [825, 3650]);
}

#[tokio::test]
async fn the_status_page_gets_its_history_from_the_node() {
    let cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    until("a second with requests in it is on record", async || {
        let report: serde_json::Value =
            cluster.http_get(1, "/status.json").await.1.parse().unwrap();
        report["quiet_p99_history_micros"].as_array().unwrap().iter().any(|p99| p99.is_u64())
    })
    .await;
    load.finish().await;
}

#[tokio::test]
async fn a_backup_from_the_future_hides_no_later_one() {
    let cluster = Cluster::start(3).await;
    let note = async |id: &str, unix_micros| {
        let note = quillmark_proto::BackupNote { id: id.into(), unix_micros };
        cluster.connect(1).await.admin().note_backup(note).await.map_err(|it| it.code())
    };
    let now = quillmark_proto::unix_micros();
    assert_eq!(note("future", now * 1_000).await.err(), Some(tonic::Code::InvalidArgument));
    let age = async || cluster.inspect(1).await.counters["last_backup_age_micros"];
    assert!(age().await > now / 2, "a node that knows of no backup must not pass for a safe one");
    note("present", now).await.unwrap();
    assert!(age().await < now / 2);
    assert!(cluster.http_get(1, "/cluster.json").await.1.contains("present"));
}
