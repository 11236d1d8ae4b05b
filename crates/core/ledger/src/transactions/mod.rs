//! A group's share in transactions.
//!
//! Each group checks its legs, keeps them as an *intent*, and *votes* with its time. The first leg's group
//! is the *home*, and the first decision in its log stands. Intents, their locks and decisions are keys of
//! the copy, so snapshots, sums and receipts cover them. The head counts them, so a group that has none
//! looks nothing up.

mod books;
mod cohorts;
mod conflicts;
mod decide;
mod locks;
mod prepare;
mod records;
mod step;
mod survey;

pub(crate) use books::{Books, Commit, Records};
pub(crate) use conflicts::is_held;
pub(crate) use records::Tally;
pub use records::Unfinished;
pub use step::{Answer, Attempt, Counted, Leftover, Prepare, Role, Step, Verdict, Work};

use crate::Oversized;
use quillmark_proto::{Refusal, Reply, refusal::Reason};

/// Runs a step of an entry, at the time that `books` has just given it.
pub(crate) fn run(
    step: &[u8],
    tally: &mut Tally,
    books: &mut impl Books,
) -> Result<Reply, Oversized> {
    tally.has_news = true;
    let answer = match Step::decode(step) {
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
        Some(Step::Decide(attempt, verdict)) => decide::decide(attempt, verdict, tally, books),
        Some(Step::Resolve(attempt, counted)) => decide::resolve(attempt, counted, tally, books),
        Some(Step::Forget(attempts)) => decide::forget(&attempts, tally, books),
        _ => return Ok(malformed()),
    };
    Ok(answer.at(books.time().max(tally.bar)))
}

/// Answers a step that does not write.
pub(crate) fn read(step: &[u8], tally: &Tally, books: &mut impl Records) -> Reply {
    match Step::decode(step) {
        Some(Step::Look { legs, .. }) => survey::look(&legs, tally, books),
        Some(Step::Survey { through, from }) => {
            survey::survey(through, from, tally, books).at(books.time())
        }
        _ => malformed(),
    }
}

fn malformed() -> Reply {
    Refusal::new(Reason::Invalid, "a step of a transaction is malformed").into()
}
