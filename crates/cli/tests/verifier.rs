//! A short run of the independent verifier, whose checks must pass on the truth and fail on lies.

use clap::Parser;
use quillmark_verifier::{check::check, doctor, local, record};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: local::Options,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_independent_record_is_true_and_every_lie_in_it_is_caught() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = Arguments::parse_from([
        "run",
        concat!("--quillmark=", env!("CARGO_BIN_EXE_quillmark")),
        &format!("--data={}", directory.path().join("cluster").display()),
        "--groups=30",
        "--full-groups=1",
        "--rate=300",
        "--burst=300",
        "serve; copy a; pause b; serve; kill a; put-back a; resume b; start a; settle; export",
    ]);
    let events = record::read(&local::run(arguments.options).await.unwrap()).unwrap();

    let report = check(&events);
    assert!(report.passed(), "{report}");
    for (lie, caught) in doctor::plant_each(&events) {
        assert_eq!(caught, Some(true), "{lie}");
    }
}
