//! Small buffers that will be shared.

use bytes::Bytes;

/// A copy of `bytes` that can be cloned and sliced without allocating.
///
/// [`Bytes::copy_from_slice`] allocates again at the first clone, for its reference count. A small
/// copy made here has its count and its bytes in one allocation.
pub fn shared_copy(bytes: &[u8]) -> Bytes {
    fn within<const ROOM: usize>(bytes: &[u8]) -> Bytes {
        let mut room = [0; ROOM];
        room[..bytes.len()].copy_from_slice(bytes);
        let mut shared = Bytes::from_owner(room);
        shared.truncate(bytes.len());
        shared
    }
    // With the count, each fills one of the allocator's sizes.
    match bytes.len() {
        1..=112 => within::<112>(bytes),
        113..=176 => within::<176>(bytes),
        177..=240 => within::<240>(bytes),
        241..=304 => within::<304>(bytes),
        305..=368 => within::<368>(bytes),
        369..=496 => within::<496>(bytes),
        _ => Bytes::copy_from_slice(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_any_length_has_the_same_bytes() {
        let bytes = Vec::from_iter((0..600).map(|it| it as u8 | 1));
        (0..bytes.len())
            .for_each(|length| assert_eq!(shared_copy(&bytes[..length]), bytes[..length]));
    }
}
