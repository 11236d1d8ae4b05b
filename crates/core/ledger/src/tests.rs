mod damage;
mod drafts;
mod dry_runs;
mod encodings;
mod history;
mod identities;
mod numbers;
mod outcomes;
mod scans;
mod transactions;

use crate::{
    Batch, Cache, Command, Cursor, EncodedReply, EntryHeader, Findings, Ledger, MemoryData,
    Oversized, Stack,
};
use bytes::Bytes;
use quillmark_model::{Applied, CopyId, Data, Entry, EntryKind, Membership, Position, ReplicaId};
use quillmark_proto::{
    Op, OpResult, Reply, Request, aborted, account_hash, refusal, reply::Outcome,
};

#[derive(Default)]
struct Group {
    data: MemoryData,
    summary: Bytes,
    cache: Cache,
    /// Whether it gets entries of the second format, and so has a head with no signature.
    is_old: bool,
    header: EntryHeader,
    findings: Findings,
}

impl Group {
    fn apply(&mut self, unix_micros: u64, requests: Vec<Request>) -> Vec<Reply> {
        let entry = match Batch::new(unix_micros, requests) {
            batch if self.is_old => second_format(batch),
            batch => Command::Writes(batch).to_entry(1, self.header).data,
        };
        self.apply_entry(entry).into_iter().map(Result::unwrap).collect()
    }

    fn apply_entry(&mut self, entry: Bytes) -> Vec<Result<Reply, Oversized>> {
        let (data, stored, mut replies) = (&self.data, &self.head(), Vec::new());
        let stack = Stack { data, group: 0, stored, drafts: &[], is_careful: false };
        let (index, entry) = (stored.position.index + 1, with_data(entry));
        let drafted = stack.open(&mut self.cache).draft(index, &entry, |_, result| {
            replies.push(result.map(EncodedReply::decode));
        });
        if let Some((draft, findings)) = drafted.filter(|_| !data.is_unreadable(0)) {
            data.write_packed(0, &draft.applied, draft.changes());
            (self.summary, self.findings) = (draft.applied.summary.clone(), findings);
        }
        replies
    }

    fn head(&self) -> Applied {
        Applied {
            replica: ReplicaId::new(1, 1),
            copy: CopyId::BOOTSTRAP,
            position: self.data.applied(0).map_or(Position::BOOTSTRAP, |it| it.position),
            membership: (self.data.applied(0))
                .map_or(Membership::bootstrap(Default::default()), |it| it.membership),
            summary: self.summary.clone(),
        }
    }

    fn run(&mut self, ops: impl Into<Vec<Op>>) -> Reply {
        self.apply(0, vec![request(ops)]).remove(0)
    }
}

fn encode(batch: Batch) -> Bytes {
    Command::Writes(batch).to_entry(1, Default::default()).data
}

fn second_format(batch: Batch) -> Bytes {
    let mut bytes = vec![2, 0, 0, 0, 0];
    let allowances: Vec<_> = batch.requests.iter().map(Batch::usual_allowance).collect();
    prost::encoding::fixed64::encode(1, &batch.unix_micros, &mut bytes);
    prost::encoding::message::encode_repeated(2, &batch.requests, &mut bytes);
    prost::encoding::uint32::encode_packed(3, &allowances, &mut bytes);
    bytes.into()
}

fn with_data(data: Bytes) -> Entry {
    Entry { term: 1, kind: EntryKind::Requests, data }
}

