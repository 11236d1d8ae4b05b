//! The groups that a sweep must ask for a standing prepare's credits.

use quillmark_model::GroupId;
use serde::{Deserialize, Serialize};

/// A larger cluster's groups are divided into so many ranges.
const RANGES: u64 = 4 << 10;

/// A set of groups, as a bit for each range of them. It owes nothing to the map, so no move can outdate it.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayerGroups(Vec<u8>);

impl PayerGroups {
    /// Whether it has `group`, in a cluster of so many `groups`.
    pub fn contains(&self, group: GroupId, groups: u64) -> bool {
        let (place, bit) = bit_of(group, groups);
        self.0.get(place).is_some_and(|it| it & bit != 0)
    }

    /// Adds `group`, and the others of its range.
    pub fn add(&mut self, group: GroupId, groups: u64) {
        let (place, bit) = bit_of(group, groups);
        self.0.resize(self.0.len().max(place + 1), 0);
        self.0[place] |= bit;
    }

    /// Adds all that `other` has.
    pub fn add_all(&mut self, other: &PayerGroups) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own |= other);
    }

    /// Its groups, ascending.
    pub fn into_groups(self, groups: u64) -> impl Iterator<Item = GroupId> {
        let width = groups.div_ceil(RANGES);
        let firsts =
            (0..groups).step_by(width as usize).filter(move |&it| self.contains(it, groups));
        firsts.flat_map(move |first| first..groups.min(first + width))
    }

    /// Whether it has all that `other` has.
    pub fn covers(&self, other: &PayerGroups) -> bool {
        let own = self.0.iter().chain(std::iter::repeat(&0));
        other.0.iter().zip(own).all(|(other, own)| other & !own == 0)
    }
}

fn bit_of(group: GroupId, groups: u64) -> (usize, u8) {
    let range = group / groups.div_ceil(RANGES);
    (range as usize / 8, 1 << (range % 8))
}
