# 276. A handover whose votes were slow took a second election

**Status:** fixed.

**Found by** [the eleventh check](../checks/promises/eleventh-check.md#alarms), as a breach of B14.

## How it showed

On a machine with a load of 300 to 490, and with no fault, a wave of 2,000 removals had one or two elections that were not handovers, in 3 runs of 12. No answer was wrong.

With two of the five nodes paused again and again for 250 ms, which is too short for suspicion, the same wave had 3 to 16 such elections, in 4 runs of 4.

## Cause

The successor in a handover waited for its votes no longer than any other candidate, which is 150 to 225 ms. It then began again and discarded them, though no node was suspected.
The fix of [bug 183](183-handover-over-a-slow-link.md) lengthened that wait only for later offers.

The elections of the first runs were not traced, so this is only their likely cause.

## Fix

In the term that it began at its leader's request, a candidate waits at least 500 ms, which is as long as suspicion takes (`member/election.rs`). Every other candidate waits as before.

## Test

`a_handover_whose_votes_are_slow_takes_one_election` fails without the fix, for votes that take 250, 400 or 499 ms. Two tests beside it bound the wait of a successor whose votes are lost, and that of a candidate in a failover.

With the fix, the wave had no such election in 4 runs with the pauses, nor in 12 without them. The load was then only about 85.

## Cost

If a handover's votes are lost, the successor tries again after 500 to 750 ms, in place of 150 to 225. That group has no leader meanwhile. Votes that take longer than that still cost a second election.

## Review

A tester met 171 rounds of handovers on five real nodes with kills, pauses and cuts, and found nothing. Every group took writes again within 1.8 s, against 2.3 s in 57 rounds before the fix, and none of 314,856 answers was wrong.
The machine's load of about 90 could hide delays of under a second. Slow disks and one-way cuts were not tried.
