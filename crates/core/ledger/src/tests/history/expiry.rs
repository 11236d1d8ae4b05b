//! Expiry, and reading a group's changes by their times.

use super::*;
use crate::{Excerpt, Expiry, Head, HistoryBounds, HistoryRpc, Place, Thresholds, TimeRange};
use prost::Message;
use quillmark_proto::{Change, ChangeBatch, account_hash};
use std::ops::RangeInclusive;

impl Group {
    /// Returns how many entries it took.
    pub(super) fn expire(&mut self, all: u64, plain: u64) -> usize {
        let (through, mut entries) = (Thresholds { all, plain }, 0);
        let mut next = Some(Expiry::through(through));
        while let Some(step) = next {
            let reply = self.apply(1, vec![HistoryRpc::Expire(step).into_request()]).remove(0);
            (next, entries) = (HistoryRpc::result_in(&reply).unwrap(), entries + 1);
            assert_eq!(self.prove(), Proof::Sound);
        }
        assert!(!self.bounds().is_due(through));
        entries
    }

    /// The changes of a span, and how far there are no others. `None` if it is too old.
    pub(super) fn changes(&mut self, after: u64, through: u64) -> Option<(Vec<Change>, u64)> {
        self.changes_of(&(0..=u64::MAX), after, through)
    }

    fn changes_of(
        &mut self,
        hashes: &RangeInclusive<u64>,
        after: u64,
        through: u64,
    ) -> Option<(Vec<Change>, u64)> {
        let (mut changes, mut quiet, mut next) = (Vec::new(), u64::MAX, Some(Place::default()));
        while let Some(from) = next {
            let request =
                HistoryRpc::Read(TimeRange { after, through, hashes: hashes.clone(), from })
                    .into_request();
            let reply =
                Ledger::open(&self.data, 0, CopyId::BOOTSTRAP, &self.summary, &mut self.cache)
                    .read(&request);
            assert!(reply.encoded_len() < 512 << 10);
            let excerpt: Excerpt = HistoryRpc::result_in(&reply)?;
            changes.extend(ChangeBatch::decode(excerpt.changes).unwrap().changes);
            (quiet, next) = (quiet.min(excerpt.quiet_through), excerpt.rest);
        }
        Some((changes, quiet))
    }

    pub(super) fn bounds(&self) -> HistoryBounds {
        Head::of(&self.head()).unwrap().bounds
    }

    fn credit(&mut self, account: impl Into<Bytes>) -> u64 {
        let request = Request { account: account.into(), ..request([Op::add("balance", 1, None)]) };
        self.apply(1, vec![request])[0].time
    }

    /// From when an account answers, and the times of its changes.
    fn kept(&mut self, account: &'static str) -> (u64, Vec<u64>) {
        let all = told(self.ask(account, Statement { limit: 1000, ..Statement::default() }));
        (all.after, all.changes.iter().map(|it| it.time).collect())
    }
}

#[test]
fn an_account_answers_for_any_time_after_its_own_last_lost_change() {
    let mut group = keeping();
    let times = ["shop", "shop", "bank"].map(|account| group.credit(account));
    group.expire(0, 500);
    assert_eq!(group.bounds().kept_after, times[2]);
    assert_eq!(["shop", "new"].map(|it| group.kept(it)), [(times[1], vec![]), (0, vec![])]);
    assert_eq!(told(group.statement(0, times[1])).values[0].value, "2");
    for (after, through) in [(times[0], 0), (0, times[0])] {
        let reply = group.statement(after, through);
        assert_eq!((reply.refusal().unwrap().reason(), reply.time), (refusal::Reason::TooOld, 0));
    }
    assert!(group.changes(times[1], 500).is_none() && group.changes(times[2], 500).is_some());
}

