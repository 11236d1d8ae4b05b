//! Cuts against the same replay, and what is loaded from them.

use super::*;
use crate::{Audit, CutReader, Head, Import, Load, NoCut, pieces_of, rewind};
use quillmark_proto::Cut;

/// An account, a key and a value.
type Record = [Bytes; 3];

fn everything_at(time: u64) -> Cut {
    Cut { time, history_after: Some(0), ..Cut::default() }
}

impl Group {
    /// `None` if it is not proved.
    fn cut(&self, cut: Cut) -> Result<Option<Vec<Record>>, NoCut> {
        let reader = CutReader::new(Head::of(&self.head()).unwrap(), cut)?;
        Ok(reader.read_whole(&self.data.contents(0, CopyId::BOOTSTRAP)))
    }

    fn load(
        &mut self,
        [account, key, value]: &Record,
        time: u64,
        is_last: bool,
    ) -> Option<Outcome> {
        let load = Load { records: vec![(key, value)], time, is_last }.to_op();
        let request = Request { account: account.clone(), restore_epoch: 1, ..request([load]) };
        self.apply(1, vec![request]).remove(0).outcome
    }

    /// Backwards, and then all over again.
    fn restored(records: &[Record], time: u64) -> Group {
        let mut group = Group::default();
        for (place, record) in records.iter().rev().chain(records).enumerate() {
            let is_last = place >= records.len();
            assert!(matches!(group.load(record, time, is_last), Some(Outcome::Done(_))));
        }
        group
    }
}

proptest! {
    #[test]
    fn a_cut_is_final_shows_the_replay_and_restores_with_its_history(
        entries in vec((vec(event(), 0..7), 99..150u64), 1..25),
    ) {
        let mut run = Run { group: keeping(), writes: Vec::new(), intents: Vec::new(), ids: 0 };
        let mut cuts = Vec::new();
        for (events, time) in entries {
            run.apply(events);
            let latest = Head::of(&run.group.head()).unwrap().final_through;
            prop_assert_eq!(run.group.cut(everything_at(latest + 1)), Err(NoCut::Open));
            let time = time.min(latest);
            let all = run.group.cut(everything_at(time)).unwrap().unwrap();
            let keys = Vec::from_iter(all.iter().filter(|it| !it[1].is_empty()).cloned());
            prop_assert_eq!(run.group.cut(Cut { time, ..Cut::default() }), Ok(Some(keys)));
            cuts.push((time, all));
        }
        run.apply(vec![Event::Resolve(0, 4); run.intents.len()]);
        for (time, records) in cuts {
            prop_assert_eq!(run.group.cut(everything_at(time)), Ok(Some(records.clone())));
            let mut restored = Group::restored(&records, time);
            for account in ACCOUNTS.into_iter().filter(|_| !records.is_empty()) {
                let asked = Statement { through: time, limit: 1000, keys: KEYS.map(Bytes::from).into(), ..<_>::default() };
                let expected = run.expected(account, &asked, time);
                let keys = records.iter().filter(|it| it[0] == account && !it[1].is_empty());
                prop_assert!(keys.map(|it| (&it[1], &it[2])).eq(expected.values.iter().map(|it| (&it.key, &it.value))));
                prop_assert_eq!(told(restored.ask(account, asked)), expected);
                prop_assert_eq!(restored.cut(everything_at(time)), Ok(Some(records.clone())));
                prop_assert!(restored.run([Op::put("note", "later")]).time > time);
            }
            restored.expire(time - 3, time);
        }
    }
}

