//! The checks that take up to a minute or two each, and a few GB of memory.

use super::*;
use crate::{
    Failure::*,
    model::{ANY, Variant::*},
    steps::{Election, Move, Raft, Step},
};

/// B, with the help of A, has made D a voter and proposed to leave joint consensus. C has nothing.
const UP_TO_LEAVE: &[Step] = &[
    Step::Move(Move::Start),
    Step::Move(Move::LearnMap(B)),
    Step::Move(Move::Propose(B)),
    Step::Raft(Raft::Append { leader: B, follower: A, len: 1 }),
    Step::Move(Move::Snapshot { leader: B, newcomer: D, len: 1 }),
    Step::Move(Move::Propose(B)),
    Step::Raft(Raft::Append { leader: B, follower: A, len: 2 }),
    Step::Move(Move::Propose(B)),
];

/// B has made D a voter with the help of A, and D has been elected. C has nothing.
const NEWCOMER_LEADS: &[Step] = &[
    Step::Move(Move::Start),
    Step::Move(Move::LearnMap(B)),
    Step::Move(Move::Propose(B)),
    Step::Raft(Raft::Append { leader: B, follower: A, len: 1 }),
    Step::Move(Move::Snapshot { leader: B, newcomer: D, len: 1 }),
    Step::Move(Move::Propose(B)),
    Step::Raft(Raft::Append { leader: B, follower: A, len: 2 }),
    Step::Raft(Raft::Append { leader: B, follower: D, len: 2 }),
    Step::Move(Move::Apply(D)),
    Step::Election(Election::Elect { candidate: D, voters: ONLY_A | ONLY_B }),
];

/// The large checks and their controls.
pub fn large_checks() -> Vec<Check> {
    [
        floors(),
        partings::large(),
        trust::large(),
        moves(),
        second_moves(),
        fences(),
        twins::large(),
        relays::large(),
        newcomers::large(),
        five::large(),
        revival::large(),
        walks(),
    ]
    .into_iter()
    .flatten()
    .flatten()
    .collect()
}

fn floors() -> Vec<Vec<Check>> {
    let base = Model { terms: 2, separate_votes: true, unsynced_leaders: true, ..LEAST };
    let late = Model { late_appends: true, checks_progress: true, ..base };
    vec![
        check("floors, late appends", Model { restarts: ANY, rollbacks: &[ALL], ..late }, &[]),
        check(
            "floors, three terms, separate votes",
            Model { terms: 3, writes: 2, restarts: 1, rollbacks: &[ONLY_B], ..base },
            &[],
        ),
    ]
}

fn moves() -> Vec<Vec<Check>> {
    let with_write = Model { writes: 1, ..MOVE };
    let strict = Model { terms: 2, leaver_hands_over: true, rollbacks: &[ONLY_B], ..with_write };
    let by_leaver = Model { first_leader: A, rollbacks: &[ONLY_B], ..with_write };
    let progress = Model { checks_progress: true, ..with_write };
    vec![
        check("move, a write", Model { rollbacks: &[ALL], ..progress }, &[]),
        check(
            "move of the metadata group, a write",
            Model { is_metadata: true, restarts: 1, ..progress },
            &[],
        ),
        after(
            UP_TO_LEAVE,
            check("move, a write, two terms", strict, &[(OnlyVotersSetFloors, Lost)]),
        ),
        check(
            "move, a write, the leaver restarts",
            Model { restarts: 1, restartable: ONLY_A, ..by_leaver },
            &[(CommitInMemory, Lost)],
        ),
        check(
            "move, separate votes",
            Model { terms: 2, separate_votes: true, rollbacks: &[ONLY_D], ..MOVE },
            &[],
        ),
        check(
            "move, a write, the leaver restarts unsynced",
            Model { restarts: 1, restartable: ONLY_A, unsynced_leaders: true, ..by_leaver },
            &[(JointSendsEarly, Lost)],
        ),
        after(
            NEWCOMER_LEADS,
            check(
                "move, led by the newcomer",
                Model {
                    terms: 2,
                    writes: 1,
                    unsynced_leaders: true,
                    restarts: 1,
                    restartable: ONLY_D,
                    rollbacks: &[ONLY_B],
                    ..MOVE
                },
                &[(JointSendsEarly, Lost)],
            ),
        ),
        check("move, two faults in turn", Model { rollbacks: &[ONLY_B, ONLY_C], ..MOVE }, &[]),
    ]
}

