//! What each group holds from the start, in a cluster that an earlier release has written to.

use super::{Oracle, account, history::request};
use crate::world::Contents;
use bytes::Bytes;
use quillmark_ledger::{Batch, Cache, Ledger, MemoryData};
use quillmark_model::CopyId;

const AMOUNT: i64 = 100;
const STATE_HASH: Bytes = Bytes::from_static(b"inherited");

/// A copy that has no sums.
#[derive(Clone)]
pub(crate) struct Heritage {
    pub(crate) summary: Bytes,
    pub(crate) contents: Contents,
}

impl Oracle {
    pub(crate) fn bequeath(&mut self, groups: u64) {
        let (data, mut cache) = (MemoryData::default(), Cache::default());
        let mut ledger = Ledger::open(&data, 0, CopyId::BOOTSTRAP, &[], &mut cache);
        ledger.apply(
            &Batch::new(1, vec![request(account::deposit_ops(AMOUNT, STATE_HASH), 0)]),
            drop,
        );
        let (summary, changes) = ledger.close();
        let contents = changes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
        self.copies.heritage = Some(Heritage { summary, contents });
        (0..groups).for_each(|group| self.history.begin_with(group, AMOUNT, STATE_HASH));
    }
}
