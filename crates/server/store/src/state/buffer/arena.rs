//! Writes, one after another, in chunks that are given back all together and used again.

use super::{
    pool::{MAX_CHUNK_BYTES, Pool},
    write::{Space, Write},
};
use bytes::Bytes;
use quillmark_model::{ChangeRef, PackedChanges};
use quillmark_scheduler::prefetch;
use std::{iter, mem};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// About what a posting takes.
pub(super) const USUAL_WRITE_BYTES: usize = 640;

/// Where a write is: a chunk's number, and an offset within it. Zero is nowhere.
pub(super) type Address = u32;

/// Where a change is.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// Counts the large writes from one. With zero, `offset` is an [`Address`].
    large: u32,
    offset: u32,
}

#[derive(Default)]
#[repr(C)]
pub(super) struct Arena {
    open: Vec<u8>,
    bytes: usize,
    /// The first is empty.
    full: Vec<Vec<u8>>,
    /// The changes of each write that would take over half a chunk.
    large: Vec<Bytes>,
}

/// What precedes each write's changes.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    copy: u64,
    previous: Address,
    large: u32,
    data_bytes: u32,
    record_bytes: u32,
}

/// A write where it lies.
#[derive(Clone, Copy)]
pub(super) struct Stored<'a> {
    pub(super) write: Write<'a>,
    /// Of its first change. Its records follow its data.
    place: Place,
    /// The group's write before it.
    pub(super) previous: Address,
}

impl<'a> Stored<'a> {
    /// Those that it changes in `space`, each with the place of its change.
    pub(super) fn keys(self, space: Space) -> impl Iterator<Item = (&'a [u8], Place)> {
        let Stored { write: Write { copy, data, records }, mut place, .. } = self;
        let (skipped, packed) = match space {
            Space::Records => (data.len(), records),
            Space::Copy(number) => (0, if number == copy { data } else { &[] }),
        };
        place.offset += skipped as u32;
        PackedChanges::new(packed).map(move |(key, value)| {
            let offset = place.offset + PackedChanges::size_of(key, value) as u32;
            let next = Place { offset, ..place };
            (key, mem::replace(&mut place, next))
        })
    }
}

impl Arena {
    /// The memory that it uses, but for the rest of its last chunk.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn add(&mut self, write: Write<'_>, previous: Address, pool: &Pool) -> Address {
        let Write { copy, mut data, mut records } = write;
        let length = |part: &[u8]| u32::try_from(part.len()).expect("no write takes 4 GiB");
        let (data_bytes, record_bytes) = (length(data), length(records));
        let mut header = Header { copy, previous, large: 0, data_bytes, record_bytes };
        self.bytes += header.bytes();
        if header.bytes() > pool.chunk_bytes() / 2 {
            self.large.push([mem::take(&mut data), mem::take(&mut records)].concat().into());
            header.large = self.large.len() as u32;
        }
        let left = self.open.capacity() - self.open.len();
        if left < header.bytes() {
            self.full.push(mem::replace(&mut self.open, pool.take()));
            self.bytes += left;
        }
        let address = self.full.len() * MAX_CHUNK_BYTES + self.open.len();
        for part in [header.as_bytes(), data, records] {
            self.open.extend_from_slice(part);
        }
        address.try_into().expect("the buffer is smaller than 4 GiB")
    }

    /// `None` if no write is there.
    pub(super) fn get(&self, address: Address) -> Option<Stored<'_>> {
        let (header, _) =
            Header::read_from_prefix((address != 0).then(|| self.at(address))?).ok()?;
        let Header { copy, previous, large, data_bytes, record_bytes } = header;
        let offset = if large == 0 { address + size_of::<Header>() as u32 } else { 0 };
        let place = Place { large, offset };
        let (data, rest) = self.from(place).split_at(data_bytes as usize);
        let write = Write { copy, data, records: &rest[..record_bytes as usize] };
        Some(Stored { write, place, previous })
    }

    /// In the order in which they were added.
    pub(super) fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        (1..=self.full.len()).flat_map(move |chunk| {
            let mut offset = 0;
            iter::from_fn(move || {
                let address =
                    (offset < MAX_CHUNK_BYTES).then_some(chunk * MAX_CHUNK_BYTES + offset);
                let Stored { write, place, .. } = self.get(address? as Address)?;
                let inline = if place.large == 0 { write.bytes() } else { 0 };
                offset += size_of::<Header>() + inline;
                Some(write)
            })
        })
    }

    /// The write at `last`, and then each that it follows.
    pub(super) fn chain(&self, last: Address) -> impl Iterator<Item = Stored<'_>> {
        let mut next = last;
        iter::from_fn(move || {
            let bytes = (next != 0).then(|| self.at(next))?;
            prefetch(&bytes[..bytes.len().min(USUAL_WRITE_BYTES)]);
            self.get(next).inspect(|stored| next = stored.previous)
        })
    }

    pub(super) fn end(&self) -> *const i8 {
        self.open.as_ptr_range().end.cast()
    }

    pub(super) fn change(&self, place: Place) -> ChangeRef<'_> {
        PackedChanges::split_first(self.from(place)).expect("a change is there").0
    }

    /// The bytes from there on, to the end of that write at least.
    fn from(&self, Place { large, offset }: Place) -> &[u8] {
        match large.checked_sub(1) {
            None => self.at(offset),
            Some(large) => &self.large[large as usize][offset as usize..],
        }
    }

    /// The `value` of the change at `place`, to keep. That of a large write keeps all that write.
    pub(super) fn share(&self, place: Place, value: &[u8]) -> Bytes {
        match place.large.checked_sub(1) {
            None => Bytes::copy_from_slice(value),
            Some(large) => self.large[large as usize].slice_ref(value),
        }
    }

    pub(super) fn give_back(self, pool: &Pool) {
        pool.give_back(self.full.into_iter().chain([self.open]).skip(1).collect());
    }

    fn at(&self, address: Address) -> &[u8] {
        let chunk = self.full.get(address as usize / MAX_CHUNK_BYTES).unwrap_or(&self.open);
        &chunk[address as usize % MAX_CHUNK_BYTES..]
    }
}

impl Header {
    /// What it and its changes take of a chunk.
    fn bytes(&self) -> usize {
        let changes = self.data_bytes as usize + self.record_bytes as usize;
        size_of::<Header>() + if self.large == 0 { changes } else { 0 }
    }
}
