//! Storing the groups of one slice, and describing them for its index.

use crate::{
    Reader, Repository, Tally,
    compat::unadopted::next_confirmed,
    reader::{
        cut,
        range_reader::{Ended, RangeReader, Step},
    },
    repository::{difference::foundation, names::folder_of, sum_of},
    server::copies::is_unused,
};
use anyhow::{Context, Result};
use quillmark_proto::{Base, Cut, HashRange, Revision};
use std::{collections::BTreeMap, mem, ops::Range};

/// What an earlier backup of a slice holds that may be referred to.
#[derive(Default)]
pub(crate) struct Earlier {
    /// The name of its index.
    pub(crate) index: String,
    /// By their first and last hashes.
    pub(crate) ranges: BTreeMap<(u64, u64), (HashRange, Base)>,
}

/// Stores the records of `groups` at `time` that the `earlier` backup lacks.
///
/// If no copy of a group can be proved, its first reading is kept and marked. That may be all there is
/// of it, and the other groups must not go without a backup.
pub(crate) async fn store(
    reader: &Reader,
    repository: &Repository,
    (backup, time): (&str, u64),
    groups: Range<u64>,
    Earlier { index, ranges: mut earlier }: Earlier,
    tally: &Tally,
) -> Result<Vec<HashRange>> {
    let mut request = cut::request(Cut { time, history_after: Some(0), ..Cut::default() }, groups);
    let fingerprint = |range: &HashRange| range.revision?.fingerprint;
    for wanted in &mut request.groups {
        if let Some((range, base)) = earlier.get(&reader.hashes_of(wanted.group)) {
            wanted.known_sum = fingerprint(range);
            wanted.base = Some(*base).filter(|_| !foundation(&range.extents).is_empty());
        }
    }
    request.destination = Some(repository.destination(backup, index));
    let mut range_reader = RangeReader::new(reader, request, Some(repository.clone()));
    let range = |group, revision: Revision, extents, is_unproved| {
        let (first, last) = reader.hashes_of(group);
        HashRange { first, last, revision: Some(revision), extents, is_unproved }
    };
    let (mut ranges, mut extents, mut unproved) = (Vec::new(), Vec::new(), BTreeMap::new());
    while let Some(step) = next_confirmed(&mut range_reader).await? {
        let copied = match step {
            Step::Extent(extent) => {
                extents.push(extent);
                continue;
            }
            Step::Restart => {
                extents.clear();
                continue;
            }
            Step::Unproved(group, revision) => {
                let reading = range(group, revision, mem::take(&mut extents), true);
                unproved.entry(group).or_insert(reading);
                continue;
            }
            Step::Unchanged(group, revision) => {
                let known = earlier.remove(&reader.hashes_of(group)).map(|it| it.0);
                let known = known.filter(|it| fingerprint(it) == revision.fingerprint);
                let known = known.context("a node skipped a group")?;
                let revision = Revision { sum: sum_of(&known), ..revision };
                ranges.push(range(group, revision, known.extents, false));
                tally.update(|counts| counts.unchanged_groups += 1);
                continue;
            }
            Step::End(Ended { revision, .. }) if is_unused(revision) && extents.is_empty() => {
                continue;
            }
            Step::End(Ended { wanted, revision, .. }) => {
                range(wanted.group, revision, mem::take(&mut extents), false)
            }
            Step::Abandoned(group) => unproved.remove(&group).context("a group has no node")?,
            Step::Block(_) => unreachable!("the walk stores every block"),
        };
        let new = copied.extents.iter().filter(|it| folder_of(&it.part) == backup);
        new.for_each(|extent| tally.add_extent(extent));
        ranges.push(copied);
    }
    Ok(ranges)
}
