//! The credits that a payer's change owes to other groups, and how they are found again.
//!
//! This is the transactional outbox pattern, but that the outbox is history itself, so nothing is ever deleted.

use super::{
    Label, Parties, RECORD, Recorder,
    finalizing::lookup,
    page,
    walk::{Met, Next, Place, walk},
};
use crate::{
    Credit, OwedLeg, PrepareId,
    encoding::{Reader, Writer},
    overlay::{Overlay, Span},
    summary::Summary,
};
use bytes::Bytes;
use quillmark_proto::{Leg, Op};
use serde::{Deserialize, Serialize};

/// A step ends once it has read this much, which keeps a turn short.
const STEP_BYTES: usize = 128 << 10;

/// A leg of a payment that is made under a standing prepare. An outbox holds them one after another.
pub(crate) struct OutboxLeg<'a> {
    pub(crate) prepare: PrepareId,
    pub(crate) account: &'a [u8],
    pub(crate) key: &'a [u8],
    pub(crate) amount: i64,
}

impl<'a> OutboxLeg<'a> {
    /// The balance's key is written as an empty one.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.word(self.prepare.0);
        out.string(self.account);
        out.string(if self.key == super::BALANCE { &[] } else { self.key });
        out.varint(self.amount as u64);
    }

    pub(super) fn read(from: &mut Reader<'a>) -> Option<OutboxLeg<'a>> {
        Some(OutboxLeg {
            prepare: PrepareId(from.word()?),
            account: from.string()?,
            key: Some(from.string()?).filter(|it| !it.is_empty()).unwrap_or(super::BALANCE),
            amount: from.varint()?.try_into().ok()?,
        })
    }
}

/// Asks a group for the credits that it has committed under a standing prepare `after` some time.
///
/// It takes an entry. So each payment that was proposed before is then either found, or never commits.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Collection {
    id: PrepareId,
    after: u64,
    /// The entry is dated beyond this.
    pub(crate) fence: u64,
    from: Cursor,
    /// The span of the group's reconciliation, as `(after, through]`. The group fills it in for each step.
    #[serde(skip)]
    unconfirmed: (u64, u64),
}

/// A change leaves a record of the backlog only for a later one, or for a page. So this order misses none.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
enum Cursor {
    Backlog(Vec<u8>),
    Pages(Place),
}

impl Collection {
    /// The first step. With the prepare's expiry as its `fence`, the group commits no further payment under that.
    pub fn new(id: PrepareId, after: u64, fence: u64) -> Collection {
        Collection { id, after, fence, from: Cursor::Backlog(Vec::new()), unconfirmed: (0, 0) }
    }

    /// The same, but that the credits in this span are marked as [unconfirmed](Credit::is_unconfirmed).
    pub(crate) fn marking(self, unconfirmed: (u64, u64)) -> Collection {
        Collection { unconfirmed, ..self }
    }

    /// Returns encoded credits, of which some may come again, and the next step if there is one. No page may be open.
    pub(crate) fn run(
        &self,
        recorder: Option<&Recorder>,
        summary: &Summary,
        overlay: &Overlay<'_>,
    ) -> (Bytes, Option<Collection>) {
        let mut credits = Vec::new();
        let mut is_whole = true;
        for (payer, label) in recorder.into_iter().flat_map(Recorder::unfinalized_labels) {
            is_whole &= self.take(payer, label, &mut credits).is_some();
        }
        overlay.demand(RECORD, is_whole.then_some(()));
        let mut next = Some(self.from.clone());
        if let Some(Cursor::Backlog(from)) = &next {
            let has_backlog = summary.finalization.first_unfinalized.is_some();
            let rest = has_backlog.then(|| self.read_backlog(from, overlay, &mut credits));
            next = Some(rest.flatten().map_or(Cursor::Pages(Place::default()), Cursor::Backlog));
        }
        if let Some(Cursor::Pages(from)) = &next {
            let has_changes = summary.bounds.last_change > self.after;
            let rest = has_changes.then(|| self.read_pages(from, overlay, &mut credits));
            next = rest.flatten().map(Cursor::Pages);
        }
        (credits.into(), next.map(|from| Collection { from, ..*self }))
    }

    fn read_backlog(
        &self,
        from: &[u8],
        overlay: &Overlay<'_>,
        credits: &mut Vec<u8>,
    ) -> Option<Vec<u8>> {
        let ([start, end], mut rest, mut bytes) = (lookup::keys_through(u64::MAX), None, 0);
        overlay.scan(Span::ascending(from.max(&start), &end), &mut |key, record| {
            if bytes >= STEP_BYTES {
                rest = Some(key.to_vec());
                return false;
            }
            let mut is_whole = true;
            let read = lookup::visit(record, |payer, label| {
                is_whole &= self.take(payer, label, credits).is_some()
            });
            bytes += record.len();
            overlay.demand(RECORD, read.filter(|()| is_whole)).is_some()
        });
        rest
    }

    fn read_pages(
        &self,
        from: &Place,
        overlay: &Overlay<'_>,
        credits: &mut Vec<u8>,
    ) -> Option<Place> {
        let mut bytes = 0;
        walk(overlay, (from, self.after), &mut |_, _| (), &mut |met| {
            let Met { account, last_time, value, .. } = met;
            if bytes >= STEP_BYTES {
                let place =
                    Place { account: account.name.into(), after: last_time - 1, further: 0 };
                return Some(Next::Stop(place));
            }
            bytes += value.len();
            let lines = page::decode(last_time, value)?.changes;
            lines
                .iter()
                .try_for_each(|it| self.take(account.name, it.label, credits))
                .map(|()| Next::Page)
        })
    }

    /// Appends the credit of one change, if it has any. `None` if it is malformed.
    fn take(&self, payer: &[u8], label: Label<'_>, credits: &mut Vec<u8>) -> Option<()> {
        let Label { time, id, accounts, memo, outbox, parties: Parties { caller, .. }, .. } = label;
        let from = &mut Reader(outbox);
        while time > self.after && !from.0.is_empty() {
            let OutboxLeg { prepare, account, key, amount } = OutboxLeg::read(from)?;
            if self.id == PrepareId::RECONCILIATION {
                let [account, key, memo, first_account] =
                    [account, key, memo, payer].map(Bytes::copy_from_slice);
                let leg = Leg::new(account, [Op::add(key, amount, None)]).into();
                let (id, caller) = (id.try_into().ok()?, str::from_utf8(caller).ok()?.into());
                credits.value(&OwedLeg { leg, time, id, accounts, memo, first_account, caller });
            } else if prepare == self.id {
                let is_unconfirmed = self.unconfirmed.0 < time && time <= self.unconfirmed.1;
                Credit {
                    time,
                    id: id.try_into().ok()?,
                    amount,
                    accounts,
                    memo,
                    payer,
                    caller,
                    is_unconfirmed,
                }
                .encode(credits);
            }
        }
        Some(())
    }
}
