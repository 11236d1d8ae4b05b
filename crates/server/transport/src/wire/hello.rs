//! The first bytes in each direction. Their layout must never change, since it is how two builds
//! learn whether they have a version of the protocol in common.

use super::Violation;
use bytes::{Buf, BufMut};
use quillmark_model::{NodeId, Versions};

const MAGIC: u32 = u32::from_le_bytes(*b"QMRK");

/// What a connection is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Link,
    Bulk,
    HotLink,
    Steps,
    Feed,
    /// The link of the lane with this number, which is not the first.
    LaneLink(u8),
}

/// The byte of a lane's link is its number more than this.
const LANE_LINKS: u8 = 128;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hello {
    pub(crate) purpose: Purpose,
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
}

impl Hello {
    pub(crate) const SIZE: usize = 17;

    /// What the other end says if it accepts.
    pub(crate) fn answer(self) -> Hello {
        Hello { from: self.to, to: self.from, ..self }
    }

    pub(crate) fn encode(self, versions: Versions) -> [u8; Hello::SIZE] {
        let mut bytes = [0; Hello::SIZE];
        let mut out = &mut bytes[..];
        out.put_u32_le(MAGIC);
        out.put_u16_le(versions.oldest);
        out.put_u16_le(versions.newest);
        out.put_u8(match self.purpose {
            Purpose::Link => 0,
            Purpose::Bulk => 1,
            Purpose::HotLink => 2,
            Purpose::Steps => 3,
            Purpose::Feed => 5,
            Purpose::LaneLink(lane) => LANE_LINKS + lane,
        });
        out.put_u32_le(self.from);
        out.put_u32_le(self.to);
        bytes
    }

    /// Also returns the versions that the other end speaks.
    pub(crate) fn decode(bytes: &[u8; Hello::SIZE]) -> Result<(Hello, Versions), Violation> {
        let mut bytes = &bytes[..];
        if bytes.get_u32_le() != MAGIC {
            return Err(Violation::Magic);
        }
        let versions = Versions { oldest: bytes.get_u16_le(), newest: bytes.get_u16_le() };
        let purpose = match bytes.get_u8() {
            0 => Purpose::Link,
            1 => Purpose::Bulk,
            2 => Purpose::HotLink,
            3 => Purpose::Steps,
            5 => Purpose::Feed,
            byte if byte > LANE_LINKS => Purpose::LaneLink(byte - LANE_LINKS),
            _ => return Err(Violation::Malformed),
        };
        match (bytes.get_u32_le(), bytes.get_u32_le()) {
            (0, _) | (_, 0) => Err(Violation::Identity),
            (from, to) => Ok((Hello { purpose, from, to }, versions)),
        }
    }
}
