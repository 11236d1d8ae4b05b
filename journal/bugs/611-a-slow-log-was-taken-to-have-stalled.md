# 611. A slow log that kept syncing was taken to have stalled

**Status:** fixed. The test is `a_job_counts_towards_a_stall_only_from_the_end_of_the_last_sync`, with `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace`.

**Found by:** that second test, once a change to heartbeats had shifted the course of its one seed.

## How it showed

With syncs of 600 ms and a hot account, a node now and then counted as stalled for a moment, and lost its leaderships. A transaction on that account then starved.

## Cause

A log counted as stalled once its oldest write had waited for three syncs. But a hot write can be held back from any number of syncs, for the sake of others.

## Fix

Only the time since the last sync ended counts. The body of that test was run at that pace on other seeds:

| Rule | Seeds that pass |
|---|---|
| The oldest write has waited for three syncs | 6 of 16 |
| For three and a half | 3 of 12 |
| For four | 11 of 16 |
| **No sync has ended for three** | 30 of 36 |
| The same, with 16 entries in flight in place of 8 | 31 of 36 |
| The same, with twice the patience for a vote | 27 of 36 |

On 12 seeds, nothing was gained by a longer life for intents, a smoothed time for commits, or a shorter rest for gates.

## What is left

About one seed in six still took over 40 commits for some request. That was [bug 761](761-requests-starve-on-slow-disks.md).
