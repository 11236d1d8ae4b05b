//! The checks in which a group is revived.

use super::{Check, LEAST};
use crate::{
    Failure::{self, *},
    revival::{
        Departure::{self, *},
        Model,
    },
};

const CALM: Model = Model {
    terms: 3,
    lost_edits: 0,
    has_bystander: false,
    has_rollback: false,
    restarts: 0,
    departures: &[],
};
const OLD_COPY: Model = Model { terms: 4, has_rollback: true, ..CALM };

pub(super) fn small() -> Vec<Vec<Check>> {
    vec![
        check(
            "revival, destroyed disks return",
            Model { lost_edits: 4, ..CALM },
            &[(&[NoLeap, HearsDestroyed], Lost), (&[NoLeap, HearsDestroyed], Split)],
        ),
        check(
            "revival, a bystander returns",
            Model { lost_edits: 4, has_bystander: true, ..CALM },
            &[(&[NoLeap], Lost)],
        ),
        old_copy().split_off(1),
    ]
}

pub(super) fn large() -> Vec<Vec<Check>> {
    let everything =
        Model { terms: 3, lost_edits: 1, has_bystander: true, restarts: 1, ..OLD_COPY };
    vec![
        old_copy().into_iter().take(1).collect(),
        check("revival, everything in one term", everything, &[(&[LoneSurvivorSpeaks], Lost)]),
    ]
}

/// The controls are quick, and the check itself is not.
fn old_copy() -> Vec<Check> {
    check(
        "revival, an old copy",
        OLD_COPY,
        &[
            (&[LoneSurvivorSpeaks], Lost),
            (&[SoleVoterConfirms], Lost),
            (&[NewcomersUnasked], Lost),
            (&[SoleVoterIgnoresFloor], Lost),
            (&[SoleVoterWrites], Lost),
        ],
    )
}

/// A check of `model`, followed by its controls.
fn check(name: &str, model: Model, controls: &[(&'static [Departure], Failure)]) -> Vec<Check> {
    let check = |name, expected, model| Check {
        name,
        expected,
        model: LEAST,
        revival: Some(model),
        opening: &[],
        walks: None,
    };
    let control = |&(departures, failure): &(&'static [Departure], Failure)| {
        let names: Vec<_> = departures.iter().map(|it| format!("{it:?}")).collect();
        check(
            format!("{name}: {}", names.join(" and ")),
            Some(failure),
            Model { departures, ..model },
        )
    };
    [check(name.into(), None, model)].into_iter().chain(controls.iter().map(control)).collect()
}
