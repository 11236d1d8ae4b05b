# 145. A stalled reader of standard error hung the poller

**Status:** fixed.

**Found by** a tester of the core, on real processes.

## How it showed

Five nodes logged to one pipe, which was full. Nothing showed until one was killed. Then 0 of 20 writes were acknowledged, until the pipe was read again. Nothing was lost.

## Cause

Each thread wrote its own lines to standard error. Every survivor's poller logged "a link failed", and waited there.

The last words of a process did the same. After a failed sync or a panic, the thread that was to end the node waited for the reader, and the rest ran on.

## Fix

One thread writes to standard error (`telemetry/console.rs`). Its queue holds 1 MiB. Lines beyond that are dropped, and the log later says how many.
A fatal error, a panic and an ordinary exit add their words regardless, and wait up to 2 s for the queue to empty.

The audit log had its own thread already, and its complaints now take this queue too. The messages that Rust's runtime or a C library prints for a stack overflow, a failed allocation or an assertion still go straight to the descriptor.

## Test

`nodes_whose_logs_are_not_read_outlive_a_peer` and `a_failed_sync_ends_a_node_whose_log_is_not_read` fail without the fix. `neither_lines_nor_a_panic_wait_for_a_reader` covers panics.
`a_node_whose_log_is_read_says_why_it_ends` and `a_panic_is_written_after_the_lines_before_it` show that last words still get out.

## Cost

One thread, and up to 1 MiB of lines. A node that is killed loses those still in the queue. With a stalled reader an exit takes 2 s longer. No format changed.

## Review

A tester could not break it, on real processes. The first reproduction held in 3 runs of 3.

With a pipe that was full from the start, a node served, and ended within 2.5 s of SIGTERM, of SIGINT and of a refused start, each with its right code. It also served with standard error closed, or on `/dev/full`.
At the level `trace` it dropped 24,898 lines and said so, and every line that came was whole JSON.
By reading, nothing is acknowledged in the 2 s after a failed sync of the log, since commits finish in turn.

Lines now reach a file a moment after their event. `a_new_node_listens_after_few_syncs` counts the syncs before one of them, and has room for that: 87, and 6 more up to the end of `init`, against a limit of 150.
