//! The client against scripted nodes: where it sends, when it sends again, and what it reports.

mod fake;

use fake::{Act, FakeCluster, RELAY};
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_client::proto::{
    GroupWindow, Refusal, Request, Span, group_of, refusal::Reason, unix_micros,
};
use quillmark_client::{Client, Error, Op, Options};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// Every request that a node received, with that node's id.
#[derive(Clone, Default)]
struct Seen(Arc<Mutex<Vec<(u32, Request)>>>);

impl Seen {
    fn nodes(&self) -> Vec<u32> {
        self.0.lock().iter().map(|(node, _)| *node).collect()
    }

    fn assert_identical_copies(&self) {
        let seen = self.0.lock();
        let mut copies: Vec<_> =
            seen.iter().map(|(_, copy)| Request { tag: 0, ..copy.clone() }).collect();
        copies.dedup();
        assert!(seen.len() > 1 && copies.len() == 1, "{seen:?}");
        assert!(copies[0].request_id.len() == 16 && copies[0].deadline_unix_micros != 0);
    }
}

/// `script` gets the node, and how many requests the cluster had received before.
fn cluster(script: impl Fn(u32, usize) -> Act + Send + Sync + 'static) -> (FakeCluster, Seen) {
    let seen = Seen::default();
    let record = seen.clone();
    let cluster = FakeCluster::start(move |node, request| {
        let mut seen = record.0.lock();
        let act = script(node, seen.len());
        if !request.ops.is_empty() {
            seen.push((node, request.clone()));
        }
        act
    });
    (cluster, seen)
}

fn patient() -> Options {
    Options { timeout: Duration::from_secs(30), ..Options::default() }
}

fn impatient() -> Options {
    Options { timeout: Duration::from_secs(1), ..Options::default() }
}

fn led_by(leader: u32, node: u32) -> Act {
    if node == leader { Act::Commit } else { Act::Refuse(Refusal::not_leader(leader)) }
}

fn refuse(reason: Reason) -> Act {
    Act::Refuse(Refusal::new(reason, "scripted"))
}

/// Returns the node that committed it.
async fn write(client: &Client) -> Result<u64, Error> {
    client.put("alice", "key", "value").await
}

/// Also returns the longest that this thread, which the client and the nodes share, was held up meanwhile.
async fn with_longest_stall<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut longest) = (std::pin::pin!(work), Duration::ZERO);
    loop {
        let began = Instant::now();
        let outcome = tokio::time::timeout(Duration::from_millis(1), &mut work).await;
        longest = longest.max(began.elapsed());
        if let Ok(outcome) = outcome {
            return (outcome, longest);
        }
    }
}

#[tokio::test]
async fn a_redirect_is_followed_and_remembered() {
    let (cluster, seen) = cluster(|node, _| led_by(3, node));
    let client = cluster.client(patient()).await;
    assert_eq!((write(&client).await, write(&client).await), (Ok(3), Ok(3)));
    assert_eq!(seen.nodes(), [1, 3, 3]);
}

#[tokio::test]
async fn a_redirect_without_a_leader_tries_the_groups_other_nodes() {
    let (cluster, seen) = cluster(|node, _| led_by(if node == 3 { 3 } else { 0 }, node));
    let client = cluster.client(patient()).await;
    assert_eq!((write(&client).await, write(&client).await), (Ok(3), Ok(3)));
    assert_eq!(seen.nodes(), [1, 2, 3, 3]);
}

#[tokio::test]
async fn a_leader_missing_from_the_map_is_found_by_refreshing_it() {
    let (cluster, _) = cluster(|node, _| led_by(4, node));
    let newcomer = cluster.map.lock().nodes.remove(3);
    let client = cluster.client(patient()).await;
    cluster.map.lock().nodes.push(newcomer);
    cluster.place([4, 2, 3]);
    assert_eq!(write(&client).await, Ok(4));
    assert_eq!(client.map().nodes_of(0), [4, 2, 3]);
}

