use super::*;
use crate::state::tables::compaction::pace::GEAR;
use std::{mem, ops::Range};

const AMPLE: u64 = u64::MAX;
const FIVE: Policy = Policy { width: 5, growth: 1 };

/// Runs of these sizes, the last of them at the bottom.
fn stack(sizes: &[u64]) -> Stack {
    let levels = LEVELS - sizes.len() as i32..;
    let run = |(&bytes, level)| Run { level, bytes, entries: bytes, ..Run::default() };
    Stack(sizes.iter().zip(levels).map(run).collect())
}

#[test]
fn runs_of_a_like_size_are_merged_and_larger_ones_left_alone() {
    assert_eq!(stack(&[1, 1, 1, 1, 5, 999]).pick(&[], FIVE, AMPLE), None);
    assert_eq!(stack(&[1, 1, 1, 1, 1, 5, 999]).pick(&[], FIVE, AMPLE), Some(121..=125));
    assert_eq!(stack(&[1, 1, 1, 1, 1, 5, 999]).pick(&[125..=127], FIVE, AMPLE), None);
}

#[test]
fn the_bottom_is_rewritten_sooner_when_room_is_short() {
    assert_eq!(stack(&[100, 999]).pick(&[], FIVE, AMPLE), None);
    assert_eq!(stack(&[100, 999]).pick(&[], FIVE, 200), Some(126..=127));
    assert_eq!(stack(&[10, 999]).pick(&[], FIVE, 0), None);
}

#[test]
fn a_merge_stops_above_levels_that_another_is_emptying() {
    let mut stack = stack(&[1, 1, 1, 0, 0, 50, 999]);
    stack.0.retain(|run| run.bytes > 0);
    assert_eq!(stack.pick(&[125..=127], Policy { width: 3, ..FIVE }, AMPLE), Some(121..=124));
}

#[test]
fn runs_above_a_damaged_level_are_still_merged_for_room() {
    let stack = stack(&[100, 100, 999, 999]);
    assert_eq!(stack.pick(&[126..=126], FIVE, 50), Some(124..=125));
    assert_eq!(stack.pick(&[126..=127], FIVE, 50), None, "another merge will soon end");
}

/// What a long spell of flushes came to.
#[derive(Debug)]
struct Flood {
    least_headroom: i32,
    mean_runs: f64,
    /// Of each byte that was flushed.
    rewrites: f64,
    /// The most that the files took, for each byte that was live.
    space: f64,
    /// The most flushes that a byte at the bottom waited for its next rewrite.
    longest_rest: u64,
}

/// Flushes one unit at a time, while each merge does `gear` units. Each flush deletes the one that
/// came `lifetime` before it. If any does, the figures are for the time after two lifetimes.
fn flood(flushes: u64, lifetime: u64, gear: f64, policy: Policy) -> Flood {
    const TICKS: u64 = 8;
    const UNIT: u64 = 100 << 20;
    let first = if lifetime < flushes { 2 * lifetime } else { 0 };
    // By level, the flushes whose values are there.
    let (mut held, mut merges) = (BTreeMap::<i32, Range<u64>>::new(), Vec::<(Levels, f64)>::new());
    let mut flood = Flood {
        least_headroom: LEVELS,
        mean_runs: 0.0,
        rewrites: 0.0,
        space: 0.0,
        longest_rest: 0,
    };
    let mut rewritten_at = 0;
    for tick in 0..flushes * TICKS {
        let now = tick / TICKS;
        let weight = f64::from(now >= first) / (flushes - first) as f64;
        if tick % TICKS == 0 {
            held.insert(held.keys().next().unwrap_or(&LEVELS) - 1, now..now + 1);
        }
        merges.iter_mut().for_each(|(_, left)| *left -= gear / TICKS as f64);
        for (levels, _) in merges.extract_if(.., |(_, left)| *left <= 0.0) {
            let parts = held.extract_if(levels.clone(), |_, _| true).map(|it| it.1);
            let all = parts.reduce(|newer, older| older.start..newer.end).unwrap();
            let live = all.start.max(all.end.saturating_sub(lifetime))..all.end;
            flood.rewrites += weight * (live.end - live.start) as f64;
            held.insert(*levels.end(), live);
            if *levels.end() == BOTTOM {
                let rest = now - mem::replace(&mut rewritten_at, now);
                flood.longest_rest = flood.longest_rest.max(if now >= first { rest } else { 0 });
            }
        }
        let run = |(&level, Range { start, end }): (&i32, &Range<u64>)| {
            let bytes = (end - start) * UNIT;
            let deletions = end.saturating_sub(lifetime.max(*start)) * UNIT;
            Run { level, bytes, entries: bytes, deletions, hidden_bytes: deletions }
        };
        let stack = Stack(held.iter().map(run).collect());
        let claimed: Vec<_> = merges.iter().map(|(levels, _)| levels.clone()).collect();
        if let Some(levels) = stack.pick(&claimed, policy, AMPLE) {
            // It frees space step by step, faster than flushes take it.
            if *levels.end() == BOTTOM && now >= first {
                flood.space = flood.space.max((bytes(&stack.0) / UNIT) as f64 / lifetime as f64);
            }
            merges.push((levels.clone(), (stack.bytes_in(&levels) / UNIT) as f64));
        }
        flood.least_headroom = flood.least_headroom.min(stack.headroom());
        flood.mean_runs += weight * stack.0.len() as f64 / TICKS as f64;
    }
    flood
}

