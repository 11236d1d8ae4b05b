//! Ids that the group issues, for writes whose deadlines it has forgotten.
//!
//! Once the clocks have run ahead and come back, new writes come with deadlines that are forgotten.
//! Nothing tells an id of the client's choosing from a forgotten one. But an id that was issued in this
//! epoch cannot have run before the epoch began, so only what has been forgotten since counts against it.

use super::Identity;
use crate::{
    encoding::{Reader, Writer},
    format::LARGEST_COUNT,
};
use quillmark_proto::limits::ID_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) type Id = [u8; ID_BYTES];

pub(super) struct Epoch {
    /// It only rises.
    number: u64,
    /// The latest deadline that has been forgotten since it began.
    latest: u64,
}

impl Epoch {
    pub(super) fn numbered(number: u64) -> Epoch {
        Epoch { number, latest: 0 }
    }

    /// One in which `deadline` is not forgotten. That is the `present` one, if it will do.
    pub(super) fn for_deadline(present: Option<Epoch>, deadline: u64) -> Epoch {
        match present {
            Some(epoch) if epoch.latest < deadline => epoch,
            _ => Epoch::numbered(present.map_or(0, |it| it.number + 1)),
        }
    }

    pub(super) fn decode(from: &mut Reader<'_>) -> Option<Epoch> {
        let number = from.varint().filter(|&it| it < LARGEST_COUNT)?;
        Some(Epoch { number, latest: from.varint()? })
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.number);
        out.varint(self.latest);
    }

    pub(super) fn forget(&mut self, deadline: u64) {
        self.latest = self.latest.max(deadline);
    }

    /// Every copy of a write is given the same one.
    pub(super) fn id_in_place_of(&self, refused: &Id) -> Id {
        self.sign(xxh3_64(refused))
    }

    /// Whether the outcome of `write` would still be known, had it run.
    pub(super) fn covers(&self, write: &Identity) -> bool {
        self.latest < write.deadline && self.has_issued(&write.id)
    }

    pub(super) fn has_issued(&self, id: &Id) -> bool {
        self.sign(u128::from_le_bytes(*id) as u64) == *id
    }

    /// One half tells writes apart, and the other ties that to this epoch.
    fn sign(&self, half: u64) -> Id {
        let signature = xxh3_64_with_seed(&half.to_le_bytes(), self.number);
        (u128::from(signature) << 64 | u128::from(half)).to_le_bytes()
    }
}
