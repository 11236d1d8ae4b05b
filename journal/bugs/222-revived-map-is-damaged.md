# 222. `recover` finds nothing to do if the revived metadata group's only copy is damaged

**Status:** fixed.

**Found by:** a tester, in the review of [bug 212](212-damaged-last-copy-of-the-map.md). It is older than that fix.

## How it showed

Two of three nodes are destroyed, and `recover` revives every group on the third. Before the others are rebuilt, a bit is flipped in the metadata group's record of the map's version.
From then on no group answers a read, and nodes on empty disks are not admitted. `recover` succeeds with "No group can be revived", and `status` gives no reason.
Only the node's log does, once a second: "a record in this node's copy of the metadata group is damaged".

Nothing is lost, and no answer is wrong. After a restart of that node, `recover` revives the groups again, and the cluster is rebuilt with every write. That needs the fix of bug 212.

## Cause

A leader that cannot read the version asks for its copy to be condemned, which is refused, since there is no other. It writes over the record only if it has just made a leap.
And `recover` orders none, since the group has a leader and the node's map is current.

## Fix

A node that is the metadata group's only voter, and has met a damaged record, answers `recover` as it would after a restart (`wiring/revival.rs`). The command then hears from every node, asks, and orders another leap,
with which the copy is written over. No format or protocol has changed.

To write over the record without a leap would not be enough: by reading, the copy is then rejected for having an edit later than the version that was written.

## Test

`the_last_copy_of_the_metadata_group_is_written_over_if_it_is_damaged_after_its_revival`, on real nodes, fails without the fix. It replaces the expected failure, which passed with the fix.

## Cost

None was found. The operator must still run `recover` again, and only the node's log names the damage.

## Review

A tester who did not write the fix damaged the record three times in a row, on a node that had been upgraded from 401f03b1. Each time `recover` made the ledger readable again, and the cluster was then rebuilt with every write.
On four and five nodes, damage at several moments around the revival also left the ledger whole.

Two faults were found. A learner's sound copy was left behind, which is [bug 252](252-mend-skips-a-learner.md). And damage just before the snapshots reaches every new member, which is [bug 250](250-damaged-map-is-passed-on.md).
