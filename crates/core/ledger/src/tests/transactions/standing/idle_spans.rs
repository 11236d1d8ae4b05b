//! An idle span hides no payment from a sweep, in whatever order a group's entries are dated.

use super::{attempt, payment, prepare};
use crate::{
    Batch, Command, Draft, EntryHeader, IdleSpan, Payment, Pooled, Stack, Step, tests::Group,
};
use quillmark_model::{Applied, Data};
use quillmark_proto::Op;

const TIMES: [u64; 3] = [100, 200, 300];
const ENTRIES: u32 = 4;

/// What the entry of this `number` may hold. An intent keeps later changes from being finalized until it ends.
fn contents(number: u64) -> [Vec<Step>; 5] {
    let pay = |place| payment(10 * number + place, u64::MAX);
    [
        vec![Step::Forget(Vec::new())],
        vec![pay(0)],
        vec![pay(0), pay(1)],
        vec![prepare(1, [Op::add("balance", 1, None)])],
        vec![Step::Resolve(attempt(1), None)],
    ]
}

/// Stores one entry, and adds the times of its payments to `paid`. Returns the head before it, and its draft.
fn store(
    group: &mut Group,
    steps: &[Step],
    time: u64,
    paid: &mut Vec<u64>,
) -> (Applied, Pooled<Draft>) {
    let requests = steps.iter().map(|it| it.to_request("shop".into())).collect();
    let header = EntryHeader { time, is_second: true, is_third: true, ..EntryHeader::default() };
    let entry = Command::Writes(Batch::new(0, requests)).to_entry(1, header);
    let (data, stored) = (&group.data, &group.head());
    let stack = Stack { data, group: 0, stored, drafts: &[], is_careful: false };
    let drafted = stack.open(&mut group.cache).draft(stored.position.index + 1, &entry, |_, it| {
        let reply = it.unwrap().decode();
        if matches!(steps[0], Step::Pay(_)) {
            assert!(Payment::has_committed(&reply), "{reply:?}");
            paid.push(reply.time);
        }
    });
    let (draft, _) = drafted.unwrap();
    data.write_packed(0, &draft.applied, draft.changes());
    group.summary = draft.applied.summary.clone();
    (stored.clone(), draft)
}

#[test]
fn no_span_covers_the_time_of_an_earlier_or_a_later_payment() {
    let (choices, mut useful) = (TIMES.len() * contents(0).len(), 0);
    for history in 0..choices.pow(ENTRIES) {
        let (mut group, mut spans, mut paid) = (Group::default(), Vec::new(), Vec::new());
        for number in 0..ENTRIES {
            let choice = history / choices.pow(number) % choices;
            let steps = &contents(u64::from(number) + 1)[choice / TIMES.len()];
            let (before, draft) = store(&mut group, steps, TIMES[choice % TIMES.len()], &mut paid);
            spans.extend(IdleSpan::ended_by(&before, &draft));
        }
        for span in spans {
            let hidden = paid.iter().find(|&&time| span.covers(time - 1, time));
            assert_eq!(hidden, None, "{span:?} in history {history}");
            useful += u32::from(span.covers(150, 250));
        }
    }
    assert!(useful > 0);
}

/// Bug 1000.
#[test]
fn a_bad_bit_in_a_drafts_time_hides_no_payment() {
    for bit in 0..128 {
        let (mut group, mut paid) = (Group::default(), Vec::new());
        let (before, mut draft) = store(&mut group, &[payment(1, u64::MAX)], 100, &mut paid);
        draft.entry_time[bit / 64] ^= 1 << (bit % 64);
        let span = IdleSpan::ended_by(&before, &draft).unwrap();
        store(&mut group, &[payment(2, u64::MAX)], 200, &mut paid);
        assert_eq!(paid.iter().find(|&&time| span.covers(time - 1, time)), None, "bit {bit}");
    }
}
