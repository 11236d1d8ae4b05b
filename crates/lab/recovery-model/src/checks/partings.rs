//! The checks in which a member is stopped before a fence, and parts from the absent disk.

use super::*;
use crate::{Failure::*, model::Variant::*};

const SHUTDOWN_FENCE: Model = Model {
    parter: Some(B),
    partable: ONLY_A | ONLY_C,
    partings: 1,
    restarts: 1,
    rollbacks: &[ALL],
    ..LEAST
};
/// The disk that parts is put back twice.
const TWICE: Model = Model { restarts: 0, rollbacks: &[ONLY_B, ONLY_B], ..SHUTDOWN_FENCE };
const MOVING: Model =
    Model { first_leader: C, writes: 0, moves: &[BCD], partable: ALL, ..SHUTDOWN_FENCE };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check(
            "parting",
            Model { first_leader: B, unsynced_leaders: true, ..SHUTDOWN_FENCE },
            &[(ShutdownFenceOvertakes, Lost), (PartWhileSilent, Lost)],
        ),
        check(
            "parting, two in turn",
            Model { partings: 2, restarts: 1, restartable: ONLY_B, ..TWICE },
            &[(NoConfirmingPeer, Lost), (ShutdownFenceWithoutAnswer, Lost)],
        ),
        check(
            "parting, twins",
            Model { twins: true, ..SHUTDOWN_FENCE },
            &[(NoConfirmingPeer, Lost)],
        ),
        check(
            "parting, a mark with an exception",
            Model {
                partable: ONLY_A,
                fenceable: ONLY_A,
                fence_edits: 1,
                laggards: ONLY_C,
                answers_cross_fences: true,
                restarts: 1,
                restartable: ONLY_B,
                ..TWICE
            },
            &[(MarkOutranksShutdownFence, Lost)],
        ),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    let fences = Model { fenceable: ONLY_A | ONLY_C, fence_edits: 2, ..TWICE };
    let late = Model { terms: 2, unsynced_leaders: true, late_appends: true, ..SHUTDOWN_FENCE };
    let cloned = Model { twins: true, restarts: 0, rollbacks: &[ONLY_B], ..MOVING };
    vec![
        check("parting of a follower, late appends", late, &[]),
        check("parting of the leader, late appends", Model { first_leader: B, ..late }, &[]),
        check(
            "parting, two terms",
            Model { terms: 2, separate_votes: true, partings: 2, restarts: 2, ..SHUTDOWN_FENCE },
            &[],
        ),
        check(
            "parting, twins in two terms",
            Model { twins: true, terms: 2, ..SHUTDOWN_FENCE },
            &[],
        ),
        check(
            "parting, fences",
            Model { partings: 2, restarts: 1, restartable: ONLY_B, ..fences },
            &[(MarkAfterShutdownFence, Lost), (FencedPeerConfirms, Lost)],
        ),
        check(
            "parting, fences and twins",
            Model { twins: true, restarts: 1, restartable: ONLY_B, rollbacks: &[ONLY_B], ..fences },
            &[],
        ),
        check(
            "parting, a move",
            Model { restartable: ONLY_B, rollbacks: &[ONLY_B], ..MOVING },
            &[(NewcomerConfirms, Lost)],
        ),
        check(
            "parting of the leaver",
            Model { parter: Some(A), restartable: ONLY_A, rollbacks: &[ONLY_A], ..MOVING },
            &[],
        ),
        check("parting, a move and twins", cloned, &[(CommitsTellNoIncarnations, Lost)]),
        check("parting of the leader, a move and twins", Model { first_leader: B, ..cloned }, &[]),
        check("parting, twins and a leader that leaves", Model { first_leader: A, ..cloned }, &[]),
        check(
            "parting of the leaver, twins",
            Model { parter: Some(A), rollbacks: &[ONLY_A], ..cloned },
            &[],
        ),
        check("parting, a move and any restart", Model { rollbacks: &[], ..MOVING }, &[]),
        check("parting, a move and any rollback", Model { restarts: 0, ..MOVING }, &[]),
        check(
            "parting, fences that answers cross",
            Model { answers_cross_fences: true, restarts: 1, restartable: ONLY_B, ..fences },
            &[],
        ),
        twins::walks_of(check(
            "parting, walks",
            Model {
                terms: 4,
                writes: 2,
                moves: &[BCD, CDE],
                partings: 3,
                restarts: 4,
                rollbacks: &[ALL, ALL],
                destructible: ALL,
                fenceable: ONLY_A | ONLY_C,
                fence_edits: 4,
                laggards: ALL,
                unsynced_leaders: true,
                ..MOVING
            },
            &[(NoConfirmingPeer, Lost)],
        )),
    ]
}
