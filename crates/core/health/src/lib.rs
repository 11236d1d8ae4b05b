//! Which groups can serve, and which are short of a copy.
//!
//! Each node takes a [`census()`] of its own replicas, and a [`Survey`] puts the censuses together.
//! A group is sound only on positive word from its members: one that nobody speaks for is counted as
//! unavailable, whatever the reason. Censuses hold sets of groups and not counts, so a deposed
//! leader's claim to one group cannot make up for another that nobody leads.

mod broken_links;
mod census;
mod notices;
mod regressions;
mod survey;
mod verdict;

pub use census::{census, set_of, set_of_ranges, without_room};
pub use survey::Survey;
pub use verdict::Verdict;
