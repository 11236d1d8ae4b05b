# 231. A bad block in the metadata group's last copy left a whole ledger unreadable

**Status:** fixed. It is also in 401f03b1.

**Found by:** the developer of [bug 212](212-damaged-last-copy-of-the-map.md#suspects), as a suspect. Another then showed it on real nodes.

## How it showed

Two of three nodes were destroyed. On the third, a byte was changed in the table that holds the map's version, so that its block failed its checksum.
`recover` revived every group, and said to reinstate the metadata group's copy and restart. That changed nothing, since the next read failed again. Neither `get` nor `export --group` gave an account.

## Cause

A revived group's reads wait for the metadata group, unless that has no copy left. A copy that can never be read still counted as one, and only destroying its disk, with the ledger on it, would have changed that.

## Fix

`recover --without-metadata` takes a revived metadata group whose only copy is condemned for one that has no copy. The map then leaps, and goes on without it [as it does there](100-recover-asks-for-a-backup.md).
The node checks for itself that it is the only voter, and that its copy is condemned. `recover` names the flag in its advice.

It takes a flag because it cannot be undone, and a failed read may pass. To replace the copy by an empty one would save the cluster too, but needs a new way to change a copy outside its log. That was not tried.

## Test

`the_ledger_can_be_read_though_the_last_copy_of_the_metadata_group_has_a_bad_block`, on real nodes. It fails without the fix, where there is no such advice and no such flag.

## Cost

The ledger must then be backed up, and restored into a new cluster. `ReviveRequest` has a new field, which a node of an earlier release ignores, so the copy's node must be upgraded first.
Accounts that share the bad block are not saved by this.

## Review

A tester who did not write the fix gave up a copy that had been condemned by hand, on three, four and five real nodes, with and without a plain `recover` first. The export was the same as before the loss, also after restarts, and after a backup was restored into a new cluster.
With a copy that was not condemned, the flag gave up nothing, and the cluster was rebuilt. On nodes of 401f03b1 the command failed after 90 s with "0 groups were not revived", which does not name the reason. It worked once they were upgraded.
