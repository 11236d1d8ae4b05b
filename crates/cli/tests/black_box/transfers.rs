//! The convention for transfers: the example that makes them, and the script that mends them.

use crate::{
    harness::{Cluster, Output, QUILLMARK, run},
    python::python,
};
use quillmark_client::Op;
use std::fs;
use tokio::process::Command;

async fn transfer(cluster: &Cluster, words: &[&str]) -> Output {
    run(python("clients/python/examples/transfer.py").arg(cluster.address(1)).args(words)).await
}

async fn balance(cluster: &Cluster, account: &str) -> i64 {
    cluster.client.add(account.to_owned(), "balance", 0, None).await.unwrap()
}

async fn set_balance(cluster: &Cluster, account: &str, value: &'static str) {
    cluster.client.put(account.to_owned(), "balance", value).await.unwrap();
}

/// Gives `export` to the script.
async fn finish_transfers(cluster: &Cluster, export: &str, flags: &[&str]) -> Output {
    fs::write(cluster.path("export"), export).unwrap();
    let export = fs::File::open(cluster.path("export")).unwrap();
    run(python("examples/finish_transfers.py").args(flags).stdin(export)).await
}

/// The manual's steps. The outcome is that of `sh finish.sh`.
async fn mend_as_documented(cluster: &Cluster) -> Output {
    let script = python("examples/finish_transfers.py");
    let steps = format!(
        "quillmark() {{ {QUILLMARK} \"$@\" ; }}
        quillmark export > ledger.jsonl && \"$@\" < ledger.jsonl > finish.sh
        . ./finish.sh"
    );
    let mut shell = Command::new("sh");
    shell.args(["-c", &steps, "sh"]).current_dir(cluster.path(""));
    shell.arg(script.as_std().get_program()).args(script.as_std().get_args());
    run(shell.env("QUILLMARK_ADDRESS", cluster.address(1))).await
}

#[tokio::test]
async fn no_names_make_two_transfers_one_or_strand_any() {
    let cluster = Cluster::start(3).await;
    let (long_id, long_name) = ("t".repeat(245), "p".repeat(256));
    let sound = [["eu/17", "acme"], ["17", "acme/eu"], [&long_id, "dave"], ["17", &long_name]];
    for [id, payer] in sound {
        set_balance(&cluster, payer, "100").await;
        transfer(&cluster, &["send", id, payer, "bob", "30"]).await.succeeds();
        assert_eq!(balance(&cluster, payer).await, 70);
    }
    assert_eq!(balance(&cluster, "bob").await, 120);

    set_balance(&cluster, "erin", "much").await;
    for (payee, why) in [("", "account name"), ("erin", "NOT_A_NUMBER"), ("bob", "two accounts")] {
        transfer(&cluster, &["send", "1", "bob", payee, "10"]).await.fails_with(why);
    }
    assert_eq!(balance(&cluster, "bob").await, 120);

    // A credit that becomes impossible after its debit stays owed, and holds up no other.
    assert!(!transfer(&cluster, &["send", "1", "bob", "fay", "10", "--crash"]).await.is_success());
    set_balance(&cluster, "fay", "much").await;
    transfer(&cluster, &["send", "2", "bob", "gus", "20"]).await.succeeds();
    transfer(&cluster, &["resume", "bob"]).await.fails_with("bob/1 is still owed");
    set_balance(&cluster, "fay", "0").await;
    transfer(&cluster, &["resume", "bob"]).await.succeeds();
    for (account, expected) in [("bob", 90), ("fay", 10), ("gus", 20)] {
        assert_eq!(balance(&cluster, account).await, expected);
    }
}

