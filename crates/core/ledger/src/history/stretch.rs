//! Reads all of a group's changes in a span of time, account by account.

use super::{
    Group, page,
    statement::{CHANGES_BYTES, Past, sketch},
    walk::{Met, Next, Place, walk},
};
use crate::{keys::Account, overlay::Overlay, summary::Summary};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Refusal, refusal::Reason};
use serde::{Deserialize, Serialize};

/// Each may take two reads of the disk, and the group's writes wait meanwhile.
const MAX_LONG_VALUES: usize = 256;

/// Asks for the changes in `(after, through]`, as far as that is final.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Stretch {
    pub after: u64,
    pub through: u64,
    pub from: Place,
}

/// Some of those.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// As in [`News`](super::News).
    pub changes: Bytes,
    /// How far the span is final. The rest of it must be asked for with this.
    pub through: u64,
    /// The accounts that it has dealt with have no further change up to this time, which is final too.
    pub quiet_through: u64,
    /// The time of the group's last.
    pub last_change: u64,
    /// Where the rest begins, if there is any.
    pub rest: Option<Place>,
}

impl Stretch {
    pub(crate) fn read(
        &self,
        summary: &Summary,
        overlay: &mut Overlay<'_>,
    ) -> Result<Excerpt, Refusal> {
        let (&Stretch { after, ref from, .. }, kept_after) = (self, summary.extent.kept_after);
        if after < kept_after {
            let message = format!("changes up to {kept_after} have expired");
            return Err(Refusal::new(Reason::TooOld, message));
        }
        let mut quiet_through = summary.final_through();
        let through = self.through.min(quiet_through);
        let (mut sketches, mut bytes, mut long_values) = (Vec::new(), 0, 0);
        let mut rest =
            walk(overlay, (from, after), &mut |Met { account, last_time, value, .. }| {
                let done = if account.name == from.account {
                    (from.after.saturating_add(1), from.further)
                } else {
                    (0, 0)
                };
                let lines = page::decode(last_time, value)?.changes;
                let ties = lines.chunk_by(|one, next| one.label.time == next.label.time);
                for (tie, line) in ties.flat_map(|tied| (0..).zip(tied)) {
                    let time = line.label.time;
                    if time > through {
                        quiet_through = quiet_through.min(time - 1);
                        return Some(Next::Account);
                    }
                    if time <= after || (time, tie) < done {
                        continue;
                    }
                    if bytes >= CHANGES_BYTES || long_values >= MAX_LONG_VALUES {
                        return Some(Next::Stop(place_before(account.name, time, tie)));
                    }
                    let sketch = sketch(account, line);
                    (bytes, long_values) =
                        (bytes + sketch.0.encoded_len(), long_values + sketch.1.len());
                    sketches.push((sketch, tie));
                }
                Some(Next::Page)
            });
        let (mut changes, mut parts) = (Vec::new(), (summary.settlement, summary.extent));
        for (sketch, tie) in sketches {
            let name = sketch.0.account.clone();
            if changes.len() >= CHANGES_BYTES {
                rest = Some(place_before(&name, sketch.0.time, tie));
                break;
            }
            let (settlement, extent) = &mut parts;
            let group = Group { overlay, settlement, extent, numbers: summary.numbers };
            let change = Past { account: Account::new(&name), group }.complete(sketch);
            prost::encoding::message::encode(1, &change, &mut changes);
        }
        Ok(Excerpt {
            changes: changes.into(),
            through,
            quiet_through,
            last_change: summary.extent.last_change,
            rest,
        })
    }
}

fn place_before(account: &[u8], time: u64, tie: u32) -> Place {
    Place { account: account.into(), after: time - 1, further: tie }
}
