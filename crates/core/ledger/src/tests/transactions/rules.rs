use super::{attempt, last_result, work};
use crate::{
    Answer, Counted, EntryHeader, Load, Payee, PayerGroups, Prepare, PrepareId, Role,
    StandingPrepare, Step, Work,
    tests::{Group, request},
};
use quillmark_model::{Data, IncarnationId, section::NUMBERS};
use quillmark_proto::{
    AccountState, AccountSummary, GetAccount, Leg, Op, Reply, Request, SetRules, aborted::Reason,
    op::Kind, reply::Outcome, rules::RULES,
};
use std::time::Duration;

const LIFETIME: u64 = 1_000;

fn add(delta: i64) -> Op {
    Op::add("balance", delta, None)
}

fn hold(id: &str, amount: i64) -> Op {
    Op::hold(id.to_owned(), amount, Duration::from_nanos(LIFETIME))
}

fn capture(id: &'static str, amount: i64, keep_rest: bool) -> [Op; 2] {
    [Op::release(id, amount, keep_rest), add(-amount)]
}

fn state(state: AccountState) -> Op {
    SetRules { state: state.into(), ..SetRules::default() }.into()
}

fn reason(reply: &Reply) -> Result<(), Reason> {
    match &reply.outcome {
        Some(Outcome::Done(_)) => Ok(()),
        Some(Outcome::Aborted(aborted)) => Err(aborted.reason()),
        other => panic!("{other:?}"),
    }
}

/// A group with one account, and a count of the transactions that it has been sent.
struct Shop(Group, u64);

impl Shop {
    fn without_rules() -> Shop {
        let header =
            EntryHeader { time: 100, is_second: true, is_third: true, ..EntryHeader::default() };
        Shop(Group { header, ..Group::default() }, 0)
    }

    /// It has 100 euros, and a floor of 0.
    fn new() -> Shop {
        let mut shop = Shop::without_rules();
        shop.run([Op::open_account("EUR", Some(0)), add(100)]).unwrap();
        shop
    }

    fn work(&mut self, currency: &str, ops: impl Into<Vec<Op>>) -> Work {
        self.1 += 1;
        let mut work = work(self.1, ops);
        work.transact.legs[0].currency = currency.into();
        work
    }

    fn run_in(&mut self, currency: &str, ops: impl Into<Vec<Op>>) -> Result<(), Reason> {
        let work = self.work(currency, ops);
        reason(&self.0.step(Step::Run(work)))
    }

    fn run(&mut self, ops: impl Into<Vec<Op>>) -> Result<(), Reason> {
        self.run_in("EUR", ops)
    }

    /// The number and the vote of its intent, or `None` if it must wait.
    fn prepare(&mut self, ops: impl Into<Vec<Op>>) -> Option<(u64, u64)> {
        let (work, role) = (self.work("EUR", ops), Role::Away { home: "payer".into(), place: 1 });
        let reply = self.0.step(Step::Prepare(Prepare { work, role }, Vec::new()));
        assert!(
            reply.is_held() || matches!(Answer::of(&reply), Some(Answer::Vote(_))),
            "{reply:?}"
        );
        (!reply.is_held()).then_some((self.1, reply.time))
    }

    fn commit(&mut self, (number, vote): (u64, u64)) {
        let time = vote.max(self.0.header.time);
        self.0.step(Step::Resolve(attempt(number), Some(Counted { time, vote })));
    }

    fn stand(&mut self, currency: &str) -> bool {
        let payee = Payee::of(&Leg::new("shop", [add(0)]).in_currency(currency)).unwrap();
        let (id, holder, payers) = (PrepareId(7), (1, IncarnationId(1)), PayerGroups::default());
        let asked = StandingPrepare { id, payee, holder, neighbour: None, payers };
        matches!(Answer::of(&self.0.step(Step::Open(asked.into(), 0))), Some(Answer::Standing(..)))
    }

    fn read(&mut self, op: Op) -> Reply {
        let (data, stored) = (&self.0.data, &self.0.head());
        let stack = crate::Stack { data, group: 0, stored, drafts: &[], is_careful: false };
        stack.open(&mut self.0.cache).read(&request([op])).unwrap().0.decode()
    }

    fn get(&mut self, key: &'static str) -> String {
        String::from_utf8(last_result(self.read(Op::get(key))).value.unwrap().into()).unwrap()
    }

    fn balance_and_held(&mut self) -> (i64, i64) {
        let asked = Kind::GetAccount(GetAccount { time: self.0.header.time });
        let AccountSummary { balance, held, .. } =
            *last_result(self.read(asked.into())).account.unwrap();
        (balance, held)
    }

