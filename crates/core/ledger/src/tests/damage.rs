//! Stored records that bad memory has changed.

use super::{Group, deposit, request};
use crate::{
    Audit, Cache, ContentChecksum, Cursor, CutReader, Decodability, Head, Load, account_of,
    is_well_formed, revision,
};
use bytes::Bytes;
use quillmark_model::{
    CopyId, Data,
    section::{self, OUTCOMES},
};
use quillmark_proto::{Cut, Op, Request};
use std::collections::{BTreeMap, BTreeSet};

const NOW: u64 = 1_800_000_000_000_000;
const SECOND: u64 = 1_000_000;

fn deposits() -> Vec<Request> {
    (0..8).map(|id| deposit(id, NOW + 30 * SECOND + id as u64)).collect()
}

/// Four outcomes are in its summary, and four in a record. It has forgotten others, with gaps between.
fn restarted_group() -> Group {
    // With no signature, the decoder must find each fault by itself.
    let mut group = Group { is_old: true, ..Group::default() };
    for time in [NOW - 300 * SECOND, NOW - 200 * SECOND] {
        group.apply(time, vec![deposit(time.into(), time + SECOND)]);
    }
    group.apply(NOW, deposits());
    group.data.allow_malformed();
    Group { cache: Cache::default(), ..group }
}

fn record_of(group: &Group) -> (Vec<u8>, Bytes) {
    let mut contents = group.data.contents(0, CopyId::BOOTSTRAP).into_iter();
    contents.find(|(key, _)| key[0] == OUTCOMES).unwrap()
}

fn replace_record(group: &Group, new: Option<(Vec<u8>, Bytes)>) {
    let new = new.map(|(key, value)| (key, Some(value)));
    let changes = Vec::from_iter([(record_of(group).0, None)].into_iter().chain(new));
    group.data.write(0, &group.data.applied(0).unwrap(), &changes);
}

/// Each flipped bit, and each cut.
fn variants(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flip = |bit: usize| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    };
    (0..8 * bytes.len()).map(flip).chain((1..bytes.len()).map(|length| bytes[..length].to_vec()))
}

/// Resends the writes, and has their outcomes forgotten. Returns whether the resending found damage.
fn resend(group: &mut Group) -> bool {
    group.apply(NOW + 1, deposits());
    let is_found = group.data.is_unreadable(0);
    group.cache = Cache::default();
    group.apply(NOW + 100 * SECOND, Vec::new());
    is_found
}

#[test]
fn a_malformed_summary_stops_no_node() {
    let mut group = Group::default();
    group.apply(1, Vec::new());
    group.data.allow_malformed();
    group.summary = vec![crate::format::FIRST_VERSION, 0x80].into();
    group.apply(2, Vec::new());
    assert!(group.data.is_unreadable(0));
}

#[test]
fn no_damage_to_a_summary_stops_a_node() {
    for summary in variants(&restarted_group().summary) {
        let is_malformed = revision(&summary).is_none();
        let mut group = Group { summary: summary.into(), ..restarted_group() };
        assert!(resend(&mut group) || !is_malformed);
    }
}

#[test]
fn no_damage_to_a_record_of_outcomes_stops_a_node_and_a_malformed_one_is_found() {
    let (key, value) = record_of(&restarted_group());
    assert!(is_well_formed(&key, &value) && !resend(&mut restarted_group()));
    let keys = variants(&key).map(|key| (key, value.to_vec()));
    for (key, value) in keys.chain(variants(&value).map(|value| (key.clone(), value))) {
        let (mut group, is_malformed) = (restarted_group(), !is_well_formed(&key, &value));
        replace_record(&group, Some((key, value.into())));
        assert!(resend(&mut group) || !is_malformed);
    }
}

#[test]
fn a_record_that_would_be_forgotten_too_soon_is_malformed() {
    let mut group = restarted_group();
    let key = crate::keys::outcomes((NOW - 1, 0)).to_vec();
    replace_record(&group, Some((key, record_of(&group).1)));
    assert!(resend(&mut group));
}

#[test]
fn a_record_that_is_missing_is_found_to_be_with_or_without_an_index() {
    for has_index in [false, true] {
        let mut group = restarted_group();
        if has_index {
            group.apply(NOW, deposits());
        }
        replace_record(&group, None);
        assert!(resend(&mut group));
    }
}

