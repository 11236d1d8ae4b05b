mod rules;
mod standing;

use super::{Group, last_result, request};
use crate::{
    Answer, Attempt, Batch, Command, Counted, EntryHeader, LookupResult, OutcomeLookup, Prepare,
    Role, Seen, Step, Verdict, Work,
};
use quillmark_model::{Change, Data, Entry, Membership, ReplicaId, StateHash};
use quillmark_proto::{Leg, Op, Reply, Request, Transact, refusal::Reason};
use std::collections::BTreeMap;

fn attempt(born: u64) -> Attempt {
    Attempt { born, id: u128::from(born).to_be_bytes(), coordinator: 1 }
}

fn work(born: u64, ops: impl Into<Vec<Op>>) -> Work {
    let transact =
        Transact { legs: vec![Leg::new("shop", ops)], memo: "".into(), ..<_>::default() };
    Work { attempt: attempt(born), deadline: born, transact: transact.into(), own: 1, accounts: 2 }
}

fn prepare(born: u64, ops: impl Into<Vec<Op>>) -> Step {
    let role = Role::Away { home: "payer".into(), place: 1 };
    Step::Prepare(Prepare { work: work(born, ops), role }, Vec::new())
}

impl Group {
    fn steps(&mut self, steps: impl IntoIterator<Item = Step>) -> Vec<Reply> {
        self.apply(0, steps.into_iter().map(|it| it.to_request("shop".into())).collect())
    }

    fn search(&mut self, through: u64) -> Reply {
        self.read_step(Step::ScanOrphans { through, from: Attempt::default() })
    }

    fn read_step(&mut self, step: Step) -> Reply {
        let (data, stored) = (&self.data, &self.head());
        let stack = crate::Stack { data, group: 0, stored, drafts: &[], is_careful: false };
        stack.open(&mut self.cache).read(&step.to_request("shop".into())).unwrap().0.decode()
    }

    fn store(&mut self, entry: &Entry) {
        let (data, stored) = (&self.data, &self.head());
        let stack = crate::Stack { data, group: 0, stored, drafts: &[], is_careful: false };
        let context = stack.open(&mut self.cache);
        let (draft, _) = context.draft(stored.position.index + 1, entry, |_, _| {}).unwrap();
        data.write_packed(0, &draft.applied, draft.changes());
        self.summary = draft.applied.summary.clone();
    }

    fn step(&mut self, step: Step) -> Reply {
        self.steps([step]).remove(0)
    }
}

#[test]
fn a_group_takes_only_so_many_intents_and_bytes_and_takes_more_once_one_ends() {
    let large = |born: u64| Op::put(born.to_string(), vec![0; 64 << 10]);
    let prepare = |born: u64, ops: [Op; 1]| {
        let mut work = work(born, ops);
        work.transact.legs[0].account = format!("{born:04}").into();
        let role = Role::Away { home: "payer".into(), place: 1 };
        Step::Prepare(Prepare { work, role }, Vec::new())
    };
    for (most, op) in [(8_192, (|_| Op::add("balance", 1, None)) as fn(u64) -> Op), (128, large)] {
        let mut group = Group::default();
        let votes = group.steps((1..=most).map(|born| prepare(born, [op(born)])));
        assert!(votes.iter().all(|it| matches!(Answer::of(it), Some(Answer::Vote(_)))));
        let next = prepare(most + 1, [op(most + 1)]);
        let refused = group.step(next.clone());
        assert!(!refused.is_held() && refused.refusal().unwrap().reason() == Reason::Busy);
        assert!(group.run([Op::put("plain", "write")]).refusal().is_none());
        group.step(Step::Resolve(attempt(1), None));
        assert!(matches!(Answer::of(&group.step(next)), Some(Answer::Vote(_))));
    }
}

