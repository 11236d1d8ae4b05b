//! Judges the books by the four rules of ledger time in `quillmark.proto`. It does no search.

mod cuts;
mod fates;
mod feed;
mod order;
mod replay;
mod statements;

use super::record::Books;
use crate::check::{Promise, Report};
use replay::Replay;
use std::collections::{BTreeMap, BTreeSet};

/// Adds its verdicts to `report`.
pub fn check(books: &Books, report: &mut Report) {
    for answer in &books.malformed {
        report.require(Promise::Atomic, false, || format!("malformed: {answer}"));
    }
    super::rules::check(&books.ruled, report);
    let is_closed = statements::are_whole(&books.closing, books);
    report.require(Promise::Service, is_closed, || "the books could not be closed".into());
    if !is_closed {
        return;
    }
    let writes = fates::writes(books);
    fates::check(books, &writes, report);
    let replay = Replay::run(books, &writes, report);
    let reads = fates::reads(books);
    reads.iter().for_each(|read| replay.check_read(read, report));
    order::check(&writes, &reads, report);
    statements::check(books, &replay, report);
    feed::check(books, &replay, report);
    cuts::check(books, &writes, &replay, report);
}

/// For each group, when each write that raised its version was first sent.
pub fn writes_by_group(books: &Books) -> BTreeMap<u64, Vec<u64>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for write in fates::writes(books) {
        let legs = write.call.legs.iter().filter(|leg| leg.writes());
        for group in BTreeSet::from_iter(legs.map(|leg| books.accounts[leg.account].1)) {
            groups.entry(group).or_default().push(write.call.first_sent());
        }
    }
    let times = books.ruled.times();
    for call in books.ruled.calls.iter().filter(|it| times.contains_key(&it.token)) {
        for group in
            BTreeSet::from_iter(call.legs.iter().map(|leg| books.ruled.accounts[leg.account].1))
        {
            groups.entry(group).or_default().push(call.sent);
        }
    }
    groups
}
