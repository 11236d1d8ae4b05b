//! Plants one bug at a time in a correct history, and expects the checks to name it.

mod extracts;

use super::{Setting, check_group};
use crate::account::{Account, Action, State};
use crate::history::{
    Answer, Attempt, Call, Extract, Found, Micros, Outcome, Page, Record, Refused,
};
use crate::{Findings, Violation, Violation::*, removals::Removal};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const SECOND: Micros = 1_000_000;

/// A group's true state.
#[derive(Default, Clone)]
struct Store {
    version: u64,
    states: [State; 2],
    entries: [Vec<u64>; 2],
}

/// A group that serves one request a second, and the record of it.
#[derive(Default)]
struct Scene {
    store: Store,
    records: Vec<Record>,
    extracts: Vec<Extract>,
    setting: Setting,
}

impl Store {
    fn run(&mut self, number: u64, slot: u8, action: Action) -> Answer {
        let slot = usize::from(slot);
        let before = self.states[slot];
        let found = match before.after(number, action) {
            Ok(after) if action.writes() => {
                self.states[slot] = after;
                self.entries[slot].push(number);
                self.version += 1;
                Found::Done(before)
            }
            Ok(_) => Found::Done(before),
            Err(current) => Found::Aborted(current),
        };
        let page = || Box::new(Page { entries: self.entries[slot].clone(), more: false });
        Answer { version: self.version, found, page: matches!(action, Action::List(_)).then(page) }
    }
}

impl Scene {
    /// Account 0 holds 100, at version 1, by request 2.
    fn new() -> Scene {
        let mut scene = Scene::default();
        scene.run(Action::Read);
        scene.run(Action::Post(100));
        scene
    }

    fn run(&mut self, action: Action) -> &mut Record {
        self.run_on(0, action)
    }

    fn run_on(&mut self, slot: u8, action: Action) -> &mut Record {
        let number = self.records.len() as u64 + 1;
        let sent = number as Micros * SECOND;
        let outcome = Outcome::Answered(self.store.run(number, slot, action));
        let attempt = Attempt { node: 1, call: Call::Pipeline, sent, ended: sent + 10, outcome };
        let (account, deadline) = (Account { group: 0, slot }, sent + SECOND / 2);
        self.records.push_mut(Record { number, account, action, deadline, attempts: vec![attempt] })
    }

    /// Answers from a copy of the store that is then thrown away.
    fn run_aside(&mut self, copy: Store, action: Action) -> &mut Record {
        let store = std::mem::replace(&mut self.store, copy);
        self.run(action);
        self.store = store;
        self.records.last_mut().unwrap()
    }

    fn violations(mut self) -> Vec<Violation> {
        self.run_on(0, Action::List(0));
        self.run_on(1, Action::List(0));
        self.violations_without_audit()
    }

    fn violations_without_audit(self) -> Vec<Violation> {
        let mut findings = Findings::default();
        check_group(&self.records, &self.extracts, &self.setting, &mut findings);
        findings.violations.into_keys().collect()
    }
}

fn answer(record: &mut Record) -> &mut Answer {
    let Outcome::Answered(answer) = &mut record.attempts[0].outcome else { panic!("no answer") };
    answer
}

#[test]
fn correct_histories_pass_whatever_replies_are_lost() {
    for seed in 0..200 {
        let (mut scene, mut random) = (Scene::new(), SmallRng::seed_from_u64(seed));
        for _ in 0..100 {
            let post = Action::Post(random.random_range(-150..100));
            let actions = [Action::Read, Action::Hold, Action::Release, post, post];
            let action = actions[random.random_range(0..actions.len())];
            if random.random_ratio(1, 10) {
                scene.run_aside(Store::default(), action).attempts[0].outcome = Outcome::Unknown;
            }
            let attempt = &mut scene.run_on(random.random_range(0..2), action).attempts[0];
            attempt.ended += random.random_range(0..4 * SECOND);
            if random.random_ratio(1, 4) {
                attempt.outcome = Outcome::Unknown;
            }
        }
        assert_eq!(scene.violations(), [], "seed {seed}");
    }
}

/// As after a crash on a slow disk. The search used to try the first write first, and then every
/// order of the others.
#[test]
fn many_lost_replies_are_explained_though_the_first_write_sent_ran_last() {
    let mut scene = Scene::new();
    for amount in 1..=40 {
        scene.run(Action::Post(amount)).attempts[0].outcome = Outcome::Unknown;
    }
    scene.records.last_mut().unwrap().attempts[0].sent = 2 * SECOND + 100;
    assert_eq!(scene.violations(), []);
}

#[test]
fn many_overlapping_reads_are_explained_though_one_that_was_sent_last_ran_first() {
    let mut scene = Scene::new();
    scene.run(Action::Read);
    scene.run(Action::Post(1)).attempts[0].outcome = Outcome::Unknown;
    (0..40).for_each(|_| _ = scene.run(Action::Read));
    // The first read, which found the older state, was sent after all the others.
    for (record, turn) in scene.records[2..].iter_mut().zip([99].into_iter().chain(1..)) {
        (record.attempts[0].sent, record.attempts[0].ended) = (3 * SECOND + turn, 44 * SECOND);
    }
    assert_eq!(scene.violations(), []);
}

#[test]
fn a_lost_write_is_caught() {
    let mut scene = Scene::new();
    scene.run_aside(scene.store.clone(), Action::Post(5));
    let violations = scene.violations();
    assert!([LostWrite, StaleAnswer, NotLinearizable].iter().all(|it| violations.contains(it)));
}

