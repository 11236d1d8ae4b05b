//! The ledger's own encoders and decoders, against prost.

use super::*;
use crate::{
    dedup::Identity,
    entry::{Body, Opened},
    keys::Account,
};
use proptest::{collection::vec, option, prelude::*};
use prost::Message;
use quillmark_proto::{Expect, Scan, op::Kind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Its length is often one at which a varint grows.
fn string() -> impl Strategy<Value = Bytes> {
    let length = prop_oneof![8 => 0..3usize, 4 => 110..135usize, 1 => 16_360..16_390usize];
    (length, b'0'..b'3').prop_map(|(length, byte)| vec![byte; length].into())
}

fn number() -> impl Strategy<Value = i64> {
    (any::<i64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift)
}

fn op() -> impl Strategy<Value = Op> {
    prop_oneof![
        string().prop_map(Op::get),
        (string(), string()).prop_map(|(key, value)| Op::put(key, value)),
        string().prop_map(Op::delete),
        (string(), number(), option::of(number())).prop_map(|(key, by, to)| Op::add(key, by, to)),
        (string(), option::of(string())).prop_map(|(key, value)| Kind::Expect(Expect {
            key,
            value
        })
        .into()),
        (string(), string(), number(), any::<bool>()).prop_map(|(start, end, limit, reverse)| {
            Kind::Scan(Scan { start, end, limit: limit as u32, reverse }).into()
        }),
    ]
}

fn requests(op: impl Strategy<Value = Op>) -> impl Strategy<Value = Vec<Request>> {
    let request = (string(), vec(op, 0..5), option::of(any::<[u8; 16]>()), number(), number())
        .prop_map(|(account, ops, id, tag, deadline)| Request {
            tag: tag as u64,
            account,
            ops,
            deadline_unix_micros: deadline as u64,
            request_id: id.map(Vec::from).unwrap_or_default().into(),
            restore_epoch: (tag % 3) as u64,
            caller: "c".repeat(deadline.rem_euclid(80) as usize / 2),
        });
    vec(request, 1..6)
}

proptest! {
    #[test]
    fn an_entry_holds_its_requests_with_the_digests_that_stored_outcomes_have(
        requests in requests(prop_oneof![6 => op(), 1 => string().prop_map(|it| Kind::Step(it).into())]),
    ) {
        let entry = with_data(encode(Batch::new(1, requests.clone())));
        let Body::Writes(writes) = Opened::of(&entry).unwrap().body else { panic!() };
        prop_assert_eq!(writes.count(), requests.len());
        for (write, request) in writes.map(Option::unwrap).zip(requests) {
            let mut ops = Vec::new();
            prost::encoding::message::encode_repeated(1, &request.ops, &mut ops);
            prop_assert_eq!(write.encoded_ops, &ops[..]);
            let digest = Identity::of(&write, Account::new(write.account), false).map(|it| it.digest);
            prop_assert_eq!(digest, write.id.map(|_| xxh3_64_with_seed(&ops, xxh3_64(&request.account))));
            prop_assert_eq!(write.to_request(), request);
        }
    }

    #[test]
    fn damaged_operations_are_malformed_or_else_what_prost_takes_them_for(
        ops in vec(op(), 1..4),
        damage in vec((0..24usize, any::<u8>()), 1..3),
    ) {
        let (batch, bytes) = (Batch::new(1, vec![request(ops)]), &mut Vec::new());
        let mut write = batch.encode(bytes).next().flatten().unwrap();
        let (mut damaged, length) = (write.encoded_ops.to_vec(), write.encoded_ops.len());
        damage.into_iter().for_each(|(place, byte)| damaged[place % length] = byte);
        write.encoded_ops = &damaged;
        let found = write.to_request().ops;
        if found.iter().all(|op| op.kind.is_some()) {
            #[derive(Message)]
            struct List(#[prost(message, repeated, tag = "1")] Vec<Op>);
            prop_assert_eq!(found, List::decode(&damaged[..]).unwrap().0);
        }
    }

    #[test]
    fn replies_are_encoded_and_decoded_as_prost_would(requests in requests(op())) {
        let mut group = Group::default();
        let (data, stored) = (&group.data, &group.head());
        let stack = Stack { data, group: 0, stored, drafts: &[], is_careful: false };
        let (mut left, entry) = (requests.len(), with_data(encode(Batch::new(1, requests))));
        stack.open(&mut group.cache).draft(stored.position.index + 1, &entry, |_, result| {
            left -= 1;
            if let Ok(reply) = result {
                assert_eq!(reply.decode(), Reply::decode(reply.0).unwrap());
                assert_eq!(reply.decode().encode_to_vec(), reply.0);
            }
        });
        prop_assert_eq!(left, 0);
    }
}

#[test]
fn a_resend_from_another_encoder_gets_the_first_outcome() {
    let (mut group, first) = (Group::default(), deposit(1, 100));
    let mut bytes = Request { ops: Vec::new(), ..first.clone() }.encode_to_vec();
    // Its delta comes first and is padded, and it has a field of a later version.
    bytes.extend(b"\x1a\x10\x22\x0e\x10\x82\x00\x0a\x07balance\x48\x01");
    let resent = Request::decode(&bytes[..]).unwrap();
    assert_eq!(group.apply(1, vec![first]), group.apply(2, vec![resent]));
    assert_eq!(group.run([Op::get("balance")]).version, 1);
}

#[test]
fn an_entry_that_cannot_be_run_costs_a_copy_its_place() {
    for bad in [request([Op::default()]), Request { request_id: "short".into(), ..deposit(1, 9) }] {
        let mut group = Group::default();
        group.data.allow_malformed();
        group.apply(1, vec![bad]);
        assert!(group.data.is_unreadable(0));
    }
}
