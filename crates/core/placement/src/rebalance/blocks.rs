//! Keeps an operator's scattered moves from cutting a very large map into ever more spans.
//!
//! Spans merge only if their replicas have the same ids, and an id is never used again. So a group that has moved
//! alone stays a span of its own. Once the map is fragmented, a move therefore takes a whole *block* of neighbours,
//! as far as they are placed alike. New cuts then fall only between blocks, and there are few enough of those.

use crate::{MAX_SPANS, Map, Span};

const MAX_BLOCKS: u64 = MAX_SPANS / 4;
/// The rest is for the blocks, for the rebalancer, and for blocks whose moves have finished in part.
const FRAGMENTED_SPANS: u64 = MAX_SPANS / 10 * 7;

impl Map {
    /// How many groups a block has. It is 1 while every group may be moved alone.
    pub(crate) fn block_groups(&self) -> u64 {
        match self.groups() > MAX_SPANS && self.spans.count() >= FRAGMENTED_SPANS {
            true => self.groups().div_ceil(MAX_BLOCKS),
            false => 1,
        }
    }

    /// Widens `runs` to the blocks that they touch. They must be ascending, and each within one of the map's spans.
    pub(crate) fn in_blocks(&self, runs: Vec<Span>) -> Vec<Span> {
        let size = self.block_groups();
        if size == 1 {
            return runs;
        }
        let mut blocks = Vec::<Span>::new();
        for run in runs {
            let span = self.spans.get(run.groups.start).expect("a run is part of a span");
            for block in run.groups.start / size..run.groups.end.div_ceil(size) {
                let groups = span.cut_to(&(block * size..(block + 1) * size)).groups;
                if blocks.last().is_none_or(|last| last.groups != groups) {
                    blocks.push(run.over(groups));
                }
            }
        }
        blocks
    }
}
