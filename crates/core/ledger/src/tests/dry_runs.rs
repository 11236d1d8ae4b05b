//! What fails does not read what it would replace, and no result shows the difference.

use super::{Group, request};
use crate::{
    Attempt, Batch, Cache, Command, EntryHeader, Prepare, Role, Stack, Step, Work, entry::OpRef,
    keys::Account, numbers::NumberNames, operations, overlay::Overlay,
};
use proptest::{collection::vec, prelude::*, sample::select};
use quillmark_model::CopyId;
use quillmark_proto::{Leg, Op, Request, Transact, reply::Outcome};

const LARGE: usize = 64 << 10;

fn keeping_history() -> Group {
    Group { header: EntryHeader { time: 100, ..EntryHeader::default() }, ..Group::default() }
}

fn prepare(born: u64, legs: Vec<Leg>) -> Request {
    let attempt = Attempt { born, id: u128::from(born).to_be_bytes(), coordinator: 1 };
    let (own, transact) =
        ((1 << legs.len()) - 1, Transact { legs, memo: "".into(), ..<_>::default() });
    let work = Work { attempt, deadline: born, transact: transact.into(), own, accounts: 3 };
    let role = Role::Away { home: "payer".into(), place: 1 };
    Step::Prepare(Prepare { work, role }, Vec::new()).to_request("shop".into())
}

#[test]
fn what_aborts_reads_nothing_that_it_would_replace() {
    let (mut group, keys) = (keeping_history(), || (0..20).map(|key| key.to_string()));
    keys().for_each(|key| _ = group.run([Op::put(key, vec![7; LARGE])]));
    let failing = [Op::scan("x", "", 0), Op::expect("missing", "1")];
    for replace in [Op::delete, |key| Op::put(key, "small")] {
        let ops = Vec::from_iter(keys().map(replace));
        let all = [&ops[..], &failing].concat();
        for doomed in [
            request(all.clone()),
            prepare(1, vec![Leg::new("shop", all)]),
            prepare(1, vec![Leg::new("shop", ops), Leg::new("other", failing.clone())]),
        ] {
            group.data.take_read_bytes();
            let reply = group.apply(0, vec![doomed]).remove(0);
            assert!(matches!(reply.outcome, Some(Outcome::Aborted(_))), "{reply:?}");
            assert!(group.data.take_read_bytes() < LARGE);
        }
    }
}

#[test]
#[should_panic(expected = "it read")]
fn a_write_beyond_its_allowance_stops_reading() {
    let (mut group, keys) = (keeping_history(), || (0..64).map(|key| key.to_string()));
    keys().for_each(|key| _ = group.run([Op::put(key, vec![7; LARGE])]));
    let batch = Batch::new(1, vec![request(Vec::from_iter(keys().map(Op::delete)))]);
    group.data.take_read_bytes();
    assert!(group.apply_entry(Command::Writes(batch).to_entry(1, group.header).data)[0].is_err());
    let read = group.data.take_read_bytes();
    assert!(read < 32 * LARGE, "it read {read} bytes");
}

fn any_op(large: usize, has_scans: bool) -> impl Strategy<Value = Op> {
    let value = select(vec![b"1".to_vec(), b"0".to_vec(), vec![7; large]]);
    let kinds = 0..9 + u8::from(has_scans);
    (kinds, select(&["a", "b", "c", "d", "e"][..]), value).prop_map(|(kind, key, value)| match kind
    {
        0 | 1 => Op::put(key, value),
        2 => Op::delete(key),
        3 | 4 => Op::get(key),
        5 => Op::add(key, 1, None),
        6 => Op::add(key, -1, Some(0)),
        7 => Op::expect(key, value),
        8 => Op::expect_missing(key),
        _ => Op::scan(key, "", 3),
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_dry_run_has_the_outcome_of_a_real_one_and_leaves_no_trace(
        before in vec(any_op(LARGE, false), 0..40),
        writes in vec(vec(any_op(LARGE, true), 1..8), 1..5),
    ) {
        let mut group = Group::default();
        before.into_iter().for_each(|op| _ = group.run([op]));
        let [mut plain, mut tried] =
            [(); 2].map(|()| Overlay::new(&group.data, (0, CopyId::BOOTSTRAP), &[], false));
        let (shop, mut names) = (Account::new(b"shop"), NumberNames { filter: u64::MAX, has_all_balances: false });
        for ops in &writes {
            let (ops, [mut real, mut dry, mut after]) = (ops.iter().map(OpRef::from), <[_; 3]>::default());
            operations::run((shop, <_>::default()), ops.clone(), &mut plain, (&mut names, true), None, &mut real);
            _ = operations::dry_run((shop, <_>::default()), ops.clone(), &mut tried, names, &mut dry);
            operations::run((shop, <_>::default()), ops, &mut tried, (&mut names, true), None, &mut after);
            prop_assert!(dry == real && after == real);
        }
        let [plain, tried] = [plain, tried].map(|mut overlay| {
            let mut sums = Default::default();
            let mut run = crate::overlay::Run::default();
            overlay.edits.finish(&mut sums, &mut run);
            (run.packed().as_bytes().to_vec(), sums)
        });
        prop_assert!(plain == tried);
    }

    #[test]
    fn a_copy_that_makes_dry_runs_agrees_with_one_that_does_not(
        before in vec(any_op(400, false), 0..40),
        writes in vec((vec(any_op(400, false), 1..6), any::<bool>()), 1..4),
        is_second: bool,
    ) {
        let mut group = keeping_history();
        group.header.is_second = is_second;
        before.into_iter().for_each(|op| _ = group.run([op]));
        let mut batch = Batch::new(1, Vec::new());
        for (born, (ops, is_step)) in (1..).zip(writes) {
            batch.push(if is_step { prepare(born, vec![Leg::new("shop", ops)]) } else { request(ops) }, 0);
        }
        let (entry, stored) = (Command::Writes(batch).to_entry(1, group.header), &group.head());
        let stack = Stack { data: &group.data, group: 0, stored, drafts: &[], is_careful: false };
        let [with, without] = [false, true].map(|stays_in_memory| {
            let mut cache = Cache::default();
            let mut context = stack.open(&mut cache);
            if stays_in_memory {
                context.stay_in_memory();
            }
            context.draft(stored.position.index + 1, &entry, |_, _| {}).map(|it| it.0.applied.summary.clone())
        });
        prop_assume!(without.is_some());
        prop_assert_eq!(with, without);
    }
}
