//! Drops the write to RocksDB's manifest that a power cut has torn.
//!
//! RocksDB forgives a last record that is short, but not one that fails its checksum. Nor can the
//! file itself tell a torn write from damage. The log can: if it records nothing beyond the sound
//! part, then losing the rest is no worse than a crash just before it was written.

use super::sequence::{is_count_of_flushes, reached_at};
use crate::OpenError;
use crc_fast::{CrcAlgorithm, Digest, checksum};
use std::{
    fs::{self, File},
    io::ErrorKind,
    path::Path,
};

/// A record is cut into fragments so that none crosses the end of a block.
const BLOCK_BYTES: usize = 32 << 10;
/// A fragment begins with its checksum, its length and its kind.
const HEADER_BYTES: usize = 7;
const WHOLE: u8 = 1;
const FIRST: u8 = 2;
const MIDDLE: u8 = 3;
const LAST: u8 = 4;

/// The records before the first that is not whole.
#[derive(Default)]
struct SoundPart {
    bytes: usize,
    /// The highest sequence number in them.
    sequence: Option<u64>,
    /// Where the first fragment that is not sound begins, or else the end.
    next: usize,
}

/// Cuts the manifest in `directory` back to its sound part, if the log has `logged` no more.
/// Otherwise nothing is changed, since RocksDB would delete every table that the rest names.
pub(crate) fn truncate_torn_end(
    directory: &Path,
    logged: impl FnOnce() -> Result<u64, OpenError>,
) -> Result<(), OpenError> {
    let read = || {
        let current = fs::read_to_string(directory.join("CURRENT"))?;
        let number = current.trim_end().strip_prefix("MANIFEST-");
        number.and_then(|it| it.parse::<u64>().ok()).ok_or(ErrorKind::InvalidData)?;
        let path = directory.join(current.trim_end());
        fs::read(&path).map(|contents| (path, contents))
    };
    let (path, contents) = match read() {
        // The store is new, or RocksDB will say what is wrong with it.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
            return Ok(());
        }
        outcome => outcome?,
    };
    let sound = SoundPart::of(&contents);
    if sound.bytes == contents.len() {
        return Ok(());
    }
    let logged = logged()?;
    let is_earlier = is_count_of_flushes(logged);
    // The rest may add incoming copies that such a log names, so only a short end is forgiven.
    if is_earlier && is_cut_short(&contents[sound.next..]) {
        return Ok(());
    }
    if is_earlier || sound.sequence.map(reached_at) < Some(logged) {
        return Err(OpenError::damaged("synced records of the state store's manifest are bad"));
    }
    tracing::warn!(bytes = contents.len() - sound.bytes, "dropping the manifest's torn end");
    let file = File::options().write(true).open(path)?;
    file.set_len(sound.bytes as u64)?;
    Ok(file.sync_all()?)
}

impl SoundPart {
    fn of(contents: &[u8]) -> SoundPart {
        let (mut sound, mut offset, mut record) = (SoundPart::default(), 0, None::<Vec<u8>>);
        loop {
            let left = BLOCK_BYTES - offset % BLOCK_BYTES;
            if left < HEADER_BYTES {
                offset += left;
                continue;
            }
            sound.next = offset.min(contents.len());
            let block = contents.get(offset..contents.len().min(offset + left));
            let Some((kind, body)) = block.and_then(fragment) else { return sound };
            offset += HEADER_BYTES + body.len();
            match (kind, &mut record) {
                (WHOLE | FIRST, None) => record = Some(body.to_vec()),
                (MIDDLE | LAST, Some(record)) => record.extend_from_slice(body),
                _ => return sound,
            }
            if let Some(record) = record.take_if(|_| matches!(kind, WHOLE | LAST)) {
                let sequence = sound.sequence.max(last_sequence(&record));
                sound = SoundPart { bytes: offset, sequence, ..sound };
            }
        }
    }
}

/// The kind and body of the fragment that `bytes` begin with, if it is sound.
fn fragment(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (stored, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let covered = rest.get(..=usize::from(u16::from_le_bytes(*length)))?;
    (masked(checksum(CrcAlgorithm::Crc32Iscsi, covered)) == *stored)
        .then(|| (covered[0], &covered[1..]))
}

/// Whether `bytes` end within their first fragment. One whose length is damaged may seem to, but
/// then some part of it has the right checksum.
fn is_cut_short(bytes: &[u8]) -> bool {
    let Some((&[ref stored @ .., low, high], rest)) = bytes.split_first_chunk::<6>() else {
        return true;
    };
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    let ends_it = |&byte: &u8| {
        digest.update(&[byte]);
        masked(digest.finalize()) == *stored
    };
    rest.len() <= usize::from(u16::from_le_bytes([low, high])) && !rest.iter().any(ends_it)
}

/// A checksum as it is stored.
fn masked(sum: u64) -> [u8; 4] {
    (sum as u32).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}

/// A record is a list of tagged fields, in which this one follows only a few names and numbers.
fn last_sequence(mut record: &[u8]) -> Option<u64> {
    const LAST_SEQUENCE: u64 = 4;
    const NUMBERS: [u64; 5] = [2, 3, 9, 10, 203];
    const NAMES: [u64; 2] = [1, 8193];
    loop {
        let ((tag, number), rest) = postcard::take_from_bytes::<(u64, u64)>(record).ok()?;
        record = match tag {
            LAST_SEQUENCE => return Some(number),
            _ if NUMBERS.contains(&tag) => rest,
            _ if NAMES.contains(&tag) => rest.get(number as usize..)?,
            _ => return None,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(sequence: u8) -> Vec<u8> {
        let covered = [WHOLE, 4, sequence];
        [&masked(checksum(CrcAlgorithm::Crc32Iscsi, &covered))[..], &[2, 0], &covered].concat()
    }

    /// The log of version 0.2 counted only flushes, and the last record may add an incoming copy.
    #[test]
    fn a_log_of_the_earlier_release_lets_no_damage_pass_for_a_tear() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("MANIFEST-000005");
        fs::write(directory.path().join("CURRENT"), "MANIFEST-000005\n").unwrap();
        let look = |contents: &[u8]| {
            fs::write(&path, contents).unwrap();
            let outcome = truncate_torn_end(directory.path(), || Ok(3));
            assert_eq!(fs::read(&path).unwrap(), contents);
            outcome
        };
        let sound = [record(7), record(8)].concat();
        for bit in record(7).len() * 8..sound.len() * 8 {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(look(&damaged), Err(OpenError::Damaged(_))), "bit {bit}");
        }
        // That release survived a write that was cut short.
        (record(7).len()..=sound.len()).for_each(|end| look(&sound[..end]).unwrap());
    }
}
