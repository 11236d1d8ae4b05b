//! `Now`, and cuts at one ledger time.

use crate::backup::{export, replace};
use crate::harness::{Cluster, GROUPS, account_in, find, request, run, scratch, until};
use crate::transactions::{post, result, transact};
use futures::TryStreamExt;
use parking_lot::Mutex;
use quillmark_client::{Client, Error, Leg, Op, Options};
use quillmark_proto::{Cut, ReadGroupsRequest, WantedGroup};
use std::sync::Arc;
use tokio::task::JoinSet;

/// Wallets that pay one another, each time with a fee of 1. They stop when this is dropped.
pub(crate) struct Payments {
    /// Of those that were answered.
    times: Arc<Mutex<Vec<u64>>>,
    _payers: JoinSet<()>,
}

impl Payments {
    pub(crate) fn start(cluster: &Cluster) -> Payments {
        let (times, mut payers) = (Arc::<Mutex<Vec<u64>>>::default(), JoinSet::new());
        for payer in 0..12 {
            let (client, times) = (cluster.client.clone(), times.clone());
            payers.spawn(async move {
                for number in 0.. {
                    let mut debit = post(&format!("payer-{payer}"), -11, None);
                    debit
                        .ops
                        .push(Op::put(format!("payment/{}", number % 50), format!("{number:040}")));
                    let legs = [
                        debit,
                        post(&format!("shop-{}", number % 40), 10, None),
                        post("fees", 1, None),
                    ];
                    let paid = client.transact(legs, "tea").await;
                    times.lock().extend(paid.map(|it| it.time));
                }
            });
        }
        Payments { times, _payers: payers }
    }

    pub(crate) async fn advance(&self) {
        let count = self.times.lock().len();
        until("payments are made", async || self.times.lock().len() > count + 100).await;
    }

    fn latest(&self) -> u64 {
        self.times.lock().iter().copied().max().unwrap_or(0)
    }
}

