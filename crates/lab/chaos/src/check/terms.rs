//! What all the checks speak of.

use crate::{
    Findings, Violation,
    account::Action,
    history::{Found, Micros},
    removals::RemovalsByGroup,
};
use std::{collections::BTreeMap, fmt::Display};

/// What the checks must know besides the records.
#[derive(Debug, Default)]
pub(crate) struct Setting {
    /// How far the nodes' clocks may be from the clients'.
    pub(crate) clock_error: Micros,
    pub(crate) removals: RemovalsByGroup,
    /// For each group, when each payment that changed it was sent. Each took a version that no answer here reports.
    pub(crate) payments: BTreeMap<u64, Vec<Micros>>,
}

/// A request that was answered: a write once however often it was sent, a read once per answer.
#[derive(Debug, Clone, Copy)]
pub(super) struct Event {
    pub(super) call: Invocation,
    pub(super) returned: Micros,
    pub(super) version: u64,
    pub(super) found: Found,
}

/// A request that may have run.
#[derive(Debug, Clone, Copy)]
pub(super) struct Invocation {
    pub(super) number: u64,
    pub(super) slot: u8,
    pub(super) action: Action,
    pub(super) deadline: Micros,
    /// When the first copy that may have run was sent.
    pub(super) sent: Micros,
}

impl Event {
    pub(super) fn wrote(&self) -> bool {
        self.call.action.writes() && matches!(self.found, Found::Done(_))
    }

    /// The version of the state that it found.
    pub(super) fn version_found(&self) -> u64 {
        self.version.saturating_sub(self.wrote().into())
    }
}

/// The findings, while one group is checked.
pub(super) struct Verdict<'findings> {
    pub(super) group: u64,
    pub(super) findings: &'findings mut Findings,
}

impl Verdict<'_> {
    pub(super) fn report(&mut self, kind: Violation, detail: impl Display) {
        self.findings.report(kind, Some(self.group), detail);
    }

    pub(super) fn count(&mut self, name: &'static str, amount: usize) {
        self.findings.count(name, amount);
    }
}