#[tokio::test]
async fn a_client_that_meets_no_setback_still_learns_of_new_nodes() {
    let (cluster, _) = cluster(|_, _| Act::Commit);
    let newcomer = cluster.map.lock().nodes.remove(3);
    let client = cluster.client(patient()).await;
    cluster.map.lock().nodes.push(newcomer);
    cluster.place([1, 4, 3]);
    let learn = async {
        while client.map().address_of(4).is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(100), learn).await.unwrap();
}

#[tokio::test]
async fn a_write_is_resent_identically_after_a_broken_stream_and_an_unknown_outcome() {
    let (cluster, seen) = cluster(|_, earlier| match earlier {
        0 => Act::BreakStream,
        1 => refuse(Reason::OutcomeUnknown),
        _ => Act::Commit,
    });
    assert!(write(&cluster.client(patient()).await).await.is_ok());
    seen.assert_identical_copies();
}

#[tokio::test]
async fn a_silent_node_is_passed_over_until_it_answers_again() {
    for _ in 0..20 {
        let paused = Arc::new(AtomicBool::new(true));
        let is_paused = paused.clone();
        let (cluster, seen) = cluster(move |node, earlier| match node {
            1 if is_paused.load(Relaxed) => Act::Ignore,
            // The successor goes on believing in node 1 for a while.
            _ if earlier < 4 => led_by(1, node),
            _ => led_by(if is_paused.load(Relaxed) { 2 } else { 1 }, node),
        });
        let client = cluster.client(patient()).await;
        let (outcome, stall) = with_longest_stall(write(&client)).await;
        assert_eq!(outcome, Ok(2));
        let asked = seen.nodes();
        seen.assert_identical_copies();

        paused.store(false, Relaxed);
        assert_eq!(write(&client).await, Ok(1));
        if asked == [1, 2, 2, 2, 2] {
            return;
        }
        // A stall may keep node 1 out of reach for so long that others are rightly asked to relay.
        assert!(stall >= Duration::from_millis(100), "{asked:?}");
    }
    panic!("it never asked just the silent node and its successor");
}

#[tokio::test]
async fn a_request_that_a_live_node_forgets_is_sent_again() {
    let (cluster, _) = cluster(|_, earlier| if earlier == 0 { Act::Ignore } else { Act::Commit });
    let client = cluster.client(patient()).await;
    let chatter = async {
        loop {
            client.get("bob", "key").await.unwrap();
        }
    };
    tokio::select! {
        biased;
        outcome = write(&client) => assert!(outcome.is_ok()),
        () = chatter => {}
    }
}

#[tokio::test]
async fn no_refusal_is_reported_while_an_earlier_copy_may_have_run() {
    let doubts = [|| Act::BreakStream, || Act::Ignore, || refuse(Reason::OutcomeUnknown)];
    let reasons =
        [Reason::Busy, Reason::Expired, Reason::NotLeader, Reason::Invalid, Reason::Denied];
    let case = async |doubt: fn() -> Act, reason| {
        // After a stall the write may expire before any node has seen it.
        for _ in 0..20 {
            let (cluster, seen) =
                cluster(move |_, earlier| if earlier == 0 { doubt() } else { refuse(reason) });
            let client = cluster.client(Options { retry_busy: false, ..impatient() }).await;
            let outcome = write(&client).await;
            if !seen.nodes().is_empty() {
                return assert_eq!(outcome, Err(Error::OutcomeUnknown), "{reason:?}");
            }
        }
        panic!("it was never sent");
    };
    join_all(doubts.into_iter().flat_map(|doubt| reasons.map(|reason| case(doubt, reason)))).await;
}