#[test]
fn a_second_look_overlooks_other_accounts_but_no_change_to_its_own_though_that_was_undone() {
    for is_unfinalized in [false, true] {
        let mut group = Group::default();
        let put = |value: &'static str| request([Op::put("key", value)]);
        let legs = Transact {
            legs: vec![Leg::new(put("").account, [Op::get("key")])],
            memo: "".into(),
            ..<_>::default()
        };
        group.step(Step::Forget(Vec::new()));
        group.apply(0, vec![put("1")]);
        let Reply { version, time, .. } =
            group.read_step(Step::Read { legs: legs.clone(), reader: None });
        let again = Step::ReadAgain { legs, reader: None, seen: Seen { version, time } };
        if is_unfinalized {
            group.step(prepare(1, [Op::add("balance", 1, None)]));
        }
        group.apply(0, vec![Request { account: "neighbour".into(), ..put("2") }]);
        assert_eq!(group.read_step(again.clone()).version, version);
        group.apply(0, vec![put("2"), put("1")]);
        assert!(group.read_step(again).version > version);
    }
}

#[test]
fn a_request_waits_only_for_an_intent_that_it_conflicts_with() {
    let mut group = Group::default();
    group.run([Op::put("a", "1"), Op::put("b", "1"), Op::put("guard", "1")]);
    group.step(prepare(1, [Op::expect("guard", "1"), Op::add("posted", 1, None)]));
    for (ops, waits) in [
        (vec![Op::get("guard"), Op::put("a", "2")], false),
        (vec![Op::scan("", "", 1)], false),
        (vec![Op::expect_missing("a"), Op::get("posted")], false),
        (vec![Op::put("guard", "2"), Op::expect_missing("a")], false),
        (vec![Op::scan("", "", 0)], true),
        (vec![Op::scan_reverse("", "", 1)], true),
        (vec![Op::put("guard", "2")], true),
        (vec![Op::add("posted", 1, None)], true),
    ] {
        let reply = group.run([ops.clone(), vec![Op::delete("other")]].concat());
        assert_eq!(reply.is_held(), waits, "{ops:?}");
    }
}

#[test]
fn a_write_that_had_to_wait_runs_when_it_is_proposed_again() {
    let mut group = Group::default();
    let vote = group.step(prepare(1, [Op::add("balance", 5, None)])).time;
    let (request_id, add) = (vec![7; 16].into(), request([Op::add("balance", 1, None)]));
    let write = Request { request_id, deadline_unix_micros: 9, ..add };
    assert!(group.apply(0, vec![write.clone()])[0].is_held());
    group.step(Step::Resolve(attempt(1), Some(Counted { time: 100, vote })));
    let reply = group.apply(0, vec![write]).remove(0);
    assert!(reply.time > 100);
    assert_eq!(last_result(reply).value.unwrap(), "6");
}

#[test]
fn a_transaction_that_reuses_the_id_of_another_is_invalid() {
    let mut group = Group::default();
    let [first, again, other] =
        [1, 1, 2].map(|delta| group.step(Step::Run(work(1, [Op::add("balance", delta, None)]))));
    assert_eq!(first, again);
    assert_eq!(other.refusal().unwrap().reason(), Reason::Invalid);
    assert_eq!(last_result(group.run([Op::add("balance", 0, None)])).value.unwrap(), "1");
}

#[test]
fn a_trace_finds_a_commit_in_a_long_history_or_backlog_in_steps() {
    let mut group = Group::default();
    let payment = |born| {
        let mut work = work(born, [Op::add("balance", 1, None)]);
        work.transact.memo = vec![b'm'; 250].into();
        work
    };
    let mut pay = |born| {
        // All later changes wait to be finalized.
        if born == 1_500 {
            group.step(prepare(9_999, [Op::add("balance", 1, None)]));
        }
        group.step(Step::Run(payment(born))).time
    };
    let times = Vec::from_iter((1..=3_000).map(&mut pay));
    for (born, least_steps) in [(1, 1), (1_499, 2), (1_500, 2), (3_000, 4), (3_001, 4)] {
        let (mut result, mut steps) =
            (LookupResult::More(OutcomeLookup::new(&payment(born), "shop".into(), 1..=9_999)), 0);
        while let LookupResult::More(next) = result {
            let Some(Answer::LookupResult(it)) =
                Answer::of(&group.read_step(Step::OutcomeLookup(next)))
            else {
                panic!()
            };
            (result, steps) = (it, steps + 1);
        }
        assert_eq!(
            result,
            times
                .get(born as usize - 1)
                .map_or(LookupResult::Missing, |&it| LookupResult::Found(it))
        );
        assert!(steps >= least_steps, "{born}: {steps}");
    }
}

