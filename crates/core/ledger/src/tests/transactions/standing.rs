mod idle_spans;

use super::{attempt, last_result, prepare};
use crate::{
    Answer, Batch, Collection, Command, Counted, Credit, Deposit, EntryHeader, Head, Ledger,
    LookupResult, OwedLeg, Payee, PayerGroups, Payment, Prepare, PrepareId, Reconcile, Role,
    STANDING_TERM_NANOS, StandingPrepare, Step, Terms, Work, preview, tests::Group,
};
use quillmark_model::{CopyId, IncarnationId, Membership, ReplicaId};
use quillmark_proto::{Leg, Op, Reply, Request, Transact};
use std::collections::BTreeSet;

const ID: PrepareId = PrepareId(7);

fn open() -> Step {
    let payee = Payee::of(&Leg::new("shop", [Op::add("balance", 0, None)])).unwrap();
    let (holder, payers) = ((1, IncarnationId(1)), PayerGroups::default());
    Step::Open(StandingPrepare { id: ID, payee, holder, neighbour: None, payers }.into(), 0)
}

fn terms_in(reply: &Reply) -> Terms {
    match Answer::of(reply) {
        Some(Answer::Standing(terms, _) | Answer::Sealed(terms, _)) => terms,
        other => panic!("{other:?}"),
    }
}

/// A shop that holds 10, and has given a standing prepare at the time 100.
fn shop() -> Group {
    let mut group = Group::default();
    group.run([Op::put("balance", "10")]);
    group.header.time = 100;
    assert_eq!(terms_in(&group.step(open())).through, 99);
    group
}

/// Each credit is of 1.
fn deposit((after, through): (u64, u64), times: &[u64], is_last: bool) -> Step {
    let mut credits = Vec::new();
    for &time in times {
        let id = &attempt(time).id;
        Credit {
            time,
            id,
            amount: 1,
            accounts: 2,
            memo: b"",
            payer: b"alice",
            caller: b"till",
            is_unconfirmed: false,
        }
        .encode(&mut credits);
    }
    let (clock, credits) = (through, credits.into());
    Step::Deposit(Deposit {
        id: ID,
        after,
        through,
        clock,
        is_last,
        payers: None,
        mark: None,
        credits,
    })
}

fn payment(number: u64, expiry: u64) -> Step {
    let payer = Leg::new(format!("payer{}", number % 300), [Op::add("balance", -1, None)]);
    let legs = vec![payer, Leg::new("far", [Op::add("balance", 1, None)])];
    let transact = Transact { legs, memo: vec![b'm'; 200].into(), ..<_>::default() };
    let work = Work {
        attempt: attempt(number),
        deadline: 9,
        transact: transact.into(),
        own: 1,
        accounts: 2,
    };
    Step::Pay(Payment { work, prepares: [ID][..].into(), expiry, conclusion: None })
}

#[test]
fn a_standing_prepare_needs_a_number_with_room_that_no_intent_is_about_to_replace() {
    let large = (i64::MAX - 5).to_string();
    for (op, is_locked) in [
        (Op::delete("balance"), false),
        (Op::put("balance", "text"), false),
        (Op::put("balance", large), false),
        (Op::put("balance", "10"), true),
    ] {
        let mut group = Group::default();
        group.run([op]);
        group.steps(is_locked.then(|| prepare(1, [Op::put("balance", "text")])));
        assert_eq!(Answer::of(&group.step(open())), Some(Answer::Absent));
    }
}

#[test]
fn a_standing_prepare_holds_reads_and_uncovered_debits_until_its_last_deposit() {
    let mut group = shop();
    let debit = |born, amount: i64| prepare(born, [Op::add("balance", -amount, Some(0))]);
    assert!(group.run([Op::add("balance", 0, None)]).is_held());
    assert!(group.step(debit(1, 11)).is_held());
    assert!(matches!(Answer::of(&group.step(debit(2, 10))), Some(Answer::Vote(_))));
    group.step(Step::Resolve(attempt(2), None));
    group.step(deposit((99, 300), &[200], true));
    let reply = group.run([Op::add("balance", 0, None)]);
    assert!(reply.time > 300);
    assert_eq!(last_result(reply).value.unwrap(), "11");
}