    fn outlive_holds(&mut self) {
        self.0.header.time += 2 * LIFETIME;
    }
}

#[test]
fn a_balance_with_rules_changes_only_by_an_add_that_names_its_currency() {
    let mut shop = Shop::new();
    for op in [add(1), Op::put("balance", "9"), Op::delete("balance")] {
        assert_eq!(reason(&shop.0.run([op.clone()])), Err(Reason::WrongCurrency));
        assert_eq!(shop.run_in("", [op.clone()]), Err(Reason::WrongCurrency));
        assert_eq!(shop.run_in("USD", [op]), Err(Reason::WrongCurrency));
    }
    assert_eq!(shop.run([add(0), Op::put("balance", "9")]), Err(Reason::WrongCurrency));
    assert_eq!(reason(&shop.0.run([Op::add("points", -5, None)])), Ok(()));
    let neighbour = Request { account: "other".into(), ..request([Op::put("balance", "9")]) };
    assert_eq!(reason(&shop.0.apply(0, vec![neighbour])[0]), Ok(()));
    assert_eq!(shop.balance_and_held(), (100, 0));

    let mut mistyped = Shop::without_rules();
    assert_eq!(mistyped.run([add(1)]), Err(Reason::NoRules));
    assert_eq!(mistyped.run_in("", [state(AccountState::Open)]), Err(Reason::NoRules));
    let opens_first = [Op::open_account("EUR", None), add(1)];
    assert_eq!(mistyped.run_in("", opens_first), Err(Reason::WrongCurrency));
}

#[test]
fn a_debit_keeps_the_higher_of_two_floors_and_a_credit_keeps_none() {
    let mut shop = Shop::new();
    assert_eq!(shop.run([Op::add("balance", -101, Some(-50))]), Err(Reason::BelowFloor));
    assert_eq!(shop.run([Op::add("balance", -60, Some(50))]), Err(Reason::BelowFloor));
    shop.run([SetRules { floor: Some(500), ..SetRules::default() }.into()]).unwrap();
    assert_eq!([shop.run([add(1)]), shop.run([add(-1)])], [Ok(()), Err(Reason::BelowFloor)]);
    shop.run([SetRules { no_floor: true, ..SetRules::default() }.into()]).unwrap();
    assert_eq!(shop.run([add(-1_000)]), Ok(()));
    assert_eq!(shop.get("quillmark/rules"), "EUR open none");
}

#[test]
fn each_state_declines_what_it_should_and_opening_again_lifts_none() {
    use {AccountState as State, Reason::*};
    for (set, credit, debit) in
        [(State::NoDebits, Ok(()), Err(NoDebits)), (State::Frozen, Err(Frozen), Err(Frozen))]
    {
        let mut shop = Shop::new();
        shop.run([hold("h", 5), state(set)]).unwrap();
        assert_eq!(shop.run([Op::open_account("EUR", Some(0))]), Err(HasRules));
        assert_eq!([shop.run([add(1)]), shop.run([add(-1)])], [credit, debit]);
        assert_eq!([shop.run([hold("i", 1)]), shop.run(capture("h", 5, false))], [debit; 2]);
        assert_eq!(shop.run_in("", [Op::release("h", 0, false)]), Ok(()));
    }
    let mut shop = Shop::new();
    assert_eq!(shop.run([Op::open_account("EUR", Some(0))]), Ok(()));
    assert_eq!(shop.run([Op::open_account("USD", Some(0))]), Err(HasRules));
    assert_eq!(shop.run([state(State::Closed)]), Err(NotEmpty));
    let overdraft = SetRules { floor: Some(-5), ..SetRules::default() };
    shop.run([overdraft.into(), add(-100), hold("h", 5)]).unwrap();
    assert_eq!(shop.run([state(State::Closed)]), Err(NotEmpty));
    shop.outlive_holds();
    assert_eq!([shop.run([state(State::Closed)]), shop.run([add(1)])], [Ok(()), Err(Closed)]);
}

