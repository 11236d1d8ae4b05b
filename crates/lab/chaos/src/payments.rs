//! Payments between accounts, beside the other load and in the same groups.
//!
//! The verifier makes and judges them. This tells it where the nodes are, and takes trial balances.

use crate::{Findings, Violation, history::Micros, run::Run};
use anyhow::Result;
use quillmark_verifier::books;
use quillmark_verifier::check::{Promise, Report};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs::File, sync::Arc, time::Duration};

/// There is one call to the payments' accounts for this many to the quiet groups.
pub(crate) const RARITY: u32 = 5;
const PAUSE: Duration = Duration::from_secs(2);

/// Goes on until the run stops. Under faults, any may fail.
pub(crate) async fn keep_balancing(run: Arc<Run>, binary: PathBuf) -> Result<()> {
    while !run.stopping() {
        balance(&run, &binary).await?;
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

/// Returns whether `quillmark trial-balance` gave a sum.
pub(crate) async fn balance(run: &Run, binary: &Path) -> Result<bool> {
    let outcome = run.teller.trial_balance(binary, &run.routing.addresses().join(",")).await?;
    if let Err(said) = &outcome {
        run.note(format_args!("trial-balance: {said}"));
        run.count("trial balances that gave no sum", 1);
    }
    Ok(outcome.is_ok())
}

/// Returns, for each group, when each of the writes that raised its version was sent.
///
/// If a promise was broken, it leaves the record in `directory`.
pub(crate) fn judge(
    run: &Run,
    directory: &Path,
    findings: &mut Findings,
) -> Result<BTreeMap<u64, Vec<Micros>>> {
    let (record, mut report) = (run.teller.take_books(), Report::default());
    books::check(&record, &mut report);
    report.each_breach().for_each(|(promise, detail)| findings.report(kind(promise), None, detail));
    report.counts().iter().for_each(|(name, &count)| findings.count(name, count as usize));
    // Read in this order, so that no write seems later than it was.
    let (ours, theirs) = (run.now(), run.teller.now() as Micros + 1);
    let convert = |sent: Vec<u64>| sent.iter().map(|&at| at as Micros - theirs + ours).collect();
    let groups = books::writes_by_group(&record).into_iter();
    if !report.passed() {
        let mut file = BufWriter::new(File::create(directory.join("payments.json"))?);
        serde_json::to_writer(&mut file, &record)?;
        file.flush()?;
    }
    Ok(groups.map(|(group, sent)| (group, convert(sent))).collect())
}

fn kind(promise: Promise) -> Violation {
    match promise {
        Promise::Durable => Violation::LostWrite,
        Promise::AtMostOnce => Violation::ResendDiffers,
        Promise::RefusalsHaveNoEffect => Violation::RefusedWriteApplied,
        Promise::Atomic => Violation::MalformedReply,
        Promise::Conflicts | Promise::Serializable => Violation::NotSerializable,
        Promise::History => Violation::WrongStatement,
        Promise::Feed => Violation::WrongFeed,
        Promise::Conservation => Violation::Unbalanced,
        Promise::Rules => Violation::BrokenRule,
        Promise::Backups => Violation::WrongExtract,
        Promise::Service => Violation::GroupUnavailable,
        _ => Violation::WrongValue,
    }
}