proptest! {
    #[test]
    fn a_backup_with_the_later_changes_or_without_its_own_restores_as_the_replay(
        entries in vec(vec(event(), 0..7), 1..25),
        saved in 99..150u64,
        time in 99..150u64,
    ) {
        let mut run = Run { group: keeping(), writes: Vec::new(), intents: Vec::new(), ids: 0 };
        entries.into_iter().for_each(|events| run.apply(events));
        run.group.header.time = 1_000;
        run.apply(vec![Event::Resolve(0, 4); run.intents.len()]);
        run.apply(vec![Event::Write("shop", vec![Op::delete("note")])]);
        let (backup, mut records) = (run.group.cut(everything_at(saved)).unwrap().unwrap(), Vec::new());
        for account in ACCOUNTS {
            let own = backup.iter().filter(|it| it[0] == account);
            if time < saved {
                records.extend(rewind(account.as_bytes(), own.map(|it| (&it[1], &it[2])), time).unwrap().unwrap());
                continue;
            }
            let (history, keys): (Vec<_>, Vec<_>) = own.cloned().partition(|it| !Import::needs(&it[1], &it[2]));
            let mut import = Import::new(account.as_bytes(), keys.into_iter().map(|[_, key, it]| (key, it)));
            for (change, _) in run.replay(account).iter().filter(|it| saved < it.0.time && it.0.time <= time) {
                import.add(change).unwrap();
            }
            records.extend(history);
            import.finish(|key, value| records.push([account.as_bytes(), key, value].map(Bytes::copy_from_slice)));
        }
        let mut restored = Group::restored(&records, time);
        for (account, through) in ACCOUNTS.into_iter().flat_map(|it| (99..=time).map(move |time| (it, time))) {
            let asked = Statement { through, limit: 1000, keys: KEYS.map(Bytes::from).into(), ..<_>::default() };
            if !records.is_empty() {
                prop_assert_eq!(told(restored.ask(account, asked.clone())), run.expected(account, &asked, through));
            }
        }
        // Only if each page has the right surplus does the copy still add up once that has expired.
        restored.expire(time, time);
        restored.data.merge();
        prop_assert_eq!(restored.prove(), Proof::Sound);
    }
}

/// It has changes before and after the time that is returned, and one that waits to be finalized.
fn busy() -> (Group, u64) {
    let mut group = keeping();
    let time =
        group.run([Op::put("note", "1"), Op::put("old", "1"), Op::add("balance", 1, None)]).time;
    group.run([Op::put("note", "2"), Op::delete("old"), Op::add("balance", 1, None)]);
    group.post(1, 5);
    group.run([Op::put("new", "3")]);
    (group, time)
}

#[test]
fn a_cut_that_is_proved_is_right_whichever_record_is_lost_or_changed() {
    let (group, time) = busy();
    let (right, mut refused) = (group.cut(everything_at(time)).unwrap().unwrap(), 0);
    for (key, value) in group.data.contents(0, CopyId::BOOTSTRAP) {
        let whole = [&key[..], &value].concat();
        for place in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 1;
            let new_value = damaged.split_off(key.len());
            let new_value = (place > 0).then(|| new_value.into());
            group.data.write(0, &group.head(), &[(key.clone(), None)]);
            group.data.write(0, &group.head(), &[(damaged.clone(), new_value)]);
            let found = group.cut(everything_at(time)).unwrap();
            refused += usize::from(found.is_none());
            assert!(found.is_none_or(|it| it == right), "{key:?} at {place}");
            group.data.write(0, &group.head(), &[(damaged, None)]);
            group.data.write(0, &group.head(), &[(key.clone(), Some(value.clone()))]);
        }
    }
    assert!(refused > 100, "{refused}");
}

#[test]
fn a_cut_fails_once_a_later_change_has_expired_and_a_restore_keeps_that_cutoff() {
    let (mut group, time) = busy();
    group.expire(0, time + 1);
    assert_eq!(group.cut(everything_at(time)), Err(NoCut::Expired(time + 1)));
    let records = group.cut(everything_at(time + 1)).unwrap().unwrap();
    let reply = Group::restored(&records, time + 1).statement(0, time);
    assert_eq!(reply.refusal().unwrap().reason(), refusal::Reason::TooOld);
}

#[test]
fn nothing_expires_while_a_group_is_loading() {
    let (source, time) = busy();
    let (records, mut group) =
        (source.cut(everything_at(time)).unwrap().unwrap(), Group::default());
    let through = crate::Thresholds { all: time, plain: time };
    for record in &records {
        group.load(record, time, false);
        group.apply(
            1,
            vec![crate::HistoryRpc::Expire(crate::Expiry::through(through)).into_request()],
        );
        assert_eq!(group.prove(), Proof::Sound);
    }
    assert_eq!(group.cut(everything_at(time)), Ok(Some(records)));
}

