//! A group's share in transactions.
//!
//! Each group checks its legs, keeps them as an *intent*, and *votes* with its time. The first leg's group
//! is the *home*, and the first decision in its log stands. Intents, their locks and decisions are keys of
//! the copy, so snapshots, sums and state hashes cover them. The head counts them, so a group that
//! has none looks nothing up.

mod books;
mod cohorts;
mod conflicts;
mod decide;
mod encoded;
mod locks;
mod prepare;
mod queries;
mod records;
mod revival;
mod standing;
mod step;

pub(crate) use books::{Books, Commit, Records};
pub(crate) use conflicts::is_held;
pub use encoded::Encoded;
pub use queries::{visit_intents, visit_intents_from};
pub(crate) use records::Tally;
pub use records::Unfinished;
pub(crate) use revival::note_revival;
pub use standing::{
    CREDIT_LIMIT, Conclusion, Credit, Credited, Demand, Deposit, LATE_LEGS, Mark, OwedLeg, Payee,
    PayerGroups, Payment, PrepareId, RESENT_WITHIN_NANOS, Reconcile, STANDING_TERM_NANOS,
    StandingPrepare, Survey, Terms,
};
pub use step::{Answer, Attempt, Counted, Leftover, Prepare, Role, Seen, Step, Verdict, Work};

use crate::{Errand, Oversized};
use quillmark_proto::{Op, Refusal, Reply, Request, op::Kind, refusal::Reason};

/// Runs a step of an entry, at the time that `books` has just given it.
pub(crate) fn run(
    step: &[u8],
    tally: &mut Tally,
    books: &mut impl Books,
) -> Result<Reply, Oversized> {
    let step = Step::decode(step);
    match &step {
        // A cut or a sweep raises the time of every group, which the manager need not hear of.
        Some(Step::Forget(attempts)) if attempts.is_empty() => {}
        Some(Step::Collect(_)) => {}
        Some(Step::Pay(it)) if it.conclusion.is_none() => tally.has_paid = true,
        _ => tally.has_news = true,
    }
    let answer = match step {
        Some(Step::Pay(payment)) => return standing::payment::pay(&payment, tally, books),
        Some(Step::Open(prepare, asked_at)) => standing::open(&prepare, asked_at, tally, books),
        Some(Step::Deposit(deposit)) => standing::deposit(&deposit, tally, books),
        Some(Step::Seal(id)) => standing::seal(id, tally, books),
        Some(Step::Collect(collection)) => {
            books.raise_time(collection.fence);
            let unconfirmed = standing::reconciliation::span(tally, books);
            books.collect(&collection.marking(unconfirmed))
        }
        Some(Step::Reconcile(step)) => {
            return Ok(standing::reconciliation::run(step, tally, books));
        }
        Some(Step::Run(work)) => return prepare::run_whole(&work, tally, books),
        Some(Step::Prepare(prepare, forgotten)) => {
            decide::forget(&forgotten, tally, books);
            return prepare::prepare(prepare, &[], tally, books);
        }
        Some(Step::Conclude(prepare, forgotten, votes)) => {
            decide::forget(&forgotten, tally, books);
            return prepare::prepare(prepare, &votes, tally, books);
        }
        Some(Step::Inquire(attempt)) => decide::inquire(attempt, tally, books),
        Some(Step::Retract(attempt)) => decide::retract(attempt, tally, books),
        Some(Step::Decide(attempt, verdict)) => decide::decide(attempt, verdict, tally, books),
        Some(Step::Resolve(attempt, counted)) => decide::resolve(attempt, counted, tally, books),
        Some(Step::Forget(attempts)) => decide::forget(&attempts, tally, books),
        Some(Step::Errand(Errand::Expire(expiry))) => return Ok(books.expire(&expiry)),
        Some(Step::Errand(Errand::Promote(promotion))) => return Ok(books.promote(&promotion)),
        Some(Step::Errand(Errand::Pass)) => Answer::Ended,
        _ => return Ok(malformed()),
    };
    Ok(answer.at(books.time().max(tally.bar)))
}

/// Answers a step that does not write.
pub(crate) fn read(step: &[u8], tally: &Tally, books: &mut impl Records) -> Reply {
    match Step::decode(step) {
        Some(Step::Look { legs, .. }) => queries::look(&legs, tally, books),
        Some(Step::LookAgain { legs, seen, .. }) => queries::look_again(&legs, seen, tally, books),
        Some(Step::Search { through, from }) => {
            queries::search(through, from, tally, books).at(books.time())
        }
        Some(Step::ListStanding) => standing::list(tally, books),
        Some(Step::Survey(account)) => standing::reads::survey(&account, tally, books),
        Some(Step::ReadAtMark { request, mark, stamp }) if is_plain_read(&request) => {
            standing::reads::read_at_mark(&request, (mark, stamp), tally, books)
        }
        Some(Step::Reconcile(Reconcile::Look(trace))) => {
            standing::reconciliation::look(trace, tally, books)
        }
        Some(Step::Trace(trace)) => queries::trace(trace, tally, books).at(books.time()),
        Some(Step::Errand(Errand::Read(stretch))) => books.read_changes(&stretch),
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