#[tokio::test]
async fn a_fresh_id_is_taken_only_if_no_copy_under_the_old_one_can_have_run() {
    let offer = || Act::Refuse(Refusal::forgotten(&[7; 16]));
    let (nodes, seen) = cluster(move |_, earlier| if earlier == 1 { Act::Commit } else { offer() });
    let client = nodes.client(patient()).await;
    assert_eq!(write(&client).await, Ok(1));
    let [first, second] = [0, 1].map(|it| Request { tag: 0, ..seen.0.lock()[it].1.clone() });
    assert_eq!(second, Request { request_id: vec![7; 16].into(), ..first.clone() });

    // The caller may have sent an id of its own before.
    let (sender, reply) = oneshot::channel();
    client.submit(first, |it| sender.send(it).unwrap());
    assert_eq!(reply.await.unwrap().refusal(), Some(&Refusal::forgotten(&[7; 16])));

    let (nodes, seen) =
        cluster(
            move |_, earlier| if earlier == 0 { refuse(Reason::OutcomeUnknown) } else { offer() },
        );
    assert_eq!(write(&nodes.client(patient()).await).await, Err(Error::OutcomeUnknown));
    seen.assert_identical_copies();
}

#[tokio::test]
async fn a_node_that_was_never_reached_leaves_no_doubt() {
    let (cluster, _) = cluster(|_, _| refuse(Reason::Expired));
    cluster.place([5, 2, 3]);
    assert_eq!(write(&cluster.client(patient()).await).await, Err(Error::Expired));
}

#[tokio::test]
async fn a_leader_that_has_no_room_for_a_pipeline_is_busy() {
    for full in [vec![1], vec![1, 2, 3]] {
        let (cluster, _) = cluster(|node, _| led_by(1, node));
        *cluster.full.lock() = full;
        let client = cluster.client(Options { retry_busy: false, ..patient() }).await;
        assert_eq!(write(&client).await, Err(Error::Busy));
        cluster.full.lock().clear();
        assert_eq!(write(&cluster.client(patient()).await).await, Ok(1));
    }
}

#[tokio::test]
async fn a_node_that_has_no_room_is_dialed_ever_less_often() {
    let (cluster, _) = cluster(|node, _| led_by(1, node));
    *cluster.full.lock() = vec![1];
    let client = cluster.client(patient()).await;
    assert!(tokio::time::timeout(Duration::from_secs(2), write(&client)).await.is_err());
    assert!(cluster.refused.lock().len() <= 5);
}

#[tokio::test]
async fn a_leader_that_stays_out_of_reach_is_asked_through_each_other_member_in_turn() {
    let (cluster, seen) =
        cluster(|node, _| if node == RELAY + 3 { Act::Commit } else { led_by(5, node) });
    cluster.place([5, 2, 3]);
    assert_eq!(write(&cluster.client(patient()).await).await, Ok(u64::from(RELAY + 3)));
    seen.assert_identical_copies();
}

#[tokio::test]
async fn a_relayed_write_that_is_not_answered_stays_in_doubt() {
    let case = async |act: fn() -> Act| {
        let (cluster, _) =
            cluster(move |node, _| if node > RELAY { act() } else { led_by(5, node) });
        cluster.place([5, 2, 3]);
        let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
        assert_eq!(write(&cluster.client(options).await).await, Err(Error::OutcomeUnknown));
    };
    join_all([|| Act::BreakStream, || Act::Ignore].map(case)).await;
}

#[tokio::test]
async fn a_slow_node_that_refuses_a_probe_as_busy_keeps_its_stream() {
    // On a crowded machine a probe may time out, which rightly ends the stream.
    for _ in 0..20 {
        let (cluster, _) =
            cluster(|node, earlier| if earlier == 0 { Act::Ignore } else { led_by(1, node) });
        cluster.crowded.lock().push(1);
        assert_eq!(write(&cluster.client(patient()).await).await, Ok(1));
        if cluster.opened.lock().iter().filter(|&&node| node == 1).count() == 1 {
            return;
        }
    }
    panic!("it gave up the stream, and with it the answers that were still to come");
}

