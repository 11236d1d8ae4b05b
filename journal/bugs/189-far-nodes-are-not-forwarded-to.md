# 189. No request was forwarded to a node that was over 250 ms away

**Status:** fixed.

**Found by** a tester of the core, on real processes.

## How it showed

With a round trip of 300 ms between the nodes' client ports, 8 of 8 `Execute` calls to a follower failed after their 5 s. There was no fault, and no answer was wrong.

## Cause

A node probes another before it forwards to it, since a write that is sent to a paused node has an unknown outcome. The probe had 250 ms, however far that node was.

## Fix

A probe that is late is left to finish, and another is then timed. Later probes have that round trip and 250 ms more (`gateway/peers.rs`). Any quicker answer lowers the figure, so a pause does not raise it for long.
Surveys of the cluster's health use the same probe.

## Test

`a_write_is_forwarded_over_a_long_round_trip`.
It fails without the fix. On real processes all 8 calls now succeed: the first in 2.2 s, and the others in 0.6 s. With TLS and a round trip of 600 ms, that was 4.1 s and 1.2 s.

## Cost

A far node that has stopped is passed over one round trip later. The first request to a far node waits a few round trips for the measurement, and each pays one for its probe unless that node has answered within 50 ms.
A connection must still be made, and a ping answered, within 2 s. No format changed.

## Review

A tester who did not write the fix sent 19,306 writes without ids by `Execute`, through two nodes whose round trip to the third changed between 0, 300 and 700 ms. The third was paused 16 times, and killed.
Six ended as unknown, and the others were done, each once and in order. Once the round trip was short again, a pause held writes up for 0.55 s at most, so the measurement does not linger.
