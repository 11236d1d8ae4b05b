//! The encoder against the decoder, and the decoder against anything.

mod sample;

use super::{
    ITEM_LIMIT, Violation,
    class::Class,
    frame::{Deframer, Framer},
    hello::Hello,
    outbox::Outbox,
    reassembly::{Delivery, Reassembly},
};
use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::Index};
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, IncarnationId, IncarnationStamp, Position, ReplicaId,
};
use std::{sync::Arc, time::Instant};
use tokio::sync::Semaphore;

const STAMP: IncarnationStamp =
    IncarnationStamp { incarnation: IncarnationId(u64::MAX), table_version: u64::MAX };
const BUDGET: usize = 64 << 20;

/// Its group is its class, so that the class can be told on arrival.
fn append(class: Class, term: u64, size: usize) -> Envelope {
    let data = (0..size).map(|index| (index as u64 ^ term) as u8).collect();
    let entries = vec![Entry { term, kind: EntryKind::Requests, data }];
    let body = Body::Append {
        previous: Position::BOOTSTRAP,
        entries: entries.into(),
        commit: 1,
        settled: 1,
    };
    let (from, to) = (ReplicaId::new(1, 1), ReplicaId::new(2, 1));
    Envelope { group: class as u64, from, to, term, body, reported_hash: None }
}

fn queue(outbox: &mut Outbox, messages: &[Envelope]) -> u64 {
    let now = Instant::now();
    messages.iter().filter(|it| !outbox.push(Class::ALL[it.group as usize], it, now)).count() as u64
}

fn queue_control(outbox: &mut Outbox, size: usize) {
    assert!(outbox.push_control(&vec![7; size].into(), Instant::now()));
}

fn next_payload(outbox: &mut Outbox) -> Vec<u8> {
    let mut payload = Vec::new();
    outbox.cut(&mut payload, &mut Vec::new());
    postcard::to_extend(&STAMP, payload).unwrap()
}

fn drain(outbox: &mut Outbox) -> Vec<Vec<u8>> {
    outbox.hurry();
    std::iter::from_fn(|| outbox.is_due().then(|| next_payload(outbox))).collect()
}

fn frames(payloads: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut framer = Framer::default();
    payloads.iter().map(|payload| [&framer.header(payload)[..], payload].concat()).collect()
}

fn reassembly() -> Reassembly {
    Reassembly::new(Arc::new(Semaphore::new(BUDGET)))
}

/// Feeds `bytes` to a receiver `step` at a time.
fn receive(bytes: &[u8], step: usize) -> Result<Vec<Delivery>, Violation> {
    let (mut deframer, mut reassembly) = (Deframer::new(Class::payload_limit()), reassembly());
    let mut deliveries = Vec::new();
    for read in bytes.chunks(step) {
        deframer.room().extend_from_slice(read);
        while let Some(payload) = deframer.pop()? {
            deliveries.push(reassembly.accept(&payload)?);
        }
    }
    Ok(deliveries)
}

/// A payload with `piece` in one class.
fn payload_with(class: Class, piece: &[u8]) -> Vec<u8> {
    let mut payload = Vec::new();
    for other in Class::ALL {
        let piece = if other == class { piece } else { &[] };
        payload.extend((piece.len() as u16).to_le_bytes());
        payload.extend(piece);
    }
    postcard::to_extend(&STAMP, payload).unwrap()
}

fn any_messages() -> impl Strategy<Value = Vec<Envelope>> {
    let class = prop::sample::select(&[Class::Quiet, Class::Lazy, Class::Hot][..]);
    // The middle range makes frames end inside a length prefix.
    let size = prop_oneof![6 => 0..200usize, 2 => 32_660..32_700usize, 1 => 0..100_000usize];
    vec(
        (class, any::<u64>(), size).prop_map(|(class, term, size)| append(class, term, size)),
        1..20,
    )
}

