# 479. Small writes that read much and then abort hold other groups up

**Status:** fixed. The tests are `what_aborts_reads_nothing_that_it_would_replace` and `writes_that_abort_do_not_have_the_appliers_read_what_they_would_replace`.

**Found by:** an independent test of the store, as a lead. It was then shown on real nodes.

## How it showed

Twenty groups with one leader each got bursts of 40 requests. Each request deleted 252 values of 64 KB, and then had an `Expect` that failed.
A put of 9 KB to another group of that leader had taken 5 to 11 ms. Its median rose to between 0.07 and 2.9 s, and some missed a deadline of 5 s. The machine was crowded.

## Cause

Work is paced by the size of requests and replies. A write reads all that it replaces, and one that aborts tells nobody how much that was.

## What was tried

Each ran beside the unchanged program, and was undone.

| Change | Medians of three stretches, in seconds | Without it |
|---|---|---|
| The leader charges its group's pace for what aborted writes have read | 0.11, 0.03, 0.12 | 0.11, 0.10, 0.07 |
| That, and an entry ends once its writes name 240 keys | 5.0, 0.22, and then most got `BUSY` | 2.9, 1.2, 0.9 |

The charge comes only after up to sixteen entries of every such group have reached the appliers.

## Fix

The apply pool first makes a dry run, in which puts and deletes read nothing. If that fails, its outcome is the write's. A transaction's legs are measured only once all in the group have passed.
Results are the same, so it needs no cluster version. Two property tests compare outcomes, changes and receipts with and without dry runs.

The flood was repeated on three real nodes, once for 6 s with each program, on a crowded machine.

| | Slowest put | Median | Aborts answered |
|---|---|---|---|
| Before | 2.6 s | 15 ms | 1,102 |
| After | 0.22 s | 33 ms | 5,125 |

Bugs [533](533-aborted-gets-are-not-paced.md) and [534](534-oversized-writes-read-all-first.md) are of the same kind.

## Cost

In the apply pool, a write runs twice if another kind of operation follows a put or a delete. What it has read is kept, up to 128 KiB.
A draft in a worker's turn makes no dry run. It gives up after 8 KiB, so it can still read one large value from memory.
