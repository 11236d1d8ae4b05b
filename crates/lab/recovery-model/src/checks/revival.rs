//! The checks in which a group is revived.

use super::{Check, LEAST};
use crate::{
    Failure::{self, *},
    Outcome,
    revival::{
        Departure::{self, *},
        Model, metadata,
    },
};

/// A search for the given failure, or for any.
pub(super) type Search = Box<dyn Fn(Option<Failure>) -> Outcome>;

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
        metadata_group(),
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

fn metadata_group() -> Vec<Check> {
    use metadata::{Departure, Departure::*, Model};
    let check = |name: &str, model: Model, controls: &[(Departure, Failure)]| {
        let search = |departure| -> Search {
            Box::new(move |sought| Model { departure, ..model }.search(sought))
        };
        let control = |&(it, failure): &(Departure, Failure)| {
            check_by(format!("{name}: {it:?}"), Some(failure), search(Some(it)))
        };
        let check = check_by(name.into(), None, search(None));
        [check].into_iter().chain(controls.iter().map(control)).collect::<Vec<_>>()
    };
    let mut checks = check(
        "revival, the metadata group restarts",
        Model { restarts: 2, has_rollback: false, departure: None },
        &[(OwnLogDecides, Stranded)],
    );
    checks.extend(check(
        "revival, the metadata group has an old copy",
        Model { restarts: 0, has_rollback: true, departure: None },
        &[
            (OwnLogDecides, Split),
            (LeapUnnoticed, Split),
            (NobodyAsked, Lost),
            (LeapUnspread, Split),
        ],
    ));
    checks
}

fn check_by(name: String, expected: Option<Failure>, search: Search) -> Check {
    Check { name, expected, model: LEAST, revival: Some(search), opening: &[], walks: None }
}

/// A check of `model`, followed by its controls.
fn check(name: &str, model: Model, controls: &[(&'static [Departure], Failure)]) -> Vec<Check> {
    let check = |name, expected, model: Model| {
        check_by(name, expected, Box::new(move |sought| model.search(sought)))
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
