//! The programs in `examples/`, which must behave alike.

// Compiled in, since Cargo builds examples for only some ways of running this test.
#[allow(dead_code)]
#[path = "../../../../examples/post_entry.rs"]
mod post_entry;

use crate::harness::{Cluster, Output, run};
use crate::{python::python, python_use::check};
use tokio::process::Command;

#[tokio::test]
async fn the_python_example_posts_once_and_keeps_the_floor() {
    let example = async |arguments| run(python("examples/post_entry.py").args(arguments)).await;
    posts_once_and_keeps_the_floor(example).await;
}

#[tokio::test]
async fn the_rust_example_posts_once_and_keeps_the_floor() {
    let example = async |arguments: [String; 4]| Output::of(post_entry::run(&arguments).await);
    posts_once_and_keeps_the_floor(example).await;
}

#[tokio::test]
async fn the_java_example_posts_once_and_keeps_the_floor() {
    let build = concat!("@", env!("CARGO_MANIFEST_DIR"), "/../../clients/.build/java/arguments");
    let example =
        async |words| run(Command::new("java").args([build, "PostEntry"]).args(words)).await;
    posts_once_and_keeps_the_floor(example).await;
}

async fn posts_once_and_keeps_the_floor(example: impl AsyncFn([String; 4]) -> Output) {
    let cluster = Cluster::start(3).await;
    let post = async |entry: &str, amount: &str| {
        example([&cluster.address(2), "alice", entry, amount].map(String::from)).await
    };
    assert_eq!(post("salary", "100").await.succeeds(), "posted; the balance is 100\n");
    assert_eq!(post("salary", "100").await.succeeds(), "already posted\n");
    post("salary", "200").await.fails_with("exists with a different amount, 100");
    post("rent", "-101").await.fails_with("insufficient funds");
    assert_eq!(post("rent", "-100").await.succeeds(), "posted; the balance is 0\n");

    cluster.client.add("alice", "balance", -50, None).await.unwrap();
    assert_eq!(post("refund", "20").await.succeeds(), "posted; the balance is -30\n");
}

const BUSY_EXAMPLES: &str = "crates/cli/tests/black_box/busy_examples.py";

#[tokio::test]
async fn a_refused_run_does_not_say_that_the_entry_is_not_posted() {
    run(python(BUSY_EXAMPLES).arg("post_entry")).await.fails_with("an earlier one may have posted");
}

#[tokio::test]
async fn the_wallet_is_safe_through_races_and_repeats_with_no_checks_of_its_own() {
    check("wallet_example", "all").await;
}
