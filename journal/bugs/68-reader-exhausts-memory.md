# 68. One read-only connection took a node far past `--memory`

**Status:** fixed.

## How it showed

Unfinished calls, unfinished requests, unread replies and unread statuses each took a node with 512 MiB past 750. 250 calls of `ReadGroups` took one to 1,990.
`--memory 1000TiB` aborted a node, and one with 240,000 replicas accepted 256 MiB and used 411.

## Cause

Only admitted requests and the replies of pipelines were counted. A command was decoded before its caller's role was checked, lists in requests had no bounds, and each frozen copy duplicates its group's part of the write buffer.

## Fix

- Every call is counted against its connection (`gateway/calls/`): its headers, its request from the moment that its length is known, what that decodes to, and each piece of its reply until HTTP/2 has dropped it.
  Once half of the share is taken, the heaviest callers get `BUSY` for new calls and for large results of reads. If it runs out all the same, the heaviest connection is closed. [Bug 75](75-reader-takes-every-place.md) says who is heaviest.
- Of a command that its caller may not give, at most 1 KiB is decoded, for the audit log. A request may list 16,384 messages, and `GetStatus` 100,000 groups.
- `Pipeline` frames its own messages, since the library keeps the largest buffer that a stream has ever needed.
- Frozen copies have a share (`backup/freezer.rs`). One that does not fit is dropped, and waits for room. Two are made at a time.
- These shares, that of unsent replies, the number of connections and HTTP/2's windows all follow `--memory` (`node/memory.rs`).
- A node refuses to start if its replicas alone do not fit, or if `--memory` is above both 256 GiB and what the machine has.

The reproductions now leave a node with 512 MiB at 78 to 94, and at 174 with 250 calls of `ReadGroups`.

## Test

`replies_that_are_not_read_stay_within_memory` and `a_caller_that_leaves_reads_of_groups_unread_stays_within_memory_and_stops_no_backup` run real nodes.
`gateway/tests/port/greed.rs` has the rest, among them `unread_results_of_writes_cost_their_connection_and_are_never_refused`. Also `memory_that_cannot_work_is_refused`.

## Cost

A small node takes less at once. With 1 GiB it has 64 MiB for calls, which is about 1,300 small ones from one caller, and 1,024 connections, 64 reads of groups, and windows of 512 KiB.
The old limits are all reached at about 8 GiB. A connection that is closed leaves its open writes with unknown outcomes. Each batch, in or out, takes one more short lock twice; the effect on latency was not measured.

Not counted: the two copies that are being made, the part of one copy that exceeds five eighths of their share, and bytes that have been read from a socket and whose call has yet to be polled.
The shares were not taken from the store's, so with every share of a node full at once, those of writers included, their sum can pass `--memory`. That was not staged.
