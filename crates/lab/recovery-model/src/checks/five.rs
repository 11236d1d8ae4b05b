//! A group of five voters, A to E. F is the newcomer.

use super::*;
use crate::{
    Failure::*,
    model::Variant::*,
    steps::{Fault, Fence, Move, Raft},
};

const F: usize = 5;
const ONLY_E: Set = bit(E);
const ABCDE: Set = ALL & !bit(F);
/// F replaces E.
const ABCDF: Set = ALL & !bit(E);
const ONE: Model = Model { initial: ABCDE, ..LEAST };
const TWO: Model = Model { faults: 2, ..ONE };
const MOVING: Model = Model { writes: 0, moves: &[ABCDF], ..TWO };

const fn append(follower: usize, len: u8) -> Step {
    Step::Raft(Raft::Append { leader: A, follower, len })
}

/// A whole move, in which everyone has each change before the next is proposed.
static ORDERLY_MOVE: [Step; 20] = [
    Step::Move(Move::Start),
    Step::Move(Move::LearnMap(A)),
    Step::Move(Move::Propose(A)),
    append(B, 1),
    append(C, 1),
    append(D, 1),
    append(E, 1),
    Step::Move(Move::Snapshot { leader: A, newcomer: F, len: 1 }),
    Step::Move(Move::Propose(A)),
    append(B, 2),
    append(C, 2),
    append(D, 2),
    append(E, 2),
    append(F, 2),
    Step::Move(Move::Propose(A)),
    append(E, 3),
    append(B, 3),
    append(C, 3),
    append(D, 3),
    append(F, 3),
];

/// A search of a whole move does not fit in 9 GB. So each of its `first` changes has one, which begins
/// with an orderly move up to that change.
fn each_change(name: &str, first: u8, model: Model) -> Vec<Check> {
    let stages = [("learner", 2), ("joint", 8), ("leave", 14), ("seal", 20)];
    let search = |(changes, (change, steps))| {
        let name = format!("five, a move's {change}, {name}");
        let checks = check(&name, Model { changes, ..model }, &[(OldIncarnationsCount, Lost)]);
        after(&ORDERLY_MOVE[..steps], checks)
    };
    (1..=first).zip(stages).flat_map(search).collect()
}

/// B has marked the fence of A while only C had that too, and both have gone back to before the fence.
const FENCE_FORGOTTEN: &[Step] = &[
    Step::Fault(Fault::BackUp { disk: B, nth: 0 }),
    Step::Fault(Fault::BackUp { disk: C, nth: 1 }),
    Step::Fence(Fence::Raise(A)),
    Step::Fence(Fence::Mark { disk: B, absent: A, exceptions: ONLY_D | ONLY_E }),
    Step::Fault(Fault::BackUp { disk: B, nth: 2 }),
    Step::Fault(Fault::RollBack),
    Step::Fault(Fault::RollBack),
];

pub(super) fn small() -> Vec<Vec<Check>> {
    let votes = Model { terms: 2, writes: 0, separate_votes: true, ..TWO };
    vec![
        check(
            "five, both go back",
            Model { rollbacks: &[ONLY_B, ONLY_A | ONLY_C], unsynced_leaders: true, ..TWO },
            &[(OldIncarnationsCount, Lost), (NoRollsInFrames, Lost), (AllButOne, Lost)],
        ),
        check(
            "five, destroyed disks",
            Model { rollbacks: &[ALL], destructible: ALL, ..TWO },
            &[(OldIncarnationsCount, Lost), (ThreeOldest, Lost), (TwoFaults, Lost)],
        ),
        check(
            "five, votes",
            Model { rollbacks: &[ONLY_B], destructible: ONLY_C, ..votes },
            &[(OldVotesCount, Split)],
        ),
        check(
            "five, a fence",
            Model {
                fenceable: ONLY_A,
                fence_edits: 1,
                rollbacks: &[ONLY_B],
                destructible: ALL,
                ..TWO
            },
            &[(OldIncarnationsCount, Lost)],
        ),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    let one = Model { rollbacks: &[ALL], unsynced_leaders: true, ..ONE };
    let fenced = Model { fenceable: ONLY_A | ONLY_E, fence_edits: 2, ..ONE };
    let shutdown_fence = Model { parter: Some(B), partable: ONLY_A | ONLY_C, partings: 1, ..TWO };
    let marked = Model { fenceable: ONLY_A, fence_edits: 1, ..TWO };
    let wide = Model {
        terms: 4,
        writes: 2,
        restarts: 4,
        rollbacks: &[ALL, ALL],
        destructible: ALL,
        fenceable: ONLY_A | ONLY_E,
        fence_edits: 4,
        laggards: ALL,
        unsynced_leaders: true,
        parter: Some(B),
        partable: ALL,
        partings: 2,
        ..MOVING
    };
    let walks = check("five, walks", wide, &[(NoLogFloor, Lost)]);
    vec![
        check(
            "five, one fault",
            Model { restarts: 1, ..one },
            &[(AllButOne, Lost), (NoLogFloor, Lost)],
        ),
        check("five, one fault, two terms", Model { terms: 2, ..one }, &[(NoTermFloor, Split)]),
        check(
            "five, one fault, two fences",
            Model { restarts: 1, restartable: ONLY_B, rollbacks: &[ONLY_B], ..fenced },
            &[(MarkWhileSilent, Lost)],
        ),
        check(
            "five, any two go back",
            Model { rollbacks: &[ALL, ALL], unsynced_leaders: true, ..TWO },
            &[(OldIncarnationsCount, Lost)],
        ),
        check(
            "five, a parting",
            Model { rollbacks: &[ONLY_B, ONLY_B], destructible: ONLY_D, ..shutdown_fence },
            &[(NoConfirmingPeer, Lost)],
        ),
        after(
            FENCE_FORGOTTEN,
            check(
                "five, a mark that two disks forget",
                Model { rollbacks: &[ONLY_B, ONLY_C, ONLY_B], destructible: ONLY_C, ..marked },
                &[(MarkTellsOne, Lost)],
            ),
        ),
        each_change(
            "a rollback and a destroyed disk",
            4,
            Model { rollbacks: &[ALL], destructible: ALL, ..MOVING },
        ),
        each_change("two rollbacks", 3, Model { rollbacks: &[ONLY_B, ONLY_A], ..MOVING }),
        Vec::from_iter(walks.into_iter().map(|it| Check { walks: Some(20_000), ..it })),
    ]
}
