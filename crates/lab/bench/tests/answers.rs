//! Whole runs against a stand-in for a cluster, to show that the answer checks can fail.

mod stand_in;

use quillmark_bench::{Against, Report, Scenario, Setup, Share};
use stand_in::Fault;

/// It has no thresholds, so only the answers decide.
const SCENARIO: &str = r#"
    extends = "calm"
    warm_up = "500ms"
    aims = []
    loads.quiet.pace.per_second = 3000
    windows = [{ name = "load", loads = ["quiet"], lasts = "500ms" }]
"#;

/// Every other kind of request, on aged groups.
const MIXED_SCENARIO: &str = r#"
    extends = "calm"
    warm_up = "500ms"
    aims = []
    cluster = { fill_bytes = 20_000, turnover = 0.5 }
    loads.quiet.pace.per_second = 500
    loads.execute = { pace.per_second = 500, unary = true }
    loads.balances = { pace.per_second = 500, sends = "balances" }
    loads.overwrites = { pace.per_second = 1500, sends = "overwrites" }
    loads.records = { pace.per_second = 500, sends = "records" }
    windows = [{ name = "load", loads = ["quiet", "execute", "balances", "overwrites", "records"], lasts = "500ms" }]
"#;

async fn is_caught(fault: Fault) -> bool {
    is_caught_in(SCENARIO, fault).await
}

async fn is_caught_in(scenario: &str, fault: Fault) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, scenario).unwrap();
    let scenario = Scenario::load(file.path().to_str().unwrap()).unwrap();
    let setup = Setup {
        against: Against::RunningCluster(vec![stand_in::serve(fault)]),
        data: std::env::temp_dir(),
        node_disks: Vec::new(),
        keep_data: false,
        client: quillmark_client::Options::default(),
        share: Share::WHOLE,
        start_at: None,
    };
    let record = quillmark_bench::run(scenario, &setup).await.unwrap();
    Report::new(record).summary(None).contains("WRONG ANSWER")
}

#[tokio::test]
async fn honest_answers_and_refusals_are_accepted() {
    assert!(!is_caught(Fault::None).await);
    assert!(!is_caught(Fault::Refuses).await);
}

#[tokio::test]
async fn a_posting_in_doubt_may_commit_during_the_audit_but_not_in_part() {
    assert!(!is_caught(Fault::CommitsLate).await);
    assert!(is_caught(Fault::CommitsInPart).await);
}

#[tokio::test]
async fn a_forgotten_posting_is_caught() {
    assert!(is_caught(Fault::ForgetsPosting).await);
}

#[tokio::test]
async fn forgotten_entries_are_caught() {
    assert!(is_caught(Fault::ForgetsEntries).await);
}

#[tokio::test]
async fn a_refused_posting_that_ran_is_caught() {
    assert!(is_caught(Fault::AppliesRefused).await);
}

#[tokio::test]
async fn a_posting_that_ran_twice_is_caught() {
    assert!(is_caught(Fault::AddsTwice).await);
}

#[tokio::test]
async fn honest_answers_to_reads_overwrites_and_plain_calls_are_accepted() {
    assert!(!is_caught_in(MIXED_SCENARIO, Fault::None).await);
    assert!(!is_caught_in(MIXED_SCENARIO, Fault::Refuses).await);
}

#[tokio::test]
async fn a_forgotten_overwrite_is_caught() {
    assert!(is_caught_in(MIXED_SCENARIO, Fault::ForgetsOverwrites).await);
}

#[tokio::test]
async fn an_entry_that_outlives_its_deletion_is_caught() {
    assert!(is_caught_in(MIXED_SCENARIO, Fault::ForgetsDeletes).await);
}

#[tokio::test]
async fn a_stale_balance_is_caught() {
    assert!(is_caught_in(MIXED_SCENARIO, Fault::ReadsStaleBalances).await);
}
