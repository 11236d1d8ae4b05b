//! Node 1's analyst, with the test in the part of its two peers.

use super::*;
use crate::{Class, Trace};
use parking_lot::Mutex;
use quillmark_proto::{Leg, ListSlowRequest, Op, Reply, Request, SlowRequest};

/// Far longer than the test can take, so that its own pace changes nothing.
const LENGTH: Duration = Duration::from_secs(1_000);

#[derive(Default)]
struct Fake {
    sent: Mutex<Vec<(u32, Message)>>,
    unsynced: Duration,
}

impl Surroundings for Fake {
    fn node(&self) -> u32 {
        1
    }

    fn members(&self, _: u64) -> Option<Members> {
        Some(Members { leader: 1, voters: (1..=3).collect() })
    }

    fn neighbour(&self) -> Option<u32> {
        None
    }

    fn oldest_unsynced(&self) -> Duration {
        self.unsynced
    }

    fn send(&self, to: u32, note: Bytes) {
        self.sent.lock().push((to, Message::decode(&note).unwrap()));
    }
}

/// Adds a request that began `LENGTH` before `now`.
fn add_slow(recorder: &Recorder, id: u128, op: Op, now: Instant) {
    let request_id = id.to_be_bytes().to_vec().into();
    let request = Request { request_id, ops: vec![op], ..Request::default() };
    let mut trace = Trace::new(&request, (7, 9), false, (Duration::ZERO, now - LENGTH));
    trace.note_submission(now - LENGTH);
    trace.note_turn(now - LENGTH);
    assert!(trace.is_slow(now));
    recorder.note_slow(trace, &Reply::done(Default::default(), 1), now);
}

fn find(recorder: &Recorder, id: u128) -> Option<SlowRequest> {
    let request_id = id.to_be_bytes().to_vec().into();
    recorder.findings().list(&ListSlowRequest { request_id, ..<_>::default() }).pop()
}

fn note(from: u32, message: Message, now: Instant) -> Note {
    Note { from, bytes: message.encode(), received: at(now) }
}

#[test]
fn a_write_is_explained_by_the_stalls_of_peers_whose_clocks_are_far_off() {
    let (recorder, now) = (Recorder::default(), Instant::now() + 2 * LENGTH);
    let mut analyst = Analyst::new(&recorder, Fake::default());
    add_slow(&recorder, 5, Op::put("key", "value"), now);
    analyst.end_period(now);
    let questions = analyst.surroundings.sent.lock().split_off(0);
    assert_eq!(questions.len(), 2);
    for (peer, question) in questions {
        let Message::Ask { asked, age, groups } = question else { panic!("{question:?}") };
        assert!(groups == [7] && age >= micros(LENGTH));
        assert_eq!(find(&recorder, 5), None);
        let sent = Micros::from(peer) << 40;
        let span = sent - micros(LENGTH) * 3 / 4 * Micros::from(peer - 1)..sent;
        let stall = Stall { beside: [0, 4_096], ..Stall::new(Stage::Log, Cause::Disk, span) };
        let report = Report { stalls: vec![stall], ..Report::default() };
        let answer = Message::Answer { asked, process: 1, received: sent, sent, report };
        analyst.take_notes(vec![note(peer, answer, now)], now);
        analyst.end_period(now);
    }
    let found = find(&recorder, 5).unwrap();
    assert_eq!([&found.stage, &found.cause, &found.outcome], ["log", "disk", "done"]);
    let longest = &found.parts[0];
    assert_eq!((longest.node, longest.micros, longest.discarded_bytes), (2, 750_000_000, 4_096));
    assert_eq!(find(&recorder, 6), None);
}

#[test]
fn a_flood_is_counted_whole_and_hides_no_payment_even_if_no_peer_answers() {
    let (recorder, now) = (Recorder::default(), Instant::now() + 2 * LENGTH);
    let mut analyst = Analyst::new(&recorder, Fake::default());
    (0..12_345).for_each(|id| add_slow(&recorder, id, Op::put("key", "value"), now));
    let legs = [Leg::new("shop", [Op::add("balance", 1, None)])];
    add_slow(&recorder, 20_000, Op::transact(legs, ""), now);
    analyst.end_period(now);
    analyst.end_period(now + Duration::from_micros(ANSWER_TIMEOUT as u64));

    let findings = recorder.findings();
    let count = |class| findings.slow_requests(class, Stage::Replication, Cause::Network);
    assert_eq!(Class::ALL.map(count), [12_345, 1, 0]);
    let payments = findings.list(&ListSlowRequest { only_payments: true, ..<_>::default() });
    assert_eq!(payments, [find(&recorder, 20_000).unwrap()]);
    let group = Some(quillmark_proto::group_of(b"shop", 9));
    assert!(
        findings
            .list(&ListSlowRequest { group, limit: 999, ..<_>::default() })
            .contains(&payments[0])
    );
    assert!(findings.list(&ListSlowRequest { group: Some(9), ..<_>::default() }).is_empty());
}

#[test]
fn a_node_whose_sync_hangs_says_so_before_that_has_ended() {
    let (recorder, now) = (Recorder::default(), Instant::now());
    let mut analyst = Analyst::new(&recorder, Fake { unsynced: LENGTH, ..Fake::default() });
    let question = Message::Ask { asked: 3, age: 50_000, groups: vec![7] };
    analyst.take_notes(vec![note(2, question, now)], now);
    let sent = analyst.surroundings.sent.lock();
    let [(2, Message::Answer { asked: 3, report, .. })] = &sent[..] else { panic!("{sent:?}") };
    let stalls = Vec::from_iter(report.stalls.iter().map(|it| (it.stage, it.cause, it.span.end)));
    assert_eq!(stalls, [(Stage::Log, Cause::Disk, at(now))]);
}

#[test]
fn a_sync_that_spans_a_pause_is_the_hosts_unless_it_was_far_longer() {
    let recorder = Recorder::default();
    let analyst =
        Analyst { pause: Some(9_000_000..9_150_000), ..Analyst::new(&recorder, Fake::default()) };
    let cause = |span| analyst.judge(&Stall::new(Stage::Log, Cause::Disk, span));
    assert_eq!(cause(8_850_000..9_151_000), Cause::Host);
    assert_eq!([0..9_151_000, 9_151_000..9_200_000].map(cause), [Cause::Disk; 2]);
}
