# 40. Expired outcomes stayed in memory for ever, and every restart loaded them again

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

After 11.4 million writes with ids to 3,000 groups in turn, idle nodes with `--memory 256MiB` held 558 MiB, and as much after each restart.

## Cause

Only a group's next write made it forget outcomes. Nothing counted their index, and a leader's first entry loaded it.

## Fix

- Once the deadlines have passed, the leader proposes a *sweep*: an entry with the time and no requests. It stops when no record is left.
  Records that a clock far ahead left behind are not waited for.
- Neither a sweep nor a leader's first entry loads the index.
- Indexes have a share of memory. From three quarters of it, those of up to 1 MiB are dropped after each use. Beyond it, hot groups refuse writes with ids as `BUSY`.

The same load now leaves about 100 MiB, and 170 after a restart. A node keeps the large index of a hot group that it only follows, which that group's leader bounds by its own share.

## Test

`an_idle_group_forgets_its_outcomes_whoever_leads_it_and_then_rests`, `only_a_write_loads_the_index_and_a_sweep_forgets_the_same_without_it`,
`a_small_index_is_dropped_when_memory_is_short_and_no_write_runs_twice`, `a_hot_group_refuses_ids_once_its_index_has_taken_the_share`.

## Cost

A group with more than four outcomes at once commits one more entry in each deadline's length, and one after an election. Forgetting takes an entry for each 1,024 outcomes.
Long deadlines can limit a hot group's rate on a node with little memory.

## Review

The reproductions held. Disks that the loads under [bug 1](01-stored-replies.md#review) had filled with outcomes emptied by themselves, after repeated kills of all nodes.

## Sweeps after a clock was ahead

Such a clock leaves records with deadlines at any distance, and each sweep could find the next within reach. So an idle group could stay awake for minutes, which seeds 205 and 9000000645 showed.
A leader now sets no timer for a sweep later than 66 s after its last write or its election. What is left then waits for the group's next turn.
`outcomes_from_a_clock_that_was_ahead_keep_no_idle_group_awake` fails without that. It costs each replica 8 bytes.
