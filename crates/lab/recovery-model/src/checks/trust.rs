//! The checks in which an operator says that a running disk has not gone back in time.

use super::*;
use crate::{
    Failure::*,
    model::{ANY, Variant::*},
};

const TRUST: Model = Model { trustable: ALL, restarts: 1, rollbacks: &[ALL], ..LEAST };
const SHUTDOWN_FENCE: Model =
    Model { parter: Some(B), partable: ONLY_A | ONLY_C, partings: 1, ..TRUST };
const FENCE: Model = Model { fenceable: ONLY_A, fence_edits: 2, ..TRUST };
const MOVING: Model = Model { trustable: ALL, restarts: 1, ..MOVE };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check(
            "trust",
            Model { terms: 2, separate_votes: true, restarts: ANY, checks_progress: true, ..TRUST },
            &[(TrustOldCopy, Lost), (TrustOldCopy, Split)],
        ),
        check(
            "trust, a parting",
            SHUTDOWN_FENCE,
            &[(TrustSkipsConfirmation, Lost), (DropShutdownFenceWhileSilent, Lost)],
        ),
        check("trust, a fence", FENCE, &[(TrustOldCopy, Lost)]),
        check("trust, twins", Model { twins: true, ..TRUST }, &[(TrustOldCopy, Lost)]),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    let twice =
        Model { restarts: 2, restartable: ONLY_B, rollbacks: &[ONLY_B, ONLY_B], ..SHUTDOWN_FENCE };
    vec![
        check("trust, two partings", Model { partings: 2, ..twice }, &[]),
        check(
            "trust, a parting and fences",
            Model { fenceable: ONLY_A | ONLY_C, fence_edits: 2, rollbacks: &[ONLY_B], ..twice },
            &[],
        ),
        check(
            "trust, a parting and twins",
            Model { twins: true, restarts: 2, ..SHUTDOWN_FENCE },
            &[],
        ),
        check("trust, a fence and twins", Model { twins: true, ..FENCE }, &[]),
        check(
            "trust, a fence and two backups restored",
            Model { laggards: ONLY_C, rollbacks: &[ONLY_B, ONLY_B], ..FENCE },
            &[],
        ),
        check("trust, a move", Model { restarts: 2, ..MOVING }, &[]),
        check(
            "trust, a leaver that goes back",
            Model { restartable: ONLY_A, rollbacks: &[ONLY_A], ..MOVING },
            &[(TrustOldCopy, Revived)],
        ),
        check(
            "trust, a move whose leader goes back",
            Model { restartable: ONLY_C, rollbacks: &[ONLY_B], ..MOVING },
            &[],
        ),
        check(
            "trust, a move of the metadata group",
            Model { is_metadata: true, checks_progress: true, ..MOVING },
            &[],
        ),
        twins::walks_of(check(
            "trust, walks",
            Model {
                terms: 4,
                writes: 2,
                moves: &[BCD, CDE],
                partable: ALL,
                partings: 3,
                restarts: 4,
                rollbacks: &[ALL, ALL],
                destructible: ALL,
                fenceable: ONLY_A | ONLY_C,
                fence_edits: 4,
                laggards: ALL,
                unsynced_leaders: true,
                ..SHUTDOWN_FENCE
            },
            &[(TrustOldCopy, Lost)],
        )),
    ]
}