#[test]
fn a_load_adds_nothing_to_a_group_that_has_changes_and_a_malformed_one_is_refused() {
    let ((source, time), mut group) = (busy(), keeping());
    group.run([Op::put("own", "1")]);
    let before = group.data.contents(0, CopyId::BOOTSTRAP);
    for [_, key, value] in source.cut(everything_at(time)).unwrap().unwrap() {
        let outcome = group.load(&["bank".into(), key, value], 5_000, false);
        assert!(matches!(outcome, Some(Outcome::Aborted(_))), "{outcome:?}");
    }
    let outcome = group.load(&["bank", "", "\x01\x08no page"].map(Bytes::from), time, false);
    assert!(matches!(outcome, Some(Outcome::Refusal(_))), "{outcome:?}");
    assert_eq!(group.data.contents(0, CopyId::BOOTSTRAP), before);
}

#[test]
fn an_audit_finds_just_the_payments_that_lack_a_leg_however_little_room_it_has() {
    let (lacking, late, now, mut records) = ([3, 17, 25, 40], 25, 50_000, Vec::new());
    for account in ACCOUNTS {
        let (mut group, is_first) = (keeping(), account == ACCOUNTS[0]);
        for id in (1..=40).filter(|id| is_first || *id == late || !lacking.contains(id)) {
            let leg = Leg::new(account, [Op::add("balance", 1, None)]);
            let vote = group.apply(1, vec![prepare(id, leg)])[0].time;
            // One lacks its second leg only for a while, as a recovery by 0.3.0 could leave it.
            let time = id as u64 * 1_000 + u64::from(id == late && !is_first);
            group.apply(1, vec![resolve(id, Some(Counted { time, vote }))]);
        }
        group.header.time = now;
        group.apply(1, Vec::new());
        records.extend(group.cut(everything_at(now)).unwrap().unwrap());
    }
    for capacity in [4, 1_000] {
        let (mut after, mut incomplete) = (0, BTreeMap::new());
        while after < now {
            let mut audit = Audit::new(after, now, capacity);
            records
                .iter()
                .filter(|it| it[1].is_empty())
                .for_each(|it| audit.add(&it[0], &it[2]).unwrap());
            after = audit.span().1;
            audit.finish(&mut incomplete);
        }
        assert_eq!(Vec::from_iter(incomplete.into_keys().map(u128::from_be_bytes)), lacking);
    }
}

#[test]
fn very_many_small_legs_of_one_time_are_restored_in_pieces() {
    let (mut original, time) = tied(1_000);
    let records = original.cut(everything_at(time)).unwrap().unwrap();
    let writes = Vec::from_iter(records.iter().flat_map(|[account, key, value]| {
        let values = pieces_of(value).unwrap_or_else(|| vec![value.to_vec()]);
        values.into_iter().map(|it| [account.clone(), key.clone(), it.into()])
    }));
    assert!(writes.iter().all(|it| it[2].len() < 200 << 10), "no restore can load that page");
    let pieces = Vec::from_iter(writes.iter().filter(|it| !records.contains(it)));
    let mut group = Group::default();
    assert!(matches!(group.load(pieces[0], time, false), Some(Outcome::Refusal(_))));
    group.header.is_second = true;
    assert!(matches!(group.load(pieces[1], time, false), Some(Outcome::Aborted(_))));
    // An interrupted restore begins again, and any write may be repeated.
    for write in pieces[..2].iter().copied().chain(&writes).chain(pieces.iter().copied()) {
        assert!(matches!(group.load(write, time, false), Some(Outcome::Done(_))));
    }
    group.load(&writes[0], time, true);
    assert_eq!(group.prove(), Proof::Sound);
    assert_eq!(group.cut(everything_at(time)).unwrap(), Some(records));
    assert_eq!(told(group.statement(0, time)), told(original.statement(0, time)));
}
