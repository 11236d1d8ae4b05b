//! The age of history.

use quillmark_time::{AgeMarks, Aging, LedgerTime};
use std::time::Duration;

const KEEP: Duration = Duration::from_secs(160);

fn aging(after: u64, seconds: u64, mark: Option<u64>) -> Aging {
    Aging { after, elapsed: Duration::from_secs(seconds), mark: mark.map(LedgerTime) }
}

#[test]
fn a_mark_counts_only_the_time_after_it_and_that_only_once() {
    let mut marks = AgeMarks::default();
    marks.edit(aging(0, 1_000, Some(5)), KEEP, 1);
    // A deposed leader has counted the same time.
    (2..=3).for_each(|version| marks.edit(aging(1, 159, None), KEEP, version));
    assert_eq!(marks.aged_through(KEEP), LedgerTime(0));
    marks.edit(aging(2, 1, None), KEEP, 4);
    assert_eq!(marks.aged_through(KEEP), LedgerTime(5));
    assert_eq!(marks.aged_through(2 * KEEP), LedgerTime(0));
    marks.clear();
    assert_eq!(marks.aged_through(Duration::ZERO), LedgerTime(0));
}

#[test]
fn a_change_is_let_go_after_its_time_and_within_a_quarter_more() {
    let (mut marks, mut last_edit) = (AgeMarks::default(), 0);
    for second in 1..2_000 {
        let elapsed = Duration::from_secs(second - last_edit);
        if AgeMarks::is_due(elapsed, KEEP) {
            let mark = marks.wants_mark(elapsed, KEEP).then_some(LedgerTime(second));
            marks.edit(Aging { after: marks.edited_in(), elapsed, mark }, KEEP, second);
            last_edit = second;
        }
        let age = second - marks.aged_through(KEEP).0;
        assert!(second < 200 || (160..=200).contains(&age), "{age} at {second}");
    }
    assert!(format!("{marks:?}").matches("LedgerTime").count() <= 10);
}