#[test]
fn from_its_first_transaction_on_an_account_loses_changes_only_to_an_operator() {
    let mut group = keeping();
    let (before, vote) = (group.credit("shop"), group.post(7, 10));
    group.apply(1, vec![resolve(7, Some(Counted { time: vote, vote }))]);
    let [later, neighbour] = ["shop", "bank"].map(|account| group.credit(account));
    group.expire(0, 500);
    assert_eq!(group.kept("shop"), (before, vec![vote, later]));
    assert_eq!(group.kept("bank"), (neighbour, vec![]));
    assert!(group.bounds().is_due(Thresholds { all: vote, plain: 0 }));
    group.expire(vote, 0);
    let last = group.credit("shop");
    group.expire(vote, 500);
    assert_eq!(group.kept("shop"), (vote, vec![later, last]), "though its transaction has gone");
}

#[test]
fn much_history_is_read_and_expires_in_bounded_steps_and_no_record_is_deleted() {
    let mut group = keeping();
    let posting = |number: u32| {
        let account = if number.is_multiple_of(4) { format!("a{number}") } else { "shop".into() };
        let ops =
            [Op::put(format!("entry/{number:040}"), vec![7; 300]), Op::add("balance", 1, None)];
        Request { account: account.into(), ..request(ops) }
    };
    (0..2_000).for_each(|it| _ = group.apply(1, (3 * it..3 * it + 3).map(posting).collect()));
    let (changes, quiet_through) = group.changes(1_099, 5_099).unwrap();
    let mut times = Vec::from_iter(changes.iter().map(|it| it.time));
    times.sort_unstable();
    assert!(times.into_iter().eq(1_100..5_100) && quiet_through == 5_099);

    let stored = |group: &Group| {
        let mut count = 0;
        group.data.scan(0, CopyId::BOOTSTRAP, &[HISTORY], &[0xff], &mut |_, _| {
            count += 1;
            true
        });
        count
    };
    let (before, cutoffs) = (stored(&group), 2 * 1_501);
    assert!(group.expire(0, 10_000) > 6);
    assert_eq!(stored(&group), before + cutoffs);
    group.data.merge();
    assert_eq!((stored(&group), group.prove()), (cutoffs, Proof::Sound));
}

#[test]
fn a_change_that_is_made_behind_a_running_expiry_is_found_by_the_next() {
    let mut group = keeping();
    group.header.time = 1_800_000_000_123_456_789;
    (0..300).for_each(|it| _ = group.credit(format!("a{it}")));
    let everything = Thresholds { all: 0, plain: u64::MAX };
    let step = |group: &mut Group, expiry| {
        let reply = group.apply(1, vec![HistoryRpc::Expire(expiry).into_request()]).remove(0);
        HistoryRpc::result_in::<Option<Expiry>>(&reply).unwrap()
    };
    let second = step(&mut group, Expiry::through(everything)).unwrap();
    (0..300).for_each(|it| _ = group.credit(format!("a{it}")));
    assert_eq!(step(&mut group, second), None);
    assert!(group.bounds().is_due(everything));
    group.expire(0, u64::MAX);
    assert!(group.bounds().bare_through.plain >= group.bounds().last_change);
}

#[test]
fn on_a_short_disk_a_large_value_is_freed_at_once_unless_a_transaction_may_keep_it() {
    for has_transacted in [false, true] {
        let mut group = keeping();
        if has_transacted {
            let vote = group.post(7, 10);
            group.apply(1, vec![resolve(7, Some(Counted { time: vote, vote }))]);
        }
        let neighbour = group.credit("bank");
        group.run([Op::put("large", vec![7; 64 << 10])]);
        let delete = Command::Writes(Batch::new(1, vec![request([Op::delete("large")])]));
        let outcome = group
            .apply_entry(delete.to_entry(1, EntryHeader { is_short: true, ..group.header }).data)
            .remove(0);
        assert_eq!(outcome.is_err(), has_transacted);
        let Ok(Reply { time, .. }) = outcome else { continue };
        let later = group.credit("shop");
        for through in [0, time - 1, time] {
            group.expire(0, through);
            let kept = if through < neighbour { (0, vec![neighbour]) } else { (neighbour, vec![]) };
            assert_eq!(group.kept("bank"), kept);
            assert_eq!(group.kept("shop"), (time, vec![later]));
            assert!(group.changes(time - 1, later).is_none());
        }
        assert!(group.data.contents(0, CopyId::BOOTSTRAP).values().all(|it| it.len() < 100));
    }
}

