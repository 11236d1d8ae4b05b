//! Brief runs of `quillmark chaos`, with the faults that are hardest to survive.

use std::process::{Command, Stdio};

#[test]
fn the_promises_hold_under_faults() {
    let status = Command::new(env!("CARGO_BIN_EXE_quillmark"))
        .args(["chaos", "--seed=1", "--duration=20s", "--groups=300", "--rate=500"])
        .arg("--faults=kill-all,pause,isolate,wipe,rollback")
        .status()
        .unwrap();
    assert!(status.success(), "the report above says what went wrong");
}

fn chaos(faults: &str, nodes: u32) -> (Option<i32>, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_quillmark"))
        .args(["chaos", "--seed=1", "--duration=15s", "--groups=300", "--rate=500"])
        .args([format!("--faults={faults}"), format!("--nodes={nodes}")])
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn the_promises_hold_under_power_cuts_where_the_machine_allows_them() {
    let (code, report) = chaos("power-cut,power-cut-all", 3);
    let is_impossible = report.starts_with("NOT JUDGED: cannot do power-cut,power-cut-all: ");
    assert_eq!(code, Some(if is_impossible { 3 } else { 0 }), "{report}");
}

#[test]
fn the_promises_hold_when_disks_go_away_and_return() {
    let (code, report) = chaos("long-absence,failed-mount,two-failed-mounts", 5);
    assert_eq!(code, Some(0), "{report}");
}

#[test]
fn a_fault_that_is_named_and_impossible_is_not_passed_over() {
    let (code, report) = chaos("kill,long-absence", 3);
    assert!(
        code == Some(3) && report.starts_with("NOT JUDGED: cannot do long-absence"),
        "{report}"
    );
}

#[test]
fn the_promises_hold_through_a_rolling_restart_with_a_node_dead() {
    let (code, report) = chaos("rolling-restart", 5);
    assert_eq!(code, Some(0), "{report}");
}

#[test]
fn answers_exports_and_backups_are_right_though_copies_are_damaged() {
    let (code, report) = chaos("damage,kill,isolate", 4);
    assert_eq!(code, Some(0), "{report}");
}