#[test]
fn a_hold_is_captured_in_parts_and_its_id_is_never_used_again() {
    let mut shop = Shop::new();
    shop.run([hold("h", 70)]).unwrap();
    assert_eq!([shop.run([add(-31)]), shop.run([hold("i", 31)])], [Err(Reason::BelowFloor); 2]);
    assert_eq!(shop.run([hold("h", 1)]), Err(Reason::HoldExists));
    shop.run([add(-30)]).unwrap();
    shop.run(capture("h", 20, true)).unwrap();
    assert_eq!(shop.run(capture("h", 51, true)), Err(Reason::ExceedsHold));
    assert_eq!(shop.balance_and_held(), (50, 50));
    shop.run(capture("h", 20, false)).unwrap();
    assert_eq!(shop.balance_and_held(), (30, 0));
    assert!(shop.get("quillmark/hold/h").starts_with("captured 70 40 "));
    assert_eq!(
        [shop.run(capture("h", 1, true)), shop.run([hold("h", 1)])],
        [Err(Reason::HoldEnded); 2]
    );
    assert_eq!(shop.run(capture("i", 1, true)), Err(Reason::NoHold));
}

#[test]
fn a_hold_expires_at_its_very_time_with_no_write() {
    for (early, outcomes) in
        [(1, [Ok(()), Err(Reason::BelowFloor)]), (0, [Err(Reason::HoldExpired), Ok(())])]
    {
        let found = [capture("h", 1, true).to_vec(), vec![add(-100)]].map(|ops| {
            let mut shop = Shop::new();
            shop.0.header.time = 500;
            shop.run([hold("h", 70)]).unwrap();
            shop.0.header.time = 500 + LIFETIME - early;
            assert_eq!(shop.balance_and_held(), (100, 70 * early as i64));
            shop.run(ops)
        });
        assert_eq!(found, outcomes);
    }
}

#[test]
fn later_holds_sweep_those_that_have_expired() {
    let mut shop = Shop::new();
    (0..10).for_each(|id| shop.run([hold(&id.to_string(), 10)]).unwrap());
    shop.outlive_holds();
    shop.run([hold("a", 98)]).unwrap();
    assert_eq!(shop.run([add(-3)]), Err(Reason::BelowFloor));
    shop.run([hold("b", 1)]).unwrap();
    shop.run([hold("c", 1)]).unwrap();
    assert_eq!(shop.get("quillmark/held"), "100");
    assert!(shop.get("quillmark/hold/9").starts_with("expired 10 0 "));
    let listed = last_result(shop.read(Op::scan("quillmark/due/", "quillmark/due0", 0)));
    assert_eq!(listed.entries.len(), 3);
}

#[test]
fn a_capture_that_was_voted_on_in_time_commits_after_the_expiry_and_no_debit_passes_it() {
    let mut shop = Shop::new();
    shop.run([hold("h", 70), hold("i", 30)]).unwrap();
    let intent = shop.prepare([capture("i", 1, true), capture("h", 70, false)].concat()).unwrap();
    shop.outlive_holds();
    assert_eq!(shop.prepare([add(-100)]), None);
    shop.commit(intent);
    assert_eq!(shop.balance_and_held(), (29, 0));
    assert!(shop.get("quillmark/hold/h").starts_with("captured 70 70 "));
}

#[test]
fn pending_debits_together_keep_the_floor_and_the_holds() {
    let mut shop = Shop::new();
    shop.run([hold("h", 40)]).unwrap();
    let intents = [30, 30].map(|amount| shop.prepare([add(-amount)]).unwrap());
    assert_eq!(shop.prepare([add(-1)]), None);
    assert_eq!(shop.prepare([hold("i", 1)]), None);
    assert_eq!(shop.prepare([state(AccountState::Frozen)]), None);
    shop.outlive_holds();
    assert_eq!(shop.prepare([add(-41)]), None);
    let last = shop.prepare([add(-40)]).unwrap();
    intents.into_iter().chain([last]).for_each(|it| shop.commit(it));
    assert_eq!(shop.balance_and_held(), (0, 0));
}

#[test]
fn nothing_reads_rules_or_holds_that_an_intent_may_change() {
    let mut shop = Shop::new();
    let intent = shop.prepare([hold("h", 5), state(AccountState::Frozen)]).unwrap();
    let reads = [
        Op::get("quillmark/rules"),
        Op::get("quillmark/hold/h"),
        Op::scan("c", "", 0),
        Op::scan("quillmark/due/", "quillmark/due0", 0),
        Kind::GetAccount(GetAccount::default()).into(),
    ];
    assert!(reads.iter().all(|op| shop.read(op.clone()).is_held()));
    assert!(shop.0.run([add(1)]).is_held() && shop.prepare([add(1)]).is_none());
    assert!(!shop.read(Op::scan("r", "", 0)).is_held());
    shop.commit(intent);
    assert!(reads.iter().all(|op| !shop.read(op.clone()).is_held()));
}

