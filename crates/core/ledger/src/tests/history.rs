//! Ledger time, history and statements.

mod beginning;
mod expiry;
mod parties;
mod races;
mod replay;

use super::*;
use crate::{Answer, Attempt, ContentChecksum, Counted, Prepare, Proof, Role, Step, Work, prove};
use quillmark_model::section::{ENTRIES, HISTORY, NUMBERS, PREIMAGES};
use quillmark_proto::{Leg, Statement, StatementResult, Transact, op::Kind};

/// Its first write has the time 100.
fn keeping() -> Group {
    Group {
        header: EntryHeader {
            agreed: None,
            is_short: false,
            is_second: false,
            is_third: false,
            time: 100,
        },
        ..Group::default()
    }
}

fn attempt(id: u128) -> Attempt {
    Attempt { born: 1, id: id.to_be_bytes(), coordinator: 1 }
}

fn prepare(id: u128, leg: Leg) -> Request {
    let transact = Transact { legs: vec![leg], memo: "rent".into(), ..<_>::default() };
    let work =
        Work { attempt: attempt(id), deadline: 9, transact: transact.into(), own: 1, accounts: 2 };
    let role = Role::Away { home: "payer".into(), place: 1 };
    Step::Prepare(Prepare { work, role }, Vec::new()).to_request("shop".into())
}

fn resolve(id: u128, counted: Option<Counted>) -> Request {
    Step::Resolve(attempt(id), counted).to_request("shop".into())
}

impl Group {
    fn ask(&mut self, account: &'static str, statement: Statement) -> Reply {
        let request =
            Request { account: account.into(), ..request([Kind::Statement(statement).into()]) };
        Ledger::open(&self.data, 0, CopyId::BOOTSTRAP, &self.summary, &mut self.cache)
            .read(&request)
    }

    fn statement(&mut self, after: u64, through: u64) -> Reply {
        let keys = vec!["balance".into()];
        self.ask("shop", Statement { after, through, limit: 5000, keys, ..<_>::default() })
    }

    fn post(&mut self, id: u128, delta: i64) -> u64 {
        let leg = Leg::new("shop", [Op::add("balance", delta, None)]);
        self.apply(1, vec![prepare(id, leg)])[0].time
    }

    fn prove(&self) -> Proof {
        let (contents, mut found) =
            (self.data.contents(0, CopyId::BOOTSTRAP), ContentChecksum::default());
        contents.iter().for_each(|(key, value)| found.add(key, value));
        prove(&self.head(), found)
    }

    fn sections(&self) -> Vec<u8> {
        let mut sections =
            Vec::from_iter(self.data.contents(0, CopyId::BOOTSTRAP).keys().map(|it| it[0]));
        sections.dedup();
        sections
    }
}

fn told(reply: Reply) -> StatementResult {
    *last_result(reply).statement.unwrap()
}

fn balances(reply: Reply) -> Vec<(u64, Bytes)> {
    told(reply).changes.into_iter().map(|it| (it.time, it.keys[0].value.clone().unwrap())).collect()
}

#[test]
fn each_write_gets_a_later_time_though_the_entries_times_go_back() {
    let mut group = keeping();
    let aborted = request([Op::expect("balance", "7"), Op::delete("balance")]);
    let mut replies = group.apply(1, vec![deposit(1, 9), aborted, deposit(2, 9)]);
    group.header.time = 50;
    replies.extend(group.apply(1, vec![deposit(3, 9), deposit(1, 9)]));
    group.header.time = 500;
    group.apply(1, Vec::new());
    replies.push(group.run([Op::get("balance")]));
    assert_eq!(Vec::from_iter(replies.iter().map(|it| it.time)), [100, 100, 101, 102, 100, 500]);
}

#[test]
fn a_restores_bookmark_makes_no_change_but_an_epoch_spares_no_other_write() {
    let (mut group, account) = (keeping(), quillmark_proto::limits::RESTORE_ACCOUNT.into());
    group.apply(1, vec![Request { account, ..deposit(1, 9) }]);
    assert_eq!(group.sections(), [NUMBERS]);
    group.apply(1, vec![Request { restore_epoch: 1, ..deposit(2, 9) }]);
    assert_eq!(balances(group.statement(0, 0)), [(101, "1".into())]);
}

#[test]
fn a_stuck_intent_holds_up_statements_but_no_payment_and_its_backlog_settles_in_steps() {
    let mut group = keeping();
    let stuck = group.post(0, 1_000_000);
    for id in 1..=3_000 {
        let vote = group.post(id, 1);
        group.apply(1, vec![resolve(id, Some(Counted { time: vote, vote }))]);
    }
    assert!(group.statement(0, 0).is_held() && group.statement(0, stuck).is_held());
    assert_eq!(told(group.statement(0, stuck - 1)).values, []);
    group.apply(1, vec![resolve(0, Some(Counted { time: stuck, vote: stuck }))]);
    assert_eq!(balances(group.statement(0, stuck + 1))[1].1, "1000001");
    for _ in 0..2 {
        assert!(
            group.statement(0, 0).is_held()
                && group.findings.owed_finalizing.map(|it| it.bytes()) == Some(0)
        );
        group.apply(1, Vec::new());
    }
    let all = told(group.statement(0, 0));
    assert_eq!(
        (all.changes.len(), all.more, &all.values[0].value[..]),
        (1000, true, &b"1003000"[..])
    );
    assert_eq!((group.sections(), group.findings.owed_finalizing), (vec![NUMBERS, HISTORY], None));
}

