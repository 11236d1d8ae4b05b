//! A summary of a set of records, by which a restored cluster is compared with its backup.

use crate::{
    Reader,
    block::{self, Record},
    reader::{cut, range_reader::Ended},
    restore::checkpoint::ACCOUNT,
};
use anyhow::Result;
use quillmark_proto::Cut;
use std::slice;

/// It does not depend on the order of the records, nor on how they are divided into groups.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Contents {
    pub(crate) keys: u64,
    key_sum: u64,
    history_sum: u64,
}

impl Contents {
    /// Reads these groups as they are now, but for the restore checkpoint. Also returns those that
    /// are still loading.
    pub(crate) async fn of_groups(
        reader: &Reader,
        groups: Vec<u64>,
    ) -> Result<(Contents, Vec<u64>)> {
        let cut = Cut {
            time: reader.time_for_cut(None).await?,
            history_after: Some(0),
            ..Cut::default()
        };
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
        let one = |record: &Record| match (record.is_history(), block::sum(slice::from_ref(record)))
        {
            (true, history_sum) => Contents { keys: 0, key_sum: 0, history_sum },
            (false, key_sum) => Contents { keys: 1, key_sum, history_sum: 0 },
        };
        records.iter().map(one).fold(Contents::default(), Contents::and)
    }

    /// What the records add to their groups' sums.
    pub(crate) fn sum(self) -> u64 {
        self.key_sum.wrapping_add(self.history_sum)
    }

    /// With the same values, whatever their history.
    pub(crate) fn has_keys_of(self, other: Contents) -> bool {
        (self.keys, self.key_sum) == (other.keys, other.key_sum)
    }

    pub(crate) fn and(self, other: Contents) -> Contents {
        Contents {
            keys: self.keys + other.keys,
            key_sum: self.key_sum.wrapping_add(other.key_sum),
            history_sum: self.history_sum.wrapping_add(other.history_sum),
        }
    }
}
