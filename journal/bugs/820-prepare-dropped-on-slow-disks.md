# 820. On slow disks, a busy group drops a prepare that has waited for only one commit

**Status:** fixed. The test is `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace`. It failed without the fix once elections had changed its course, so a later change can move it off this case.

**Found by:** the simulator, with syncs of 600 ms.

## How it showed

A plain payment to a hot account ended with an unknown outcome, though every group served.

## Cause

A group with over 128 steps under way drops each prepare that has queued for 200 ms (`transactions/gates/mod.rs`). It allowed for slow commits only if it had lately had a conflict, since only a gate timed them.
With such syncs, 128 steps are no more than a few commits' worth, and no entry starts within 200 ms.

## Fix

A prepare may also wait twice as long as the fastest write since the group was last idle. An overload on sound disks begins with fast writes, so it is treated as before.