#[test]
fn large_values_leave_the_backlog_only_in_entries_that_were_counted_for_them() {
    let mut group = keeping();
    group.header.is_second = true;
    let apply = |group: &mut Group, request, allowance| {
        let mut batch = Batch::with_capacity(1, 1);
        batch.push(request, allowance);
        let entry = Command::Writes(batch).to_entry(1, group.header).data;
        group.apply_entry(entry).remove(0).unwrap();
        let contents = group.data.contents(0, CopyId::BOOTSTRAP).into_iter();
        contents
            .filter(|it| it.0[0] == PREIMAGES && it.1.len() > 100)
            .map(|it| it.1.len() as u32)
            .sum::<u32>()
    };
    for key in 0..200 {
        group.run([Op::put(key.to_string(), vec![7; 60_000])]);
    }
    let vote = group.post(0, 1);
    for keys in Vec::from_iter(0..200).chunks(10) {
        let deletes = Vec::from_iter(keys.iter().map(|it| Op::delete(it.to_string())));
        apply(&mut group, request(deletes), 1 << 20);
        group.run([Op::add("n", 1, None)]);
    }
    let mut moved = apply(&mut group, resolve(0, None), 0);
    assert_eq!(moved, 0, "the end of an intent has moved what nobody counted");
    while let Some(room) = group.findings.owed_finalizing.map(|it| it.bytes()) {
        assert!(group.statement(0, 0).is_held() && room <= 4 << 20);
        let more = apply(&mut group, crate::HistoryRpc::Pass.into_request(), room) - moved;
        assert!(more <= room + room / 16, "{more} for {room}");
        moved += more;
    }
    assert_eq!((moved, told(group.statement(vote, 0)).changes.len()), (200 * 60_001, 40));
    assert_eq!(group.sections().len(), [NUMBERS, HISTORY, PREIMAGES].len());
    assert_eq!(group.prove(), Proof::Sound);
}

#[test]
fn a_decision_for_a_time_that_has_settled_changes_no_statement() {
    let mut group = keeping();
    group.apply(1, vec![deposit(1, 9)]);
    let (before, vote) = (group.statement(0, 100), group.post(7, 10));
    group.apply(1, vec![resolve(7, Some(Counted { time: 100, vote }))]);
    assert_eq!((group.statement(0, 100), group.prove()), (before, Proof::Sound));
    assert_eq!(balances(group.statement(100, 0)), [(vote, "11".into())]);
}

#[test]
fn each_long_value_is_stored_once_and_a_statement_stops_when_it_is_large() {
    let (mut group, value) = (keeping(), |number: u32| format!("{number:0900}"));
    (0..300).for_each(|it| _ = group.run([Op::put("note", value(it))]));
    let stored: usize = group.data.contents(0, CopyId::BOOTSTRAP).values().map(Bytes::len).sum();
    assert!((300 * 900..300 * 930).contains(&stored), "{stored}");
    let first = told(group.statement(0, 0));
    assert!(first.more && (100..200).contains(&first.changes.len()));
    for (number, change) in (0..).zip(first.changes) {
        assert_eq!(change.keys[0].value, Some(value(number).into()));
    }
}

#[test]
fn a_write_that_moves_much_to_history_has_no_effect_until_it_is_allowed_to() {
    let mut group = keeping();
    group.run([Op::put("large", vec![7; 64 << 10])]);
    let delete = |group: &mut Group, allowance| {
        let mut batch = Batch::new(1, Vec::new());
        batch.push(request([Op::delete("large")]), allowance);
        group.apply_entry(Command::Writes(batch).to_entry(1, group.header).data).remove(0)
    };
    let needed = delete(&mut group, 0).unwrap_err().reply_bytes;
    assert_eq!(told(group.statement(0, 0)).changes.len(), 1);
    assert_eq!(delete(&mut group, needed as u32).unwrap().version, 2);
}

#[test]
fn history_is_hidden_from_operations_and_covered_by_the_sums() {
    let mut group = keeping();
    group.run([Op::put("note", "1"), Op::add("balance", 1, None)]);
    assert_eq!(last_result(group.run([Op::scan("", "", 0)])).entries.len(), 2);
    assert_eq!(group.sections(), [ENTRIES, NUMBERS, HISTORY, PREIMAGES]);
    let weights = ["note", "balance"].map(|it| crate::weight_of(b"shop", it.as_bytes(), b"1"));
    let sums = crate::Head::of(&group.head()).unwrap().sums;
    assert_eq!(sums.contents(), weights[0].wrapping_add(weights[1]));
    for (key, value) in group.data.contents(0, CopyId::BOOTSTRAP) {
        assert_eq!(group.prove(), Proof::Sound);
        group.data.write(0, &group.head(), &[(key.clone(), None)]);
        assert!(matches!(group.prove(), Proof::Damaged(_)));
        group.data.write(0, &group.head(), &[(key, Some(value))]);
    }
}

