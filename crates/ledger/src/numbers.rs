//! The numbers that a group last changed, kept in memory.
//!
//! Nearly every write adds to a balance that the previous write left. Remembering it spares the
//! write its only read that could have to wait for the disk.

use bytes::Bytes;
use quillmark_model::Change;

const KEPT: usize = 2;
const KEY_BYTES: usize = 96;
/// The longest decimal `i64`.
const VALUE_BYTES: usize = 20;

#[derive(Default)]
pub(crate) struct Numbers(Vec<(Box<[u8]>, Bytes)>);

impl Numbers {
    pub(crate) fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.iter().find(|(kept, _)| **kept == *key).map(|(_, value)| value.clone())
    }

    pub(crate) fn note(&mut self, (key, value): &Change) {
        let number = value.as_ref().filter(|value| {
            value.len() <= VALUE_BYTES && value.last().is_some_and(u8::is_ascii_digit)
        });
        let place = self.0.iter().position(|(kept, _)| **kept == **key);
        // A copy, because the value may be a slice of a large entry.
        match (place, number.map(|number| Bytes::copy_from_slice(number))) {
            (Some(place), Some(number)) => self.0[place].1 = number,
            (Some(place), None) => drop(self.0.remove(place)),
            (None, Some(number)) if key.len() <= KEY_BYTES => {
                self.0.truncate(KEPT - 1);
                self.0.reserve_exact(1);
                self.0.insert(0, (key[..].into(), number));
            }
            (None, _) => {}
        }
    }
}
