//! Where the load goes.

use rand::Rng;

const HOT_GROUPS: u64 = 3;
/// Requests a second for each warm group: enough to race, few enough for a search to judge.
const WARM_RATE: u64 = 6;

/// Which groups get how much attention. Hot and warm groups are spread over the whole range.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Heat {
    groups: u64,
    warm: u64,
}

impl Heat {
    pub(crate) fn new(groups: u64, rate: u32) -> Heat {
        Heat { groups, warm: (u64::from(rate) / 2 / WARM_RATE).clamp(1, groups) }
    }

    pub(crate) fn hot(&self, random: &mut impl Rng) -> u64 {
        random.random_range(0..HOT_GROUPS) * self.groups / HOT_GROUPS
    }

    /// Every other warm group. The first is also hot.
    pub(crate) fn for_payments(&self) -> Vec<u64> {
        (0..self.warm).step_by(2).map(|place| place * self.groups / self.warm).collect()
    }

    /// A warm group half of the time, and otherwise any group.
    pub(crate) fn quiet(&self, random: &mut impl Rng) -> u64 {
        if random.random() {
            random.random_range(0..self.warm) * self.groups / self.warm
        } else {
            random.random_range(0..self.groups)
        }
    }
}
