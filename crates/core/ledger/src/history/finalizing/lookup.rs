//! Finds a change that has yet to be finalized.

use super::{Details, Group, Label, RECORD, Recorder, Unfinalized, backlog};
use crate::overlay::Span;

impl Unfinalized {
    /// Its account, and the rest but for its keys.
    fn label(&self) -> Option<(&[u8], Label<'_>)> {
        let details: Details<'_> = postcard::from_bytes(&self.details).ok()?;
        Some((details.account, details.label(self.time)))
    }
}

impl Recorder {
    /// Those of the changes that the present entry has deferred, each after its account.
    pub(crate) fn unfinalized_labels(&self) -> impl Iterator<Item = (&[u8], Label<'_>)> {
        self.unfinalized.iter().filter_map(Unfinalized::label)
    }

    /// Shows the account and label of each change that waits, of this entry or an earlier one, at least `through` a time.
    pub(crate) fn visit_unfinalized(
        &self,
        through: u64,
        group: &Group<'_, '_>,
        show: &mut dyn FnMut(&[u8], Label<'_>),
    ) {
        self.unfinalized_labels().for_each(|(name, label)| show(name, label));
        let [start, end] = keys_through(through);
        group.overlay.scan(Span::ascending(&start, &end), &mut |_, record| {
            group.overlay.demand(RECORD, visit(record, &mut *show)).is_some()
        });
    }
}

/// The range of the backlog's records that may hold a change up to `time`.
pub(crate) fn keys_through(time: u64) -> [Vec<u8>; 2] {
    [0, time.saturating_add(1)].map(|it| backlog::key(it, 0, 0))
}

/// Shows the account and label of each change in one of them. `None` if it is malformed.
pub(crate) fn visit(mut record: &[u8], mut show: impl FnMut(&[u8], Label<'_>)) -> Option<()> {
    while !record.is_empty() {
        let change: Unfinalized;
        (change, record) = postcard::take_from_bytes(record).ok()?;
        let (account, label) = change.label()?;
        show(account, label);
    }
    Some(())
}