/// The sample has each entry, and then the summary, whose state hash covers all that they have
/// stored and answered.
#[test]
fn entries_of_the_second_cluster_version_and_their_results_are_as_in_the_sample() {
    let (mut group, mut lines) = (Group::default(), Vec::new());
    let intent = prepare(1, [Op::add("posted", 1, None)]).to_request("shop".into());
    let writes = Command::Writes(Batch::new(1, vec![super::deposit(7, 9), intent]));
    let forced_recovery =
        Command::Configure(Membership::bootstrap([ReplicaId::new(1, 1)][..].into()));
    for (time, command) in [(100, writes), (200, forced_recovery)] {
        let entry =
            command.to_entry(1, EntryHeader { time, is_second: true, ..EntryHeader::default() });
        group.store(&entry);
        lines.push(format!("{:x}\n{:x}\n", entry.data, group.summary));
    }
    assert_eq!(lines.concat(), include_str!("samples/entries-10.hex"));
}

#[test]
fn a_home_that_has_retracted_its_vote_keeps_its_keys_and_commits_only_after_a_revival() {
    let mut group = Group::default();
    let (work, role) = (work(1, [Op::put("note", "1")]), Role::Home { others: vec![] });
    let vote = group.step(Step::Prepare(Prepare { work, role }, vec![])).time;
    let (withdraw_vote, commit) =
        (Step::WithdrawVote(attempt(1)), Step::Decide(attempt(1), Verdict::Commit(vec![vote, 1])));
    let answers = |group: &mut Group| {
        [&withdraw_vote, &commit].map(|it| Answer::of(&group.step(it.clone())).unwrap())
    };
    assert_eq!(answers(&mut group), [Answer::Ended, Answer::Vote(vote)]);
    assert!(group.run([Op::put("note", "2")]).is_held());
    let Some(Answer::Orphans(found, _)) = Answer::of(&group.search(vote)) else { panic!() };
    assert!(found[0].votes.is_empty());

    let forced_recovery =
        Command::Configure(Membership::bootstrap([ReplicaId::new(1, 1)][..].into()));
    let header = EntryHeader { time: 200, is_second: true, ..EntryHeader::default() };
    group.store(&forced_recovery.to_entry(1, header));
    assert_eq!(answers(&mut group), [Answer::Vote(vote), Answer::Committed(vec![vote, 1])]);
}

#[test]
fn an_inherited_vote_stands_in_for_the_one_that_was_counted_unless_it_came_after_the_commit() {
    for (time, balance) in [(150, "5"), (50, "0")] {
        let header = EntryHeader { time: 100, is_second: true, ..EntryHeader::default() };
        let mut group = Group { header, ..Group::default() };
        group.step(prepare(1, [Op::add("balance", 5, None)]));
        let forced_recovery =
            Command::Configure(Membership::bootstrap([ReplicaId::new(1, 1)][..].into()));
        group.store(&forced_recovery.to_entry(1, EntryHeader { time: 200, ..header }));
        group.step(Step::Resolve(attempt(1), Some(Counted { time, vote: time })));
        assert_eq!(last_result(group.run([Op::add("balance", 0, None)])).value.unwrap(), balance);
    }
}