#[tokio::test]
async fn writes_that_no_relay_has_room_for_are_busy_rather_than_in_doubt() {
    let (cluster, _) = cluster(|node, _| if node > RELAY { Act::Ignore } else { led_by(5, node) });
    cluster.place([5, 2, 3]);
    let options = Options { timeout: Duration::from_secs(10), ..Options::default() };
    let client = cluster.client(options).await;
    let outcomes = join_all((0..2_000).map(|_| write(&client))).await;
    let busy = outcomes.iter().filter(|&it| *it == Err(Error::Busy)).count();
    assert!(busy >= 200, "{busy} were busy");
}

#[tokio::test]
async fn an_unanswered_read_is_unavailable_rather_than_unknown() {
    let (cluster, _) = cluster(|_, _| Act::Ignore);
    let client = cluster.client(impatient()).await;
    assert_eq!(client.get("alice", "key").await, Err(Error::Unavailable));
}

#[tokio::test]
async fn nodes_that_point_at_each_other_cause_no_storm() {
    for _ in 0..20 {
        let (cluster, seen) = cluster(|node, _| led_by(3u32.saturating_sub(node), node));
        let (outcome, stall) = with_longest_stall(write(&cluster.client(impatient()).await)).await;
        // Three copies to a round, and after the first five a round at most every 25 ms.
        assert!(seen.nodes().len() <= 3 * (6 + 40), "{} copies", seen.nodes().len());
        if outcome == Err(Error::Unavailable) {
            return;
        }
        // The last copy's answer is awaited for 50 ms past the deadline, and takes a few turns of the thread.
        assert_eq!(outcome, Err(Error::OutcomeUnknown));
        assert!(stall > Duration::from_millis(25), "it is in doubt, though every copy was refused");
    }
    panic!("it was always in doubt");
}

#[tokio::test]
async fn busy_is_retried_unless_that_is_switched_off() {
    let busy = || Act::Refuse(Refusal::busy(100));
    let (cluster, seen) = cluster(move |_, earlier| if earlier < 3 { busy() } else { Act::Commit });
    let counting = cluster.client(Options { retry_busy: false, ..patient() }).await;
    assert_eq!(write(&counting).await, Err(Error::Busy));
    assert_eq!(write(&cluster.client(patient()).await).await, Ok(1));
    assert_eq!(seen.nodes(), [1; 4]);
}

#[tokio::test]
async fn requests_beyond_the_bound_are_busy_when_submitted_and_wait_when_executed() {
    let (cluster, _) = cluster(|_, _| Act::Commit);
    let client = cluster.client(Options { max_in_flight: 1, ..patient() }).await;
    let submit = |tag| {
        let (sender, reply) = oneshot::channel();
        let request =
            Request { tag, account: "a".into(), ops: vec![Op::get("k")], ..<_>::default() };
        client.submit(request, |reply| sender.send(reply).unwrap());
        reply
    };
    let (first, mut second) = (submit(7), submit(8));
    let second = second.try_recv().unwrap();
    assert_eq!((second.tag, second.refusal().unwrap().reason()), (8, Reason::Busy));
    assert_eq!(write(&client).await, Ok(1));
    assert_eq!(first.await.unwrap().tag, 7);
}

#[tokio::test]
async fn invalid_and_expired_requests_are_never_sent() {
    let (cluster, seen) = cluster(|_, _| Act::Commit);
    let client = cluster.client(patient()).await;
    assert!(matches!(client.put("alice", "key", vec![0; 2 << 20]).await, Err(Error::Invalid(_))));
    let (ops, deadline_unix_micros) = (vec![Op::get("key")], unix_micros() - 1);
    let late = Request { account: "alice".into(), ops, deadline_unix_micros, ..<_>::default() };
    assert_eq!(client.request(late).await.refusal().unwrap().reason(), Reason::Expired);
    assert_eq!(seen.nodes(), []);
}

#[tokio::test]
async fn an_id_of_the_callers_own_needs_a_deadline_of_its_own() {
    let (cluster, seen) = cluster(|_, _| Act::Commit);
    let client = cluster.client(patient()).await;
    let (ops, request_id) = (vec![Op::add("balance", 5, None)], vec![7; 16].into());
    let write = Request { account: "alice".into(), ops, request_id, ..<_>::default() };
    let (sender, submitted) = oneshot::channel();
    client.submit(write.clone(), |reply| sender.send(reply).unwrap());
    for reply in [submitted.await.unwrap(), client.request(write).await] {
        assert_eq!(reply.refusal().map(Refusal::reason), Some(Reason::Invalid));
    }
    assert_eq!(seen.nodes(), []);
}