fn time_in(said: &str) -> u64 {
    let (_, rest) = said.split_once("cut at ").unwrap();
    rest.split(',').next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn now_covers_every_answered_write_and_needs_a_majority() {
    let (mut cluster, mut latest) = (Cluster::start(3).await, 0);
    for group in 0..GROUPS {
        let write = request(&account_in(group, "shop"), [Op::add("balance", 1, None)]);
        latest = latest.max(cluster.client.request(write).await.time);
    }
    let mut times = vec![latest];
    for node in [1, 2] {
        times.push(find("it answers", async || cluster.client.now().await.ok()).await.time);
        cluster.kill(node).await;
    }
    assert!(latest > 0 && times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
    let client = Client::connect([cluster.address(3)], Options::default()).await.unwrap();
    assert_eq!(client.now().await, Err(Error::Unavailable));
}

#[tokio::test]
async fn the_books_balance_under_payments_and_kills_and_are_restored_with_their_history() {
    let (mut cluster, directory) = (Cluster::start(4).await, scratch());
    let (payments, path, mut time) = (Payments::start(&cluster), directory.path().display(), 0);
    for node in [1, 3] {
        payments.advance().await;
        let (answered, lines) =
            (payments.latest(), [&format!("backup {path}"), "trial-balance", "export"]);
        let [mut backup, mut sum, mut all] = lines.map(|line| cluster.command(line));
        let (backup, sum, all, ()) =
            tokio::join!(run(&mut backup), run(&mut sum), run(&mut all), cluster.kill(node));
        time = time_in(&backup.succeeds());
        assert!(time >= answered && time_in(sum.stderr()) >= answered);
        assert_eq!(sum.succeeds(), "0\n");
        cluster.restart(node).await;
        let again = cluster.shell(&format!("export --at {}", time_in(all.stderr()))).await;
        assert!(again.succeeds() == all.succeeds(), "a cut has changed");
    }
    payments.advance().await;
    let within = Vec::from_iter(payments.times.lock().iter().copied().filter(|&it| it <= time));
    drop(payments);
    let questions = [
        format!("export --at {time}"),
        format!("export --at {}", within[within.len() / 2]),
        format!("statement payer-1 --through {time}"),
        format!("statement fees --through {time}"),
    ];
    let mut answers = Vec::new();
    for question in &questions {
        answers.push(cluster.shell(question).await.succeeds());
    }
    assert!(within.iter().rev().take(300).all(|time| answers[3].contains(&time.to_string())));

    let cluster = replace(cluster, 3, 7).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(cluster.shell("trial-balance").await.succeeds(), "0\n");
    for (question, answer) in questions.iter().zip(&answers) {
        assert!(cluster.shell(question).await.succeeds() == *answer, "{question}");
    }
    assert_eq!(cluster.shell("audit").await.succeeds(), "");
    assert!(export(&cluster).await == answers[0]);
    assert!(cluster.shell("statement fees").await.succeeds() == answers[3]);
    assert_eq!(cluster.shell("statement quillmark/unfinished-restore").await.succeeds(), "");
}

#[tokio::test]
async fn writes_after_a_restore_have_later_times_whatever_the_new_clocks_show() {
    let (cluster, directory) =
        (Cluster::start_with(3, &["--allow-fault-injection"]).await, scratch());
    cluster.client.put("shop", "owed", "30").await.unwrap();
    // As if a clock had once been an hour ahead.
    let heard = cluster.client.now().await.unwrap().time + 3_600_000_000_000;
    cluster.push_ledger_time(1, heard).await;
    let path = directory.path().display();
    let time = time_in(&cluster.shell(&format!("backup {path}")).await.succeeds());
    let mut cluster = replace(cluster, 5, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    cluster.restart_all().await;
    for group in 0..GROUPS {
        let written = cluster.client.execute(account_in(group, "new"), [Op::put("k", "v")]).await;
        assert!(written.unwrap().time > time && time > heard);
    }
}

#[tokio::test]
async fn a_trial_balance_adds_up_any_key_at_any_past_time_and_refuses_what_it_cannot() {
    let cluster = Cluster::start(3).await;
    let add =
        async |account| cluster.client.execute(account, [Op::add("held", i64::MAX, None)]).await;
    let (first, _) = (add("alice").await.unwrap().time, add("bob").await.unwrap());
    let sum = async |words: &str| cluster.shell(&format!("trial-balance {words}")).await;
    assert_eq!(sum("held").await.succeeds(), "18446744073709551614\n");
    cluster.client.put("carol", "held", "much").await.unwrap();
    sum("held").await.fails_with("`carol` does not hold a number");
    assert_eq!(sum(&format!("held --at {first}")).await.succeeds(), "9223372036854775807\n");
    assert_eq!(sum(&format!("held --at {}", first - 1)).await.succeeds(), "0\n");
    sum("--at 2200-01-01T00:00").await.fails_with("yet to come");

    let cut = Some(Cut { time: 2 * first, ..Cut::default() });
    let ahead = ReadGroupsRequest { groups: vec![WantedGroup::default()], cut, ..<_>::default() };
    let refused = cluster.connect(1).await.archive().read_groups(ahead).await.unwrap_err();
    assert_eq!(refused.code(), tonic::Code::OutOfRange);
    assert!(cluster.client.now().await.unwrap().time < 2 * first);
}

#[tokio::test]
async fn a_cluster_that_has_only_history_is_refused_before_a_restore_writes_to_it() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    cluster.client.put("shop", "owed", "30").await.unwrap();
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    cluster.shell("delete shop owed").await.succeeds();
    let restore = cluster.shell(&format!("restore {}", directory.path().display())).await;
    restore.fails_with("the history of deleted accounts");
    assert_eq!(export(&cluster).await, "");
}

#[tokio::test]
async fn what_has_expired_is_too_old_for_a_cut_and_stays_so_after_a_restore() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let pay = async || {
        let legs = [post("alice", -5, None), post("shop", 5, None)];
        cluster.client.transact(legs, "").await.unwrap().time
    };
    let (first, second, _) = (pay().await, pay().await, pay().await);
    let [too_old, oldest] = [first, second].map(|time| format!("export --at {time}"));
    cluster.shell(&format!("history expire --through {second} --yes")).await.succeeds();
    until("both accounts have lost their changes", async || {
        let kept = async |account| cluster.client.statement_page(account, <_>::default()).await;
        [kept("alice").await, kept("shop").await].into_iter().all(|it| it.unwrap().after == second)
    })
    .await;
    let path = directory.path().display();
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let cluster = replace(cluster, 3, 2).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert!(cluster.client.now().await.unwrap().kept_after >= second);
    cluster.shell(&too_old).await.fails_with("too old");
    assert!(cluster.shell(&oldest).await.succeeds().contains(r#""value":"-10""#));
    assert_eq!(cluster.shell("statement shop").await.succeeds().lines().count(), 1);
    cluster.shell("audit").await.exits_with(0, "were not judged");
}

/// That is how version 0.2's `backup` and `export` ask.
#[tokio::test]
async fn a_group_that_has_any_history_is_copied_only_at_a_cut() {
    let cluster = Cluster::start(3).await;
    let (group, node) = (cluster.group_led_by(1), cluster.connect(1).await);
    let read = async |min_version, inspects| {
        let groups = vec![WantedGroup { group, min_version, ..<_>::default() }];
        let request = ReadGroupsRequest { groups, inspects, ..<_>::default() };
        node.archive().read_groups(request).await?.into_inner().try_collect::<Vec<_>>().await
    };
    let payer = account_in(group, "payer");
    read(0, false).await.unwrap();
    cluster.client.add(payer.clone(), "balance", 5, None).await.unwrap();
    let refusal = read(1, false).await.unwrap_err();
    assert!(refusal.message().contains("would lack history"), "{refusal}");
    cluster.client.transact([post(&payer, -5, None), post("shop", 5, None)], "").await.unwrap();
    let refusal = find("it is refused", async || read(1, false).await.err()).await;
    assert!(refusal.message().contains("upgrade"), "{refusal}");
    read(1, true).await.unwrap();
    assert_eq!(cluster.shell("accounts").await.succeeds().lines().count(), 2);
}

#[tokio::test]
async fn a_payment_that_changes_nothing_at_home_does_not_run_again_after_a_restore() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let [guard, payer, shop] = [0, 1, 2].map(|group| account_in(group, "account"));
    let home = Leg::new(guard, [Op::expect_missing("closed")]);
    let mut payment = transact([home, post(&payer, -5, None), post(&shop, 5, None)]);
    payment.deadline_unix_micros = quillmark_proto::unix_micros() + 15_000_000;
    result(cluster.client.request(payment.clone()).await);
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore {}", directory.path().display())).await.succeeds();
    cluster.client.request(payment).await;
    assert_eq!(cluster.client.get(shop, "balance").await.unwrap().unwrap(), "5");
}

#[tokio::test]
async fn a_restored_cluster_keeps_history_for_as_long_as_the_old_one_did() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    cluster.client.add("shop", "balance", 5, None).await.unwrap();
    cluster.shell("history keep 30d").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore {} --no-wait", directory.path().display())).await.succeeds();
    until("it keeps as much", async || cluster.shell("history keep").await.succeeds() == "720h\n")
        .await;
}
