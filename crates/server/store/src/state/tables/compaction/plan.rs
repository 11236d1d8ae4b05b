//! Which runs to merge. It does no I/O.
//!
//! Each table is a stack of sorted *runs*, one to a level of RocksDB, with the oldest at the bottom.
//! Runs of a like size are merged, so that a byte is rewritten once each time its run grows
//! severalfold. All are merged into the bottom when those above may hide too much that is dead.
//!
//! A new run lands above all others, so one that arrives during a merge is *stranded* above the levels
//! that the merge then empties, and so are all that follow. RocksDB cannot move it down without
//! rewriting it. So that is done once the gap is wide, and a merge waits for one of its own size beneath it.

use crate::state::file::{BOTTOM, File, LEVELS};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// With this many runs that are not being merged, any merge is better than none.
const MANY_RUNS: usize = 20;
/// A step's overshoot grows with the square of its runs, so a merge takes no more than this many.
const MAX_MERGED_RUNS: usize = 12;
/// On a full disk, one that is under way may grow to this many.
const MAX_WIDENED_RUNS: usize = 16;
/// However short of room, the bottom is not rewritten for less than this part of itself.
const MIN_GAIN: u64 = 64;
/// All runs are merged once one part in so many of their bytes is dead, and that is more than a few.
const DEAD_PART: u64 = 5;
const NEGLIGIBLE_BYTES: u64 = 1 << 20;
/// A run is small beside others that are together so many times its size.
const SMALL_PART: u64 = 24;

/// How long a table puts off its merges.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Policy {
    /// So many runs of a like size are merged.
    width: usize,
    /// While there is room, all are merged once the newer runs are so many times the oldest.
    growth: u64,
}

impl Policy {
    /// For keys that are seldom overwritten, so that a merge frees nothing and only saves probes.
    /// And for heads, which are seldom read, and nearly all overwritten by each flush.
    pub(super) const LAZY: Policy = Policy { width: 7, growth: 6 };
    /// For other keys that are overwritten, which are few.
    pub(super) const EAGER: Policy = Policy { width: 4, growth: 1 };

    /// The same, with ever fewer runs to a merge.
    pub(super) fn narrower(self) -> impl Iterator<Item = Policy> {
        (2..self.width).rev().map(move |width| Policy { width, ..self })
    }
}

/// A merge takes all that is in these levels to the last of them.
pub(crate) type Levels = RangeInclusive<i32>;

#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Run {
    level: i32,
    bytes: u64,
    entries: u64,
    deletions: u64,
    /// What it has overwritten or deleted beneath it, as far as that is known.
    hidden_bytes: u64,
}

/// One table's runs, newest first.
pub(crate) struct Stack(Vec<Run>);

impl Stack {
    pub(super) fn of(files: &[File]) -> Stack {
        let mut runs = BTreeMap::new();
        for file in files {
            let run = runs.entry(file.level).or_insert(Run { level: file.level, ..Run::default() });
            run.bytes += file.bytes;
            run.entries += file.entries;
            run.deletions += file.deletions;
        }
        Stack(runs.into_values().collect())
    }

    /// Takes in what its `files` hide, by their numbers.
    pub(super) fn hiding(mut self, files: &[File], hidden_bytes: &BTreeMap<u64, u64>) -> Stack {
        for (run, files) in self.0.iter_mut().zip(files.chunk_by(|a, b| a.level == b.level)) {
            if run.level < BOTTOM && !hidden_bytes.is_empty() {
                run.hidden_bytes =
                    files.iter().filter_map(|it| hidden_bytes.get(&it.number())).sum();
            }
        }
        self
    }

    /// How many levels are left above the newest run.
    pub(super) fn headroom(&self) -> i32 {
        self.0.first().map_or(LEVELS, |top| top.level)
    }

