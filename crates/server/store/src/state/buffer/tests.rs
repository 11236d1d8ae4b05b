use super::*;
use crate::state::{
    changes::SortKey,
    keys::{self, Table},
    merge::Direction,
};
use quillmark_model::{Applied, CopyId, Membership, PackedChanges, Position, ReplicaId, section};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, sync::atomic::AtomicBool, thread};

/// By encoded key.
type Model = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

fn set(buffer: &Buffer, group: GroupId, key: &[u8], value: Option<&[u8]>) {
    let key = Table::of(key).key(group, key);
    buffer.write(buffer.stripe(group), |stripe| stripe.set(group, &key, value));
}

/// As the ledger writes: with a head.
fn advance(buffer: &Buffer, group: GroupId, copy: u64, changes: &Model, model: &mut Model) {
    let (mut data, mut records, head) = (Vec::new(), Vec::new(), model.len().to_be_bytes());
    for (key, value) in changes {
        PackedChanges::push(&mut data, key, value.as_deref());
        model.insert(Table::of(key).key(copy, key), value.clone());
    }
    PackedChanges::push(&mut records, &keys::current(group), Some(&head));
    model.insert(keys::current(group).into(), Some(head.into()));
    let applied = Applied {
        replica: ReplicaId(1),
        copy: CopyId(copy),
        position: Position::BOOTSTRAP,
        membership: Membership::bootstrap(Default::default()),
        summary: Default::default(),
    };
    let write = Write { copy, data: &data, records: &records };
    buffer.write(buffer.stripe(group), |stripe| stripe.advance(group, &applied, write));
}

fn drained(frozen: &Frozen) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
    let mut all = Vec::new();
    for share in frozen.shares() {
        share.drain(|key, value| all.push((key.to_vec(), value.map(Vec::from))));
    }
    all
}

/// Keys share long prefixes, and some differ only in trailing zeros.
fn random_key(random: &mut StdRng) -> Vec<u8> {
    let mut key = vec![[section::ENTRIES, section::NUMBERS, b'z'][random.random_range(0..3)]];
    key.resize([1, 9, 22, 100][random.random_range(0..4)], random.random_range(0..2));
    key.extend((0..random.random_range(0..6)).map(|_| random.random_range(0..3_u8)));
    key
}

fn check_reads(stripe: &Stripe, group: GroupId, copy: u64, model: &Model, random: &mut StdRng) {
    let (start, end) = (random_key(random), random_key(random));
    let own = model.keys().filter(|key| keys::number_in(key) == Some(copy)).take(50).cloned();
    for key in own.chain([Table::of(&start).key(copy, &start), keys::current(group).into()]) {
        assert_eq!(stripe.get(group, &key), model.get(&key).map(Option::as_deref));
    }
    let table = Table::DATA[random.random_range(0..3)];
    let range = table.key(copy, &start)..table.key(copy, &end);
    let expected = model.iter().filter(|it| range.contains(it.0));
    let expected = expected.map(|(key, value)| (&key[..], value.as_deref()));
    let range = SortKey::from(range.start.clone())..SortKey::from(range.end.clone());
    let [firsts, lasts] =
        [Direction::Ascending, Direction::Descending].map(|it| stripe.copy(group, &range, it, 30));
    let [firsts, lasts] = [&firsts, &lasts]
        .map(|copied| copied.iter().map(|(key, value)| (&key.bytes[..], value.as_deref())));
    assert!(firsts.take(30).eq(expected.clone().take(30)));
    assert!(lasts.rev().take(30).eq(expected.rev().take(30)));
}

#[test]
fn it_behaves_as_an_ordered_map_for_quiet_groups_and_for_busy_ones() {
    let (buffer, random) = (Buffer::new(64 << 20), &mut StdRng::seed_from_u64(1));
    let (mut frozen, mut older) = (buffer.freeze(), Model::new());
    for _ in 0..12 {
        let mut newer = Model::new();
        for step in 0..random.random_range(0..1_500) {
            // They all share a stripe, and the first gets nearly half of the writes.
            let group = (random.random::<f64>().powi(5) * 60.0) as u64 * STRIPES as u64;
            let (copy, mut changes) = (2 * group + random.random_range(0..2), Model::new());
            for _ in 0..random.random_range(0..6) {
                let length = random.random_range(0..=[0, 8, 200, 200, 200, 3_000][step % 6]);
                let value = random.random_bool(0.9).then(|| vec![random.random(); length]);
                changes.insert(random_key(random), value);
            }
            advance(&buffer, group, copy, &changes, &mut newer);
            if step % 16 == 0 {
                let both = older.clone().into_iter().chain(newer.clone()).collect();
                (0..8).for_each(|_| check_reads(&buffer.stripe(group), group, copy, &both, random));
            }
        }
        assert!(drained(&frozen) == Vec::from_iter(older));
        buffer.release(frozen);
        (frozen, older) = (buffer.freeze(), newer);
    }
    buffer.release(frozen);
    assert_eq!(buffer.bytes(), 0);
}