#[tokio::test]
async fn the_script_mends_the_examples_transfers_whichever_leg_a_restore_has_lost() {
    let cluster = Cluster::start(3).await;
    let transfers = [["lost-credit", "-h"], ["--it's\né", "bob"], ["whole", "carol"]];
    for [payer, payee] in transfers {
        set_balance(&cluster, payer, "100").await;
        transfer(&cluster, &["send", "1", payer, payee, "30"]).await.succeeds();
    }
    // As if their groups had been cut before the transfers.
    for (account, opening) in [("-h", "0"), ("--it's\né", "100")] {
        let keys = cluster.client.scan(account, "", "", 100).await.unwrap().entries;
        cluster
            .client
            .execute(account, keys.into_iter().map(|it| Op::delete(it.key)))
            .await
            .unwrap();
        set_balance(&cluster, account, opening).await;
    }

    let mend = async || {
        let export = cluster.shell("export").await.succeeds();
        finish_transfers(&cluster, &export, &["--none-deleted"]).await
    };
    let script = format!("quillmark() {{ {QUILLMARK} \"$@\" ; }}\n{}", mend().await.succeeds());
    let mut shell = Command::new("sh");
    run(shell.args(["-ec", &script]).env("QUILLMARK_ADDRESS", cluster.address(1))).await.succeeds();
    for [payer, payee] in transfers {
        transfer(&cluster, &["send", "1", payer, payee, "30"]).await.succeeds();
        assert_eq!((balance(&cluster, payer).await, balance(&cluster, payee).await), (70, 30));
    }
    assert_eq!(mend().await.succeeds(), "");

    cluster.client.put("whole", "sent/9", r#"{"to": "bob", "amount": 1}"#).await.unwrap();
    mend().await.fails_with("lone leg");
}

#[tokio::test]
async fn nothing_is_paid_again_whichever_entries_have_been_deleted() {
    let cluster = Cluster::start(3).await;
    let cases: [(_, _, &[&str]); 3] =
        [("a", "b", &["b"]), ("c", "d", &["c"]), ("e", "f", &["e", "f"])];
    for (payer, payee, pruned) in cases {
        set_balance(&cluster, payer, "100").await;
        let send = ["send", "1", payer, payee, "30"];
        transfer(&cluster, &send).await.succeeds();
        for &account in pruned {
            let delete = Op::delete(format!("transfer/{payer}/1"));
            cluster.client.execute(account, [delete]).await.unwrap();
        }
        mend_as_documented(&cluster).await.fails_with("cannot tell");
        transfer(&cluster, &send).await.fails_with("cannot tell");
        assert_eq!((balance(&cluster, payer).await, balance(&cluster, payee).await), (70, 30));
    }
}

#[tokio::test]
async fn a_credit_that_is_due_is_paid_once_though_its_entry_goes_before_the_payers_note() {
    let cluster = Cluster::start(3).await;
    set_balance(&cluster, "alice", "100").await;
    transfer(&cluster, &["send", "1", "alice", "bob", "30", "--crash"]).await.exits_with(9, "");
    mend_as_documented(&cluster).await.succeeds();
    assert_eq!(balance(&cluster, "bob").await, 30);

    cluster.client.execute("bob", [Op::delete("transfer/alice/1")]).await.unwrap();
    transfer(&cluster, &["resume", "alice"]).await.fails_with("cannot tell");
    mend_as_documented(&cluster).await.fails_with("cannot tell");
    assert_eq!((balance(&cluster, "alice").await, balance(&cluster, "bob").await), (70, 30));
}

#[tokio::test]
async fn a_send_that_stalls_while_another_finishes_its_transfer_pays_nothing_again() {
    let cluster = Cluster::start(3).await;
    set_balance(&cluster, "alice", "100").await;
    let send = ["send", "1", "alice", "bob", "30"];
    let mut stalled = python("clients/python/tests/stalled_transfer.py");
    let outcome = run(stalled.arg(cluster.address(1)).args(send)).await;
    assert_eq!(balance(&cluster, "bob").await, 30);
    outcome.fails_with("cannot tell");
    transfer(&cluster, &send).await.fails_with("cannot tell");
    mend_as_documented(&cluster).await.fails_with("cannot tell");
    assert_eq!((balance(&cluster, "alice").await, balance(&cluster, "bob").await), (70, 30));
}

#[tokio::test]
async fn a_send_goes_on_with_the_mark_that_an_earlier_one_has_left() {
    let cluster = Cluster::start(3).await;
    set_balance(&cluster, "alice", "100").await;
    cluster.client.put("bob", "due/alice/1", "17").await.unwrap();
    transfer(&cluster, &["send", "1", "alice", "bob", "30"]).await.succeeds();
    assert_eq!((balance(&cluster, "alice").await, balance(&cluster, "bob").await), (70, 30));
    assert_eq!(cluster.client.get("bob", "due/alice/1").await.unwrap(), None);
}

#[tokio::test]
async fn a_repeated_transfer_makes_a_credit_that_a_restore_has_lost_only_if_it_is_marked() {
    let cluster = Cluster::start(3).await;
    set_balance(&cluster, "alice", "100").await;
    let send = ["send", "1", "alice", "bob", "30"];
    transfer(&cluster, &send).await.succeeds();
    // As if the payee's group had been cut before the transfer, and the payer's after it.
    let keys = cluster.client.scan("bob", "", "", 100).await.unwrap().entries;
    cluster.client.execute("bob", keys.into_iter().map(|it| Op::delete(it.key))).await.unwrap();
    transfer(&cluster, &send).await.fails_with("cannot tell");
    assert_eq!(balance(&cluster, "bob").await, 0);
    // As if it had been cut between the mark and the credit.
    let mark = cluster.client.get("alice", "sent/1").await.unwrap().unwrap();
    cluster.client.put("bob", "due/alice/1", mark).await.unwrap();
    for _ in 0..2 {
        transfer(&cluster, &send).await.succeeds();
        assert_eq!((balance(&cluster, "alice").await, balance(&cluster, "bob").await), (70, 30));
    }
}

#[tokio::test]
async fn the_script_skips_blank_lines_and_names_a_broken_one() {
    let cluster = Cluster::start(3).await;
    let order = r#"{"from":"alice","to":"bob","amount":30}"#;
    let leg = format!(r#"{{"account":"alice","key":"transfer/1","value":{order:?}}}"#);
    let mend =
        async |export: String| finish_transfers(&cluster, &export, &["--none-deleted"]).await;
    let clean = mend(format!("{leg}\n")).await.succeeds();
    assert!(clean.contains("add balance 30"), "{clean}");
    assert_eq!(mend(format!("\u{feff}{leg}\r\n\r\n \n{leg}")).await.succeeds(), clean);
    mend(format!("{leg}\n{}", &leg[..20])).await.fails_with("Line 2 is not JSON");
    for line in ["[]", r#"{"account":"a","key":7,"value":""}"#] {
        mend(format!("{leg}\n\n{line}")).await.fails_with("Line 3 lacks");
    }
}

#[tokio::test]
async fn the_scripts_commands_fail_as_a_whole_if_any_leg_is_not_made() {
    let cluster = Cluster::start(3).await;
    let mut export = String::new();
    for payee in ["bob", "carol"] {
        let order = format!(r#"{{"from":"alice","to":"{payee}","amount":30}}"#);
        export += &format!(r#"{{"account":"alice","key":"transfer/{payee}","value":{order:?}}}"#);
        export.push('\n');
    }
    let commands = finish_transfers(&cluster, &export, &["--none-deleted"]).await.succeeds();
    let script = format!("quillmark() {{ {QUILLMARK} \"$@\" ; }}\n{commands}");
    set_balance(&cluster, "bob", "much").await;
    let mut shell = Command::new("sh");
    let ran = run(shell.args(["-c", &script]).env("QUILLMARK_ADDRESS", cluster.address(1))).await;
    ran.fails_with("1 of 2 commands failed");
    assert_eq!(balance(&cluster, "carol").await, 30);
}