#[test]
fn deposits_may_repeat_and_overlap_but_leave_no_gap() {
    let mut group = shop();
    for (span, times, through) in [
        ((99, 200), &[150, 200][..], 200),
        ((99, 200), &[150, 200], 200),
        ((250, 400), &[300], 200),
        ((99, 250), &[150, 200, 250], 250),
    ] {
        assert_eq!(terms_in(&group.step(deposit(span, times, false))).through, through);
        let head = Head::of(&group.head()).unwrap();
        assert!(head.final_through == through && head.time > through);
    }
    group.step(deposit((250, 400), &[300], true));
    group.step(deposit((250, 400), &[300], true));
    assert_eq!(last_result(group.run([Op::add("balance", 0, None)])).value.unwrap(), "14");
}

fn read(group: &mut Group, request: &Request) -> Reply {
    Ledger::open(&group.data, 0, CopyId::BOOTSTRAP, &group.summary, &mut group.cache).read(request)
}

/// Bug 760.
#[test]
fn a_read_tells_no_time_that_has_only_been_counted() {
    for (time, told) in [(22, 0), (1 << 60, 1 << 60)] {
        let mut group = Group::default();
        group.header.time = time;
        group.step(Step::Forget(Vec::new()));
        let get = Leg::new("shop", [Op::get("balance")]);
        let look = Step::Read {
            legs: Transact { legs: vec![get.clone()], ..<_>::default() },
            reader: None,
        };
        let plain = Request { account: get.account, ops: get.ops, ..Request::default() };
        assert_eq!(read(&mut group, &plain).time, told);
        assert_eq!(
            last_result(read(&mut group, &look.to_request("shop".into()))).legs[0].time,
            told
        );
    }
}

#[test]
fn an_abort_tells_no_time_that_has_only_been_counted() {
    for (is_third, time, told) in [(true, 22, 0), (true, 1 << 60, 1 << 60), (false, 22, 22)] {
        let mut group = Group::default();
        (group.header.is_third, group.header.time) = (is_third, time);
        group.step(Step::Forget(Vec::new()));
        let reply = group.run([Op::add("balance", -5, Some(0))]);
        assert!(matches!(reply.outcome, Some(quillmark_proto::reply::Outcome::Aborted(_))));
        assert_eq!(reply.time, told);
    }
}

fn owed<const N: usize>(time: u64, ops: [Op; N]) -> OwedLeg {
    let (leg, id, first_account) = (Leg::new("shop", ops).into(), attempt(time).id, "payer".into());
    OwedLeg { leg, time, id, accounts: 2, memo: "".into(), first_account, caller: String::new() }
}

#[test]
fn a_late_credit_waits_for_earlier_prepares_and_is_made_once_unless_its_group_was_revived_meanwhile()
 {
    let mut group = shop();
    let credit = owed(150, [Op::add("balance", 5, None)]);
    let look = Step::Reconcile(Reconcile::Look(credit.lookup(200))).to_request("shop".into());
    assert_eq!(Answer::of(&read(&mut group, &look)), Some(Answer::Vote(99)));
    group.step(deposit((99, 300), &[], true));
    let missing = read(&mut group, &look);
    assert_eq!(Answer::of(&missing), Some(Answer::LookupResult(LookupResult::Missing)));

    let complete =
        |looked_at| Step::Reconcile(Reconcile::Complete { leg: credit.clone().into(), looked_at });
    let forced_recovery =
        Command::Configure(Membership::bootstrap([ReplicaId::new(1, 1)][..].into()));
    group.store(
        &forced_recovery.to_entry(1, EntryHeader { time: 900, is_second: true, ..group.header }),
    );
    assert_eq!(Answer::of(&group.step(complete(missing.time))), Some(Answer::Absent));
    let looked_at = read(&mut group, &look).time;
    for _ in 0..2 {
        assert_eq!(Answer::of(&group.step(complete(looked_at))), Some(Answer::Ended));
    }
    assert_eq!(last_result(group.run([Op::add("balance", 0, None)])).value.unwrap(), "15");
}

/// Bug 762.
#[test]
fn a_deposit_leaves_out_an_unconfirmed_credit_whose_request_has_been_credited_since() {
    for (is_unconfirmed, balance) in [(true, "11"), (false, "12")] {
        let mut group = shop();
        group.header.time = 200;
        group.step(prepare(150, [Op::add("balance", 1, None)]));
        group.step(Step::Resolve(attempt(150), Some(Counted { time: 200, vote: 200 })));
        let Step::Deposit(mut last) = deposit((99, 300), &[150], true) else { unreachable!() };
        let mut credits = Vec::new();
        Credit { is_unconfirmed, ..Credit::all_in(&last.credits).unwrap()[0] }.encode(&mut credits);
        last.credits = credits.into();
        group.step(Step::Deposit(last));
        assert_eq!(last_result(group.run([Op::add("balance", 0, None)])).value.unwrap(), balance);
    }
}

