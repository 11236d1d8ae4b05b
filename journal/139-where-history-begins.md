# 139. Where history begins

**Status:** in use.

## The problem

Data of 0.2 has no history, and nothing said so (bug 285). Version 0.3.0 has already upgraded and restored clusters without storing when. Once a group is adopted and written to, its head is like any other.
Until `cluster upgrade`, no entry, head, map or directory may change, and two copies must give the same reply to a read.

## Options

None was measured.

| Option | Why not |
|---|---|
| A cutoff in each head | It waits for version 10, and the feed reads no group that has no later change. |
| Each account or group begins at its own first change | An idle group's first write would move its bound by months, and so end every earlier cut, a running backup's too. An account that 0.2 deleted leaves nothing. |
| Set the map's `expired_through` | A wrong guess would delete payments. |
| One time for the ledger, which nodes derive (chosen) | It takes a search at each start. |

## The rule

A ledger has older data if a log has an entry of 0.2, a head has data and no change, a store that 0.2 used has changes, or an account without a cutoff had a key before its first change.
The last takes a reading, of at most 16 MiB on each node.

Its history then begins at the earliest time at which 0.3 is known to have run: just before the first change, or the ledger time of any group that has data. If no node has a change yet, it begins exactly at the last write.
A write of 0.2 that is known to be later moves it up, by an hour at most, since old and new nodes may have served side by side.
No disk reports one that is later than [its own upgrade](bugs/385-old-clock-hides-payments.md).

What nodes have found can be merged in any order, so each asks every other once. The check is made before a request reaches its group, so an older replica gives the same replies.

## Wrong guesses

- A batch's date seemed to be the time of its writes. It is a second earlier, so the last second under 0.2 was still answered. Only a run with the released builds showed that.
- Heads alone seemed enough at the first start. But a small cluster has all its writes in the log, even after a clean stop.
- The stored heads and the log's entries seemed to be all. But the head of a recent snapshot is [only in the log](bugs/457-new-disks-forget-the-beginning.md).
- The earliest of the nodes' last writes seemed a fair bound. But a node with only idle groups knows nothing of the busy ones. So that time counts only once all have answered.

## Limits

- At version 9, a restart of every node forgets the exact time. It then moves up to the first change at most, or to the oldest that has left a trace. That refuses more, and answers nothing wrongly.
- Older data can be missed if nothing is stored or carried, no disk of 0.2 is left, every group with data has changes, and no reading meets such an account. That takes a backup by 0.3.0, a restore by 0.3.0, or new disks throughout.
- If both versions served side by side, the overlap is missed where its groups were written to again before this version first ran, or where it lasted over an hour. Otherwise the changes within it are refused too.
- A node of 0.3.0 answers as before.