#[test]
fn the_stack_does_not_creep_upwards_though_flushes_arrive_during_every_merge() {
    // About a full node's worth.
    let it = flood(3_000, u64::MAX, GEAR, Policy::LAZY);
    assert!(it.least_headroom > 12 && it.mean_runs < 20.0 && it.rewrites < 4.5, "{it:?}");
    for policy in [FIVE, Policy::EAGER] {
        let it = flood(3_000, u64::MAX, GEAR, policy);
        assert!(it.least_headroom > 20 && it.mean_runs < 16.0, "{it:?}");
    }
}

#[test]
fn a_full_node_whose_data_turns_over_keeps_little_that_is_dead() {
    // At a full node's 5 MB/s, the least pace between two flushes adds to the gear.
    for lifetime in [2_000, 3_500, 5_000, 6_500] {
        let it = flood(10 * lifetime, lifetime, 6.79, Policy::LAZY);
        assert!(it.space < 1.33 && it.rewrites < 7.7 && it.longest_rest < lifetime / 3, "{it:?}");
        assert!(it.least_headroom >= 40 && it.mean_runs < 18.0, "{it:?}");
    }
}

#[test]
fn a_tall_stack_is_merged_a_few_runs_at_a_time() {
    for bottom_bytes in [1, 1 << 40] {
        let run = |level, bytes| Run { level, bytes, entries: 1, ..Run::default() };
        let upper = (BOTTOM - 43..BOTTOM).map(|level| run(level, 1 << 20));
        let stack = Stack(upper.chain([run(BOTTOM, bottom_bytes)]).collect());
        let levels = stack.pick(&[], Policy::LAZY, u64::MAX).expect("a merge is due");
        assert!((2..=MAX_MERGED_RUNS).contains(&levels.count()));
    }
}

#[test]
fn small_runs_become_one_before_a_full_disk_has_them_merged_into_the_bottom() {
    let run = |level, bytes| Run { level, bytes, entries: 1, ..Run::default() };
    let pick = |upper: Vec<Run>| {
        Stack([upper, vec![run(BOTTOM, 3 << 30)]].concat()).pick(&[], Policy::LAZY, 0)
    };
    assert_eq!(pick((120..125).map(|level| run(level, 12 << 20)).collect()), Some(120..=126));
    assert_eq!(pick(vec![run(126, 60 << 20)]), Some(126..=BOTTOM));
}

/// In each, the disk has filled while the old values that the newer runs hide are at the bottom.
#[test]
fn a_full_disk_has_long_merges_go_from_the_newer_runs_to_the_bottom() {
    let stack = stack(&[20, 380, 380, 270, 270, 4000]);
    assert_eq!(stack.widen(&(125..=BOTTOM), &[]), Some(123..=BOTTOM), "the newest is too small");
    assert_eq!(stack.widen(&(123..=124), &[]), Some(123..=BOTTOM));
    assert_eq!(stack.widen(&(126..=BOTTOM), &[122..=123]), Some(124..=BOTTOM));
}

#[test]
fn a_merge_is_not_widened_past_damage_or_beyond_a_few_runs_or_if_it_will_soon_end() {
    let few = stack(&[20, 20, 380, 380, 4000]);
    assert_eq!(few.widen(&(125..=125), &[126..=126]), None);
    assert_eq!(few.widen(&(125..=126), &[BOTTOM..=BOTTOM]), None);
    assert_eq!(few.widen(&(123..=124), &[]), None);
    let many = stack(&[100; 20]);
    assert_eq!(many.widen(&(120..=BOTTOM), &[]), Some(112..=BOTTOM));
    assert_eq!(many.widen(&(108..=114), &[]), Some(112..=BOTTOM));
    assert_eq!(many.widen(&(108..=111), &[]), None);
}
