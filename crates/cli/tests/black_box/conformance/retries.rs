//! What a client resends, and what it then reports, when scripted nodes refuse or lose its request.

#[allow(dead_code)]
#[path = "../../../../api/client/tests/fake/mod.rs"]
pub(super) mod fake;

use super::{
    connected,
    driver::{Driver, Language},
    drivers,
};
use crate::harness::{TIMEOUT, until};
use fake::{Act, FakeCluster};
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_proto::{Refusal, Request, refusal::Reason, unix_micros};
use serde_json::{Value, json};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

/// For a call that is meant to run out of time.
const BRIEF: Duration = Duration::from_secs(4);
const FRESH_ID: [u8; 16] = [0xf0; 16];

/// What to do with a copy, given how many came before it.
type Script = fn(usize, &Request) -> Act;

/// Makes `call` through each client. It must end as `ending`. Returns the copies that each one sent.
async fn play(
    call: Value,
    timeout: Duration,
    ending: &str,
    script: Script,
) -> Vec<(Driver, Vec<Request>)> {
    join_all(drivers().map(async |it| {
        let copies = Arc::new(Mutex::new(Vec::new()));
        let seen = copies.clone();
        let cluster = FakeCluster::start(move |_, request| {
            if request.account != "alice" {
                return Act::Commit;
            }
            let mut seen = seen.lock();
            seen.push(Request { tag: 0, ..request.clone() });
            script(seen.len() - 1, request)
        });
        let it = connected_to_three(it, &cluster, timeout).await;
        match ending {
            "done" => drop(it.ok(call.clone()).await),
            error => it.fails(call.clone(), json!([error])).await,
        }
        (it, copies.lock().clone())
    }))
    .await
}

pub(super) async fn connected_to_three(
    driver: Driver,
    cluster: &FakeCluster,
    timeout: Duration,
) -> Driver {
    cluster.map.lock().nodes.truncate(3);
    let addresses: Vec<_> =
        cluster.map.lock().nodes.iter().map(|it| it.client_address.clone()).collect();
    connected(driver, &addresses, timeout, None).await
}

/// All copies of the write must be the same.
async fn write(timeout: Duration, ending: &str, script: Script) {
    for (it, copies) in play(put(), timeout, ending, script).await {
        let Request { request_id, deadline_unix_micros, .. } = &copies[0];
        assert_eq!(request_id.len(), 16, "{it}");
        assert!(
            (1..=unix_micros() + timeout.as_micros() as u64).contains(deadline_unix_micros),
            "{it}"
        );
        assert!(copies.iter().all(|copy| *copy == copies[0]), "{it}: {copies:?}");
        assert!(copies.len() < 500, "{it} does not back off: {} copies", copies.len());
    }
}

fn put() -> Value {
    json!(["put", "alice", "k", "v"])
}

fn refuse(reason: Reason) -> Act {
    Act::Refuse(Refusal::new(reason, "scripted"))
}

