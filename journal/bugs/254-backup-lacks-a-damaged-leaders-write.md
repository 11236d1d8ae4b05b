# 254. A write that ran only on a damaged leader is acknowledged, and a backup lacks it

**Status:** open.

**Found by:** a tester, in the review of [bug 237](237-sound-copies-count-as-behind.md), which had named it as a limit. On real processes.

## How it shows

All nodes are up. A balance of 100 is damaged to 101 on the leader, as bad memory would do it, and the scrubber has not yet passed. A debit of 101 with a floor of 0 is acknowledged.
A backup is then confirmed, and restores 100, though it [should hold every acknowledged write](../../docs/backup.md). With the damage left out, the debit is refused.

## Cause

The log holds requests, and each copy works out their outcomes. The client is told the leader's. Both followers aborted the debit, and their copies outvote the leader's, as they will when the group is scrubbed.

## Why a backup cannot mend it

No copy has both the right balance and the debit. These were judged by reading, and none was built:

| Way | Why not |
|---|---|
| Keep the leader's copy | It has the damage. That was bug 237. |
| Report the group as disputed if its leader is outvoted | That works only until the next election or scrub. The debit is then gone from the group too, and no later backup can know of it. Meanwhile the one sound reading could be restored only with `--accept-disputed`. |
| Acknowledge a write only once a second copy has had the same outcome | This is the cure. It adds a round trip to every write, and changes the peer protocol. |

## Test

`known-issues/plain/backup_lacks_a_damaged_leaders_write.py` is expected to fail.
