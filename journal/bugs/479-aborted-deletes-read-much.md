# 479. Small writes that read much and then abort hold other groups up

**Status:** open. The expected failure is `writes_that_read_much_and_then_abort_are_paced_by_what_they_read`.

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

Both pass the expected failure. But the charge comes only after up to sixteen entries of every such group have reached the appliers. A fix probably has to stop such a write at its allowance, and propose it again,
as is done for one that succeeds. That changes what an entry computes.
