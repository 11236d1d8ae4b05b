//! Which writes count as copies of one another.

use super::{Group, deposit};
use crate::{Attempt, Step, Work};
use prost::Message;
use quillmark_proto::{Leg, Op, Request, Transact, account_hash, refusal::Reason};
use xxhash_rust::xxh3::xxh3_64;

/// The first words of xxh3's secret. Where a short input has one in its place, the next eight bytes do not count.
const BLINDS: [&[u8]; 2] =
    [b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe", b"\xde\xd4\x6d\xe9\x83\x90\x97\xdb"];

fn transact(memo: &[u8]) -> Transact {
    Transact {
        legs: vec![Leg::new("shop", [Op::add("balance", 1, None)])],
        memo: memo.to_vec().into(),
        ..<_>::default()
    }
}

fn run(transact: Transact) -> Request {
    let attempt = Attempt { born: 1, id: [7; 16], coordinator: 1 };
    Step::Run(Work { attempt, deadline: 9, transact: transact.into(), own: 1, accounts: 1 })
        .to_request("shop".into())
}

#[test]
fn another_write_under_a_used_id_is_invalid_though_it_has_the_same_hash() {
    let twins = [&b"alice___"[..], b"bob_____"];
    let names = twins.map(|it| [BLINDS[0], it, &[b'x'; 16]].concat());
    assert_eq!(account_hash(&names[0]), account_hash(&names[1]));
    let transacts = twins.map(|it| transact(&[BLINDS[1], it].concat()));
    let [one, other] = transacts.each_ref().map(|it| xxh3_64(&it.encode_to_vec()));
    assert_eq!(one, other);
    for writes in
        [names.map(|it| Request { account: it.into(), ..deposit(1, 9) }), transacts.map(run)]
    {
        for is_second in [false, true] {
            let mut group = Group::default();
            group.header.is_second = is_second;
            let refusal = group.apply(0, writes.to_vec())[1].refusal().map(|it| it.reason());
            // An entry of the first version must have the result that 0.3.0 gives it.
            assert_eq!(refusal, is_second.then_some(Reason::Invalid));
        }
    }
}

#[test]
fn a_write_that_is_resent_across_an_upgrade_gets_its_first_reply() {
    for was_second in [false, true] {
        // Some outcomes ride in the summary, and some are spilled.
        let writes = Vec::from_iter((1..9).map(|id| deposit(id, 9)).chain([run(transact(b""))]));
        let mut group = Group::default();
        let [first, again] = [was_second, !was_second].map(|is_second| {
            (group.header.is_second, group.cache) = (is_second, <_>::default());
            group.apply(0, writes.clone())
        });
        assert!(first.iter().all(|it| it.refusal().is_none()));
        assert_eq!(first, again);
    }
}

#[test]
fn a_write_that_is_resent_under_another_certificate_gets_its_first_reply() {
    let mut group = Group::default();
    let [first, second, third] = ["", "billing", &"x".repeat(71)].map(|caller| {
        let transact = Transact { caller: caller.into(), ..transact(b"rent") };
        group.apply(0, vec![run(transact), Request { caller: caller.into(), ..deposit(1, 9) }])
    });
    assert!(first.iter().all(|it| it.refusal().is_none()));
    assert_eq!([&first, &first], [&second, &third]);
}