#[test]
fn outcomes_that_come_and_go_are_not_flushed_unless_a_file_may_hold_them() {
    let (buffer, key) = (Buffer::new(1 << 20), vec![section::OUTCOMES, 1]);
    let change = |group, value| {
        advance(&buffer, group, group, &Model::from([(key.clone(), value)]), &mut Model::new());
    };
    change(1, Some(vec![7]));
    // As when a damaged record is mended.
    set(&buffer, 2, &key, Some(&[7]));
    (1..=3).for_each(|group| change(group, None));
    let flushed = drained(&buffer.freeze()).into_iter().filter(|it| it.0.ends_with(&key));
    assert!(flushed.eq([2, 3].map(|copy| (Table::Outcomes.key(copy, &key), None))));
}

#[test]
fn a_key_that_is_overwritten_again_and_again_is_flushed_once_and_then_takes_no_memory() {
    let (buffer, key) = (Buffer::new(1 << 20), vec![section::ENTRIES, 1]);
    let value = |step: usize| Some(step.to_be_bytes().repeat(50));
    let last = buffer.flush_bytes() / 400;
    for step in 0..=last {
        advance(&buffer, 1, 1, &Model::from([(key.clone(), value(step))]), &mut Model::new());
    }
    // The old values count against its limit, so they cannot pile up.
    assert!(buffer.needs_flush() && buffer.has_room(), "{}", buffer.bytes());
    let (frozen, key) = (buffer.freeze(), Table::Entries.key(1, &key));
    assert!(drained(&frozen).into_iter().filter(|it| it.0 == key).map(|it| it.1).eq([value(last)]));
    buffer.release(frozen);
    assert_eq!(buffer.bytes(), 0);
}

#[test]
fn a_freeze_takes_a_prefix_of_the_writes_whichever_stripes_they_go_to() {
    let (buffer, is_done, mut next) = (Buffer::new(8 << 20), AtomicBool::new(false), 0);
    let mut are_prefixes = true;
    thread::scope(|scope| {
        scope.spawn(|| {
            for count in (0_u64..).take_while(|_| !is_done.load(Relaxed)) {
                buffer.wait_for_room();
                set(&buffer, rand::random_range(0..5_000), &count.to_be_bytes(), None);
            }
        });
        while next < 200_000 && are_prefixes {
            let frozen = buffer.freeze();
            let count = |(key, _): (Vec<u8>, _)| u64::from_be_bytes(*key.last_chunk().unwrap());
            let counts = Vec::from_iter(drained(&frozen).into_iter().map(count));
            next += counts.len() as u64;
            are_prefixes = counts.iter().all(|&count| count < next);
            buffer.release(frozen);
        }
        is_done.store(true, Relaxed);
        buffer.close();
    });
    assert!(are_prefixes);
}

#[test]
fn a_stripe_that_is_held_up_holds_up_no_other_even_during_a_freeze() {
    let (buffer, last) = (Buffer::new(1 << 20), STRIPES as u64 - 1);
    thread::scope(|scope| {
        let _held = buffer.stripe(last);
        scope.spawn(|| buffer.freeze());
        while buffer.stripe(last - 1).freezes() == 0 {
            thread::yield_now();
        }
        assert!((0..last).all(|group| buffer.try_stripe(group).is_some()));
        assert!(buffer.try_stripe(last).is_none());
    });
}

#[test]
fn small_writes_find_room_while_large_ones_wait_for_a_flush() {
    let buffer = Buffer::new(1 << 20);
    let write = |key: u32, bytes| {
        buffer.wait_for_room();
        set(&buffer, 1, &key.to_be_bytes(), Some(&vec![0; bytes]));
    };
    let mut keys = 0..;
    while !buffer.is_in_reserve() {
        write(keys.next().unwrap(), 16 << 10);
    }
    assert!(buffer.needs_flush());
    let frozen = buffer.freeze();
    thread::scope(|scope| {
        let large = scope.spawn(|| buffer.spare_reserve());
        keys.take(500).for_each(|key| write(key, 200));
        assert!(buffer.has_room() && !large.is_finished());
        buffer.release(frozen);
    });
}

#[test]
fn a_flush_is_due_to_end_before_large_writes_would_wait_even_if_it_uses_the_spare_room() {
    for (frozen_kib, spare_part) in [(100, 0.0), (100, 1.0), (500, 0.0), (500, 1.0)] {
        let (buffer, mut keys) = (Buffer::new(1 << 20), 0u32..);
        let mut write = || set(&buffer, 1, &keys.next().unwrap().to_be_bytes(), Some(&[0; 1000]));
        while buffer.bytes() < frozen_kib << 10 {
            write();
        }
        let _frozen = buffer.freeze();
        assert_eq!(buffer.filled_part(spare_part) < 0.0, (frozen_kib, spare_part) == (100, 1.0));
        while buffer.filled_part(spare_part) < 1.0 {
            write();
        }
        assert!(!buffer.is_in_reserve());
        assert_eq!(buffer.needs_flush(), (frozen_kib, spare_part) == (100, 1.0));
    }
}
