//! A node goes by its own clock, unless two others have led it elsewhere, and then not for long.

use crate::event_queue::{Micros, SECOND};
use quillmark_model::NodeId;
use std::{collections::BTreeMap, ops::RangeInclusive};

/// By this much a node may misjudge another's clock, beyond the nearest that it could be.
const DOUBT_MICROS: i64 = 250_000;
/// Clocks that are no further apart agree, and either may be gone by.
const TOLERANCE_MICROS: i64 = 1_000_000;
/// Longer than any packet of a storm straggles.
const SETTLING: Micros = 5 * SECOND;

#[derive(Default)]
pub(crate) struct Clocks {
    /// The least and the greatest error of each machine's clock, since all were last at rest.
    errors: BTreeMap<NodeId, (i64, i64)>,
    /// Since when there has been no storm, and all clocks have been alike.
    calm_since: Option<Micros>,
    /// The nodes that have gone by another time ever since then, though they hear a neighbour.
    astray_since: BTreeMap<NodeId, Micros>,
}

impl Clocks {
    pub(crate) fn note(&mut self, node: NodeId, error: i64) {
        let (least, most) = self.errors.entry(node).or_insert((error, error));
        (*least, *most) = (error.min(*least), error.max(*most));
    }

    /// `node` takes the time to be `reckoned`, while its clock shows `own`.
    pub(crate) fn check(&self, node: NodeId, reckoned: u64, own: u64, truth: u64) {
        let error = reckoned as i64 - truth as i64;
        assert!(
            reckoned == own || self.credible(node).is_some_and(|it| it.contains(&error)),
            "node {node} goes by a time that neither its own clock has shown, nor two others"
        );
    }

    /// The errors that `node` may take up. There are none until clocks have differed. A clock that is
    /// known only roughly is taken to be as near its own as it could be, so any between count too.
    fn credible(&self, node: NodeId) -> Option<RangeInclusive<i64>> {
        let (mut leasts, mut mosts): (Vec<_>, Vec<_>) = self.errors.values().copied().unzip();
        leasts.sort_unstable();
        mosts.sort_unstable_by(|a, b| b.cmp(a));
        let second = |it: &[i64]| it[1.min(it.len() - 1)];
        let own = self.errors[&node];
        let least = own.0.min(leasts[0].max(second(&leasts) - TOLERANCE_MICROS));
        let most = own.1.max(mosts[0].min(second(&mosts) + TOLERANCE_MICROS));
        (leasts[0] < mosts[0]).then(|| least - DOUBT_MICROS..=most + DOUBT_MICROS)
    }

    /// Called now and then. `astray` are the nodes that do not go by their own clocks, each with whether
    /// it hears a neighbour. The past is forgotten once nothing `is_held` that could bring it back.
    pub(crate) fn review(
        &mut self,
        now: Micros,
        is_calm: bool,
        is_held: bool,
        astray: &BTreeMap<NodeId, bool>,
    ) {
        self.calm_since = is_calm.then(|| self.calm_since.unwrap_or(now));
        self.astray_since.retain(|node, _| is_calm && astray.get(node) == Some(&true));
        for (&node, _) in astray.iter().filter(|(_, hears)| is_calm && **hears) {
            let since = *self.astray_since.entry(node).or_insert(now);
            assert!(now - since < SETTLING, "node {node} keeps to a time that no clock shows");
        }
        if is_held || !astray.is_empty() {
            self.calm_since = None;
        } else if self.calm_since.is_some_and(|since| now - since >= SETTLING) {
            self.errors.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000_000;

    fn with_errors(errors: [i64; 3]) -> Clocks {
        let mut clocks = Clocks::default();
        for (node, error) in (1..).zip(errors) {
            clocks.note(node, 0);
            clocks.note(node, error);
        }
        clocks
    }

    #[test]
    fn it_takes_two_wrong_clocks_to_excuse_a_node_whose_own_is_right() {
        let excuses = |errors| with_errors(errors).credible(1).is_some_and(|it| it.contains(&HOUR));
        assert!(!excuses([0, HOUR, 0]));
        assert!(!excuses([0, HOUR, HOUR / 2]));
        assert!(excuses([0, HOUR, HOUR]));
    }

    #[test]
    #[should_panic(expected = "keeps to a time")]
    fn a_node_must_return_to_its_own_clock_once_all_are_alike() {
        let mut clocks = with_errors([HOUR; 3]);
        for now in [0, SETTLING] {
            clocks.review(now, true, false, &[(1, true)].into());
        }
    }
}
