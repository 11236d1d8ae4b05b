# 118. Writers and readers together take a small node past `--memory`

**Status:** open. One of its two causes is fixed.

## How it showed

The second reader of [bug 68](68-reader-exhausts-memory.md) had 24 callers write large values, while another opened hundreds of connections, asked for 8 MB of reads on each, and left them unread.
A node with 256 MiB used 340 to 520. With the writers alone it used under 200. In one run each, nodes with 512 MiB and 1 GiB used 373 and 566.

## Cause

- An applier gathered the results of all the reads of a turn before it passed any on, and nothing counted them meanwhile. A read of 200 bytes can bring 1 MB.
- The allocator keeps freed pages for about 10 s. Results that are made and then dropped leave many, and the shares of a small node leave no room for them: at 256 MiB they come to 272 (`node/memory.rs`).

## Fix

An applier passes its replies on after each MiB (`replica/apply/run.rs`). Batches of 1,000 such reads used to take a node from a peak of 171 MiB to 242, and now leave it at 172.

The second cause remains, and the node still used 340 to 380. With jemalloc's `dirty_decay_ms:0` it used 173, where before the fix it used 277. That setting was not adopted, since
what it costs in latency has not been measured, and [pages that come and go](../investigations/hidden-stalls.md#huge-pages-that-come-and-go) have caused stalls before.

## Test

`the_results_of_many_reads_are_not_all_held_at_once`, and `known-issues/plain/every_share_at_once.py`, which is expected to fail.

## Cost

None was measured. Turns with under 1 MiB of replies are as they were.
