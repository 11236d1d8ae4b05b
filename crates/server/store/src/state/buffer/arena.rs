//! Keys and their values, packed into chunks that are freed all together.

use std::{mem, sync::Arc};

const CHUNK_BYTES: usize = 8 << 10;
/// The first chunks are smaller, since every stripe has an arena.
const FIRST_CHUNK_BYTES: usize = 512;
/// A larger value has an allocation of its own, which snapshots share. It is let go when the value
/// is replaced.
pub(super) const MAX_PACKED_BYTES: usize = 512;
const HEADER_BYTES: usize = 12;

/// A chunk's number and an offset within it.
pub(super) type Address = u32;

#[derive(Default)]
pub(super) struct Arena {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    large: Vec<Arc<[u8]>>,
    bytes: usize,
}

/// What precedes each key.
#[derive(Clone, Copy)]
struct Header {
    key_bytes: u16,
    /// How much is set aside at `place`. Without any, `place` counts the large values.
    room: u16,
    place: u32,
    /// Of the value, or one of the two marks.
    length: u32,
}

const DELETED: u32 = u32::MAX;
const WITHDRAWN: u32 = u32::MAX - 1;

impl Arena {
    /// The memory that it uses, with whatever has been overwritten but not freed.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a key, which never moves. `None` is a deletion.
    pub(super) fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Address {
        let address = self.allocate(HEADER_BYTES + key.len());
        self.open.extend_from_slice(&[0; HEADER_BYTES]);
        self.open.extend_from_slice(key);
        let header = Header { key_bytes: key.len() as u16, room: 0, place: 0, length: DELETED };
        self.store(address, header, value);
        address
    }

    pub(super) fn replace(&mut self, address: Address, value: Option<&[u8]>) {
        self.store(address, self.header(address), value);
    }

    /// Makes it as if the key had never been added.
    pub(super) fn withdraw(&mut self, address: Address) {
        self.replace(address, None);
        self.set_header(address, Header { length: WITHDRAWN, ..self.header(address) });
    }

    pub(super) fn is_withdrawn(&self, address: Address) -> bool {
        self.header(address).length == WITHDRAWN
    }

    pub(super) fn key(&self, address: Address) -> &[u8] {
        &self.at(address)[HEADER_BYTES..][..self.header(address).key_bytes.into()]
    }

    pub(super) fn value(&self, address: Address) -> Option<&[u8]> {
        match self.header(address) {
            Header { length: DELETED | WITHDRAWN, .. } => None,
            Header { room: 0, place, .. } => Some(&self.large[place as usize]),
            Header { place, length, .. } => Some(&self.at(place)[..length as usize]),
        }
    }

    /// The value, to keep. Only a small one is copied.
    pub(super) fn share(&self, address: Address) -> Option<Arc<[u8]>> {
        match self.header(address) {
            Header { length: DELETED | WITHDRAWN, .. } => None,
            Header { room: 0, place, .. } => Some(Arc::clone(&self.large[place as usize])),
            _ => self.value(address).map(Arc::from),
        }
    }

    fn store(&mut self, address: Address, mut header: Header, value: Option<&[u8]>) {
        if header.room == 0 && header.length < WITHDRAWN {
            self.bytes -= mem::take(&mut self.large[header.place as usize]).len();
        }
        match value {
            None => {}
            Some(value) if value.len() > MAX_PACKED_BYTES => {
                (header.room, header.place) = (0, self.large.len() as u32);
                self.large.push(value.into());
                self.bytes += value.len() + size_of::<Arc<[u8]>>();
            }
            Some(value) if header.room > 0 && value.len() <= header.room.into() => {
                self.at_mut(header.place)[..value.len()].copy_from_slice(value);
            }
            Some(value) => {
                // A value that has grown once is likely to do so again.
                let room = (value.len() + usize::from(header.room / 2)).max(1);
                (header.room, header.place) = (room as u16, self.allocate(room));
                let end = self.open.len() + room;
                self.open.extend_from_slice(value);
                self.open.resize(end, 0);
            }
        }
        let length = value.map_or(DELETED, |value| value.len() as u32);
        self.set_header(address, Header { length, ..header });
    }

    /// Makes room at the end of the open chunk, which the caller must fill.
    fn allocate(&mut self, bytes: usize) -> Address {
        let left = self.open.capacity() - self.open.len();
        if left < bytes {
            assert!(bytes <= CHUNK_BYTES, "no key is that long");
            let size = (self.bytes / 8).clamp(FIRST_CHUNK_BYTES, CHUNK_BYTES).max(bytes);
            self.full
                .push(mem::replace(&mut self.open, Vec::with_capacity(size.next_power_of_two())));
            self.bytes += left;
        }
        self.bytes += bytes;
        let address = self.full.len() * CHUNK_BYTES + self.open.len();
        address.try_into().expect("the buffer is smaller than 4 GiB")
    }

    fn at(&self, address: Address) -> &[u8] {
        let chunk = self.full.get(address as usize / CHUNK_BYTES).unwrap_or(&self.open);
        &chunk[address as usize % CHUNK_BYTES..]
    }

    fn at_mut(&mut self, address: Address) -> &mut [u8] {
        let chunk = self.full.get_mut(address as usize / CHUNK_BYTES).unwrap_or(&mut self.open);
        &mut chunk[address as usize % CHUNK_BYTES..]
    }

    fn header(&self, address: Address) -> Header {
        let [a, b, c, d, e, f, g, h, i, j, k, l] =
            *self.at(address).first_chunk().expect("a key has a header");
        Header {
            key_bytes: u16::from_le_bytes([a, b]),
            room: u16::from_le_bytes([c, d]),
            place: u32::from_le_bytes([e, f, g, h]),
            length: u32::from_le_bytes([i, j, k, l]),
        }
    }

    fn set_header(&mut self, address: Address, header: Header) {
        let bytes = self.at_mut(address);
        bytes[0..2].copy_from_slice(&header.key_bytes.to_le_bytes());
        bytes[2..4].copy_from_slice(&header.room.to_le_bytes());
        bytes[4..8].copy_from_slice(&header.place.to_le_bytes());
        bytes[8..12].copy_from_slice(&header.length.to_le_bytes());
    }
}
