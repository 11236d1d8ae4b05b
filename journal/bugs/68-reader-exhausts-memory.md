# 68. One read-only connection took a node far past `--memory`

**Status:** fixed.

**Found by:** the review of commit 7c70588.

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
The shares were not taken from the store's, so with every share of a node full at once, those of writers included, their sum could pass `--memory`: [bug 118](118-every-share-at-once.md).

## Review

The three reproductions hold. With writers at work as well, a node with 256 MiB does pass its bound, which is [bug 118](118-every-share-at-once.md).

- **No write that ran was reported as refused.** A hundred Rust clients sent 120 KB writes to nodes with 256 MiB, which closed 440 connections. Each of 4,000 counters lay between its acknowledged writes and those plus its unknown ones. The Python client's part was only read.
- **Sound loaders can lose their connections on the smallest node,** as those did, since a batch that is arriving cannot be refused. Thirty such clients lost none, and nor did a hundred with 1 GiB.
- At a tenth of their size and with 512 MiB, `storm` and `overload-5x` lost no connection and no pipeline, and open calls held under 1 MiB whenever they were sampled. No cluster of 60 nodes was tried.
- **A client's probe could be refused as `BUSY`, and both clients then ended their stream,** which left the writes that the node had started in doubt. They now take that for an answer
  (`a_slow_node_that_refuses_a_probe_as_busy_keeps_its_stream`, `clients/python/tests/busy.py`).
- The commands ask for the status of one group at most, and `recover` sends 10,000 survivors at a time, so the bounds on lists mislead none of them. The bounds are now in the protocol's comments.
- An open `Move` counts like any call. By that count, 2,000 of them from one caller need about 2 GiB, and the rest are `BUSY`. One call may name all their groups.
