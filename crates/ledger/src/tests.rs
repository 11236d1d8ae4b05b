use crate::{Batch, Cache, Ledger, MemoryData};
use bytes::Bytes;
use quillmark_model::{Applied, CopyId, Data, Membership, Position, ReplicaId};
use quillmark_proto::{Op, OpResult, Reply, Request, aborted, refusal, reply::Outcome};

#[derive(Default)]
struct Group {
    data: MemoryData,
    summary: Bytes,
    cache: Cache,
}

impl Group {
    fn apply(&mut self, unix_micros: u64, requests: Vec<Request>) -> Vec<Reply> {
        let mut ledger =
            Ledger::open(&self.data, 0, CopyId::FOUNDING, &self.summary, &mut self.cache);
        let mut replies = Vec::new();
        let batch = Batch::from_bytes(Batch { unix_micros, requests }.to_bytes());
        ledger.apply(&batch, |reply| replies.push(reply));
        let (summary, changes) = ledger.close();
        let applied = Applied {
            replica: ReplicaId::new(1, 1),
            copy: CopyId::FOUNDING,
            position: Position::FOUNDING,
            membership: Membership::founding(Default::default()),
            summary: summary.clone(),
        };
        self.data.write(0, &applied, &changes);
        self.summary = summary;
        replies
    }

    fn run(&mut self, ops: impl Into<Vec<Op>>) -> Reply {
        self.apply(0, vec![request(ops)]).remove(0)
    }
}

fn request(ops: impl Into<Vec<Op>>) -> Request {
    Request { account: "shop".into(), ops: ops.into(), ..Request::default() }
}

fn deposit(id: u128, deadline_unix_micros: u64) -> Request {
    let request_id = id.to_be_bytes().to_vec().into();
    Request { request_id, deadline_unix_micros, ..request([Op::add("balance", 1, None)]) }
}

fn last_result(reply: Reply) -> OpResult {
    match reply.outcome {
        Some(Outcome::Done(mut done)) => done.results.pop().unwrap(),
        other => panic!("not done: {other:?}"),
    }
}

#[test]
fn an_abort_changes_nothing_and_names_its_cause() {
    let mut group = Group::default();
    group.run([Op::put("text", "x"), Op::add("large", i64::MAX, None)]);
    for (op, reason) in [
        (Op::expect_missing("text"), aborted::Reason::Mismatch),
        (Op::add("text", 1, None), aborted::Reason::NotANumber),
        (Op::add("large", 1, None), aborted::Reason::Overflow),
        (Op::add("none", -1, Some(0)), aborted::Reason::BelowFloor),
    ] {
        let reply = group.run([Op::put("trace", "left"), op]);
        let Some(Outcome::Aborted(aborted)) = reply.outcome else { panic!("{reply:?}") };
        assert_eq!((aborted.reason(), aborted.op, reply.version), (reason, 1, 1));
    }
    assert_eq!(last_result(group.run([Op::get("trace")])).value, None);
}

#[test]
fn a_scan_sees_stored_batched_and_own_changes_of_one_account() {
    let mut group = Group::default();
    group.run([
        Op::put("a", "1"),
        Op::put("c", "1"),
        Op::put("e", "1"),
        Op::put(&b"\xff"[..], "1"),
    ]);
    let other = Request { account: "shop2".into(), ..request([Op::put("b", "other")]) };
    let earlier = request([Op::delete("a"), Op::put("d", "2")]);
    let scan = |limit| request([Op::put("c", "3"), Op::delete("e"), Op::scan("", "", limit)]);
    let mut replies = group.apply(0, vec![other, earlier, scan(0), scan(2)]);

    let short = last_result(replies.pop().unwrap());
    let whole = last_result(replies.pop().unwrap());
    let pairs: Vec<_> =
        whole.entries.iter().map(|entry| (&entry.key[..], &entry.value[..])).collect();
    assert_eq!(pairs, [(&b"c"[..], &b"3"[..]), (b"d", b"2"), (b"\xff", b"1")]);
    assert_eq!((whole.more, short.entries.len(), short.more), (false, 2, true));
    assert!(last_result(group.run([Op::scan("z", "a", 0)])).entries.is_empty());
}

#[test]
fn results_too_large_for_a_batch_are_refused() {
    let mut group = Group::default();
    group.run([Op::put("large", vec![0; 64 << 10])]);
    let reply = group.run([vec![Op::put("trace", "left")], vec![Op::get("large"); 16]].concat());
    assert_eq!(reply.refusal().unwrap().reason(), refusal::Reason::Invalid);
    assert_eq!(last_result(group.run([Op::get("trace")])).value, None);
}

#[test]
fn a_resent_write_gets_its_first_outcome() {
    let mut group = Group::default();
    let deposits: Vec<_> = (0..20).map(|id| deposit(id, 100 + id as u64 % 3)).collect();
    let first = group.apply(1, deposits.clone());
    assert_eq!(group.apply(100, deposits.clone()), first);
    group.cache = Cache::default();
    assert_eq!(group.apply(100, deposits), first, "also after a restart");
    let twice = group.apply(100, vec![deposit(20, 100), deposit(20, 100)]);
    assert_eq!(twice[0], twice[1], "and within one entry");
    assert_eq!(last_result(group.run([Op::get("balance")])).value.unwrap(), "21");
}

#[test]
fn a_forgotten_write_is_refused_even_if_the_clock_goes_back() {
    let mut group = Group::default();
    let deposits: Vec<_> = (0..700).map(|id| deposit(id, 100 + id as u64)).collect();
    group.apply(1, deposits.clone());
    group.apply(10_000, vec![]);
    group.apply(10_000, vec![]);
    assert_eq!(group.data.contents(0, CopyId::FOUNDING).len(), 1, "only the balance is left");
    for reply in group.apply(1, deposits) {
        assert_eq!(reply.refusal().unwrap().reason(), refusal::Reason::Expired);
    }
    assert_eq!(group.apply(1, vec![deposit(701, 900)])[0].version, 701);
}

#[test]
fn a_remembered_number_follows_every_change() {
    let mut group = Group::default();
    for (op, expected) in [
        (Op::add("balance", 5, None), Some("5")),
        (Op::put("balance", "text"), Some("text")),
        (Op::put("balance", "7"), Some("7")),
        (Op::delete("balance"), None),
    ] {
        group.run([op]);
        assert_eq!(last_result(group.run([Op::get("balance")])).value, expected.map(Bytes::from));
    }
}
