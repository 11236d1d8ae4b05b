//! What a command prints, and how it exits, must not misstate what happened.

use crate::{
    harness::{Cluster, account_in, quillmark, run, until},
    scrub::await_all_alike,
};
use futures::future::join_all;
use quillmark_proto::InjectFaultRequest;
use std::fs::File;

#[tokio::test]
async fn an_unknown_outcome_and_a_missing_answer_have_exit_codes_of_their_own() {
    let mut cluster = Cluster::start(3).await;
    let (group, address) = (cluster.group_led_by(1), cluster.address(1));
    let account = account_in(group, "a");
    let briefly = |line: &str| {
        quillmark(&format!("{} --timeout 2s --address {address}", line.replace('@', &account)))
    };
    let mut left = vec![
        "add @ n 1",
        "put @ k v",
        "delete @ k",
        "execute @ put k v",
        "cluster pause-rebalancer",
    ];
    // A leader refuses writes once it has missed its followers, so a command may come too late.
    until("each has had an unknown outcome", async || {
        cluster.await_leader(1, group).await;
        cluster.client.put(account.clone(), "awake", "").await.unwrap();
        cluster.pause(2).await;
        cluster.pause(3).await;
        let outputs = join_all(left.iter().map(async |line| briefly(line).output().await)).await;
        run(&mut briefly("get @ missing")).await.exits_with(5, "error");
        let mut outputs = outputs.into_iter().map(Result::unwrap);
        left.retain(|line| {
            let output = outputs.next().unwrap();
            let is_unknown = String::from_utf8_lossy(&output.stderr).contains("outcome unknown");
            let code = output.status.code().unwrap();
            assert!(code == 4 || code == 1 && !is_unknown, "{line}: {output:?}");
            code != 4
        });
        cluster.nodes.resume(2).unwrap();
        cluster.nodes.resume(3).unwrap();
        left.is_empty()
    })
    .await;
}

#[tokio::test]
async fn an_order_that_a_paused_node_may_yet_obey_does_not_pass_for_a_refusal() {
    let mut cluster = Cluster::start(3).await;
    let line = format!("cluster discard-shelved 3 --yes --address {}", cluster.address(1));
    cluster.pause(3).await;
    run(&mut quillmark(&line)).await.exits_with(4, "node 3 did not answer");
    // An order that could not be sent has changed nothing.
    cluster.kill(3).await;
    run(&mut quillmark(&line)).await.exits_with(1, "error");
}

#[tokio::test]
async fn mend_does_not_pass_for_a_refusal_once_its_node_has_begun() {
    let mut cluster =
        Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "a"), "k", "v").await.unwrap();
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    for node in 1..=3 {
        cluster.garble(node, group).await;
    }
    // Node 2 cannot store an entry, so the command cannot end before that node dies.
    let fault = InjectFaultRequest { sync_delay_micros: 600_000_000, ..<_>::default() };
    cluster.inject(2, fault).await;

    let mut command = cluster.command(&format!("cluster mend {group} --accept --node 2 --yes"));
    let crash = async {
        until("it has begun", async || cluster.count(2, "scrub_damaged_total").await > 0).await;
        cluster.kill(2).await;
    };
    let (output, ()) = tokio::join!(run(&mut command), crash);
    output.exits_with(4, "error");
}

#[test]
fn a_get_that_has_no_descriptors_to_start_with_does_not_pass_for_a_missing_key() {
    for limit in 4..8 {
        // The loader needs one, so none may be inherited.
        let get = "exec \"$0\" get a k --address 127.0.0.1:1";
        let line = format!("exec 3>&- 4>&- 5>&- 6>&- && ulimit -n {limit} && {get}");
        let mut shell = std::process::Command::new("sh");
        let output = shell.args(["-c", &line, env!("CARGO_BIN_EXE_quillmark")]).output().unwrap();
        assert_eq!(output.status.code(), Some(5), "{limit}: {output:?}");
    }
}

#[tokio::test]
async fn different_values_are_printed_differently_and_on_one_line() {
    let cluster = Cluster::start(3).await;
    let values: [(&[u8], &str); 5] = [
        (b"10\x0100\x1b[0m5", r"10\x0100\x1b[0m5"),
        (b"\xff\x00A", r"\xff\x00A"),
        (b"x\n", r"x\n"),
        (br"x\n", r"x\\n"),
        ("\"é\"".as_bytes(), "\"é\""),
    ];
    for (value, shown) in values {
        cluster.client.put("a", "k", value).await.unwrap();
        assert_eq!(cluster.shell("execute a get k").await.succeeds(), format!("{shown}\n"));
        assert_eq!(cluster.shell("scan a").await.succeeds(), format!("k\t{shown}\n"));
    }
}