/// Of 1, for the request with the number 150.
fn last_deposit(id: PrepareId, time: u64, is_unconfirmed: bool) -> Step {
    let Step::Deposit(last) = deposit((99, 300), &[150], true) else { unreachable!() };
    let mut credits = Vec::new();
    Credit { time, is_unconfirmed, ..Credit::all_in(&last.credits).unwrap()[0] }
        .encode(&mut credits);
    Step::Deposit(Deposit { id, credits: credits.into(), ..last })
}

fn balance(group: &mut Group) -> i64 {
    let value = last_result(group.run([Op::add("balance", 0, None)])).value.unwrap();
    str::from_utf8(&value).unwrap().parse().unwrap()
}

/// Bug 762.
#[test]
fn another_holders_credit_for_the_same_request_is_left_out_after_an_unconfirmed_one() {
    for (is_unconfirmed, expected) in [(true, 11), (false, 12)] {
        let (mut group, other) = (shop(), PrepareId(8));
        let Step::Open(first, _) = open() else { unreachable!() };
        group.step(Step::Open(StandingPrepare { id: other, ..*first }.into(), 0));
        group.step(last_deposit(ID, 150, is_unconfirmed));
        group.step(last_deposit(other, 200, false));
        assert_eq!(balance(&mut group), expected);
    }
}

/// Bug 762.
#[test]
fn so_is_the_leg_of_an_intent_that_commits_after_an_unconfirmed_credit() {
    for (is_unconfirmed, expected) in [(true, 11), (false, 12)] {
        let mut group = shop();
        group.header.time = 200;
        group.step(prepare(150, [Op::add("balance", 1, None)]));
        group.step(last_deposit(ID, 150, is_unconfirmed));
        group.step(Step::Resolve(attempt(150), Some(Counted { time: 200, vote: 200 })));
        assert_eq!(balance(&mut group), expected);
    }
}

/// Bug 762.
#[test]
fn an_unconfirmed_credit_is_left_out_if_its_request_was_credited_just_before_and_has_settled() {
    let mut group = shop();
    group.step(deposit((99, 200), &[150], false));
    group.step(last_deposit(ID, 250, true));
    assert_eq!(balance(&mut group), 11);
}

#[test]
fn a_late_leg_waits_for_a_lock_and_then_ignores_its_floor_but_not_the_range_of_numbers() {
    let mut group = Group::default();
    let complete = |time, delta| {
        let leg = owed(time, [Op::add("balance", delta, Some(0))]).into();
        Step::Reconcile(Reconcile::Complete { leg, looked_at: 0 })
    };
    group.header.time = 100;
    group.step(prepare(1, [Op::put("balance", "text")]));
    assert!(group.step(complete(50, -5)).is_held());
    group.step(Step::Resolve(attempt(1), None));
    for (time, delta) in [(50, -5), (60, i64::MIN)] {
        assert_eq!(Answer::of(&group.step(complete(time, delta))), Some(Answer::Ended));
    }
    assert_eq!(balance(&mut group), -5);
}

#[test]
fn a_seal_stops_renewals_and_a_revival_allows_for_those_that_it_has_lost() {
    let mut group = shop();
    let renewed = terms_in(&group.step(deposit((99, 200), &[], false)));
    assert_eq!(renewed.expiry, 201 + STANDING_TERM_NANOS);
    group.step(Step::Seal(ID));
    assert_eq!(terms_in(&group.step(deposit((200, 300), &[], false))).expiry, renewed.expiry);

    let mut group = shop();
    let forced_recovery =
        Command::Configure(Membership::bootstrap([ReplicaId::new(1, 1)][..].into()));
    let mut header = group.header;
    (header.time, header.is_second) = (900, true);
    group.store(&forced_recovery.to_entry(1, EntryHeader { ..header }));
    let terms = terms_in(&group.step(deposit((99, 200), &[], false)));
    assert!(terms.is_sealed && terms.is_inherited && terms.expiry == 900 + STANDING_TERM_NANOS);
}