fn first(earlier: usize, act: Act, then: Act) -> Act {
    if earlier == 0 { act } else { then }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_resent_unchanged_until_it_is_answered() {
    let script: Script = |earlier, _| match earlier {
        0 => refuse(Reason::Busy),
        1 => refuse(Reason::NotLeader),
        2 => refuse(Reason::OutcomeUnknown),
        3 => Act::BreakStream,
        4 => Act::Ignore,
        _ => Act::Commit,
    };
    write(TIMEOUT, "done", script).await;
}

/// So does a node whose map lacks the group's leader.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_resent_if_its_node_holds_it_and_answers_others() {
    let outcomes = join_all(drivers().map(async |it| {
        let is_first = AtomicBool::new(true);
        let cluster = FakeCluster::start(move |_, request| {
            let is_held = request.account == "alice" && is_first.swap(false, SeqCst);
            if is_held { Act::Ignore } else { Act::Commit }
        });
        let it = connected_to_three(it, &cluster, TIMEOUT).await;
        let (held, other) = (put(), json!(["put", "bob", "k", "v"]));
        let others = async {
            loop {
                it.ok(other.clone()).await;
            }
        };
        let outcome =
            tokio::select! { outcome = it.call(&held) => outcome, never = others => never };
        (it.to_string(), outcome)
    }))
    .await;
    assert!(outcomes.iter().all(|it| it.1.is_ok()), "{outcomes:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_that_every_node_would_give_is_final() {
    write(TIMEOUT, "Invalid", |n, _| first(n, refuse(Reason::Invalid), Act::Commit)).await;
    write(TIMEOUT, "Denied", |n, _| first(n, refuse(Reason::Denied), Act::Commit)).await;
    write(TIMEOUT, "NotRun", |_, _| refuse(Reason::Expired)).await;
    let past = json!(["get_at", "alice", "k", "1700000000000000000"]);
    play(past, TIMEOUT, "TooOld", |_, _| refuse(Reason::TooOld)).await;
}

/// The other clients call only the addresses that they were given.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_in_the_map_that_is_too_old_for_an_operation_is_passed_over() {
    for language in [Language::Rust, Language::Python] {
        for old_nodes in [1, 3] {
            let cluster = FakeCluster::start(move |node, _| match node <= old_nodes {
                true => {
                    Act::Refuse(Refusal::new(Reason::Invalid, "operation 0 is of no known kind"))
                }
                false => Act::Commit,
            });
            let address = [cluster.map.lock().nodes[1].client_address.clone()];
            let it = connected(Driver::start(language), &address, TIMEOUT, None).await;
            match old_nodes {
                1 => drop(it.ok(put()).await),
                _ => it.fails(json!(["get", "alice", "k"]), json!(["Invalid"])).await,
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_has_not_run_takes_the_fresh_id() {
    let script: Script = |_, copy| match copy.request_id == FRESH_ID[..] {
        true => Act::Commit,
        false => Act::Refuse(Refusal::forgotten(&FRESH_ID)),
    };
    for (it, copies) in play(put(), TIMEOUT, "done", script).await {
        let renamed = Request { request_id: FRESH_ID.to_vec().into(), ..copies[0].clone() };
        assert_eq!(copies.last(), Some(&renamed), "{it}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn once_a_copy_may_have_run_no_refusal_says_that_none_has() {
    fn forgotten() -> Act {
        Act::Refuse(Refusal::forgotten(&FRESH_ID))
    }
    let scripts: [Script; 5] = [
        |n, _| first(n, Act::BreakStream, refuse(Reason::Busy)),
        |n, _| first(n, Act::BreakStream, refuse(Reason::Invalid)),
        |n, _| first(n, Act::Ignore, refuse(Reason::Denied)),
        |n, _| first(n, Act::Ignore, forgotten()),
        |n, _| first(n, refuse(Reason::OutcomeUnknown), forgotten()),
    ];
    join_all(scripts.map(|script| write(BRIEF, "OutcomeUnknown", script))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_runs_out_of_time_without_effect_says_so() {
    let (get, future) =
        (json!(["get", "alice", "k"]), json!(["get_at", "alice", "k", i64::MAX.to_string()]));
    tokio::join!(
        write(BRIEF, "Busy", |_, _| refuse(Reason::Busy)),
        write(BRIEF, "NotRun", |_, _| refuse(Reason::NotLeader)),
        play(get, BRIEF, "NotRun", |_, _| Act::BreakStream),
        play(future, BRIEF, "NotYet", |_, _| refuse(Reason::Busy)),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn addresses_of_two_clusters_are_refused() {
    let addresses = ["one", "another"].map(|name| {
        let cluster = FakeCluster::start(|_, _| Act::Commit);
        let mut map = cluster.map.lock();
        map.cluster = name.into();
        map.nodes.truncate(3);
        map.nodes[0].client_address.clone()
    });
    for it in drivers() {
        // A client waits only briefly for a second opinion.
        let connect = async || it.connect(&addresses, TIMEOUT, None).await;
        let refuses =
            async || connect().await.is_err_and(|it| it.message.contains("different clusters"));
        until(&format!("{it} refuses them"), refuses).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_does_not_speak_for_a_later_copy_that_may_have_run() {
    let scripts: [Script; 3] = [
        |n, _| first(n, refuse(Reason::Busy), Act::BreakStream),
        |n, _| first(n, refuse(Reason::Busy), Act::Ignore),
        |n, _| first(n, refuse(Reason::Busy), refuse(Reason::OutcomeUnknown)),
    ];
    join_all(scripts.map(|script| write(2 * BRIEF, "OutcomeUnknown", script))).await;
}
