//! A queue of bytes, which copies small pieces and shares large ones.

use bytes::{Buf, Bytes, BytesMut};
use std::collections::VecDeque;

/// From this size a piece is shared, so that one map or one hot entry waits for many peers as one copy.
const SHARED_BYTES: usize = 4 << 10;
/// The end is closed at this size, so that growing it never copies much.
const CLOSED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Rope {
    closed: VecDeque<Bytes>,
    closed_bytes: usize,
    /// It follows those, and is used again once it has been emptied.
    end: BytesMut,
}

impl Rope {
    pub(crate) fn len(&self) -> usize {
        self.closed_bytes + self.end.len()
    }

    /// Where to write more.
    pub(crate) fn end(&mut self) -> &mut BytesMut {
        if self.end.len() >= CLOSED_BYTES {
            self.close_end();
        }
        &mut self.end
    }

    pub(crate) fn append(&mut self, piece: &Bytes) {
        if piece.len() < SHARED_BYTES {
            return self.end.extend_from_slice(piece);
        }
        self.close_end();
        self.closed_bytes += piece.len();
        self.closed.push_back(piece.clone());
    }

    /// Moves the first `length` bytes to `out`.
    pub(crate) fn cut(&mut self, mut length: usize, out: &mut Vec<u8>) {
        while length > 0
            && let Some(piece) = self.closed.front_mut()
        {
            let taken = piece.len().min(length);
            out.extend_from_slice(&piece[..taken]);
            piece.advance(taken);
            (length, self.closed_bytes) = (length - taken, self.closed_bytes - taken);
            self.closed.pop_front_if(|piece| piece.is_empty());
        }
        out.extend_from_slice(&self.end[..length]);
        if length == self.end.len() { self.end.clear() } else { self.end.advance(length) }
    }

    fn close_end(&mut self) {
        self.closed_bytes += self.end.len();
        self.closed.push_back(self.end.split().freeze());
    }
}
