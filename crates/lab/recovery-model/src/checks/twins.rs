//! The checks in which a disk has two processes. The first rollback leaves the earlier one running.

use super::*;
use crate::{Failure::*, model::Variant::*};

const TWINS: Model = Model { twins: true, rollbacks: &[ALL], ..LEAST };
const FENCE: Model = Model { fenceable: ONLY_C, fence_edits: 2, ..TWINS };
const MOVING: Model = Model { twins: true, writes: 1, ..MOVE };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check("twins", Model { terms: 2, restarts: 1, ..TWINS }, &[(OneAnswer, Lost)]),
        check(
            "twins, a fence is lifted",
            Model { terms: 2, rollbacks: &[ONLY_A], ..FENCE },
            &[(MapsTellNoIncarnations, Lost), (MapsTellNoIncarnations, Stale)],
        ),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    vec![
        check(
            "twins, a newcomer",
            Model { first_leader: C, rollbacks: &[ONLY_B], ..MOVING },
            &[(MessagesTellNoIncarnations, Lost)],
        ),
        check("twins of the leader, a newcomer", Model { rollbacks: &[ONLY_B], ..MOVING }, &[]),
        check("twins of the leaver", Model { rollbacks: &[ONLY_A], ..MOVING }, &[]),
        check(
            "twins of the newcomer",
            Model { rollbacks: &[ONLY_D], ..MOVING },
            &[(MessagesTellNoIncarnations, Lost)],
        ),
        check(
            "twins, fences and a restart",
            Model { terms: 2, restarts: 1, restartable: ONLY_A, rollbacks: &[ONLY_A], ..FENCE },
            &[(HeartbeatsTellNoIncarnations, Lost)],
        ),
        walks_of(check(
            "twins, walks",
            Model {
                terms: 4,
                writes: 2,
                moves: &[BCD, CDE],
                restarts: 3,
                rollbacks: &[ALL],
                fenceable: ONLY_C | ONLY_D,
                fence_edits: 4,
                laggards: ALL,
                unsynced_leaders: true,
                ..MOVING
            },
            &[(MessagesTellNoIncarnations, Lost), (MapsTellNoIncarnations, Lost)],
        )),
    ]
}

pub(super) fn walks_of(checks: Vec<Check>) -> Vec<Check> {
    checks.into_iter().map(|check| Check { walks: Some(100_000), ..check }).collect()
}