#[test]
fn a_standing_prepare_is_checked_for_its_currency_and_keeps_the_rules_as_they_are() {
    let mut shop = Shop::new();
    assert_eq!(["", "USD", "EUR"].map(|it| shop.stand(it)), [false, false, true]);
    assert_eq!(shop.prepare([state(AccountState::Frozen)]), None);
    // None of these needs it to end.
    assert_eq!(shop.run_in("USD", [add(1)]), Err(Reason::WrongCurrency));
    assert_eq!(reason(&shop.0.run([add(1)])), Err(Reason::WrongCurrency));
    assert_eq!((shop.run([add(-100)]), shop.get("quillmark/rules")), (Ok(()), "EUR open 0".into()));

    let mut frozen = Shop::new();
    frozen.run([state(AccountState::Frozen)]).unwrap();
    assert!(!frozen.stand("EUR"));
}

#[test]
fn restored_rules_and_holds_bind_as_before() {
    let (mut old, mut new) = (Shop::new(), Shop::without_rules());
    old.run([hold("h", 70)]).unwrap();
    let entries = last_result(old.read(Op::scan("", "", 0))).entries;
    let records = entries.iter().map(|it| (&it.key[..], &it.value[..])).collect();
    let load = Load { records, time: 200, is_last: true }.to_op();
    new.0.apply(0, vec![Request { restore_epoch: 1, ..request([load]) }]);
    assert_eq!(new.run([add(-31)]), Err(Reason::BelowFloor));
    new.run(capture("h", 70, false)).unwrap();
    assert_eq!(new.balance_and_held(), (30, 0));
}

#[test]
fn a_key_that_an_earlier_release_stored_under_the_name_of_the_rules_is_no_rule() {
    let mut shop = Shop::without_rules();
    shop.0.header.is_third = false;
    shop.0.run([Op::put("quillmark/rules", "EUR frozen 0")]);
    assert_eq!(reason(&shop.0.run([add(-1)])), Ok(()));
}

/// Bug 851. Before release 0.4 a client could put any of these.
#[test]
fn nothing_that_an_earlier_release_stored_under_the_names_of_holds_stops_a_group() {
    let (least, most) = (i64::MIN.to_string(), i64::MAX.to_string());
    let open = format!("open {most} 0 1");
    let values =
        ["abc", "", "5", "-5", "+5", &least, &most, "voided 9 2 77", "open 9 2 9999", &open];
    let keys = ["held", "hold/h", "hold/i", "due/00000000000000000001/h", "due/", "rules"];
    let puts = keys
        .iter()
        .flat_map(|key| values.map(|value| Op::put(format!("quillmark/{key}"), value.to_owned())));
    let adds = [5, i64::MIN, i64::MAX].map(|it| Op::add("quillmark/held", it, None));
    let old_writes = Vec::from_iter(puts.chain(adds));
    for (place, first) in old_writes.iter().enumerate() {
        for second in &old_writes[place..] {
            let mut shop = Shop::without_rules();
            shop.0.header.is_third = false;
            shop.0.run([first.clone(), second.clone()]);
            shop.0.header.is_third = true;
            shop.run([Op::open_account("EUR", Some(0)), add(100)]).unwrap();
            for ops in [
                &[hold("h", 30)][..],
                &[hold("i", 20)],
                &capture("h", 5, true),
                &capture("i", 0, false),
            ] {
                _ = shop.run(ops);
            }
            shop.0.header.time += 2 * LIFETIME;
            _ = shop.run([hold("j", 1)]);
            shop.run([add(1)]).unwrap();
            assert!(!quillmark_model::Data::is_unreadable(&shop.0.data, 0), "{first:?} {second:?}");
        }
    }
}

/// Bug 1013.
#[test]
fn two_copies_whose_rules_are_malformed_in_different_ways_do_not_agree() {
    for last in [request([add(-1)]), super::prepare(2, [add(-1)]).to_request("shop".into())] {
        let [one, other] = ["5", "6"].map(|wrong| {
            let Shop(mut group, _) = Shop::new();
            let stored = group.data.applied(0).unwrap();
            let mut keys = group.data.contents(0, stored.copy).into_keys();
            let rules = keys.find(|it| it[0] == NUMBERS && it.ends_with(RULES)).unwrap();
            group.data.write(0, &stored, &[(rules, Some(wrong.into()))]);
            group.apply(0, vec![last.clone()]);
            group.findings.state_hash.unwrap()
        });
        assert_ne!(one, other, "{last:?}");
    }
}
