//! The same for exports and backups.

use super::*;

/// Takes an extract of account 0 between two writes, and has `spoil` at it once both have run.
fn violations_with(spoil: impl FnOnce(&mut Extract, &mut Scene)) -> Vec<Violation> {
    let mut scene = Scene::new();
    scene.run(Action::Hold);
    let began = scene.run(Action::Post(5)).attempts[0].ended + 1;
    let (state, entries) = (scene.store.states[0], scene.store.entries[0].clone());
    let account = scene.run(Action::Post(7)).account;
    let mut extract = Extract { account, began, ended: began + 1, state, entries };
    spoil(&mut extract, &mut scene);
    scene.extracts.push(extract);
    scene.violations()
}

#[test]
fn an_extract_of_one_moment_passes_even_if_its_last_write_went_unanswered() {
    assert_eq!(violations_with(|_, _| {}), []);
    assert_eq!(
        violations_with(|_, scene| scene.records[3].attempts[0].outcome = Outcome::Unknown),
        []
    );
}

#[test]
fn a_changed_missing_or_added_key_makes_an_extract_wrong() {
    let spoilers: [fn(&mut Extract); 6] = [
        |it| it.state.balance += 1,
        |it| it.state.holder = 0,
        |it| it.state.last = 3,
        |it| it.entries.retain(|&number| number != 3),
        |it| it.entries.push(99),
        |it| (it.state, it.entries) = Default::default(),
    ];
    for spoil in spoilers {
        assert_eq!(violations_with(|extract, _| spoil(extract)), [WrongExtract]);
        let unanswered = violations_with(|extract, scene| {
            scene.records[3].attempts[0].outcome = Outcome::Unknown;
            spoil(extract);
        });
        assert_eq!(unanswered, [WrongExtract]);
    }
}

#[test]
fn an_extract_from_before_its_command_or_after_it_is_wrong() {
    for shift in [2 * SECOND, -SECOND] {
        let shifted = |it: &mut Extract, _: &mut Scene| {
            (it.began, it.ended) = (it.began + shift, it.ended + shift)
        };
        assert_eq!(violations_with(shifted), [WrongExtract]);
    }
}