fn second_moves() -> Vec<Vec<Check>> {
    let recall = Model { moves: &[BCD, ABC], ..MOVE };
    let of_metadata = Model { is_metadata: true, checks_progress: true, ..recall };
    vec![
        check("recall, the recalled disk goes back", Model { rollbacks: &[ONLY_A], ..recall }, &[]),
        check("recall, the newcomer goes back", Model { rollbacks: &[ONLY_D], ..recall }, &[]),
        check(
            "recall in the metadata group",
            Model { restarts: 1, restartable: ONLY_A, ..of_metadata },
            &[(VotedOutOnce, Stranded)],
        ),
        check(
            "second move",
            Model { first_leader: C, moves: &[BCD, CDE], rollbacks: &[ONLY_C], ..MOVE },
            &[],
        ),
    ]
}

fn fences() -> Vec<Vec<Check>> {
    let fence = Model { fenceable: ONLY_A, fence_edits: 1, terms: 2, ..LEAST };
    let leaver = Model { fenceable: ONLY_A, fence_edits: 1, ..MOVE };
    let newcomer = Model { fenceable: ONLY_D, restarts: 1, restartable: ONLY_B, ..leaver };
    let both = Model { fenceable: ONLY_A | ONLY_D, fence_edits: 2, laggards: ONLY_D, ..MOVE };
    let detailed =
        Model { separate_votes: true, unsynced_leaders: true, checks_progress: true, ..fence };
    vec![
        check("fence, two terms", Model { restarts: 2, rollbacks: &[ONLY_B], ..detailed }, &[]),
        check("fence, two faults in turn", Model { rollbacks: &[ALL, ALL], ..fence }, &[]),
        check(
            "fence, two at once",
            Model {
                fenceable: ONLY_A | ONLY_C,
                fence_edits: 3,
                restarts: 1,
                rollbacks: &[ONLY_B],
                ..LEAST
            },
            &[],
        ),
        check(
            "fence of the leaver, a restart",
            Model { restarts: 1, checks_progress: true, ..leaver },
            &[],
        ),
        check(
            "fence of the leaver, the newcomer goes back",
            Model { writes: 1, rollbacks: &[ONLY_D], ..leaver },
            &[(MissingAndExcused, Lost)],
        ),
        check(
            "fence of the newcomer",
            Model { rollbacks: &[ONLY_B], ..newcomer },
            &[(MarkUnneeded, Lost)],
        ),
        check(
            "two fences in a move, a voter goes back",
            Model { rollbacks: &[ONLY_B], ..both },
            &[],
        ),
        check(
            "a lagging newcomer, two backups restored",
            Model { first_leader: A, rollbacks: &[ONLY_B, ONLY_B], laggards: ONLY_D, ..leaver },
            &[(MarkAlone, Lost)],
        ),
        check(
            "a lagging voter, two backups of the newcomer",
            Model {
                first_leader: A,
                moves: &[ACD],
                rollbacks: &[ONLY_D, ONLY_D],
                laggards: ONLY_C,
                ..leaver
            },
            &[(NewcomerTellsOne, Lost)],
        ),
    ]
}

/// Everything at once, which is far too much to search.
fn walks() -> Vec<Vec<Check>> {
    let everything = Model {
        terms: 4,
        writes: 2,
        restarts: 3,
        rollbacks: &[ALL, ALL],
        destructible: ONLY_A,
        fenceable: ONLY_A | ONLY_D,
        fence_edits: 3,
        unsynced_leaders: true,
        late_appends: true,
        ..MOVE
    };
    let walked = |name, moves: &'static [Set], controls: &[_]| {
        let checks = check(name, Model { moves, ..everything }, controls);
        checks.into_iter().map(|check| Check { walks: Some(200_000), ..check }).collect()
    };
    vec![
        walked("walks, recall", &[BCD, ABC], &[(NoNewestVoter, Lost)]),
        // Here the control fails in only some runs. A failure of the rule itself would still count.
        walked("walks, second move", &[BCD, CDE], &[]),
        walked("walks, another newcomer", &[BCD, BCE], &[(NoNewestVoter, Lost)]),
    ]
}