proptest! {
    #[test]
    fn every_class_arrives_whole_and_in_order(
        sent in any_messages(),
        mut control_messages in vec(prop_oneof![0..10usize, 0..40_000usize], 0..4),
        step in 1..70_000usize,
    ) {
        let mut outbox = Outbox::default();
        prop_assert_eq!(queue(&mut outbox, &sent), 0);
        control_messages.iter().for_each(|&size| queue_control(&mut outbox, size));
        let deliveries = receive(&frames(&drain(&mut outbox)).concat(), step).unwrap();

        let mut arrived: Vec<_> = deliveries.iter().flat_map(|got| got.messages.clone()).collect();
        let mut sent = sent;
        arrived.sort_by_key(|message| message.group);
        sent.sort_by_key(|message| message.group);
        prop_assert!(arrived == sent);
        let mut sizes: Vec<_> = deliveries.iter().flat_map(|got| &got.control_messages).map(Bytes::len).collect();
        sizes.sort();
        control_messages.sort();
        prop_assert_eq!(sizes, control_messages);
    }

    #[test]
    fn a_flipped_bit_is_never_delivered(sent in any_messages(), at: Index, bit in 0..8) {
        let mut outbox = Outbox::default();
        queue(&mut outbox, &sent);
        let mut frame = frames(&drain(&mut outbox)).swap_remove(0);
        *at.get_mut(&mut frame) ^= 1u8 << bit;
        prop_assert!(receive(&frame, 4096).unwrap_or_default().is_empty());
    }

    #[test]
    fn noise_is_never_delivered(noise in vec(any::<u8>(), Hello::SIZE..300), step in 1..300usize) {
        prop_assert!(Hello::decode(noise.first_chunk().unwrap()).is_err());
        prop_assert!(receive(&noise, step).unwrap_or_default().is_empty());
    }

    #[test]
    fn damage_behind_a_good_checksum_does_not_panic(
        sent in any_messages(),
        damage in vec((any::<Index>(), 0..400usize, any::<u8>()), 1..6),
    ) {
        let mut outbox = Outbox::default();
        queue(&mut outbox, &sent);
        let mut payloads = drain(&mut outbox);
        for (which, at, byte) in damage {
            let payload = which.get_mut(&mut payloads);
            let at = at % payload.len();
            payload[at] = byte;
        }
        let _ = receive(&frames(&payloads).concat(), 4096);
    }

    #[test]
    fn an_arbitrary_item_does_not_panic(item in vec(prop_oneof![4 => 0..4u8, 1 => any::<u8>()], 0..120)) {
        let piece = [&(item.len() as u32).to_le_bytes()[..], &item].concat();
        let _ = reassembly().accept(&payload_with(Class::Quiet, &piece));
    }
}

#[test]
fn a_lost_or_repeated_frame_is_noticed() {
    let frames = frames(&vec![payload_with(Class::Quiet, &[]); 3]);
    for order in [[0, 2], [0, 0]] {
        let bytes = order.map(|index| frames[index].clone()).concat();
        assert_eq!(receive(&bytes, 100).unwrap_err(), Violation::Checksum);
    }
}

#[test]
fn a_claimed_length_allocates_nothing() {
    let mut deframer = Deframer::new(2 << 20);
    deframer.room().extend_from_slice(&(2u64 << 20).to_le_bytes());
    assert_eq!(deframer.pop(), Ok(None));
    assert!(deframer.room().capacity() < 16 << 10);

    let claim = |length: usize| payload_with(Class::Quiet, &(length as u32).to_le_bytes());
    assert!(Reassembly::new(Arc::new(Semaphore::new(4))).accept(&claim(ITEM_LIMIT)).is_ok());
    let refusal = reassembly().accept(&claim(ITEM_LIMIT + 1)).unwrap_err();
    assert_eq!(refusal, Violation::TooLong(ITEM_LIMIT + 1));
}

#[test]
fn unfinished_items_share_a_budget_and_give_it_back() {
    let budget = Arc::new(Semaphore::new(100_000));
    let mut outbox = Outbox::default();
    queue(&mut outbox, &[append(Class::Hot, 1, 70_000)]);
    let payloads = drain(&mut outbox);
    let [mut first, mut second] = [(); 2].map(|()| Reassembly::new(budget.clone()));
    first.accept(&payloads[0]).unwrap();
    first.accept(&payloads[1]).unwrap();
    second.accept(&payloads[0]).unwrap();
    assert_eq!(second.accept(&payloads[1]).unwrap_err(), Violation::OverBudget);
    drop(second);
    assert_eq!(first.accept(&payloads[2]).unwrap().messages.len(), 1);
    assert_eq!(budget.available_permits(), 100_000);
}

