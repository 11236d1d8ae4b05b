//! Cuts of copies that are in memory.

use crate::{CutReader, weight_of};
use bytes::Bytes;
use std::collections::BTreeMap;

impl CutReader {
    /// Each account, key and value of the cut, unless it is not proved.
    pub fn read_whole(mut self, copy: &BTreeMap<Vec<u8>, Bytes>) -> Option<Vec<[Bytes; 3]>> {
        let (mut records, mut sum) = (Vec::new(), 0_u64);
        let scan = |start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool| {
            _ = copy.range(start.to_vec()..end.to_vec()).all(|(key, value)| visit(key, value));
        };
        while !self.is_at_end() {
            self.read(&scan, 100, &mut |account, key, value| {
                sum = sum.wrapping_add(weight_of(account, key, value));
                records.push([account, key, value].map(Bytes::copy_from_slice));
            });
        }
        (self.surplus(sum) == Some(0)).then_some(records)
    }
}
