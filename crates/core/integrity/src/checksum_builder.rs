//! Computes the content checksums of a replica's data, as it is scanned or as it arrives.

use crate::{CopyReport, Finding, encode_adoption};
use quillmark_ledger::{Adoption, ContentChecksum, Proof, is_well_formed, prove};
use quillmark_model::Applied;
use serde::{Deserialize, Serialize};

/// What the records so far come to.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumBuilder {
    sums: ContentChecksum,
    is_malformed: bool,
}

impl ChecksumBuilder {
    /// Counts a record, given its key within the copy.
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.sums.add(key, value);
        self.is_malformed |= !is_well_formed(key, value);
    }

    /// Whether a snapshot with this head, and these records, may be handed to its replica. One that is
    /// not yet adopted must have the surplus that was [`confirmed`](crate::compat::confirmation),
    /// if any could be.
    pub fn is_fit(&self, applied: &Applied, confirmed: Option<ContentChecksum>) -> bool {
        match self.judge(applied) {
            (Finding::Unadopted, found) => {
                confirmed.is_none() || confirmed == found.map(|it| it.surplus)
            }
            (finding, _) => finding == Finding::Sound,
        }
    }

    /// Enters the verification of the copy that `applied` heads in its report.
    pub fn conclude(&self, applied: &Applied, report: &mut CopyReport) {
        let (finding, adoption) = self.judge(applied);
        report.set_finding(finding);
        report.adoption = adoption.map(encode_adoption).unwrap_or_default();
    }

    fn judge(&self, applied: &Applied) -> (Finding, Option<Adoption>) {
        let (finding, adoption) = match prove(applied, self.sums) {
            Proof::Sound => (Finding::Sound, None),
            Proof::BadHead => (Finding::Malformed, None),
            Proof::Damaged(adoption) => (Finding::Unsound, Some(adoption)),
            Proof::Unadopted(adoption) => (Finding::Unadopted, adoption),
        };
        (if self.is_malformed { Finding::Malformed } else { finding }, adoption)
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(K, V)> for ChecksumBuilder {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(records: I) -> ChecksumBuilder {
        let mut tally = ChecksumBuilder::default();
        records.into_iter().for_each(|(key, value)| tally.add(key.as_ref(), value.as_ref()));
        tally
    }
}
