//! Whether the feed's cursors have been voided since the loss, which every forced recovery waits
//! for.
//!
//! A lost group commits nothing and closes no time, and whatever its survivors have applied is in the best log.
//! So a cursor that is made after the loss covers nothing that the forced recovery takes back.

use crate::survey::Survey;
use quillmark_model::{Disk, MapVersion};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(crate) struct Cursors {
    /// The destroyed disks, and the incarnations of the others. If either changes, more may have
    /// been lost.
    loss: (BTreeSet<Disk>, Vec<u64>),
    ended_in: Option<MapVersion>,
    /// The disks that were destroyed when a leap was last ordered.
    leap_after: Option<BTreeSet<Disk>>,
}

impl Cursors {
    /// A leap voids them too, and there may be no metadata group to ask afterwards.
    pub(crate) fn note_leap(&mut self, survey: &Survey) {
        self.leap_after = Some(survey.destroyed.clone());
    }

    pub(crate) fn note_end(&mut self, version: MapVersion) {
        self.ended_in = Some(version);
    }

    /// A version in which they are void, given the one that this run's leap has reached, if any.
    pub(crate) fn ended_in(
        &mut self,
        survey: &Survey,
        leapt_to: Option<MapVersion>,
    ) -> Option<MapVersion> {
        let loss = (survey.destroyed.clone(), survey.answers.values().map(|it| it.boot).collect());
        if self.loss != loss {
            (self.loss, self.ended_in) = (loss, None);
        }
        self.ended_in.or(leapt_to.filter(|_| self.leap_after.as_ref() == Some(&survey.destroyed)))
    }
}
