//! A bucket that fails may cost another attempt, but never a backup that is wrong.

use crate::backup::{S3, export, populate, replace};
use crate::backup_faults::id_in;
use crate::harness::{Cluster, GROUPS, Output, account_in, run};
use quillmark_client::Op;

/// Each failed attempt uses up at least one of the server's faults.
const FAULTS: u32 = 24;

/// Runs `line` against faults until it succeeds. It must never crash.
async fn insist(s3: &S3, cluster: &Cluster, line: &str) -> String {
    s3.ask("GET", &format!("/misfortune?{FAULTS}")).await;
    let mut failure: Option<Output> = None;
    for _ in 0..=FAULTS {
        let output = run(s3.command(cluster, line).env("AWS_ACCESS_KEY_ID", "unlucky")).await;
        if output.is_success() {
            return output.succeeds();
        }
        output.clone().fails_with("error");
        failure = Some(output);
    }
    panic!("{failure:?}");
}

#[tokio::test]
async fn a_backup_that_is_complete_despite_errors_from_s3_restores_exactly() {
    let (s3, mut cluster) = (S3::start(None).await, Cluster::start(3).await);
    populate(&cluster).await;
    let mut backups = vec![(insist(&s3, &cluster, "backup").await, export(&cluster).await)];
    for group in (0..GROUPS).step_by(2) {
        cluster.client.execute(account_in(group, "shop"), [Op::delete("entry")]).await.unwrap();
    }
    backups.push((insist(&s3, &cluster, "backup").await, export(&cluster).await));
    for (said, expected) in backups {
        cluster = replace(cluster, 3, GROUPS).await;
        insist(&s3, &cluster, &format!("restore --no-wait --id {}", id_in(&said))).await;
        assert!(export(&cluster).await == expected, "{said}");
    }
}
