//! The first bytes in each direction.

use super::Violation;
use bytes::{Buf, BufMut};
use quillmark_model::NodeId;

const MAGIC: u32 = u32::from_le_bytes(*b"QMRK");
/// Rises with any change to what peers send one another, the coordinator's notes included.
const VERSION: u16 = 3;

/// What a connection is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Link = 0,
    Bulk = 1,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hello {
    pub(crate) purpose: Purpose,
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
}

impl Hello {
    pub(crate) const SIZE: usize = 15;

    /// What the other end says if it accepts.
    pub(crate) fn answer(self) -> Hello {
        Hello { from: self.to, to: self.from, ..self }
    }

    pub(crate) fn encode(self) -> [u8; Hello::SIZE] {
        let mut bytes = [0; Hello::SIZE];
        let mut out = &mut bytes[..];
        out.put_u32_le(MAGIC);
        out.put_u16_le(VERSION);
        out.put_u8(self.purpose as u8);
        out.put_u32_le(self.from);
        out.put_u32_le(self.to);
        bytes
    }

    pub(crate) fn decode(bytes: &[u8; Hello::SIZE]) -> Result<Hello, Violation> {
        let mut bytes = &bytes[..];
        if bytes.get_u32_le() != MAGIC {
            return Err(Violation::Magic);
        }
        let purpose = match (bytes.get_u16_le(), bytes.get_u8()) {
            (VERSION, 0) => Purpose::Link,
            (VERSION, 1) => Purpose::Bulk,
            (VERSION, _) => return Err(Violation::Malformed),
            (version, _) => return Err(Violation::Version(version)),
        };
        match (bytes.get_u32_le(), bytes.get_u32_le()) {
            (0, _) | (_, 0) => Err(Violation::Identity),
            (from, to) => Ok(Hello { purpose, from, to }),
        }
    }
}
