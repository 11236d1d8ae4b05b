//! A page that is too large for one write of a restore, since very many of its changes have one time.
//!
//! It is loaded in *pieces*, in order, each alone in its load. A piece ends with a change, so what has come so far
//! is always a page. It is the byte 3, the page's time as a word, its offset as a varint, and then its bytes.

use super::{
    Unloaded,
    backup_record::{BackupRecord, Meaning},
    page,
};
use crate::{
    content_checksum::weight,
    encoding::{Reader, Writer},
    keys::Account,
    overlay::{Overlay, Span},
};

const TAG: u8 = 3;
/// Half a request, and more than any one change takes.
const PIECE_BYTES: usize = 128 << 10;

pub(super) struct Piece<'a> {
    pub(super) time: u64,
    offset: usize,
    bytes: &'a [u8],
}

/// A page with one more piece.
pub(super) struct Grown {
    pub(super) key: Vec<u8>,
    pub(super) old_weight: u64,
    pub(super) page: Vec<u8>,
}

/// What to load in place of a backup's record of history, unless that fits one write.
pub fn pieces_of(record: &[u8]) -> Option<Vec<Vec<u8>>> {
    let whole = BackupRecord::decode(record).filter(|it| it.value.len() > PIECE_BYTES)?;
    let Meaning::Page(time, page) = whole.meaning()? else { return None };
    let (mut pieces, mut offset) = (Vec::new(), 0);
    let mut ends = page.changes.iter().map(|it| it.end).peekable();
    while let Some(end) = ends.next() {
        if ends.peek().is_none_or(|next| next - offset > PIECE_BYTES) {
            let mut piece = vec![TAG];
            piece.word(time);
            piece.varint(offset as u64);
            piece.extend_from_slice(&whole.value[offset..end]);
            pieces.push(piece);
            offset = end;
        }
    }
    Some(pieces)
}

impl<'a> Piece<'a> {
    pub(super) fn decode(record: &'a [u8]) -> Option<Piece<'a>> {
        let mut from = Reader(record.strip_prefix(&[TAG])?);
        Some(Piece { time: from.word()?, offset: from.varint32()? as usize, bytes: from.0 })
    }

    /// `None` if the page has it already.
    pub(super) fn added(
        &self,
        account: Account<'_>,
        overlay: &Overlay<'_>,
    ) -> Result<Option<Grown>, Unloaded> {
        let (key, mut page, mut old_weight) = (page::key(account, self.time), Vec::new(), 0);
        overlay.scan(Span::ascending(&key, &[&key[..], &[0]].concat()), &mut |_, value| {
            (page, old_weight) = (value.to_vec(), weight(&key, value));
            false
        });
        match page.get(self.offset..) {
            Some(rest) if rest.starts_with(self.bytes) => return Ok(None),
            Some([]) => page.extend_from_slice(self.bytes),
            _ => return Err(Unloaded::Mismatch),
        }
        page::decode(self.time, &page).ok_or(Unloaded::Malformed)?;
        Ok(Some(Grown { key, old_weight, page }))
    }
}
