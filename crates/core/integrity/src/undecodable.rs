//! The undecodable records that must go before damaged data is accepted. No backup could get past
//! them, and no request can delete them.

use crate::mend::{Loan, MAX_BYTES, OVERHEAD_BYTES, Objection};
use bytes::Bytes;
use quillmark_ledger::{Decodability, Head};

/// The illegible records of one copy.
pub struct UndecodableRecords {
    time: u64,
    deletions: Result<Vec<Loan>, Objection>,
    bytes: usize,
}

impl UndecodableRecords {
    /// For the copy that has this head.
    pub fn new(head: Head) -> UndecodableRecords {
        UndecodableRecords { time: head.time, deletions: Ok(Vec::new()), bytes: 0 }
    }

    /// Takes the copy's next record.
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        let Ok(deletions) = &mut self.deletions else { return };
        match Decodability::of(key, value, self.time) {
            Decodability::Decodable => {}
            Decodability::Undecodable if self.bytes < MAX_BYTES => {
                self.bytes += OVERHEAD_BYTES + key.len() + value.len();
                let [key, value] = [key, value].map(Bytes::copy_from_slice);
                deletions.push(Loan { key, own: Some(value), lent: None });
            }
            _ => self.deletions = Err(Objection::Unusable),
        }
    }

    /// What deletes them, unless the copy would be of no use even then.
    pub fn deletions(self) -> Result<Vec<Loan>, Objection> {
        self.deletions
    }
}
