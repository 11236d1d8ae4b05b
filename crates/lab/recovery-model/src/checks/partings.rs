//! The checks in which a member is stopped before a fence, and parts from the absent disk.

use super::*;
use crate::{Failure::*, model::Variant::*};

const PARTING: Model = Model {
    parter: Some(B),
    partable: ONLY_A | ONLY_C,
    partings: 1,
    restarts: 1,
    rollbacks: &[ALL],
    ..LEAST
};
/// The disk that parts is put back twice.
const TWICE: Model = Model { restarts: 0, rollbacks: &[ONLY_B, ONLY_B], ..PARTING };
const MOVING: Model = Model { first_leader: C, writes: 0, moves: &[BCD], partable: ALL, ..PARTING };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check(
            "parting",
            Model { first_leader: B, unsynced_leaders: true, ..PARTING },
            &[(PartingOvertakes, Lost), (PartWhileSilent, Lost)],
        ),
        check(
            "parting, two in turn",
            Model { partings: 2, restarts: 1, restartable: ONLY_B, ..TWICE },
            &[(NoWitness, Lost), (PartingWithoutAnswer, Lost)],
        ),
        check("parting, twins", Model { twins: true, ..PARTING }, &[(NoWitness, Lost)]),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    let fences = Model { fenceable: ONLY_A | ONLY_C, fence_edits: 2, ..TWICE };
    vec![
        check(
            "parting, two terms",
            Model { terms: 2, separate_votes: true, partings: 2, restarts: 2, ..PARTING },
            &[],
        ),
        check("parting, twins in two terms", Model { twins: true, terms: 2, ..PARTING }, &[]),
        check(
            "parting, fences",
            Model { partings: 2, restarts: 1, restartable: ONLY_B, ..fences },
            &[(MarkAfterParting, Lost), (FencedWitnesses, Lost)],
        ),
        check(
            "parting, fences and twins",
            Model {
                twins: true,
                partable: ONLY_A,
                fenceable: ONLY_C,
                restarts: 1,
                restartable: ONLY_B,
                rollbacks: &[ONLY_B],
                ..fences
            },
            &[],
        ),
        check(
            "parting, a move",
            Model { restartable: ONLY_B, rollbacks: &[ONLY_B], ..MOVING },
            &[(NewcomerWitnesses, Lost)],
        ),
        check(
            "parting of the leaver",
            Model { parter: Some(A), restartable: ONLY_A, rollbacks: &[ONLY_A], ..MOVING },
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
            &[(NoWitness, Lost)],
        )),
    ]
}
