# 132. A full disk waited for a long merge that freed nothing

**Status:** fixed.

**Found by** the ignored test `a_disk_of_8_gib_takes_6_and_has_it_overwritten_twice`, on a crowded machine.

## How it showed

Early in the first overwrite the disk became full, and stayed so for the test's limit of 55 s. It did so again with 0b2396f, at a load of 300 on 32 cores. No data was lost.

## Cause

Merges were slow, but did not stand still. RocksDB's manifest showed two at work, and no step of either gained a megabyte.

One had begun while the disk filled, and was taking 5.6 GiB of keys that were all different to the bottom. The other was merging the newer runs, which held 1.2 GiB of overwrites, among themselves.
Room is gained only where the two kinds meet, and no merge could bring them together until the first had ended. On a large disk that could take hours, on an idle machine too.

## Fix

Before each step on a full disk, a long merge is widened, for the keys that it has yet to reach: down to the bottom, and up over the newer runs, to sixteen in all (`Stack::widen`).
If another is already merging into the bottom, it gives its runs to that one (`state/compaction/merge.rs`).
Nothing is widened with under half of the reserve free, just after a merge has had to pass over a step, or while runs pile up. Narrow merges may then be all that can keep flushes going.

## Test

`a_full_disk_has_long_merges_go_from_the_newer_runs_to_the_bottom` and `a_merge_is_not_widened_past_damage_or_beyond_a_few_runs_or_if_it_will_soon_end` hold the plan. The ignored test is unchanged.

The plan and its steps were also run on a model of that test's files, with merges of 30 to 400 MB/s. In five such runs the disk stayed full for up to 164, 149, 83, 46 and 8 s at a time, and now for 24, 25, 10, 5 and 1.

The ignored test was then run once, at a load of 130 to 330 on 32 cores, before the limits on widening were added. **It was not run to its end.** It was stopped after 26 minutes, 20 of them in the first overwrite.
By then the disk had filled 140 times, and had room again each time, after 40 s at most.

A run on 171f66d, at a load of about 150, **failed** within three minutes, for another reason: a write ended as unknown, where the test allows only `BUSY`. The small-disk tests fail so when their nodes are starved of cores, on 0b2396f too.

**On d74bfbd6 it passed,** unchanged, in 30 minutes. The machine's load was up to 600, but the test's processes had priority. The filling took 366 s, and the overwrites 675 and 720 s, with 117,789 and 299,595 refusals.

## Cost

A step on a full disk may have sixteen runs where it had twelve, and more files are split. In the model a lookup met up to 32 runs where it had met 26, and the whole load took a tenth to a quarter longer. A merge into the bottom that already has sixteen is not widened.

## Review

No merge was seen to stand still, and no key to go wrong, on the full disks of the trials under bugs [44](44-bad-block-costs-too-much.md#review) and [120](120-entries-of-a-surrendered-copy.md#review).

At a load of about 280 on 32 cores, `a_full_disk_refuses_new_data_until_some_is_deleted` at times got no room within 55 s, as with 0b2396f. The manifest showed steady steps, on threads that hardly got a core.
But there were 23 runs, with the deletes in the newest. A widened merge leaves the newest out, so it must end before one can begin that gains room. That is the limit which "Cost" names.