    /// The merge that is due, among the levels that others have not `claimed`. It takes `width`
    /// runs at least, unless there are many, the stack is tall, or the disk has few `spare_bytes`.
    pub(super) fn pick(
        &self,
        claimed: &[Levels],
        Policy { width, growth }: Policy,
        spare_bytes: u64,
    ) -> Option<Levels> {
        let is_claimed = |level: i32| claimed.iter().any(|levels| levels.contains(&level));
        let is_parted = |upper: i32, lower: i32| (upper..=lower).any(is_claimed);
        let is_taken = |level| is_claimed(level) || self.0.iter().any(|run| run.level == level);
        let floor = |run: &Run| (run.level + 1..BOTTOM).find(|&it| is_taken(it)).unwrap_or(BOTTOM);
        let stretches = self.0.chunk_by(|upper, lower| !is_parted(upper.level, lower.level));
        let mut free = stretches.filter(|runs| !is_claimed(runs[0].level));
        free.find_map(|runs| {
            let oldest = runs[runs.len() - 1];
            let upper = &runs[..runs.len() - usize::from(oldest.level == BOTTOM)];
            let stranded = self.stranded(upper, floor);
            // A long merge keeps the gaps among its runs, so one after another would use up the levels.
            let may_be_long = spare_bytes == 0 || !self.is_tall() || stranded.is_none();
            // The small runs come too only if what they hide cannot wait.
            let choices = [
                (without_small(runs), growth),
                (without_newcomers(runs), 2 * growth),
                (runs, 2 * growth),
            ];
            let all = choices.into_iter().find(|it| hides_too_much(it.0, it.1, spare_bytes));
            // A damaged level is as good as the bottom for the runs above it.
            let is_damaged = |level| claimed.contains(&(level..=level));
            let base = match is_parted(oldest.level, BOTTOM) {
                false => Some(BOTTOM),
                true => is_damaged(floor(&oldest)).then(|| floor(&oldest) - 1),
            };
            if let Some(((all, _), base)) = all.zip(base).filter(|_| may_be_long) {
                // Each small run would have to be cut into very many pieces, so they first become one.
                return Some(match &all[..all.len() - without_small(all).len()] {
                    small @ [_, .., last] => top_level(small)..=floor(last) - 1,
                    _ => top_level(all)..=base,
                });
            }
            let due = match runs.len() {
                ..MANY_RUNS => alike(upper, width, 1.7 / width as f64),
                _ => alike(upper, width, 0.5).or_else(|| alike(upper, 2, 1.0)),
            };
            let chosen = due.or(stranded)?;
            // As deep as it can go, which closes the gaps that earlier merges left.
            let floor = floor(&chosen[chosen.len() - 1]);
            // A single level is claimed only because it is damaged, and that may last.
            let beneath = claimed.iter().find(|it| *it.start() == floor && *it.end() > floor);
            let must_wait = beneath.is_some_and(|it| self.bytes_in(it) < 2 * bytes(chosen));
            (!must_wait).then_some(top_level(chosen)..=floor - 1)
        })
    }

    /// The levels that a merge under way should take instead of `levels`, now that the disk is full. They
    /// include those of any merge into the bottom, and none that are `barred`. If there are too many
    /// runs, the newest are left out, even of its own.
    ///
    /// Room is gained only where new values meet the old, which are mostly at the bottom. A long merge
    /// that leaves out either may gain none, and keeps its runs from the merge that would.
    pub(super) fn widen(&self, levels: &Levels, barred: &[Levels]) -> Option<Levels> {
        let ceiling = barred.iter().map(|it| *it.end()).max().unwrap_or(-1);
        let least = bytes(&self.0) / MIN_GAIN;
        let (left_out, runs) = self.0.split_at(self.0.len().saturating_sub(MAX_WIDENED_RUNS));
        let start = left_out.last().map_or(0, |run| run.level + 1).max(*levels.start());
        let is_worthwhile = |run: &&Run| run.level > ceiling && run.bytes >= least;
        let top = runs.iter().find(is_worthwhile).map_or(start, |run| run.level.min(start));
        let is_long = self.bytes_in(levels) >= least;
        (ceiling < start && start <= *levels.end() && is_long).then_some(top..=BOTTOM)
    }

    fn is_tall(&self) -> bool {
        self.headroom() < LEVELS / 2
    }

