# 49. Nodes ran out of file descriptors, and exited together

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With a limit of 1,024, all three nodes exited with 405 MiB on disks of 1 GiB. With 4,096, idle TCP connections stopped a node.

## Cause

Every table stays open, and neither tables nor connections were counted against the process's limit.

## Fix

The limit is shared out in one place (`store/descriptors.rs`): among tables, the reclaimer, the spool, and the connections of both ports. Once tables have taken their half, the disk counts as full,
so new data is refused while deletes and moves go on. A node refuses to start with fewer than 1,024 descriptors, 64 for each node in its file, or too few for the tables that it has.

## Test

`a_store_is_full_before_its_tables_use_up_the_descriptors` and `idle_connections_leave_a_node_the_descriptors_that_it_needs`. Both fail without the fix.

## Cost

With a limit below 32,768 a node takes fewer than 4,096 clients. A low limit refuses writes while the disk has room: clients are told that it is full, and the node's log gives the reason.
Outgoing connections, and the tables that flushes and merges add after that point, are not counted. They have about a sixth of the limit.

## Review

Four nodes with a limit of 1,024 and 6,000 groups were offered 300 idle connections each, and two were wiped and rebuilt in turn. None had more than 301 descriptors or 44 tables when looked at, and none exited.
The reproductions held. By arithmetic, 60 nodes need a hard limit of 3,840, which the usual 4,096 and above allow.
