//! The checks in which a newcomer does without a fenced disk's answer, or is made a voter early.

use super::*;
use crate::{Failure::*, model::Variant::*};

const FENCE: Model =
    Model { first_leader: C, fenceable: ONLY_C, fence_edits: 1, rollbacks: &[ONLY_D], ..MOVE };
const EMPTY: Model = Model { promotes_empty: true, rollbacks: &[ALL], ..MOVE };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check("newcomer beside a fence", FENCE, &[(NewcomerSkipsAnyFence, Lost)]),
        check("newcomer promoted empty", EMPTY, &[(NoNewestVoter, Lost)]),
        check(
            "newcomer promoted empty, progress",
            Model { rollbacks: &[], checks_progress: true, ..EMPTY },
            &[(OnlyLeadersCopy, Stranded)],
        ),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    vec![
        check(
            "newcomer beside a fence that is lifted",
            Model { fence_edits: 2, ..FENCE },
            &[(MarkUnconfirmed, Lost)],
        ),
        check(
            "newcomer beside a fence, under another leader",
            Model { first_leader: B, ..FENCE },
            &[],
        ),
        check("newcomer promoted empty, a write", Model { writes: 1, ..EMPTY }, &[]),
        check("newcomer promoted empty, two terms", Model { terms: 2, ..EMPTY }, &[]),
    ]
}
