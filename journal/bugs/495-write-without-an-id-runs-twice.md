# 495. Behind a proxy that repeats calls, a write without an id ran twice

**Status:** fixed. The tests are `a_proxy_runs_no_write_twice_unless_the_nodes_allow_writes_without_an_id` and `a_write_without_an_id_is_taken_only_from_a_connection_that_is_marked_as_direct`.

**Found by:** a test of plain gRPC callers behind HAProxy 2.6. The four clients always give ids.

## How it showed

About 1% of such writes ran twice, though their caller never retried.

## Cause

The proxy repeats the call, or tells gRPC that it was not read.

## Fix

A node refuses such a write as `INVALID`, unless its connection is marked as direct or the node has `--allow-writes-without-id`. [The design](../170-writes-without-an-id.md) has the other options.

## Cost

A plain gRPC caller that sends no ids must add them, add the mark, or be allowed by that flag.
