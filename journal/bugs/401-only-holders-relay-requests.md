# 401. A node that reached no other member of a group could not forward to it

**Status:** fixed. The test is `all_but_repair_works_beside_two_cut_links`.

**Found by:** the test that crosses every operation with every lasting fault.

## How it showed

With two of a node's links cut, `Ledger.Execute` there failed for 55 s for a group that served. The clients would have asked another node, but a plain gRPC caller does not.

## Cause

Only another holder of the group could relay a request. It is bug 328 again, in the gateway.

## Fix

If no holder is in reach, the other nodes take turns as the relay.

## Cost

Calls for a group whose other nodes are all dead also occupy the remaining nodes, for up to 250 ms for each of those. The calls are those of 0.3.0.
