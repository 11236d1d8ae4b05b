//! Surveys against the same replay, while the group is written.

use super::{super::races::Overtaken, *};
use crate::{GroupSurvey, Totals, entry_key, keys::as_number};
use quillmark_proto::Finding;
use std::cell::Cell;

fn of_key(key: &'static str, time: u64) -> Cut {
    Cut { time, only_key: Some(key.into()), ..Cut::default() }
}

fn current() -> Group {
    let mut group = keeping();
    (group.header.is_second, group.header.is_third) = (true, true);
    group
}

impl Group {
    /// With what it counts as in pacing.
    fn survey(&self, cut: &Cut) -> (Option<Finding>, usize) {
        let mut survey = GroupSurvey::new(&self.data, 0, cut);
        (survey.run(&self.head(), true), survey.bytes())
    }

    /// Each currency and its sum, and whether that is proved.
    fn sums(&self, time: u64) -> Option<(String, bool)> {
        let Finding { sums, is_proved, .. } = self.survey(&of_key("balance", time)).0?;
        Some((
            Vec::from_iter(sums.iter().map(|it| format!("{}{}", it.currency, it.sum))).join(" "),
            is_proved,
        ))
    }

    fn write(&mut self, account: &'static str, op: Op) -> u64 {
        self.apply(1, vec![Request { account: account.into(), ..request([op]) }])[0].time
    }
}

proptest! {
    #[test]
    fn a_survey_shows_the_replay_at_whichever_of_its_reads_an_entry_overtakes_it(
        entries in vec((vec(event(), 0..7), 99..150u64, select(&KEYS[..]), 0..6usize), 1..25),
        is_third: bool,
    ) {
        let mut run = Run { group: keeping(), writes: Vec::new(), intents: Vec::new(), ids: 0 };
        run.group.header.is_third = is_third;
        run.apply(Vec::new());
        for (events, time, key, reads) in entries {
            let (before, head) = (run.group.data.clone(), run.group.head());
            let time = time.min(Head::of(&head).unwrap().final_through);
            run.apply(events);
            let mut due = Totals::default();
            for account in ACCOUNTS {
                let keys = run.replay(account).into_iter().rfind(|it| it.0.time <= time).map(|it| it.1);
                keys.unwrap_or_default().get(key.as_bytes()).map(|value| due.count(value, None));
            }
            let data = Overtaken { states: [&before, &run.group.data], reads_left: Cell::new(reads) };
            let found = GroupSurvey::new(&data, 0, &of_key(key, time)).run(&head, false);
            prop_assert_eq!(found.map(|it| (it.sums, it.is_proved)), Some((due.to_sums(), false)));
        }
    }
}

#[test]
fn an_account_counts_under_the_currency_that_it_had_at_the_time() {
    let mut group = current();
    group.write("bank", Op::add("balance", 3, None));
    let before = group.write("shop", Op::add("balance", 5, None));
    let vote =
        group.apply(1, vec![prepare(1, Leg::new("shop", [Op::open_account("EUR", None)]))])[0].time;
    group.apply(1, vec![resolve(1, Some(Counted { time: vote, vote }))]);
    assert_eq!(group.sums(vote), Some(("3 EUR5".into(), true)));
    assert_eq!(group.sums(before), Some(("8".into(), false)));
}

#[test]
fn a_sum_of_balances_reads_no_entries_until_a_balance_is_among_them() {
    let mut group = current();
    group.write("shop", Op::put("photo", vec![0; 60_000]));
    let time = group.write("shop", Op::put("balance", "5"));
    group.apply(1, vec![request([Op::put("balance", "07"), Op::expect("photo", "")])]);
    assert!(group.survey(&of_key("balance", time)).1 < 2_000);
    let time = group.write("bank", Op::put("balance", "07"));
    assert_eq!(group.sums(time), Some(("12".into(), true)));
    let time = group.write("bank", Op::put("balance", "much"));
    assert_eq!(group.sums(time), None);
}

#[test]
fn a_group_from_an_earlier_release_has_its_entries_read() {
    let mut group = keeping();
    group.write("bank", Op::put("balance", "7"));
    group.header = current().header;
    let time = group.write("shop", Op::put("balance", "5"));
    assert_eq!(group.sums(time), Some(("12".into(), true)));
}

#[test]
fn a_copy_that_does_not_add_up_is_skipped() {
    let mut group = current();
    let time = group.write("shop", Op::add("balance", 5, None));
    let names = |group: &Group| group.survey(&Cut { time, ..Cut::default() }).0.map(|it| it.names);
    assert_eq!(names(&group), Some(vec!["shop".into()]));
    for damage in [Some("6".into()), None] {
        group.data.write(0, &group.head(), &[(as_number(&entry_key(b"shop", b"balance")), damage)]);
        assert_eq!((group.sums(time), group.sums(time - 1), names(&group)), (None, None, None));
    }
}
