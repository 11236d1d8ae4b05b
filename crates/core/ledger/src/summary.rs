//! What a group keeps beside its accounts.

use crate::{Sums, format, head::SIGNATURE_BYTES, numbers::NumberNames, outcomes::Outcomes};
use serde::{Deserialize, Serialize};

/// The fields that serde skips follow the others, in a way that depends on the format's version.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) version: u64,
    /// The time of the entry that made this version.
    pub(crate) changed_unix_micros: u64,
    /// The latest deadline of any write that had an id.
    pub(crate) resendable_until_unix_micros: u64,
    pub(crate) numbers: NumberNames,
    pub(crate) outcomes: Outcomes,
    /// The greatest that any write has had.
    #[serde(skip)]
    pub(crate) restore_epoch: u64,
    /// Of all that has changed since the summary was first signed, and all that has been adopted.
    #[serde(skip)]
    pub(crate) sums: Sums,
    /// A group that held nothing when its sums began counts as adopted once.
    #[serde(skip)]
    pub(crate) adoptions: u32,
    /// The greatest ledger time of any entry or write.
    #[serde(skip)]
    pub(crate) time: u64,
}

impl Summary {
    /// `None` if it is malformed. A group that was never written has an empty one.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Summary> {
        let summary = match bytes.first() {
            None => Summary { adoptions: 1, ..Summary::default() },
            Some(&format::SIGNED_VERSION) => {
                let body = &bytes[..bytes.len().checked_sub(SIGNATURE_BYTES)?];
                let (summary, restore_epoch, sums, adoptions, time) = format::decode(body)?;
                Summary { restore_epoch, sums, adoptions, time, ..summary }
            }
            Some(&version) => {
                let (summary, rest): (Summary, _) = format::decode_front(bytes)?;
                let restore_epoch = match rest.try_into() {
                    Ok(epoch) if version != format::FIRST_VERSION => u64::from_le_bytes(epoch),
                    _ if rest.is_empty() => 0,
                    _ => return None,
                };
                let is_empty = summary.version == 0 && !summary.outcomes.has_records();
                Summary { restore_epoch, adoptions: is_empty.into(), ..summary }
            }
        };
        (summary.version < format::LARGEST_COUNT && summary.outcomes.is_well_formed())
            .then_some(summary)
    }

    /// One of the signed version ends with room for its signature.
    pub(crate) fn encode(&self, version: u8) -> Vec<u8> {
        match (version, self.restore_epoch) {
            (format::SIGNED_VERSION, epoch) => {
                let signature = [0u8; SIGNATURE_BYTES];
                format::encode(
                    version,
                    &(self, epoch, self.sums, self.adoptions, self.time, signature),
                )
            }
            (_, 0) => format::encode(version, self),
            (_, epoch) => format::encode(version, &(self, epoch.to_le_bytes())),
        }
    }
}
