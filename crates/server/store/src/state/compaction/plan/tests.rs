use super::*;
use crate::state::compaction::pace::GEAR;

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

/// Flushes one unit at a time, while each merge does `gear` units. Returns the least headroom, the
/// mean number of runs, and how often a unit was rewritten.
fn flood(flushes: u64, gear: f64, policy: Policy) -> (i32, f64, f64) {
    const TICKS: u64 = 8;
    let (mut stack, mut merges) = (Stack(Vec::new()), Vec::<(Levels, f64)>::new());
    let (mut headroom, mut runs, mut rewritten) = (LEVELS, 0, 0);
    for tick in 0..flushes * TICKS {
        if tick % TICKS == 0 {
            let level = stack.headroom() - 1;
            stack.0.insert(0, Run { level, bytes: 1, entries: 1, ..Run::default() });
        }
        merges.iter_mut().for_each(|(_, left)| *left -= gear / TICKS as f64);
        for (levels, _) in merges.extract_if(.., |(_, left)| *left <= 0.0) {
            let bytes = stack.bytes_in(&levels);
            stack.0.retain(|run| !levels.contains(&run.level));
            stack.0.push(Run { level: *levels.end(), bytes, entries: bytes, ..Run::default() });
            stack.0.sort_by_key(|run| run.level);
            rewritten += bytes;
        }
        let claimed: Vec<_> = merges.iter().map(|(levels, _)| levels.clone()).collect();
        if let Some(levels) = stack.pick(&claimed, policy, AMPLE) {
            merges.push((levels.clone(), stack.bytes_in(&levels) as f64));
        }
        (headroom, runs) = (headroom.min(stack.headroom()), runs + stack.0.len());
    }
    (headroom, runs as f64 / (flushes * TICKS) as f64, rewritten as f64 / flushes as f64)
}

#[test]
fn the_stack_does_not_creep_upwards_though_flushes_arrive_during_every_merge() {
    // About a full node's worth.
    let (headroom, runs, rewrites) = flood(3_000, GEAR, Policy::LAZY);
    assert!(headroom > 12 && runs < 20.0 && rewrites < 4.5, "{headroom} {runs} {rewrites}");
    for policy in [FIVE, Policy::EAGER] {
        let (headroom, runs, _) = flood(3_000, GEAR, policy);
        assert!(headroom > 20 && runs < 16.0, "{headroom} {runs}");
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
