//! Memory that a disk can read or fill directly.

use std::{
    io,
    ops::{Deref, DerefMut},
};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

/// The log is written in whole pages. So no write shares a sector with another, which it could tear.
pub(super) const PAGE_BYTES: usize = 4096;

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; PAGE_BYTES]);

/// Bytes that begin at a page.
#[derive(Default)]
pub(super) struct Block {
    pages: Vec<Page>,
    length: usize,
}

impl Block {
    pub(super) fn zeros(length: usize) -> Block {
        let mut block = Block::default();
        block.set_length(length);
        block
    }

    /// What it gains may be left from earlier use.
    pub(super) fn set_length(&mut self, length: usize) {
        if length > self.capacity() {
            self.pages.resize(length.div_ceil(PAGE_BYTES), Page::new_zeroed());
        }
        self.length = length;
    }

    pub(super) fn capacity(&self) -> usize {
        self.pages.len() * PAGE_BYTES
    }

    /// Returns the new end, for the caller to fill.
    #[inline]
    pub(super) fn grow(&mut self, bytes: usize) -> &mut [u8] {
        let start = self.length;
        self.set_length(start + bytes);
        &mut self[start..]
    }

    pub(super) fn fill_last_page(&mut self) {
        self.grow(self.length.next_multiple_of(PAGE_BYTES) - self.length).fill(0);
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.pages.as_bytes()[..self.length]
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.pages.as_mut_bytes()[..self.length]
    }
}

impl io::Write for Block {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.grow(bytes.len()).copy_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
