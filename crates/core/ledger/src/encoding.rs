//! Numbers and strings within the ledger's formats, read where they lie.
//!
//! A varint is the same in Protocol Buffers and in postcard, so these read and write parts of both.

/// The bits of eight bytes of a varint that say that another byte follows.
const CONTINUATIONS: u64 = 0x8080_8080_8080_8080;
/// Those eight are converted at once, since every deadline takes as many. These are the bits in the
/// lower halves of their pairs, of their fours and of all, each with the gap above them.
const HALVES: [(u64, u32); 3] =
    [(0x007f_007f_007f_007f, 1), (0x0000_3fff_0000_3fff, 2), (0x0fff_ffff, 4)];

/// What is left to read. Each method returns `None` if that is malformed.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub(crate) fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// Passes over the next byte, if it is `wanted`.
    #[inline]
    pub(crate) fn skip(&mut self, wanted: u8) -> bool {
        self.0.first() == Some(&wanted) && self.byte().is_some()
    }

    #[inline]
    pub(crate) fn array<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(array)
    }

    /// Eight bytes, the lowest first.
    #[inline]
    pub(crate) fn word(&mut self) -> Option<u64> {
        self.array().copied().map(u64::from_le_bytes)
    }

    #[inline]
    pub(crate) fn varint(&mut self) -> Option<u64> {
        match *self.0.first()? {
            ..0x80 => self.byte().map(u64::from),
            _ => self.long_varint(),
        }
    }

    /// Most are the length of a value, which takes two bytes.
    fn long_varint(&mut self) -> Option<u64> {
        if let [low, high @ ..0x80, ref rest @ ..] = *self.0 {
            self.0 = rest;
            return Some(u64::from(low & 0x7f) | u64::from(high) << 7);
        }
        let word = self.0.first_chunk().map_or(CONTINUATIONS, |it| u64::from_le_bytes(*it));
        let ends = !word & CONTINUATIONS;
        if ends == 0 {
            return prost::encoding::decode_varint(&mut self.0).ok();
        }
        self.0 = self.0.get(ends.trailing_zeros() as usize / 8 + 1..)?;
        let close_up = |bits: u64, (low, by): (u64, u32)| bits & low | (bits & !low) >> by;
        Some(HALVES.into_iter().fold(word & (ends ^ (ends - 1)) & !CONTINUATIONS, close_up))
    }

    #[inline]
    pub(crate) fn varint32(&mut self) -> Option<u32> {
        self.varint()?.try_into().ok()
    }

    /// A length, and then that many bytes.
    #[inline]
    pub(crate) fn string(&mut self) -> Option<&'a [u8]> {
        let length = self.varint()?.try_into().ok()?;
        let (string, rest) = self.0.split_at_checked(length)?;
        self.0 = rest;
        Some(string)
    }
}

/// The reverse of a [`Reader`].
pub(crate) trait Writer {
    fn word(&mut self, value: u64);
    fn varint(&mut self, value: u64);
    fn string(&mut self, value: &[u8]);
    /// Anything else, by postcard.
    fn value(&mut self, value: &impl serde::Serialize);
}

impl Writer for Vec<u8> {
    #[inline]
    fn word(&mut self, value: u64) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline]
    fn varint(&mut self, value: u64) {
        if value < 0x80 { self.push(value as u8) } else { push_long_varint(self, value) }
    }

    #[inline]
    fn string(&mut self, value: &[u8]) {
        self.varint(value.len() as u64);
        if !value.is_empty() {
            self.extend_from_slice(value);
        }
    }

    fn value(&mut self, value: &impl serde::Serialize) {
        postcard::serialize_with_flavor(value, Appending(self)).expect("plain data always encodes");
    }
}

/// Where postcard writes to. Its own ways either need a new vector, or add each byte through an iterator.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most are varints of one byte, which are not worth a call.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [] => {}
            &[byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Has serde write a slice at once, and not byte by byte. Postcard's encoding is the same.
#[inline]
pub(crate) fn whole<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

/// The same for a slice that may be missing.
#[inline]
pub(crate) fn whole_if_any<S: serde::Serializer>(
    bytes: &Option<&[u8]>,
    to: S,
) -> Result<S::Ok, S::Error> {
    #[derive(serde::Serialize)]
    struct Whole<'a>(#[serde(serialize_with = "whole")] &'a [u8]);
    serde::Serialize::serialize(&bytes.map(Whole), to)
}

fn push_long_varint(out: &mut Vec<u8>, value: u64) {
    if value < 1 << 14 {
        return out.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]);
    }
    let length @ 3..=8 = prost::encoding::encoded_len_varint(value) else {
        return prost::encoding::encode_varint(value, out);
    };
    let spread = |bits: u64, (low, by): (u64, u32)| bits & low | (bits & !low) << by;
    out.word(HALVES.into_iter().rfold(value, spread) | CONTINUATIONS >> (8 * (9 - length)));
    out.truncate(out.len() - 8 + length);
}

/// The key of a field of Protocol Buffers that holds a varint.
pub(crate) const fn varint_key(field: u8) -> u8 {
    field << 3
}

/// That of one that holds a string or a message.
pub(crate) const fn string_key(field: u8) -> u8 {
    field << 3 | 2
}

/// The size of such a field, given that of its contents.
#[inline]
pub(crate) fn framed(length: usize) -> usize {
    1 + prost::encoding::encoded_len_varint(length as u64) + length
}

/// A field whose length is filled in once its contents have been appended.
#[must_use]
pub(crate) struct OpenField(usize);

impl OpenField {
    #[inline]
    pub(crate) fn new(out: &mut Vec<u8>, field: u8) -> OpenField {
        out.extend_from_slice(&[string_key(field), 0]);
        OpenField(out.len())
    }

    /// Returns the length of the contents.
    #[inline]
    pub(crate) fn close(self, out: &mut Vec<u8>) -> usize {
        let length = out.len() - self.0;
        match length {
            ..0x80 => out[self.0 - 1] = length as u8,
            _ => self.close_long(out, length),
        }
        length
    }

    fn close_long(self, out: &mut Vec<u8>, length: usize) {
        let (start, end) = (self.0, out.len());
        let extra = prost::length_delimiter_len(length) - 1;
        out.resize(end + extra, 0);
        out.copy_within(start..end, start + extra);
        prost::encoding::encode_varint(length as u64, &mut &mut out[start - 1..]);
    }
}

/// Makes the varint of a small negative number short.
#[inline]
pub(crate) fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

#[inline]
pub(crate) fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #[test]
        fn varints_are_those_of_prost(bits: u64, noise in vec(any::<u8>(), 0..12)) {
            for shift in 0..64 {
                let (mut own, mut theirs) = (Vec::new(), Vec::new());
                own.varint(bits >> shift);
                prost::encoding::encode_varint(bits >> shift, &mut theirs);
                prop_assert_eq!(&own, &theirs);
                for bytes in [[&own[..], &noise].concat(), noise.clone()] {
                    let (mut own, mut theirs) = (Reader(&bytes), &bytes[..]);
                    let expected = prost::encoding::decode_varint(&mut theirs).ok();
                    prop_assert_eq!(own.varint().zip(Some(own.0)), expected.zip(Some(theirs)));
                }
            }
        }
    }
}
