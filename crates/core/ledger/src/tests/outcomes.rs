//! What outcomes may take, and how they are forgotten.

use super::*;
use prost::Message;

const SECOND: u64 = 1_000_000;
const DAY: u64 = 86_400 * SECOND;

fn take(id: u128) -> Request {
    Request { ops: vec![Op::get("large"), Op::add("taken", 1, None)], ..deposit(id, 100) }
}

fn entry(request: Request, allowance: u32) -> Bytes {
    let mut batch = Batch::new(1, Vec::new());
    batch.push(request, allowance);
    encode(batch)
}

/// As version 0.2 wrote it.
fn first_format(unix_micros: u64, requests: &[Request]) -> Bytes {
    let mut bytes = vec![1];
    prost::encoding::fixed64::encode(1, &unix_micros, &mut bytes);
    prost::encoding::message::encode_repeated(2, requests, &mut bytes);
    bytes.into()
}

#[test]
fn a_write_beyond_its_allowance_has_no_effect_until_it_is_given_more() {
    let mut group = Group::default();
    group.run([Op::put("large", vec![7; 64 << 10])]);
    let state = |group: &Group| {
        let unsigned = group.summary.slice(..group.summary.len() - crate::head::SIGNATURE_BYTES);
        (unsigned, group.data.contents(0, CopyId::BOOTSTRAP))
    };
    let before = state(&group);
    let aborting = Request { ops: vec![Op::add("large", 1, None)], ..deposit(2, 100) };
    for write in [take(1), aborting] {
        let oversized = group.apply_entry(encode(Batch::new(1, vec![write]))).remove(0);
        assert!(oversized.unwrap_err().reply_bytes > 64 << 10);
        assert!(before == state(&group));
    }
    let allowed = entry(take(1), 65 << 10);
    assert!(Command::growth_of(&with_data(allowed.clone())) >= 65 << 10);
    let first = group.apply_entry(allowed).remove(0).unwrap();
    assert!(first.encoded_len() > 64 << 10 && first.version == 2);
    assert_eq!(group.apply(2, vec![take(1)]), [first], "a copy stores nothing, so it needs none");
}

#[test]
fn entries_of_the_first_format_apply_as_they_did() {
    let mut group = Group::default();
    group.apply_entry(first_format(1, &[request([Op::put("large", vec![7; 64 << 10])])]));
    assert_eq!(group.apply_entry(first_format(1, &[take(1)])).remove(0).unwrap().version, 2);
    group.apply_entry(first_format(DAY, &[deposit(2, DAY)]));
    group.apply_entry(first_format(2 * DAY, &[]));
    let (summary, mut twin) = (group.summary.clone(), Group::default());
    twin.summary = summary.clone();
    group.apply_entry(Bytes::new());
    twin.apply_entry(first_format(0, &[request([Op::expect("none", "")])]));
    assert!(group.summary != summary && group.summary == twin.summary && summary[0] == 1);
}

#[test]
fn the_second_format_can_still_be_read() {
    let mut group =
        Group { summary: include_bytes!("samples/summary-2")[..].into(), ..Group::default() };
    let replies = group.apply_entry(include_bytes!("samples/entry-2")[..].into());
    assert_eq!(Vec::from_iter(replies.into_iter().map(|it| it.unwrap().version)), [1, 2]);
}

#[test]
fn only_a_write_loads_the_index_and_a_sweep_forgets_the_same_without_it() {
    let mut groups = [Group::default(), Group::default()];
    for (group, is_restarted) in groups.iter_mut().zip([false, true]) {
        for first in (0..3_000).step_by(100) {
            group.apply(1, (first..first + 100).map(|id| deposit(id, 100 + id as u64)).collect());
        }
        if is_restarted {
            group.cache = Cache::default();
        }
        group.apply_entry(Bytes::new());
        for _ in 0..2 {
            group.apply(2_950, Vec::new());
        }
        assert_eq!(group.cache.bytes() == 0, is_restarted);
    }
    let state = |it: &Group| (it.summary.clone(), it.data.contents(0, CopyId::BOOTSTRAP));
    assert!(state(&groups[0]) == state(&groups[1]));
    assert_eq!(state(&groups[0]).1.len(), 1 + 8, "the balance, and 8 of the 30 records");
}

#[test]
fn an_election_does_not_make_a_group_forget_the_true_time() {
    let (mut group, mut now, mut id) = (Group::default(), 20_000 * DAY, 0);
    let mut last = None;
    for (error, entries) in [(0, 3), (DAY, 3), (0, 3), (400 * DAY, 60), (0, 1)] {
        if error == 400 * DAY {
            group.apply_entry(Bytes::new());
        }
        for _ in 0..entries {
            (now, id) = (now + 20 * SECOND, id + 1);
            last = group.apply(now + error, vec![deposit(id, now + error + 5 * SECOND)]).pop();
        }
    }
    assert_eq!(last.unwrap().refusal(), None);
}

#[test]
fn a_write_of_an_earlier_restore_epoch_is_refused_whatever_the_time() {
    let mut group = Group::default();
    let in_epoch = |restore_epoch, id| Request { restore_epoch, ..deposit(id, 100) };
    let first = group.apply(1, vec![in_epoch(7, 1)]);
    let aborts =
        Request { ops: vec![Op::expect_missing("balance"), Op::delete("k")], ..in_epoch(8, 2) };
    group.apply(1, vec![aborts]);
    assert_eq!(group.apply(1, vec![in_epoch(7, 1)]), first, "one that ran keeps its outcome");

    let bare = Request { request_id: Bytes::new(), ..in_epoch(7, 0) };
    let replies = group.apply(1, vec![in_epoch(7, 3), bare, in_epoch(8, 4), in_epoch(0, 5)]);
    let reasons: Vec<_> = replies.iter().map(|it| it.refusal().map(|it| it.reason())).collect();
    let expired = Some(refusal::Reason::Expired);
    assert_eq!(reasons, [expired, expired, None, None]);
    assert_eq!(crate::revision(&group.summary).unwrap().version, 3);
}