#[test]
fn whichever_record_is_damaged_a_copy_gives_a_cut_once_the_illegible_ones_are_gone() {
    let mut group = Group::default();
    for time in [1_000, 2_000] {
        group.header.time = time;
        group.run([Op::add("balance", 1, None), Op::put("no\0te", "text")]);
    }
    let (head, sound) =
        (Head::of(&group.head()).unwrap(), group.data.contents(0, CopyId::BOOTSTRAP));
    for (key, value) in &sound {
        assert_eq!(Decodability::of(key, value, head.time), Decodability::Decodable);
        let keys = variants(key).filter(|it| it[0] == key[0]).map(|it| (it, value.to_vec()));
        for (bad_key, bad) in keys.chain(variants(value).map(|it| (key.clone(), it))) {
            let (mut copy, mut sums) = (sound.clone(), ContentChecksum::default());
            copy.remove(key);
            if Decodability::of(&bad_key, &bad, head.time) == Decodability::Decodable {
                copy.insert(bad_key.clone(), bad.into());
            }
            copy.iter().for_each(|(key, value)| sums.add(key, value));
            for time in [1_500, head.time] {
                let cut = Cut { time, history_after: Some(0), ..Cut::default() };
                let records = CutReader::new(Head { sums, ..head }, cut).unwrap().read_whole(&copy);
                let mut audit = Audit::new(0, time, 100);
                let is_taken =
                    |it: &[Bytes; 3]| !it[1].is_empty() || audit.add(&it[0], &it[2]).is_some();
                assert!(records.is_some_and(|it| it.iter().all(is_taken)), "{bad_key:?}");
            }
        }
    }
}

#[test]
fn a_copy_cannot_do_without_a_cutoff_or_a_standing() {
    for (section, key) in [(section::HISTORY, ""), (section::FINALIZED_VALUES, "balance")] {
        let key = crate::keys::Account::new(b"shop").key_in(section, key.as_bytes());
        assert_eq!(Decodability::of(&key, &[0xff], u64::MAX), Decodability::Corrupting);
    }
}

type Records = BTreeSet<[Vec<u8>; 3]>;

/// What a cut at `time` shows, proved or not, or else the present keys.
fn shown(copy: &BTreeMap<Vec<u8>, Bytes>, head: Head, time: Option<u64>) -> Records {
    let scan = |start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool| {
        _ = copy.range(start.to_vec()..end.to_vec()).all(|(key, value)| visit(key, value));
    };
    let mut records = Records::new();
    let mut add = |a: &[u8], b: &[u8], c: &[u8]| _ = records.insert([a, b, c].map(Vec::from));
    if let Some(time) = time {
        let cut = Cut { time, history_after: Some(0), ..Cut::default() };
        CutReader::new(head, cut).unwrap().read(&scan, usize::MAX, &mut add);
    } else {
        Cursor::at(0).visit(&scan, |account, key, value| {
            add(account, key, value);
            true
        });
    }
    records
}

#[test]
fn whichever_record_is_damaged_the_other_accounts_are_read_and_the_rest_can_be_loaded() {
    let mut group = Group::default();
    for time in [1_000, 2_000] {
        group.header.time = time;
        let write = request([Op::add("balance", 1, None), Op::put("no\0te", "text")]);
        group.apply(
            0,
            ["a", "b", "c"].map(|it| Request { account: it.into(), ..write.clone() }).into(),
        );
    }
    let (head, sound) =
        (Head::of(&group.head()).unwrap(), group.data.contents(0, CopyId::BOOTSTRAP));
    for ((key, value), time) in
        sound.iter().flat_map(|it| [None, Some(1_500), Some(head.time)].map(|time| (it, time)))
    {
        let mut others = shown(&sound, head, time);
        others.retain(|it| Some(&it[0][..]) != account_of(key));
        assert!(others.len() >= 4);
        let keys = variants(key).filter(|it| it[0] == key[0]).map(|it| (it, value.to_vec()));
        for (bad_key, bad) in keys.chain(variants(value).map(|it| (key.clone(), it))) {
            let mut copy = sound.clone();
            copy.remove(key);
            copy.insert(bad_key.clone(), bad.into());
            let records = shown(&copy, head, time);
            assert!(records.is_superset(&others), "{bad_key:?} at {time:?}");
            let time = time.unwrap_or(0);
            for [account, key, value] in records.difference(&others) {
                if Decodability::is_restorable(account, key, value, time) {
                    let load = Load { records: vec![(key, value)], time, is_last: false }.to_op();
                    let load = Request {
                        account: account.clone().into(),
                        restore_epoch: 1,
                        ..request([load])
                    };
                    assert_eq!(Group::default().apply(0, vec![load])[0].version, 1, "{bad_key:?}");
                }
            }
        }
    }
}