#[test]
fn a_quiet_message_and_a_heartbeat_are_in_the_very_next_frame() {
    let (mut outbox, mut reassembly) = (Outbox::default(), reassembly());
    queue(&mut outbox, &vec![append(Class::Hot, 1, 1 << 20); 4]);
    queue_control(&mut outbox, 16 << 20);
    reassembly.accept(&next_payload(&mut outbox)).unwrap();

    queue(&mut outbox, &[append(Class::Quiet, 2, 100)]);
    queue_control(&mut outbox, 50);
    let delivery = reassembly.accept(&next_payload(&mut outbox)).unwrap();
    assert_eq!(delivery.messages, [append(Class::Quiet, 2, 100)]);
    assert_eq!(delivery.control_messages, [vec![7; 50]]);
}

#[test]
fn a_flood_of_quiet_messages_leaves_the_hot_their_share() {
    let mut outbox = Outbox::default();
    queue(&mut outbox, &vec![append(Class::Quiet, 1, 1000); 1000]);
    queue(&mut outbox, &[append(Class::Hot, 1, 1000)]);
    let delivery = reassembly().accept(&next_payload(&mut outbox)).unwrap();
    assert_eq!(delivery.messages.last(), Some(&append(Class::Hot, 1, 1000)));
}

#[test]
fn a_lazy_message_rides_along_but_is_no_reason_for_a_frame() {
    let mut outbox = Outbox::default();
    queue(&mut outbox, &[append(Class::Lazy, 1, 10)]);
    assert!(!outbox.is_due());
    queue(&mut outbox, &[append(Class::Quiet, 1, 10)]);
    assert_eq!(reassembly().accept(&next_payload(&mut outbox)).unwrap().messages.len(), 2);
    assert!(!outbox.is_due());
}

#[test]
fn a_full_class_drops_only_its_own_messages() {
    let mut outbox = Outbox::default();
    assert_eq!(queue(&mut outbox, &vec![append(Class::Hot, 1, 1 << 20); 30]), 6);
    assert_eq!(queue(&mut outbox, &[append(Class::Quiet, 1, 10)]), 0);
}

#[test]
fn a_message_that_is_too_large_is_dropped_and_its_neighbours_arrive() {
    let (mut outbox, small) = (Outbox::default(), append(Class::Quiet, 1, 10));
    let sent = [small.clone(), append(Class::Quiet, 1, ITEM_LIMIT), small.clone()];
    assert_eq!(queue(&mut outbox, &sent), 1);
    assert_eq!(reassembly().accept(&next_payload(&mut outbox)).unwrap().messages, vec![small; 2]);
}

#[test]
fn entry_data_is_an_allocation_of_its_own() {
    for size in [1, 100, 113, 370, 496, 497, 3_000] {
        let mut outbox = Outbox::default();
        queue(&mut outbox, &vec![append(Class::Quiet, 1, size); 2]);
        let (bytes, mut kept) = (frames(&drain(&mut outbox)).concat(), None);
        let held = allocation_counter::measure(|| {
            let mut delivery = receive(&bytes, 4096).unwrap().remove(0);
            let Body::Append { mut entries, .. } = delivery.messages.remove(0).body else {
                panic!()
            };
            kept = Some(entries.remove(0).data);
        });
        assert_eq!(held.count_current, 1);
        assert!(held.bytes_current as usize <= size + 144, "{held:?} for {size} bytes");
    }
}

#[test]
fn a_frame_of_small_appends_allocates_once_for_each_entry_even_if_that_is_shared() {
    let (mut outbox, mut reassembly) = (Outbox::default(), reassembly());
    let counts = [(); 2].map(|()| {
        queue(&mut outbox, &vec![append(Class::Quiet, 1, 200); 50]);
        let payload = next_payload(&mut outbox);
        let read = || {
            let messages = reassembly.accept(&payload).unwrap().messages;
            messages.iter().for_each(|message| drop(message.clone()));
            reassembly.reuse(messages);
        };
        allocation_counter::measure(read).count_total
    });
    assert_eq!(counts[1], 50);
}
