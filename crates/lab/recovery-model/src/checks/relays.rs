//! The checks in which any answer may go through other nodes.

use super::*;
use crate::{Failure::*, model::Variant::*};

const RELAYS: Model = Model { relays_answers: true, restarts: 1, rollbacks: &[ALL], ..LEAST };
const SHUTDOWN_FENCE: Model =
    Model { parter: Some(B), partable: ONLY_A | ONLY_C, partings: 1, ..RELAYS };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check(
            "relays, twins",
            Model { twins: true, terms: 2, ..RELAYS },
            &[(RelayedIncarnationUnstored, Lost)],
        ),
        check("relays, a parting", SHUTDOWN_FENCE, &[(RelayedIncarnationUnmet, Lost)]),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    let fences = Model {
        fenceable: ONLY_A | ONLY_C,
        fence_edits: 2,
        answers_cross_fences: true,
        restartable: ONLY_B,
        rollbacks: &[ONLY_B],
        ..SHUTDOWN_FENCE
    };
    vec![
        check(
            "relays, two partings",
            Model { terms: 2, partings: 2, restarts: 2, ..SHUTDOWN_FENCE },
            &[],
        ),
        check(
            "relays, a parting and twins",
            Model { twins: true, terms: 2, ..SHUTDOWN_FENCE },
            &[],
        ),
        check("relays, a parting, fences and twins", Model { twins: true, ..fences }, &[]),
    ]
}
