//! Broken promises, and the counts that give weight to their absence.

use serde::Serialize;
use std::collections::BTreeMap;

/// Beyond these, violations of a kind are only counted.
const EXAMPLES_PER_KIND: usize = 3;

/// A way in which a run can fail.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Violation {
    #[strum(to_string = "acknowledged writes lost")]
    LostWrite,
    #[strum(to_string = "refused or aborted writes applied")]
    RefusedWriteApplied,
    #[strum(to_string = "expired requests run")]
    ExpiredRequestRun,
    #[strum(to_string = "resends with another outcome")]
    ResendDiffers,
    #[strum(to_string = "versions skipped or used twice")]
    VersionCount,
    #[strum(to_string = "answers out of real-time order")]
    StaleAnswer,
    #[strum(to_string = "wrong values")]
    WrongValue,
    #[strum(to_string = "wrong exports or backups")]
    WrongExtract,
    #[strum(to_string = "wrong statements")]
    WrongStatement,
    #[strum(to_string = "faults in the feed")]
    WrongFeed,
    #[strum(to_string = "books that did not balance")]
    Unbalanced,
    #[strum(to_string = "broken rules, or needless declines")]
    BrokenRule,
    #[strum(to_string = "payments in no serial order")]
    NotSerializable,
    #[strum(to_string = "non-linearizable accounts")]
    NotLinearizable,
    #[strum(to_string = "accounts left undecided")]
    Undecided,
    #[strum(to_string = "malformed replies")]
    MalformedReply,
    #[strum(to_string = "answers from removed replicas")]
    RemovedReplicaAnswered,
    #[strum(to_string = "removed replicas with a role")]
    RemovedReplicaActive,
    #[strum(to_string = "groups that did not recover")]
    GroupUnavailable,
    #[strum(to_string = "moves or rebuilds left stuck")]
    Stuck,
    #[strum(to_string = "unexpected exits")]
    UnexpectedExit,
}

/// One violation, described.
#[derive(Debug, Clone, Serialize)]
pub struct Example {
    /// The group concerned, if there is one.
    pub group: Option<u64>,
    /// What was seen.
    pub detail: String,
}

/// The violations of one kind.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Violations {
    /// How many there were.
    pub count: u64,
    /// The first few.
    pub examples: Vec<Example>,
}

/// What a run, or a part of one, has shown.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Findings {
    /// Empty if every promise held.
    pub violations: BTreeMap<Violation, Violations>,
    /// What was done and checked, by name.
    pub counts: BTreeMap<String, u64>,
}

impl Findings {
    pub(crate) fn report(&mut self, kind: Violation, group: Option<u64>, detail: impl ToString) {
        let violations = self.violations.entry(kind).or_default();
        violations.count += 1;
        if violations.examples.len() < EXAMPLES_PER_KIND {
            violations.examples.push(Example { group, detail: detail.to_string() });
        }
    }

    pub(crate) fn count(&mut self, name: &str, amount: usize) {
        *self.counts.entry(name.into()).or_default() += amount as u64;
    }

    pub(crate) fn merge(&mut self, other: Findings) {
        for (kind, theirs) in other.violations {
            let ours = self.violations.entry(kind).or_default();
            ours.count += theirs.count;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES_PER_KIND);
        }
        for (name, amount) in other.counts {
            self.count(&name, amount as usize);
        }
    }
}