#[test]
fn the_feed_is_refused_only_for_what_its_own_accounts_have_lost() {
    let mut group = keeping();
    let vote = group.post(7, 10);
    group.apply(1, vec![resolve(7, Some(Counted { time: vote, vote }))]);
    group.credit("bank");
    group.expire(0, 500);
    let [shop, bank] = [b"shop", b"bank"].map(|it| account_hash(it)).map(|it| it..=it);
    assert_eq!(group.changes_of(&shop, 0, 500).unwrap().0[0].time, vote);
    assert!(group.changes_of(&bank, 0, 500).is_none());
}

#[test]
fn the_feed_finds_replaced_values_that_lie_far_apart() {
    let mut group = keeping();
    let write = |byte| request(["a", "m", "z"].map(|key| Op::put(key, vec![byte; 30])));
    let first = group.apply(1, vec![write(1)])[0].time;
    for number in 0..600 {
        group.run([Op::put(format!("b{number}"), ""), Op::put(format!("n{number}"), "")]);
    }
    group.apply(1, vec![write(2)]);
    let keys = group.changes(0, first).unwrap().0.remove(0).keys;
    assert_eq!(Vec::from_iter(keys.iter().map(|it| it.value.as_ref().unwrap()[0])), [1; 3]);
}

#[test]
fn changes_that_only_opened_an_account_expire_for_an_operator_and_not_by_age() {
    let (put, add) = (|key: &'static str| Op::put(key, "7"), || Op::add("balance", 1, None));
    let many = |count| Vec::from_iter((0..count).map(|it| Op::put(format!("k{it}"), "")));
    for (writes, then_pays, is_kept) in [
        (vec![put("name")], false, true),
        (vec![put("name"), add(), put("state")], false, true),
        (many(32), false, true),
        (many(33), false, false),
        (many(33), true, false),
        (vec![put("balance"), add()], false, false),
        (vec![put("name"), Op::delete("name")], false, false),
        (vec![put("state"), put("state")], false, false),
        (vec![put("state"), put("state")], true, true),
    ] {
        let mut group = keeping();
        group.header.is_third = true;
        writes.iter().for_each(|op| _ = group.run([op.clone()]));
        if then_pays {
            let vote = group.post(7, 10);
            group.apply(1, vec![resolve(7, Some(Counted { time: vote, vote }))]);
        }
        let all = group.kept("shop").1;
        group.expire(0, 500);
        let lost = if is_kept { 0 } else { writes.len() };
        assert_eq!(group.kept("shop").1, all[lost..], "{writes:?}");
        assert_eq!(group.bounds().kept_after == 0, is_kept);
        if is_kept {
            assert!(group.bounds().is_due(Thresholds { all: all[0], plain: 0 }));
            group.expire(all[0], 500);
            assert_eq!(group.kept("shop"), (all[0], all[1..].to_vec()));
        }
    }
}

#[test]
fn an_opening_that_was_spared_expires_with_the_change_that_replaces_it() {
    let mut group = keeping();
    group.header.is_third = true;
    (0..3_000).for_each(|it| _ = group.credit(format!("a{it}")));
    group.credit("shop");
    group.expire(0, 10_000);
    assert_eq!(group.bounds().kept_after, 0);
    let last = group.credit("shop");
    assert!(group.bounds().is_due(Thresholds { all: 0, plain: last }));
    group.expire(0, last);
    assert_eq!((group.kept("shop"), group.kept("a7").1.len()), ((last, vec![]), 1));
}
