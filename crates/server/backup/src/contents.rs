//! A summary of a set of records, by which a restored cluster is compared with its backup.

use crate::{
    Reader,
    block::{self, Record},
    bookmark::ACCOUNT,
    cut,
    walk::Ended,
};
use anyhow::Result;
use quillmark_proto::Cut;

/// It does not depend on the order of the records, nor on how they are divided into groups.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Contents {
    pub(crate) keys: u64,
    /// Of those, and of all history.
    pub(crate) sum: u64,
}

impl Contents {
    /// Reads these groups as they are now, but for the bookmark. Also returns those that are still loading.
    pub(crate) async fn of_groups(
        reader: &Reader,
        groups: Vec<u64>,
    ) -> Result<(Contents, Vec<u64>)> {
        let cut =
            Cut { time: reader.time_for_cut(None).await?, history_after: Some(0), only_key: None };
        let add = |group: &mut Contents, mut records: Vec<Record>| {
            records.retain(|it| it.account != ACCOUNT);
            *group = group.and(Contents::of(&records));
        };
        let (mut all, mut loading) = (Contents::default(), Vec::new());
        let end = |group, Ended { wanted, revision, .. }| {
            all = all.and(group);
            loading.extend(revision.is_loading.then_some(wanted.group));
            Ok(())
        };
        cut::gather(reader, (cut, groups), Contents::default, add, end).await?;
        Ok((all, loading))
    }

    pub(crate) fn of(records: &[Record]) -> Contents {
        let keys = records.iter().filter(|it| !it.is_history()).count() as u64;
        Contents { keys, sum: block::sum(records) }
    }

    pub(crate) fn and(self, other: Contents) -> Contents {
        Contents { keys: self.keys + other.keys, sum: self.sum.wrapping_add(other.sum) }
    }
}
