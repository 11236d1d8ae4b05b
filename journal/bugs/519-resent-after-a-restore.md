# 519. A resent write ran twice after a restore that did not wait

**Status:** fixed. The test is `nor_does_it_if_the_restore_did_not_wait_and_new_writes_run_all_the_same`.

**Found by:** reading. The manual admitted it.

## How it showed

After `restore --no-wait`, or a wait that was interrupted, a write that the backup held ran again if it was resent within its deadline.

## Cause

A backup holds no request ids, and only the command's wait stood in for them.

## Fix

The edit that begins a restore puts the backup's latest deadline into the map. A node refuses a client's write whose deadline is in the 65 s up to that, as a group refuses one whose deadline it has forgotten: `EXPIRED`, with a fresh id. That id is tied to the new cluster, so it cannot have run in the old. The command still waits, so that no new write meets the refusal.

| What lost | Why |
|---|---|
| Each group forgets those deadlines, by a `Load` | A write that had aborted leaves no record, so every group would need an entry, even the empty ones. |
| Outcomes in the backup | A new format, and a stored outcome does not name the account by which it would be divided among other groups. |
| Refusing every earlier deadline | If the clocks were a day ahead, applications that choose their ids would be refused for a day. |

A node whose map is from before the whole restore does not know the deadline until it has the next. Nor is one recorded that is over 65 s ahead of the new cluster's clocks, since no node would take it then.

## Cost

One look at the map for each batch of requests, and a comparison for each. For up to a minute after `--no-wait`, a new write may take one more round trip, or be refused if its application chose its id. The map's record of restores, of cluster version 10, has one more number.