proptest::proptest! {
    #[test]
    fn a_search_finds_just_what_is_old_whatever_the_order_of_births_and_ends(
        acts in proptest::collection::vec((0..6, 1..80_u64, 0..3_000_000_u64), 1..200),
    ) {
        let (mut group, mut open) = (Group::default(), BTreeMap::new());
        for (act, born, pause) in acts {
            group.header.time += pause;
            let home = Prepare { work: work(born, [Op::add("balance", 1, None)]), role: Role::Home { others: vec![] } };
            match (act, open.get(&born).copied()) {
                (..4, None) => {
                    if let Some(Answer::Vote(vote)) = Answer::of(&group.step(Step::Prepare(home, vec![]))) {
                        open.insert(born, (vote, false));
                    }
                }
                (_, Some((vote, false))) => {
                    group.step(Step::Decide(attempt(born), Verdict::Commit(vec![vote, 1])));
                    open.insert(born, (vote, true));
                }
                (4.., Some(_)) => {
                    group.step(Step::Forget(vec![attempt(born)]));
                    open.remove(&born);
                }
                _ => {}
            }
            let through = open.range(born / 2..).next().map_or(0, |(_, it)| it.0);
            let Some(Answer::Orphans(found, None)) = Answer::of(&group.search(through)) else { panic!() };
            let old = open.iter().filter(|(_, it)| it.0 <= through).map(|(&born, _)| born);
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.attempt.born)), Vec::from_iter(old));
        }
    }
}

/// The state hashes of `last` on two copies, in each of which `damage` has changed a record.
fn state_hashes_after(
    is_second: bool,
    damage: [Change; 2],
    last: &Request,
) -> [Option<StateHash>; 2] {
    damage.map(|change| {
        let header = EntryHeader { is_second, ..EntryHeader::default() };
        let mut group = Group { header, ..Group::default() };
        group.step(prepare(1, [Op::put("note", "1")]));
        group.data.write(0, &group.data.applied(0).unwrap(), &[change]);
        group.apply(0, vec![last.clone()]);
        group.findings.state_hash
    })
}

#[test]
fn from_the_second_version_on_a_receipt_covers_the_balances_and_the_locks_that_were_only_read() {
    let balance = |value: &'static str| (crate::entry_key(b"shop", b"balance"), Some(value.into()));
    let debit = prepare(2, [Op::add("balance", -1, Some(0))]).to_request("shop".into());
    let lock = |value| (b"tl\0\x04shop\0note".to_vec(), value);
    let of_a_reader = vec![0, 1, 0, 0, 0, 0].into();
    for (damage, last) in [
        ([balance("5"), balance("6")], debit),
        ([lock(None), lock(Some(of_a_reader))], request([Op::get("note"), Op::put("far", "1")])),
    ] {
        for is_second in [false, true] {
            let [one, other] = state_hashes_after(is_second, damage.clone(), &last);
            assert_eq!(one != other, is_second, "{last:?}");
        }
    }
}

/// Bug 1010.
#[test]
fn from_the_third_version_on_the_state_hash_covers_a_reply_that_is_dropped_for_its_size() {
    let ops = vec![Op::get("large"), Op::put("far", "1")];
    let write = Request { ops, ..super::deposit(1, 100) };
    for is_third in [false, true] {
        let [one, other] = [b'5', b'6'].map(|wrong| {
            let header = EntryHeader { is_second: true, is_third, ..EntryHeader::default() };
            let mut group = Group { header, ..Group::default() };
            group.run([Op::put("note", "1")]);
            let damage = (crate::entry_key(b"shop", b"large"), Some(vec![wrong; 400].into()));
            group.data.write(0, &group.data.applied(0).unwrap(), &[damage]);
            let mut batch = Batch::new(1, Vec::new());
            batch.push(write.clone(), 0);
            let replies = group.apply_entry(Command::Writes(batch).to_entry(1, header).data);
            assert!(replies[0].is_err(), "{replies:?}");
            group.findings.state_hash.unwrap()
        });
        assert_eq!(one != other, is_third);
    }
}
