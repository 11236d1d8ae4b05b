//! Stored records that bad memory has changed.

use super::Group;

/// Expected to fail: bug 167 is open. Only the copy should be given up, and not the process.
#[test]
#[should_panic(expected = "a group's summary cannot be decoded")]
fn a_malformed_summary_stops_no_node() {
    let mut group = Group::default();
    group.apply(1, Vec::new());
    group.summary = vec![crate::format::FIRST_VERSION, 0x80].into();
    group.apply(2, Vec::new());
}