fn decode(data: Bytes) -> Option<Batch> {
    match Command::decode(&with_data(data))?.command {
        Command::Writes(batch) => Some(batch),
        Command::BeginTerm => Some(Batch::default()),
        other => panic!("{other:?}"),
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
    assert_eq!(group.data.contents(0, CopyId::BOOTSTRAP).len(), 1, "only the balance is left");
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

#[test]
fn a_different_write_under_a_used_id_is_invalid() {
    let mut group = Group::default();
    // The first few outcomes stay in the summary, and the others are spilled.
    let deposits: Vec<_> = (0..20).map(|id| deposit(id, 100)).collect();
    let first = group.apply(1, deposits.clone());
    for restarted in [false, true] {
        if restarted {
            group.cache = Cache::default();
        }
        for id in [0, 19] {
            let others = vec![
                Request { ops: vec![Op::add("balance", 2, None)], ..deposit(id, 100) },
                Request { account: "shop2".into(), ..deposit(id, 100) },
                deposit(id, 101),
            ];
            for reply in group.apply(2, others) {
                assert_eq!(reply.refusal().map(|it| it.reason()), Some(refusal::Reason::Invalid));
            }
        }
    }
    let retagged = deposits.into_iter().map(|copy| Request { tag: 7, ..copy }).collect();
    assert_eq!(group.apply(3, retagged), first);
    assert_eq!(group.run([Op::get("balance")]).version, 20);
}

#[test]
fn an_entry_that_cannot_be_decoded_is_no_batch() {
    // The second format has no checksum, so its decoder must find each of these by itself.
    for encode in [encode, second_format] {
        let encode = |request| encode(Batch::new(1, vec![request]));
        let good = encode(deposit(1, 100));
        assert!(decode(good.clone()).is_some());
        let bad = [
            good.slice(..good.len() - 1),
            good.slice(..2),
            [&[good[0] + 1], &good[1..]].concat().into(),
            encode(request([Op::default()])),
            encode(Request { request_id: "short".into(), ..deposit(1, 100) }),
        ];
        for bytes in bad {
            assert_eq!(decode(bytes.clone()), None, "{bytes:?}");
        }
    }
    assert_eq!(decode(Bytes::new()), Some(Batch::default()), "a new leader's first entry");
}

#[test]
fn a_summary_of_another_version_makes_its_copy_unreadable() {
    let mut group = Group::default();
    group.run([Op::put("key", "value")]);
    group.data.allow_malformed();
    group.summary = [&[group.summary[0] + 1], &group.summary[1..]].concat().into();
    group.run([Op::get("key")]);
    assert!(group.data.is_unreadable(0));
}

#[test]
fn writes_resume_after_the_clock_jumps_ahead_and_back() {
    const SECOND: u64 = 1_000_000;
    const DAY: u64 = 86_400 * SECOND;
    // A group's pace, how many writes share an entry, and how many entries each jump lasts.
    for (pause, count, entries) in [(SECOND / 10, 20, 80), (120 * SECOND, 1, 20), (7 * DAY, 1, 3)] {
        let (mut group, mut now, mut sent) = (Group::default(), 20_000 * DAY, Vec::new());
        for error in [0, DAY, 0, 2 * DAY, DAY / 2, 0, 400 * DAY, 0] {
            for _ in 0..entries {
                now += if error == 0 { pause } else { pause.min(120 * SECOND) };
                let ids = (sent.len() as u128..).take(count);
                let deposits: Vec<_> =
                    ids.map(|id| deposit(id, now + error + 5 * SECOND)).collect();
                let replies = group.apply(now + error, deposits.clone());
                assert!(
                    error > 0 || replies.iter().all(|it| it.refusal().is_none()),
                    "{replies:?}"
                );
                sent.extend(deposits.into_iter().zip(replies));
            }
        }
        for (copy, first) in sent.into_iter().filter(|(_, first)| first.refusal().is_none()) {
            let again = group.apply(copy.deadline_unix_micros - 1, vec![copy]).remove(0);
            assert!(again == first || again.refusal().is_some(), "it ran twice");
        }
    }
}

#[test]
fn an_entry_that_straddles_a_jump_blocks_no_deadline_between() {
    const HOUR: u64 = 3_600_000_000;
    let mut group = Group::default();
    group.apply(HOUR, (0..20).map(|id| deposit(id, HOUR + id as u64 % 2 * 24 * HOUR)).collect());
    group.apply(48 * HOUR, vec![]);
    assert_eq!(group.apply(2 * HOUR, vec![deposit(20, 2 * HOUR + 1)])[0].version, 21);
}

#[test]
fn a_read_in_memory_succeeds_only_if_nothing_would_wait() {
    let mut group = Group::default();
    group.run([Op::put("large", vec![0; 10 << 10]), Op::add("balance", 1, None)]);
    let succeeds = |group: &mut Group, ops: Vec<Op>| {
        let (data, stored) = (&group.data, &group.head());
        let stack = Stack { data, group: 0, stored, drafts: &[], is_careful: false };
        let mut context = stack.open(&mut group.cache);
        context.stay_in_memory();
        context.read(&request(ops)).is_some()
    };
    assert!(succeeds(&mut group, vec![Op::get("balance"), Op::get("other")]));
    assert!(!succeeds(&mut group, vec![Op::scan("", "", 1)]));
    assert!(!succeeds(&mut group, vec![Op::get("large"), Op::get("other")]));
    group.data.set_cached(false);
    assert!(!succeeds(&mut group, vec![Op::get("balance")]));
}

#[test]
fn a_reverse_scan_merges_entries_numbers_and_its_own_changes() {
    let mut group = Group::default();
    group.run([Op::put("a", "1"), Op::add("b", 2, None), Op::put("c", "3"), Op::add("e", 5, None)]);
    group.apply(0, vec![Request { account: "other".into(), ..request([Op::put("z", "")]) }]);
    let mut keys = |ops: Vec<Op>| {
        let OpResult { entries, more, .. } = last_result(group.run(ops));
        (entries.iter().map(|entry| entry.key[0] as char).collect::<String>(), more)
    };
    assert_eq!(keys(vec![Op::scan_reverse("", "", 0)]), ("ecba".into(), false));
    assert_eq!(keys(vec![Op::scan_reverse("b", "e", 0)]), ("cb".into(), false));
    let changing = vec![Op::put("d", "4"), Op::delete("c"), Op::scan_reverse("", "", 3)];
    assert_eq!(keys(changing), ("edb".into(), true));
}

#[test]
fn a_cursor_sees_every_key_once_and_in_order_wherever_it_stops() {
    let (mut group, mut expected) = (Group::default(), Vec::new());
    for number in 0..900 {
        let (account, key) = (format!("account {}", number % 7), format!("{number:03}"));
        // The first account holds only numbers, and the second only entries.
        let is_number = number % 7 == 0 || (number % 7 > 1 && number % 3 > 0);
        let op = if is_number { Op::add(key.clone(), 1, None) } else { Op::put(key.clone(), "1") };
        let write =
            Request { account: account.clone().into(), ops: vec![op], ..deposit(number, 9) };
        group.apply(0, vec![write]);
        expected.push((account.into_bytes(), key.into_bytes()));
    }
    expected.sort_by_key(|(account, _)| account_hash(account));
    let scan: crate::Scanner<'_> =
        &|start, end, visit| group.data.scan(0, CopyId::BOOTSTRAP, start, end, visit);
    for page in [1, 100, usize::MAX] {
        let (mut cursor, mut seen) = (Cursor::at(0), Vec::new());
        while !cursor.is_at_end() {
            cursor.visit(scan, |account, key, _| {
                seen.push((account.to_vec(), key.to_vec()));
                seen.len() % page > 0
            });
        }
        assert_eq!(seen, expected);
    }
    let mut accounts: Vec<_> = expected.into_iter().map(|(account, _)| account).collect();
    accounts.dedup();
    let mut cursor = Cursor::at(account_hash(&accounts[1]));
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| cursor.skip_account(scan))), accounts[1..]);
}
