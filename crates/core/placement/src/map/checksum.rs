//! The map's incremental checksum, by which a node can tell that its copy in memory is what it
//! should be.
//!
//! An edit subtracts what it finds, and adds what it leaves. So equal maps have equal sums whatever
//! their history, and an edit near damage does not hide it. Nodes of different builds compare sums, so
//! a change to any weight needs a new cluster version.

use crate::Map;
use quillmark_model::{GroupId, METADATA_GROUP};
use serde::Serialize;
use smallvec::SmallVec;
use std::{num::Wrapping, ops::Range, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

/// A sum of the hashes of a map's parts.
pub type Sum = Wrapping<u64>;

pub(crate) fn weight(part: &impl Serialize) -> Sum {
    let bytes = postcard::to_extend(part, SmallVec::<[u8; 128]>::new());
    Wrapping(xxh3_64(&bytes.expect("plain data always encodes")))
}

impl Map {
    /// What it should add up to. This visits nothing.
    pub fn sum(&self) -> Sum {
        self.head_sum + self.spans.sum()
    }

    /// Whether all but the present spans add up. The cost follows the nodes and the recent commands.
    pub fn is_head_sound(&self) -> bool {
        self.weigh_head(None) == self.head_sum
    }

    /// Whether the spans of `groups` add up, and a few on either side.
    pub fn are_spans_sound(&self, groups: Range<GroupId>) -> bool {
        self.spans.are_sound(groups)
    }

    /// Whether the part that says where `group` belongs adds up. Ask before an irrevocable step.
    pub fn is_sound_for(&self, group: GroupId) -> bool {
        if group == METADATA_GROUP {
            return self.is_head_sound();
        }
        self.are_spans_sound(group..group + 1)
            && self.spans.get(group).is_some_and(|span| span.groups.contains(&group))
    }

    /// Whether all of it adds up.
    pub fn is_sound(&self) -> bool {
        self.is_head_sound() && self.are_spans_sound(0..GroupId::MAX)
    }

    /// For a map that was not made by an edit.
    pub(crate) fn with_head_summed(self) -> Map {
        Map { head_sum: self.weigh_head(None), ..self }
    }

    /// For a map that an edit has made from `earlier`.
    pub(crate) fn with_head_summed_after(self, earlier: &Map) -> Map {
        let change = self.weigh_head(Some(earlier)) - earlier.weigh_head(Some(&self));
        Map { head_sum: earlier.head_sum + change, ..self }
    }

    /// Leaves out the parts that it shares with `other`.
    fn weigh_head(&self, other: Option<&Map>) -> Sum {
        let Map {
            cluster_version,
            version,
            bootstrap,
            nodes,
            spans: _,
            metadata,
            rebalancer,
            recent_commands,
            head_sum: _,
        } = self;
        let mut sum = weight(&(cluster_version, version, metadata, rebalancer));
        if other.is_none_or(|other| !Arc::ptr_eq(bootstrap, &other.bootstrap)) {
            sum += weight(bootstrap);
        }
        if other.is_none_or(|other| !Arc::ptr_eq(nodes, &other.nodes)) {
            sum += nodes.iter().map(|it| weight(&it)).sum::<Sum>();
        }
        if other.is_none_or(|other| !Arc::ptr_eq(recent_commands, &other.recent_commands)) {
            sum += recent_commands.iter().map(|it| weight(&it)).sum::<Sum>();
        }
        sum
    }
}