#[tokio::test]
async fn large_requests_are_split_into_batches_that_fit() {
    let (cluster, _) = cluster(|_, _| Act::Commit);
    let client = cluster.client(Options { connections_per_node: 2, ..patient() }).await;
    let ops = vec![Op::put("key", vec![0; 60 << 10]); 4];
    let writes = (0..40).map(|account| client.execute(account.to_string(), ops.clone()));
    assert!(join_all(writes).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_failure_to_connect_names_its_cause() {
    let connect = tokio::spawn(Client::connect(["127.0.0.1:1"], patient()));
    let error = connect.await.unwrap().err().unwrap().to_string();
    assert!(error.contains("127.0.0.1:1") && error.contains("refused"), "{error}");
}

#[tokio::test]
async fn a_map_too_large_for_a_message_arrives_in_pages() {
    const GROUPS: u64 = 4_800_000;
    let (cluster, _) = cluster(|_, _| Act::Ignore);
    let span = |start| Span {
        start,
        end: start + 1,
        nodes: vec![1 + start as u32 % 3, 4, 5],
        interim_leader: 0,
    };
    cluster.map.lock().groups = GROUPS;
    cluster.map.lock().spans = (0..GROUPS).map(span).collect();
    let map = cluster.client(Options::default()).await.map();
    assert!(map.spans() == cluster.map.lock().spans);
}

/// A client that has been given a window of two for the account "hot".
async fn client_with_window(cluster: &FakeCluster, options: Options) -> Client {
    cluster.windows.lock().push(GroupWindow { group: group_of(b"hot", 1000), requests: 2 });
    let client = cluster.client(options).await;
    client.put("hot", "key", "value").await.unwrap();
    client
}

#[tokio::test]
async fn requests_beyond_a_window_are_refused_unsent_and_other_groups_go_on() {
    let (cluster, seen) = cluster(|_, _| Act::Commit);
    let client =
        client_with_window(&cluster, Options { retry_busy: false, ..Options::default() }).await;
    let accounts = ["hot", "hot", "hot", "hot", "quiet"];
    let results = join_all(accounts.map(|account| client.put(account, "key", "value"))).await;
    assert_eq!(results, [Ok(1), Ok(1), Err(Error::Busy), Err(Error::Busy), Ok(1)]);
    assert_eq!(seen.nodes().len(), 4);
}

#[tokio::test]
async fn requests_beyond_a_window_wait_their_turn_even_through_a_broken_stream() {
    let (cluster, seen) =
        cluster(|_, before| if before == 9 { Act::BreakStream } else { Act::Commit });
    let client = client_with_window(&cluster, Options::default()).await;
    let results = join_all((0..100).map(|_| client.put("hot", "key", "value"))).await;
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert!(seen.nodes().len() <= 103, "only what was in flight is sent twice");
}

#[tokio::test]
async fn a_request_that_a_window_holds_past_its_deadline_is_busy_and_was_never_sent() {
    let (cluster, seen) = cluster(|_, before| if before == 0 { Act::Commit } else { Act::Ignore });
    let client = client_with_window(&cluster, Options::default()).await;
    let write = |deadline_unix_micros| {
        let ops = vec![Op::put("key", "value")];
        Request { account: "hot".into(), ops, deadline_unix_micros, ..Request::default() }
    };
    (0..2).for_each(|_| client.submit(write(0), drop));
    let deadline = unix_micros() + 100_000;
    let reply = client.request(write(deadline)).await;
    assert_eq!(reply.refusal().map(Refusal::reason), Some(Reason::Busy));
    assert!(seen.0.lock().iter().all(|(_, request)| request.deadline_unix_micros != deadline));
}

#[tokio::test]
async fn a_seed_relays_when_none_of_the_maps_addresses_can_be_reached() {
    let (cluster, seen) = cluster(|_, _| Act::Commit);
    let seed = cluster.map.lock().nodes[1].client_address.clone();
    let nowhere = cluster.map.lock().nodes[4].client_address.clone();
    cluster.map.lock().nodes.iter_mut().for_each(|node| node.client_address = nowhere.clone());
    let client = Client::connect([format!(" {seed} ")], patient()).await.unwrap();
    for _ in 0..2 {
        assert_eq!(write(&client).await, Ok((RELAY + 2).into()));
    }
    assert!(seen.nodes().iter().all(|&node| node == RELAY + 2));
}

#[tokio::test]
async fn a_mistyped_seed_is_refused_even_beside_a_good_one() {
    let (cluster, _) = cluster(|_, _| Act::Commit);
    let good = cluster.map.lock().nodes[0].client_address.clone();
    for bad in ["", "localhost", "localhost:1 localhost:2", "http://localhost:1"] {
        let error = Client::connect([&*good, bad], patient()).await.err().unwrap();
        assert_eq!(
            error.to_string(),
            format!("cannot reach `{bad}`: it is not of the form host:port")
        );
    }
}

#[tokio::test]
async fn a_write_goes_straight_to_the_interim_leader_and_follows_its_redirect_later() {
    let (cluster, seen) = cluster(|node, count| led_by(if count == 0 { 3 } else { 1 }, node));
    cluster.name_interim_leader(3);
    let client = cluster.client(patient()).await;
    for leader in [3, 1, 1] {
        assert_eq!(write(&client).await, Ok(leader));
    }
    assert_eq!(seen.nodes(), [3, 3, 1, 1]);
}

/// Writes to a group that nothing has been learnt of, and returns the node that committed it.
async fn write_afresh(client: &Client, number: u32) -> u64 {
    client.put(format!("account {number}"), "key", "value").await.unwrap()
}

#[tokio::test]
async fn one_refusal_takes_all_groups_off_an_unwilling_node_and_one_brings_them_back() {
    let (cluster, seen) = cluster(|node, count| match (node, count) {
        (1, ..4) => Act::Refuse(Refusal { unwilling: true, ..Refusal::not_leader(2) }),
        _ => led_by(if count < 4 { 2 } else { 1 }, node),
    });
    let client = cluster.client(patient()).await;
    for (number, leader) in (0..).zip([2, 2, 2, 1, 1, 1]) {
        assert_eq!(write_afresh(&client, number).await, leader);
    }
    assert_eq!(seen.nodes(), [1, 2, 2, 2, 2, 1, 1, 1]);
}

#[tokio::test]
async fn a_node_that_the_map_calls_unwilling_gets_only_the_writes_that_are_redirected_to_it() {
    let (cluster, seen) = cluster(|node, _| match node {
        1 => Act::Commit,
        _ => Act::Refuse(Refusal { leader_unwilling: true, ..Refusal::not_leader(1) }),
    });
    cluster.map.lock().unwilling = vec![1];
    let client = cluster.client(patient()).await;
    for number in 0..2 {
        assert_eq!(write_afresh(&client, number).await, 1);
    }
    assert_eq!(seen.nodes(), [2, 1, 2, 1]);
}

#[tokio::test]
async fn a_read_that_was_held_stays_busy_though_its_last_copy_expires_or_is_redirected() {
    for later in [|| refuse(Reason::Expired), || Act::Ignore] {
        let was_held = AtomicBool::new(false);
        let cluster = FakeCluster::start(move |node, request| match node {
            _ if request.ops.is_empty() => Act::Commit,
            1 if was_held.swap(true, Relaxed) => later(),
            1 => Act::Refuse(Refusal::held(false)),
            _ => led_by(1, node),
        });
        let client = cluster.client(Options::default()).await;
        assert_eq!(client.get("alice", "key").await, Err(Error::Busy));
    }
}
