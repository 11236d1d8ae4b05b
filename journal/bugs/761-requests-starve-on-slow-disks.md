# 761. Requests to a hot account starve on very slow disks

**Status:** fixed.

**Found by:** running the body of `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace` on other seeds, after [bug 611](611-a-slow-log-was-taken-to-have-stalled.md). With syncs of 600 ms, 6 seeds of 36 failed.

## How it showed

A payment or a read of several accounts was refused as `BUSY`, or some request took over 40 commits.

## Cause

There were three.

1. **Each copy of a step was a request of its own.** It took an entry, or counted as one more waiter at the gate and had that shut again. Nearly 900 steps waited behind one gate.
   The simulator sends an unanswered step again every 100 to 400 ms, which is far more often than a real node does. But a step may come many times, and the system must bear that.
2. **A backlog made every Prepare expire after 200 ms,** though a commit took over a second. That limit followed the time of a commit only in a group whose gate had been shut.
3. **A read of several accounts waited for itself.** A payment had its intent at its home, where the reader waited for it, while its other leg was behind a gate that was shut for that reader.
   Only the timeout for votes ended that, after 12 to 15 s.

## Fix

Copies of a step share one try once their group is backed up. The limit on a Prepare's wait follows the group's fastest recent commit. A vote is late after about two commits if its home is shut for a reader.

| Change, on 36 seeds at that pace | Seeds that fail | The longest wait of a payment in those seeds, against a limit of 48 s |
|---|---|---|
| None | 6 | |
| The limit on a Prepare's wait | 4 | |
| Also, copies of writes share a try | 0 | 42 s |
| Also, copies of reads do | 0 | 45 s |
| Also, a vote gives way to a reader that is older than its payment | 0 | 41 s |
| **In its place, a vote gives way to any reader** | 0 | 27 s |
| No change, but the simulator sends no copy to a node that has one | 0 | 18 s |

The last row shows that the copies were the chief cause. The simulator was left as it was, since it is the harder test. Other work on payments came in before the fourth row and before the sixth, so those steps are not one change alone.

## Test

`it_does_so_with_other_seeds_on_the_slowest_disks` has the six seeds.

## Cost

A group with a gate, or with 16 requests at its replica, looks each step up in a table.