#[test]
fn intents_may_move_only_so_much_to_history() {
    let mut group = keeping();
    (0..257).for_each(|key| _ = group.run([Op::put(key.to_string(), vec![7; 64 << 10])]));
    let mut delete = |id, keys: std::ops::Range<u32>, allowance| {
        let mut batch = Batch::new(1, Vec::new());
        batch.push(
            prepare(
                id,
                Leg::new("shop", Vec::from_iter(keys.map(|key| Op::delete(key.to_string())))),
            ),
            allowance,
        );
        group.apply_entry(Command::Writes(batch).to_entry(1, group.header).data).remove(0)
    };
    let needed = delete(1, 0..256, 1 << 20).unwrap_err().reply_bytes as u32;
    assert!(matches!(Answer::of(&delete(1, 0..256, needed).unwrap()), Some(Answer::Vote(_))));
    assert_eq!(
        delete(2, 256..257, needed).unwrap().refusal().unwrap().reason(),
        refusal::Reason::Busy
    );
}

#[test]
fn large_transactions_that_would_all_get_one_time_can_still_be_read_and_restored() {
    for (keys, key_bytes, value_bytes) in [(3, 8, 64 << 10), (256, 256, 24), (16, 256, 24)] {
        let mut group = keeping();
        let names = Vec::from_iter((0..8).map(|it| Bytes::from(format!("long{it}"))));
        let long = |name: &Bytes| request([Op::put(name.clone(), vec![1; 64 << 10])]);
        let before = group.apply(1, names.iter().map(long).collect())[6].time;
        let put = |number| Op::put(format!("{number:0key_bytes$}"), vec![7; value_bytes]);
        let leg = |id| Leg::new("shop", Vec::from_iter((id * keys..(id + 1) * keys).map(put)));
        let votes = group.apply(1, (0..64).map(|id| prepare(id, leg(id))).collect());
        let time = group.apply(1, vec![request(leg(64).ops)])[0].time;
        let voted = (0..).zip(votes).filter(|it| it.1.refusal().is_none());
        let ends = voted.map(|(id, it)| resolve(id, Some(Counted { time, vote: it.time })));
        let tied = 1 + group.apply(1, ends.collect()).len();

        let (mut after, mut times) = (before, Vec::new());
        while after < time {
            let asked =
                Statement { after, limit: 1000, keys: names.clone(), ..Statement::default() };
            times.extend(told(group.ask("shop", asked)).changes.iter().map(|it| it.time));
            after = times[times.len() - 1];
        }
        assert!(tied > 1 && times[1..] == vec![time; tied]);
        let records = group.data.contents(0, CopyId::BOOTSTRAP);
        assert!(records.values().all(|it| it.len() < 200 << 10));
        assert_eq!(group.prove(), Proof::Sound);
        assert!(group.apply(1, vec![prepare(63, leg(63))])[0].refusal().is_none());
    }
}

/// A group in which so many legs have one time, and that time. It would take as many nodes that vote the same nanosecond.
fn tied(legs: u128) -> (Group, u64) {
    let mut group = keeping();
    let leg = |id| Leg::new("shop", [Op::put(format!("{id:0256}"), vec![7; 24])]);
    let votes = group.apply(1, (0..legs).map(|id| prepare(id, leg(id))).collect());
    let time = group.apply(1, vec![request(leg(legs).ops)])[0].time;
    let ends = (0..).zip(votes).map(|(id, it)| resolve(id, Some(Counted { time, vote: it.time })));
    group.apply(1, ends.collect());
    (group, time)
}

#[test]
fn a_statement_gives_over_a_mebibyte_of_changes_of_one_time() {
    let (mut group, time) = tied(4_000);
    assert!(group.statement(0, time).refusal().is_some(), "a page is split only if it may be");
    let [forwards, mut backwards] = [false, true].map(|reverse| {
        let mut asked =
            Statement { through: time, limit: 1000, reverse, may_split: true, ..<_>::default() };
        let mut all = Vec::new();
        loop {
            let page = told(group.ask("shop", asked.clone()));
            all.extend(page.changes.iter().map(|it| (it.time, it.request_id.clone())));
            let (last, id) = all.last().unwrap().clone();
            asked.after_request_id = page.is_split.then_some(id);
            match (page.more, reverse) {
                (false, _) => break all,
                (true, false) => asked.after = last,
                (true, true) => asked.through = last - u64::from(!page.is_split),
            }
        }
    });
    backwards.reverse();
    assert_eq!(forwards.iter().filter(|it| it.0 == time).count(), 4_001);
    assert!(forwards.is_sorted_by(|a, b| a < b) && forwards == backwards);
}
