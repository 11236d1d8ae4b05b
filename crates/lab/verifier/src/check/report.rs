//! The promises, and how each fared.

use std::{collections::BTreeMap, fmt};

const MAX_EXAMPLES: usize = 5;

/// What the system's documents promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged write is never lost.
    Durable,
    /// Reads, writes and aborts of a group fit one order, which agrees with real time.
    Linearizable,
    /// A request's operations run together or not at all, and give the right results.
    Atomic,
    /// A resent write runs at most once, and its copies get one outcome.
    AtMostOnce,
    /// A write that was refused or aborted has no effect.
    RefusalsHaveNoEffect,
    /// A write that arrives after its deadline never runs.
    Deadlines,
    /// The writes, run one at a time in the order of their ledger times, explain every answer.
    Replay,
    /// Writes that conflict have different ledger times.
    Conflicts,
    /// The order of requests that conflict agrees with real time, across accounts.
    Serializable,
    /// Statements show exactly the writes that ran, each in all its accounts, and are final.
    History,
    /// The feed has each account's changes in order, at least once, and none behind a watermark.
    Feed,
    /// At any one ledger time, the accounts hold just the money that was deposited.
    Conservation,
    /// No write breaks a rule or spends what is held, and nothing is declined that breaks none.
    Rules,
    /// A replica whose removal was acknowledged never answers or takes a role again.
    RemovalsAreFinal,
    /// Every copy of a group ends up holding what its leader answers.
    CopiesAgree,
    /// A move ends once its nodes run, and acknowledges the removal of each of its replicas.
    MovesEnd,
    /// An export or a backup holds every earlier write, and each group as of one moment.
    Backups,
    /// Every group serves while a majority can, and after the faults.
    Service,
    /// `status` and `cluster wait` tell the truth, and mistaken commands are refused.
    Commands,
    /// No node exits unasked, and SIGTERM ends one with 0 within 10 s.
    Processes,
}

/// What was checked, and what was broken.
#[derive(Default)]
pub struct Report {
    /// For each promise, how many cases were judged, and a description of each that broke it.
    promises: BTreeMap<Promise, (u64, Vec<String>)>,
    counts: BTreeMap<String, u64>,
}

impl Report {
    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.promises.values().all(|(_, breaches)| breaches.is_empty())
    }

    /// How often the promise was broken.
    pub fn breaches(&self, promise: Promise) -> usize {
        self.promises.get(&promise).map_or(0, |(_, breaches)| breaches.len())
    }

    /// Each breach, described.
    pub fn each_breach(&self) -> impl Iterator<Item = (Promise, &String)> {
        self.promises.iter().flat_map(|(&promise, it)| it.1.iter().map(move |it| (promise, it)))
    }

    /// What was done and checked, by name.
    pub fn counts(&self) -> &BTreeMap<String, u64> {
        &self.counts
    }

    pub(crate) fn require(
        &mut self,
        promise: Promise,
        held: bool,
        breach: impl FnOnce() -> String,
    ) {
        let (cases, breaches) = self.promises.entry(promise).or_default();
        *cases += 1;
        if !held {
            breaches.push(breach());
        }
    }

    pub(crate) fn count(&mut self, what: &str, amount: u64) {
        *self.counts.entry(what.into()).or_default() += amount;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(out, "{count:>10}  {what}")?;
        }
        writeln!(out, "\n{:<22}{:>10}{:>8}", "Promise", "Cases", "Broken")?;
        for (promise, (cases, breaches)) in &self.promises {
            writeln!(out, "{:<22}{cases:>10}{:>8}", format!("{promise:?}"), breaches.len())?;
            for breach in breaches.iter().take(MAX_EXAMPLES) {
                writeln!(out, "    {breach}")?;
            }
        }
        write!(
            out,
            "\n{}",
            if self.passed() { "Every promise held." } else { "A promise was broken." }
        )
    }
}