#[test]
fn a_late_copy_of_its_opening_does_not_bring_back_a_prepare_that_was_recovered() {
    let mut group = shop();
    let expiry = terms_in(&group.step(Step::Seal(ID))).expiry;
    group.step(deposit((99, expiry), &[], true));
    assert_eq!(Answer::of(&group.step(open())), Some(Answer::Absent));
}

#[test]
fn a_recovery_leaves_out_a_credit_that_an_earlier_attempt_has_made() {
    let mut group = shop();
    let vote = group.step(prepare(200, [Op::add("balance", 1, None)])).time;
    group.step(Step::Resolve(attempt(200), Some(Counted { time: 200, vote })));
    group.step(Step::Seal(ID));
    group.step(deposit((99, 300), &[200, 250], true));
    assert_eq!(last_result(group.run([Op::add("balance", 0, None)])).value.unwrap(), "12");
}

#[test]
fn a_payment_owes_its_credits_once_and_has_no_effect_after_a_collection_has_passed_its_expiry() {
    let mut group = Group::default();
    let [first, again] = [(); 2].map(|()| group.step(payment(1, 500)));
    assert!(Payment::has_committed(&first));
    assert_eq!(again, Reply { version: 0, ..first });
    group.step(Step::Collect(Collection::new(ID, 0, 500)));
    assert_eq!(Answer::of(&group.step(payment(2, 500))), Some(Answer::Absent));
}

#[test]
fn a_preview_names_the_payments_that_its_entries_would_commit_with_all_their_legs() {
    let steps = [payment(1, 500), payment(1, 500), payment(2, 0)];
    let requests = steps.iter().map(|it| it.to_request("-".into())).collect();
    let group = Group::default();
    let entry = Command::Writes(Batch::new(0, requests)).to_entry(1, group.header);
    let listed = preview((0, &group.head(), &|_, _, _| {}), &[entry], |_| {});
    let [only] = &listed[..] else { panic!("{listed:?}") };
    assert_eq!(only.request_id[..], attempt(1).id);
    assert_eq!(only.transact.as_ref(), steps[0].work().map(|it| &*it.transact));
}

/// Bug 900.
#[test]
fn it_names_the_transactions_of_a_home_that_was_asked_last_too() {
    let (work, group) = (payment(1, 0).work().unwrap().clone(), Group::default());
    let role = Role::Home { others: vec!["far".into()] };
    let step = Step::Conclude(Prepare { work: work.clone(), role }, Vec::new(), vec![1]);
    let batch = Batch::new(0, vec![step.to_request("-".into())]);
    let entry = Command::Writes(batch).to_entry(1, group.header);
    let listed = preview((0, &group.head(), &|_, _, _| {}), &[entry], |_| {});
    assert_eq!(
        Vec::from_iter(listed.iter().map(|it| it.transact.as_ref())),
        [Some(&*work.transact)]
    );
}

#[test]
fn a_collection_finds_each_credit_in_pages_in_the_backlog_and_in_its_own_entry_while_they_settle() {
    for finalizes_at in [1, 2, usize::MAX] {
        let (mut group, mut times) = (Group::default(), Vec::new());
        for number in 1..=2_000 {
            group.steps((number == 1_000).then(|| prepare(9_999, [Op::add("other", 1, None)])));
            times.push(group.step(payment(number, u64::MAX)).time);
        }
        let first = Step::Collect(Collection::new(ID, times[9], 0));
        let mut replies = group.steps([payment(2_001, u64::MAX), first]);
        times.push(replies.remove(0).time);
        let (mut reply, mut found) = (replies.remove(0), BTreeSet::new());
        for step in 1.. {
            let Some(Answer::Credits(credits, next)) = Answer::of(&reply) else { panic!() };
            for Credit { time, id, payer, .. } in Credit::all_in(&credits).unwrap() {
                let number = (1..=2_001).find(|&it| attempt(it).id == *id).unwrap();
                assert_eq!(payer, format!("payer{}", number % 300).as_bytes());
                found.insert(time);
            }
            let Some(next) = next else { break };
            group.steps((step == finalizes_at).then(|| Step::Resolve(attempt(9_999), None)));
            reply = group.step(Step::Collect(next));
        }
        assert_eq!(Vec::from_iter(found), times[10..]);
    }
}