    /// The newest of `runs`, down to a gap that is worth closing. `floor` gives the next level that is taken.
    fn stranded<'a>(&self, runs: &'a [Run], floor: impl Fn(&Run) -> i32) -> Option<&'a [Run]> {
        runs.iter().enumerate().find_map(|(place, run)| {
            let (above, gap) = (&runs[..=place], floor(run) - run.level - 1);
            let is_cheap = 2 * bytes(above) <= gap as u64 * self.0[0].bytes;
            (gap > self.headroom() / 4 || is_cheap && self.is_tall()).then_some(above)
        })
    }

    fn bytes_in(&self, levels: &Levels) -> u64 {
        self.0.iter().filter(|run| levels.contains(&run.level)).map(|run| run.bytes).sum()
    }
}

/// Where a merge of `runs` begins. If they are too many, the newest are left for another.
fn top_level(runs: &[Run]) -> i32 {
    runs[runs.len().saturating_sub(MAX_MERGED_RUNS)].level
}

pub(crate) fn bytes(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.bytes).sum()
}

/// Leaves out the newest runs while they are small. Each of their files would cover so much of the
/// others that a merge could not be cut into steps without waste.
fn without_small(runs: &[Run]) -> &[Run] {
    let least = bytes(runs) / SMALL_PART;
    &runs[runs.iter().take_while(|run| run.bytes < least).count()..]
}

/// Once the small runs have become one, leaves out the few that came meanwhile. Waiting for those to
/// become one with it would never end.
fn without_newcomers(runs: &[Run]) -> &[Run] {
    match &runs[..runs.len() - without_small(runs).len()] {
        [newer @ .., joined] if joined.bytes > 2 * bytes(newer) => &runs[newer.len()..],
        _ => runs,
    }
}

/// The most files that the search for one key must look in. Counting levels would give more, since
/// the files of one flush may come to rest in several.
pub(super) fn depth(files: &[File]) -> u32 {
    let mut edges: Vec<_> =
        files.iter().flat_map(|file| [(&file.first, false), (&file.last, true)]).collect();
    edges.sort_unstable();
    let open = edges.iter().scan(0, |open, &(_, is_last)| {
        *open = if is_last { *open - 1 } else { *open + 1 };
        Some(*open)
    });
    open.max().unwrap_or(0)
}

/// Whether the newer runs may overwrite or delete more of the oldest than there is room to keep.
fn hides_too_much(runs: &[Run], growth: u64, spare_bytes: u64) -> bool {
    let [newer @ .., oldest] = runs else { return false };
    let entry_bytes = oldest.bytes / oldest.entries.max(1);
    let deleted: u64 = newer.iter().map(|run| run.deletions * entry_bytes).sum();
    let tolerated = (spare_bytes / 2).clamp(oldest.bytes / MIN_GAIN, oldest.bytes * growth);
    let hidden = bytes(newer) + deleted;
    // A deletion may hide far more than the average entry, and a full disk has nothing else to hope for.
    let is_last_hope = spare_bytes == 0 && newer.iter().any(|run| run.deletions > 0);
    let dead: u64 = newer.iter().map(|run| run.hidden_bytes).sum();
    let is_wasteful = dead >= NEGLIGIBLE_BYTES.max(bytes(runs) / DEAD_PART);
    !newer.is_empty()
        && (is_wasteful || hidden >= tolerated || 2 * deleted >= oldest.bytes || is_last_hope)
}

/// The newest `width` or more neighbours of which none has more than `share` of their bytes.
fn alike(runs: &[Run], width: usize, share: f64) -> Option<&[Run]> {
    let windows = |start| (start + width..=runs.len()).rev().map(move |end| &runs[start..end]);
    (0..runs.len()).flat_map(windows).find(|window| {
        let total = bytes(window);
        let is_led_by_small = width > 2 && window[0].bytes < total / SMALL_PART;
        !is_led_by_small && window.iter().all(|run| run.bytes as f64 <= total as f64 * share)
    })
}

#[cfg(test)]
mod tests;
