//! The checks that take a second or so each, and are part of the tests.

use super::*;
use crate::{
    Failure::*,
    model::{ANY, Variant::*},
};

/// The small checks and their controls.
pub fn small_checks() -> Vec<Check> {
    [
        floors(),
        moves(),
        fences(),
        partings::small(),
        trust::small(),
        twins::small(),
        relays::small(),
        newcomers::small(),
        revival::small(),
        five::small(),
    ]
    .into_iter()
    .flatten()
    .flatten()
    .collect()
}

fn floors() -> Vec<Vec<Check>> {
    let two_terms = Model { terms: 2, separate_votes: true, ..LEAST };
    vec![
        check(
            "floors",
            Model {
                restarts: ANY,
                rollbacks: &[ALL],
                unsynced_leaders: true,
                checks_progress: true,
                ..two_terms
            },
            &[
                (OneAnswer, Lost),
                (OldAnswers, Lost),
                (NoLogFloor, Lost),
                (NoTermFloor, Split),
                (NoTermFloor, Stale),
                (EmptyAnswers, Lost),
                (EmptyLowers, Lost),
                (NoSecondAsking, Stranded),
                (CatchUpFirst, Stranded),
                (NoWaits, Stranded),
            ],
        ),
        check(
            "floors, three terms",
            Model { terms: 3, writes: 2, rollbacks: &[ONLY_C], ..LEAST },
            &[(BlindHeartbeat, Split)],
        ),
        check(
            "floors, two faults in turn",
            Model { restarts: 1, rollbacks: &[ONLY_B, ALL], ..two_terms },
            &[(TwoFaults, Lost), (OverUnstored, Split)],
        ),
    ]
}

fn moves() -> Vec<Vec<Check>> {
    vec![
        check(
            "move",
            Model { rollbacks: &[ALL], ..MOVE },
            &[
                (StaleResponder, Lost),
                (NoNewestVoter, Lost),
                (NoVotedOut, Revived),
                (NoSeal, Revived),
            ],
        ),
        check(
            "move, led by the leaver",
            Model { first_leader: A, rollbacks: &[ALL], checks_progress: true, ..MOVE },
            &[(OnlyVotersSetFloors, Lost)],
        ),
        check(
            "move of the metadata group, a restart",
            Model { is_metadata: true, restarts: 1, checks_progress: true, ..MOVE },
            &[(NoSeal, Stranded), (WholeLogFromAll, Stranded), (SilentAsksOnce, Stranded)],
        ),
        check(
            "move off a destroyed disk",
            Model { destructible: ONLY_A, rollbacks: &[ONLY_B], ..MOVE },
            &[(DestroyedNode, Lost), (TwoFaults, Lost), (OverAlone, Lost)],
        ),
    ]
}

fn fences() -> Vec<Vec<Check>> {
    let fence = Model { fenceable: ONLY_A, fence_edits: 1, ..LEAST };
    vec![
        check(
            "fence",
            Model {
                first_leader: B,
                restarts: 1,
                rollbacks: &[ONLY_B | ONLY_C],
                unsynced_leaders: true,
                checks_progress: true,
                ..fence
            },
            &[(MarkOvertakes, Lost), (MarkWhileSilent, Lost), (MarkWithoutAnswer, Lost)],
        ),
        check(
            "fence, lifted and raised again",
            Model { fence_edits: 3, restarts: 1, rollbacks: &[ONLY_B], ..fence },
            &[(AnyFence, Lost), (MarkUnconfirmed, Lost), (LiftByContact, Lost)],
        ),
        check(
            "fence, two backups restored",
            Model { rollbacks: &[ONLY_B, ONLY_B], ..fence },
            &[(MarkAlone, Lost), (NoMapInAnswer, Lost)],
        ),
        check(
            "fence of the leaver",
            Model { fenceable: ONLY_A, fence_edits: 1, rollbacks: &[ONLY_B], ..MOVE },
            &[(OwnLogIgnored, Lost)],
        ),
    ]
}