#[test]
fn packing_changes_no_answer_through_any_jumps() {
    const SECOND: u64 = 1_000_000;
    let (mut keeping, mut rebuilding) = (Group::default(), Group::default());
    let mut sent: Vec<(Request, Reply)> = Vec::new();
    for entry in 0..600u64 {
        let random = |salt: u64| account_hash(&(entry / 7 * 3 + salt).to_le_bytes());
        // The leader's clock and the clients' jump apart or together, and the true time passes them.
        let [time, shown] =
            [0, 1].map(|it| (entry + [0, 0, 100, 300][random(it) as usize % 4]) * SECOND);
        let new = (0..9).map(|it| deposit(u128::from(entry * 9 + it), shown + 30 * SECOND));
        let old: Vec<_> = sent.iter().skip(entry as usize % 97).step_by(97).cloned().collect();
        let requests: Vec<_> = old.iter().map(|it| it.0.clone()).chain(new).collect();
        rebuilding.cache = Cache::default();
        let replies = keeping.apply(time, requests.clone());
        assert_eq!(replies, rebuilding.apply(time, requests.clone()));
        assert_eq!(keeping.summary, rebuilding.summary);
        for ((_, first), again) in old.iter().zip(&replies) {
            let is_expired =
                again.refusal().map(|it| it.reason()) == Some(refusal::Reason::Expired);
            assert!(again == first || is_expired, "it ran twice");
        }
        let answered = requests.into_iter().zip(replies).skip(old.len());
        sent.extend(answered.filter(|it| it.1.refusal().is_none()));
    }
    assert!(sent.len() > 1000);
}

/// The sample is a log that version 0.2's own ledger ran, with its replies and all that it stored.
/// Its last entry resends the ten writes before it.
#[test]
fn a_log_of_version_0_2_stores_the_same_bytes_and_its_stored_outcomes_are_recalled() {
    type Log = Vec<(Bytes, Vec<Option<Vec<u8>>>)>;
    let (log, summary, contents): (Log, Bytes, _) =
        postcard::from_bytes(include_bytes!("samples/log-2")).unwrap();
    let mut replaying = Group::default();
    for (entry, replies) in &log {
        let results = replaying.apply_entry(entry.clone()).into_iter();
        assert_eq!(Vec::from_iter(results.map(|it| Some(it.ok()?.encode_to_vec()))), *replies);
    }
    assert!(
        replaying.summary == summary && replaying.data.contents(0, CopyId::BOOTSTRAP) == contents
    );

    let mut upgraded = Group { summary, ..Group::default() };
    upgraded.data.stage(0, CopyId::BOOTSTRAP, contents);
    let (entry, replies) = log.last().unwrap();
    let Batch { unix_micros, requests, .. } = decode(entry.clone()).unwrap();
    for (write, first) in requests.into_iter().zip(replies).filter(|it| !it.0.request_id.is_empty())
    {
        assert_eq!(Some(upgraded.apply(unix_micros, vec![write])[0].encode_to_vec()), *first);
    }
    assert!(upgraded.findings.state_hash.is_some(), "nothing was resent");
}

#[test]
fn a_write_whose_deadline_is_forgotten_runs_once_under_the_id_that_it_is_offered() {
    let mut group = Group::default();
    let (mut write, mut earlier) = (deposit(0, DAY), Vec::new());
    for version in 1..=3 {
        for reply in group.apply(DAY - SECOND, vec![write.clone(); 2]) {
            assert_eq!((reply.refusal(), reply.version), (None, version));
        }
        earlier.push(write);
        // The clock passes the deadline, and comes back.
        group.apply(DAY + SECOND, vec![]);
        assert!(group.apply(DAY - SECOND, earlier.clone()).iter().all(|it| it.refusal().is_some()));
        let new = deposit(version.into(), DAY);
        let refused = group.apply(DAY - SECOND, vec![new.clone(); 2]);
        assert_eq!(refused[0], refused[1]);
        write = Request { request_id: refused[0].refusal().unwrap().fresh_id.clone(), ..new };
        assert!(group.apply(DAY - SECOND, earlier.clone()).iter().all(|it| it.refusal().is_some()));
    }
}

#[test]
fn a_fresh_id_is_refused_once_its_own_outcome_is_forgotten() {
    let mut group = Group::default();
    group.apply(1, vec![deposit(0, 100)]);
    group.apply(200, vec![]);
    let request_id = group.apply(1, vec![deposit(1, 100)])[0].refusal().unwrap().fresh_id.clone();
    let write = Request { request_id, ..deposit(1, 100) };
    assert_eq!(group.apply(1, vec![write.clone()])[0].version, 2);
    group.apply(200, vec![]);
    assert!(group.apply(1, vec![write])[0].refusal().is_some());
}

#[test]
fn a_head_of_the_second_format_issues_no_id() {
    let mut group = Group { is_old: true, ..Group::default() };
    group.apply(1, vec![deposit(0, 100)]);
    group.apply(200, vec![]);
    assert!(group.apply(1, vec![deposit(1, 100)])[0].refusal().unwrap().fresh_id.is_empty());
}