#[test]
fn a_stale_read_is_caught_by_version_and_by_search() {
    let mut scene = Scene::new();
    let deposed_leader = scene.store.clone();
    scene.run(Action::Post(5));
    scene.run_aside(deposed_leader, Action::Read);
    assert_eq!(scene.violations(), [StaleAnswer, NotLinearizable]);
}

#[test]
fn a_stale_read_with_a_fresh_version_is_caught() {
    let mut scene = Scene::new();
    let deposed_leader = scene.store.clone();
    scene.run(Action::Post(5));
    answer(scene.run_aside(deposed_leader, Action::Read)).version += 1;
    assert_eq!(scene.violations(), [WrongValue, NotLinearizable]);
}

#[test]
fn a_read_of_a_write_that_never_commits_is_caught() {
    let mut scene = Scene::new();
    let committed = scene.store.clone();
    scene.run(Action::Post(5)).attempts[0].outcome = Outcome::Unknown;
    scene.run(Action::Read);
    scene.store = committed;
    assert!(scene.violations().contains(&NotLinearizable));
}

#[test]
fn a_refused_write_that_ran_is_caught() {
    let mut scene = Scene::new();
    scene.run(Action::Post(5)).attempts[0].outcome = Outcome::Refused(Refused::Busy);
    assert!(scene.violations().contains(&RefusedWriteApplied));
}

#[test]
fn an_abort_that_leaves_an_entry_is_caught() {
    let mut scene = Scene::new();
    let number = scene.run(Action::Post(-500)).number;
    scene.store.entries[0].push(number);
    assert!(scene.violations().contains(&RefusedWriteApplied));
}

#[test]
fn a_baseless_abort_is_caught() {
    let mut scene = Scene::new();
    answer(scene.run_aside(Store::default(), Action::Post(-5))).version = 1;
    assert_eq!(scene.violations(), [WrongValue, NotLinearizable]);
}

#[test]
fn a_resend_that_runs_again_is_caught_even_if_only_one_copy_is_answered() {
    for first_answered in [true, false] {
        let mut scene = Scene::new();
        scene.run(Action::Post(5));
        let outcome = Outcome::Answered(scene.store.run(3, 0, Action::Post(5)));
        let attempts = &mut scene.records[2].attempts;
        attempts.push(Attempt { outcome, ..attempts[0].clone() });
        if !first_answered {
            attempts[0].outcome = Outcome::Unknown;
        }
        let violations = scene.violations();
        assert!(violations.contains(&VersionCount) && violations.contains(&WrongValue));
        assert_eq!(violations.contains(&ResendDiffers), first_answered);
    }
}

#[test]
fn a_request_that_was_sent_expired_and_ran_is_caught() {
    for (action, answered) in [(Action::Read, true), (Action::Hold, true), (Action::Hold, false)] {
        let mut scene = Scene::new();
        let record = scene.run(action);
        record.deadline = record.attempts[0].sent - 1;
        if !answered {
            record.attempts[0].outcome = Outcome::Unknown;
        }
        assert!(scene.violations().contains(&ExpiredRequestRun));
    }
}

#[test]
fn a_write_that_expired_in_a_queue_and_ran_is_caught() {
    let mut scene = Scene::new();
    scene.run(Action::Post(5));
    let record = scene.run(Action::Post(6));
    (record.attempts[0].sent, record.deadline) = (2 * SECOND, 2 * SECOND + 1000);
    assert_eq!(scene.violations(), [ExpiredRequestRun]);
}

#[test]
fn skipped_and_repeated_versions_are_caught() {
    for version in [0, 2] {
        let mut scene = Scene::new();
        scene.store.version = version;
        scene.run_on(1, Action::Post(5));
        assert!(scene.violations().contains(&VersionCount));
    }
}

#[test]
fn a_write_that_shows_before_it_was_sent_is_caught() {
    let mut scene = Scene::new();
    let record = scene.run(Action::Post(5));
    record.deadline += 2 * SECOND;
    record.attempts[0].sent += 2 * SECOND;
    record.attempts[0].outcome = Outcome::Unknown;
    scene.run(Action::Read);
    assert_eq!(scene.violations(), [StaleAnswer, WrongValue, NotLinearizable]);
}

#[test]
fn each_payment_explains_one_version_and_no_wrong_value() {
    let violations = |payments: usize, balance: i64| {
        let mut scene = Scene::new();
        scene.store.version += 2;
        scene.setting.payments.insert(0, vec![2 * SECOND; payments]);
        let mut copy = scene.store.clone();
        copy.states[0].balance = balance;
        scene.run_aside(copy, Action::Post(-500));
        scene.violations()
    };
    assert_eq!(violations(2, 100), []);
    assert_eq!([violations(1, 100), violations(3, 100)], [[VersionCount]; 2]);
    assert!(violations(2, 99).contains(&WrongValue));
}

#[test]
fn an_entry_in_the_wrong_account_is_caught() {
    let mut scene = Scene::new();
    scene.store.entries[1].push(2);
    assert_eq!(scene.violations(), [WrongValue]);
}

#[test]
fn a_removed_replica_may_forward_but_not_answer() {
    for (call, expected) in [(Call::Pipeline, &[RemovedReplicaAnswered][..]), (Call::Execute, &[])]
    {
        let mut scene = Scene::new();
        let removal = Removal { node: 2, acknowledged: 0, until: Micros::MAX };
        scene.setting.removals.insert(0, vec![removal]);
        let attempt = &mut scene.run(Action::Read).attempts[0];
        (attempt.node, attempt.call) = (2, call);
        assert_eq!(scene.violations(), expected);
    }
}

#[test]
fn a_group_that_cannot_be_listed_fails() {
    assert_eq!(Scene::new().violations_without_audit(), [GroupUnavailable]);
}
