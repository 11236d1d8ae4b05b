# 201. `recover` asked for a backup when the metadata group had only empty members left

**Status:** fixed.

**Found by:** a tester of the operator's tools. A developer found the second part, with the test for the first.

## How it showed

1. Three nodes lost two disks, and were revived. The third disk was lost before the metadata group's newcomers had a copy. The only data group was whole, and served. `recover` said "1 groups have no copy left, and need a backup",
   as in [bug 100](100-recover-asks-for-a-backup.md). An operator who restored the last one would lose every write since.
2. Two disks of the metadata group were destroyed, and its third member had gone back to before it had its seat. `recover` revived the data groups, but `backup` then never ended.

## Cause

1. The command took the metadata group for gone only if every disk that it lists was destroyed. The crate `revival` knew better, and did not say.
2. A revived group's reads wait for the metadata group, unless the map lists only destroyed disks for it ([bug 78](78-fenced-survivor.md)). So the last leap drops its living members. But a map had to list three, and with only two destroyed it dropped none.

## Fix

1. `Step::Done` says whether the metadata group is among those that have no copy.
2. A map may list two replicas for the metadata group, if both are destroyed.

## Test

`a_ledger_whose_metadata_group_has_only_an_empty_newcomer_goes_whole_to_a_new_cluster` follows the command's advice, and compares every key. It fails at the message without the first fix, and at the backup without the second.
The tester's script is a race. Two of its 40 attempts lost the metadata group, and both got the right advice.

## Cost

Release 670c927 refuses a map with two such replicas, so all survivors of that accident must run a later one.

## Review

A tester staged this fix's two suspects on real nodes, and both were real. If no other group needed reviving, `recover` ordered no leap: [bug 210](210-no-last-leap.md).
If the metadata group's last copy was condemned, it advised an old backup: [bug 212](212-damaged-last-copy-of-the-map.md). The fix itself was read, and its test passes.
