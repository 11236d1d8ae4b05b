//! A group's share in transactions: the participant's side of two-phase commit.
//!
//! Each group checks its legs, keeps them as an *intent*, and *votes* with its ledger time. The
//! first leg's group is the primary, which is called the *home*, and the first decision in its log
//! stands. Intents, their locks and decisions are keys of the copy, so snapshots and checksums
//! cover them. The head counts them, so a group that has none looks nothing up.

mod conflicts;
mod decide;
mod encoded;
mod forced_recovery;
mod locks;
mod prepare;
mod queries;
mod records;
mod standing;
mod step;
mod store;
mod usual_legs;
mod vote_summary;

pub(crate) use conflicts::is_held;
pub use encoded::Encoded;
pub(crate) use forced_recovery::note_forced_recovery;
pub use queries::{visit_intents, visit_intents_from};
pub(crate) use records::Tally;
pub use records::Unfinished;
pub use standing::{
    CREDIT_LIMIT, Conclusion, Credit, Credited, Demand, Deposit, LATE_LEGS, Mark, OwedLeg, Payee,
    PayerGroups, Payment, PrepareId, RESENT_WITHIN_NANOS, Reconcile, STANDING_TERM_NANOS,
    StandingPrepare, Survey, Terms,
};
pub use step::{Answer, Attempt, Counted, Orphan, Prepare, Role, Seen, Step, Verdict, Work};
pub(crate) use store::{Commit, Records, TransactionStore};

use crate::{HistoryRpc, Oversized};
use quillmark_proto::{Op, Refusal, Reply, Request, op::Kind, refusal::Reason};

/// Runs a step of an entry, at the time that `store` has just given it.
pub(crate) fn run(
    step: &[u8],
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Result<Reply, Oversized> {
    let step = Step::decode(step);
    match &step {
        // A cut or a sweep raises the time of every group, which the transaction coordinator need
        // not hear of.
        Some(Step::Forget(attempts)) if attempts.is_empty() => {}
        Some(Step::Collect(_)) => {}
        Some(Step::Pay(it)) if it.conclusion.is_none() => tally.has_paid = true,
        _ => tally.has_news = true,
    }
    let answer = match step {
        Some(Step::Pay(payment)) => return standing::payment::pay(&payment, tally, store),
        Some(Step::Open(prepare, asked_at)) => standing::open(&prepare, asked_at, tally, store),
        Some(Step::Deposit(deposit)) => standing::deposit(&deposit, tally, store),
        Some(Step::Seal(id)) => standing::seal(id, tally, store),
        Some(Step::Collect(collection)) => {
            store.raise_time(collection.fence);
            let unconfirmed = standing::reconciliation::span(tally, store);
            store.collect(&collection.marking(unconfirmed))
        }
        Some(Step::Reconcile(step)) => {
            return Ok(standing::reconciliation::run(step, tally, store));
        }
        Some(Step::Run(work)) => return prepare::run_whole(&work, tally, store),
        Some(Step::Prepare(prepare, forgotten)) => {
            decide::forget(&forgotten, tally, store);
            return prepare::prepare(prepare, &[], tally, store);
        }
        Some(Step::Conclude(prepare, forgotten, votes)) => {
            decide::forget(&forgotten, tally, store);
            return prepare::prepare(prepare, &votes, tally, store);
        }
        Some(Step::QueryStatus(attempt)) => decide::query_status(attempt, tally, store),
        Some(Step::WithdrawVote(attempt)) => decide::withdraw_vote(attempt, tally, store),
        Some(Step::Decide(attempt, verdict)) => decide::decide(attempt, verdict, tally, store),
        Some(Step::Resolve(attempt, counted)) => decide::resolve(attempt, counted, tally, store),
        Some(Step::Forget(attempts)) => decide::forget(&attempts, tally, store),
        Some(Step::HistoryRpc(HistoryRpc::Expire(expiry))) => return Ok(store.expire(&expiry)),
        Some(Step::HistoryRpc(HistoryRpc::Promote(promotion))) => {
            return Ok(store.promote(&promotion));
        }
        Some(Step::HistoryRpc(HistoryRpc::Pass)) => Answer::Ended,
        _ => return Ok(malformed()),
    };
    Ok(answer.at(store.time().max(tally.abort_watermark)))
}

/// Answers a step that does not write.
pub(crate) fn read(step: &[u8], tally: &Tally, store: &mut impl Records) -> Reply {
    match Step::decode(step) {
        Some(Step::Read { legs, .. }) => queries::read_legs(&legs, tally, store),
        Some(Step::ReadAgain { legs, seen, .. }) => {
            queries::read_legs_again(&legs, seen, tally, store)
        }
        Some(Step::ScanOrphans { through, from }) => {
            queries::scan_orphans(through, from, tally, store).at(store.time())
        }
        Some(Step::ListStanding) => standing::list(tally, store),
        Some(Step::Survey(account)) => standing::reads::survey(&account, tally, store),
        Some(Step::ReadAtMark { request, mark, stamp }) if is_plain_read(&request) => {
            standing::reads::read_at_mark(&request, (mark, stamp), tally, store)
        }
        Some(Step::Reconcile(Reconcile::Look(lookup))) => {
            standing::reconciliation::look(lookup, tally, store)
        }
        Some(Step::OutcomeLookup(lookup)) => queries::lookup(lookup, tally, store).at(store.time()),
        Some(Step::HistoryRpc(HistoryRpc::Read(time_range))) => store.read_changes(&time_range),
        _ => malformed(),
    }
}

/// Whether a request only reads the keys of one account, as they are now.
pub fn is_plain_read(request: &Request) -> bool {
    let is_special =
        |op: &Op| matches!(op.kind, Some(Kind::Step(_) | Kind::Statement(_) | Kind::Transact(_)));
    !request.writes() && !request.ops.iter().any(is_special)
}

fn malformed() -> Reply {
    Refusal::new(Reason::Invalid, "a step of a transaction is malformed").into()
}
