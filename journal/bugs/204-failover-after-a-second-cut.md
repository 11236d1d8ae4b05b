# 204. After a cut, a client took up to 27 s to leave the same node in the next

**Status:** fixed. The fix of [bug 185](185-slow-link.md) had caused it, and it was never released.

**Found by** a tester of that fix, on real processes.

## How it showed

A client made small writes over a fast link. It was cut off from one node for 2 s, 10 s and 20 s, with 0.5 s and 1 s in between. The other nodes were in reach. This is the longest write in each cut, with a timeout of 30 s:

| | Rust | Python |
|---|---|---|
| 670c927 | 0.8, 0.8, 0.8 s | 1.0, 1.0, 1.0 s |
| With the bug, in two runs | 0.8, 8.5, 25.7 s; 0.8, 8.4, 26.6 s | 1.6, 5.6, 1.5 s; 1.0, 8.2, 7.5 s |
| Now | 0.8, 0.8, 0.8 s | 1.0, 1.0, 1.0 s |

The default timeout is 5 s. No answer was wrong.

## Cause

A probe that timed out gave the next connection four times as long, in case a large reply had held it up. That also stretched the waits for silence, for a resend and for a relay.
Prompt replies undid it only by an eighth each, and only those that a sweep had seen awaited. So each cut began with what the last had left, and multiplied it.

## Fix

The node's first reply takes that gain from all waits but the probe's (`patience.rs`, `patience.py`). The connection thus stays open for a large reply, while requests go round it as soon as ever.

## Test

`a_cut_does_not_delay_the_next_failover_once_the_node_has_replied`, for each client. Both fail without the fix. They test the rule by itself, and the table is from real processes.

## Cost

A client that mixes small requests with very large replies on a slow link takes longer to settle. Its first read of 900 kB took 3.2 to 6.0 s at 5 Mbit/s, where it had taken 3.0 to 4.3 s, and 7 to 23 s at 2 Mbit/s, where it had taken 7 to 17 s.
That is from four runs each. No format changed.

## Review

On real processes a client was cut off from one node six times, for 1.2 to 12 s, with only 0.1 to 0.3 s in between. The longest write took 1.9 s in Rust and 1.6 s in Python.
With pauses of 2, 10 and 20 s in place of cuts, it took 1.0 and 1.1 s. That is one run each, on a loaded machine. No write failed, and the histories were sound. Slow links were not tried again.
