//! The disks of the model, and sets of them.

/// A, B and C are the initial members. D and E are newcomers, and D is the older. In a group of five
/// voters they are initial members too, and F is the newcomer.
pub(crate) const DISKS: usize = 6;
pub(crate) const A: usize = 0;
pub(crate) const B: usize = 1;
pub(crate) const C: usize = 2;
pub(crate) const D: usize = 3;
pub(crate) const E: usize = 4;

/// A set of disks, one bit each.
pub(crate) type Set = u8;
pub(crate) const INITIAL: Set = bit(A) | bit(B) | bit(C);
pub(crate) const ALL: Set = (1 << DISKS) - 1;

pub(crate) const fn bit(disk: usize) -> Set {
    1 << disk
}

pub(crate) fn has(set: Set, disk: usize) -> bool {
    set & bit(disk) != 0
}

pub(crate) fn each(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..DISKS).filter(move |&disk| has(set, disk))
}

pub(crate) fn those(test: impl Fn(usize) -> bool) -> Set {
    (0..DISKS).filter(|&disk| test(disk)).map(bit).sum()
}

pub(crate) fn name(disk: usize) -> char {
    (b'A' + disk as u8) as char
}

pub(crate) fn names(set: Set) -> String {
    each(set).map(name).collect()
}

/// Every two different disks of `set`, in both orders.
pub(crate) fn pairs(set: Set) -> impl Iterator<Item = (usize, usize)> {
    each(set).flat_map(move |one| each(set & !bit(one)).map(move |other| (one, other)))
}