#[tokio::test]
async fn a_write_whose_result_cannot_be_printed_does_not_pass_for_a_failure() {
    let cluster = Cluster::start(3).await;
    let full = || File::options().write(true).open("/dev/full").unwrap();
    for line in ["add a n 1", "put a k v", "execute a add n 1", "cluster pause-rebalancer"] {
        let status = cluster.command(line).stdout(full()).stderr(full()).status().await.unwrap();
        assert_eq!(status.code(), Some(6), "{line}");
    }
    assert_eq!(cluster.shell("get a n").await.succeeds(), "2\n");
}

#[tokio::test]
async fn nor_does_a_backup_or_a_restore() {
    let backups = crate::harness::scratch();
    let check = async |cluster: &Cluster, line| {
        let (mut command, full) = (cluster.command(line), File::create("/dev/full").unwrap());
        let status = command.arg(backups.path()).stdout(full).status().await.unwrap();
        assert_eq!(status.code(), Some(6), "{line}");
    };
    let old = Cluster::start(3).await;
    old.client.add("a", "n", 5, None).await.unwrap();
    check(&old, "backup").await;
    check(&old, "backup --verify").await;
    drop(old);
    let new = Cluster::start(3).await;
    check(&new, "restore --no-wait").await;
    assert_eq!(new.shell("get a n").await.succeeds(), "5\n");
}

#[tokio::test]
async fn spaces_around_addresses_are_ignored_and_any_other_slip_is_named() {
    let mut cluster = Cluster::start(3).await;
    let (dead, live) = (cluster.address(1), cluster.address(2));
    cluster.kill(1).await;
    let add = || quillmark("add a n 1 --timeout 30s");
    let spaced = format!("{dead}, {live} ");
    assert_eq!(run(add().args(["--address", &spaced])).await.succeeds(), "1\n");
    assert_eq!(run(add().env("QUILLMARK_ADDRESS", &spaced)).await.succeeds(), "2\n");
    for slip in [format!("{live},"), format!("{live} {dead}"), format!("{live},localhost")] {
        run(add().args(["--address", &slip])).await.exits_with(2, "not of the form host:port");
        run(add().env("QUILLMARK_ADDRESS", &slip)).await.fails_with("QUILLMARK_ADDRESS: `");
    }
}

#[tokio::test]
async fn a_command_that_a_forwarded_port_cannot_serve_says_so_and_does_not_wait() {
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let own = closed.local_addr().unwrap().to_string();
    let port = crate::called_off::start_scripted(true, Some(own.clone()));
    for line in ["status", "export", "accounts", "move 0 --from 1"] {
        let output = run(quillmark(line).args(["--timeout", "30s", "--address", &port])).await;
        output.fails_with(&format!(
            "own addresses, and none of them answers here (cannot reach {own}"
        ));
    }
}

#[tokio::test]
async fn data_that_looks_like_a_request_for_help_does_not_pass_for_success() {
    let lines = [
        "execute a put memo -h add balance 5",
        "put a memo -hello",
        "put a memo --help",
        "add a -h 5",
        "delete a -h",
        "get a -h",
        "scan -hotel",
    ];
    for line in lines {
        run(&mut quillmark(line)).await.exits_with(2, "nothing was done");
    }
    for line in ["put -h", "execute --help", "help put", "cluster destroyed 3 -h"] {
        assert!(run(&mut quillmark(line)).await.succeeds().contains("Usage"), "{line}");
    }
    let cluster = Cluster::start(3).await;
    let line = "-- a put memo -h add balance 5 get memo".split(' ');
    assert_eq!(run(cluster.command("execute").args(line)).await.succeeds(), "5\n-h\n");
}

#[tokio::test]
async fn operations_that_cannot_be_read_do_not_pass_for_a_failed_condition() {
    for (line, words) in [
        ("execute a frob", "not an operation"),
        ("execute a put k", "lacks an argument"),
        ("execute a add n -1 floor 0 floor -5", "only one `floor`"),
        ("transact on a add n -1 floor 0 floor -5", "only one `floor`"),
        ("transact on a add n 1.5", "no number"),
        ("transact add n 1", "begin with"),
        (r"transact --escaped on a put k \q", "bad escape"),
    ] {
        run(quillmark(line).args(["--cluster", "/dev/null"])).await.exits_with(2, words);
    }
}
