//! The counter that orders writes.

use quillmark_model::{IncarnationId, Moment};
use quillmark_time::{LedgerClock, LedgerTime, WallTime};

#[test]
fn ledger_time_follows_the_clock_and_what_it_hears_but_never_falls() {
    let (clock, at) = (LedgerClock::default(), |micros| Some(WallTime(micros)));
    assert_eq!(
        [clock.take(3, at(5)), clock.next(at(5)), clock.next(None), clock.next(at(6))],
        [5_000, 5_003, 5_004, 6_000].map(LedgerTime)
    );
    [9_000, 7_000].into_iter().for_each(|time| clock.observe(LedgerTime(time)));
    assert_eq!(clock.next(at(8)), LedgerTime(9_001));
}

#[test]
fn no_number_of_calls_pushes_ledger_time_far_ahead() {
    const SECOND: u64 = 1_000_000_000;
    let clock = LedgerClock::default();
    let accept = |time, at| clock.accept(LedgerTime(time), Some(WallTime(5_000_000)), Moment(at));
    assert!(!accept(u64::MAX, 0) && accept(6 * SECOND, 0));
    clock.observe(100 * SECOND);
    assert!(accept(100 * SECOND, 0));
    for millis in 1_000..11_000 {
        accept(clock.latest_observed().time + 500_000, millis * 1_000);
    }
    assert_eq!(clock.latest_observed().time, 100 * SECOND + 10_000_000);
}

#[test]
fn what_an_earlier_boot_has_shown_says_nothing_of_a_later_one() {
    let clock = LedgerClock::default();
    for (incarnation, time) in [(1, 900), (2, 500), (1, 950), (2, 400)] {
        clock.observe_from(7, IncarnationId(incarnation), LedgerTime(time));
    }
    assert_eq!([clock.reported_by(7), clock.reported_by(8)], [500, 0].map(LedgerTime));
    assert_eq!(clock.latest_observed().time, 950);
}
