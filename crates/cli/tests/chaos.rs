//! A brief run of `quillmark chaos`, with the faults that are hardest to survive.

use std::process::Command;

#[test]
fn the_promises_hold_under_faults() {
    let status = Command::new(env!("CARGO_BIN_EXE_quillmark"))
        .args(["chaos", "--seed=1", "--duration=20s", "--groups=300", "--rate=500"])
        .arg("--faults=kill-all,pause,isolate,wipe,rollback")
        .status()
        .unwrap();
    assert!(status.success(), "the report above says what went wrong");
}
