# 506. Connections to a neighbour that had fallen silent were kept

**Status:** fixed. The tests are `main_links_that_stall_at_a_proxy_are_dialed_afresh` and `hanging_up_fails_a_stream_that_waits_for_an_answer_and_spares_the_next`.

**Found by:** an independent test of stalls and slow links, and reading.

## How it showed

Main links that stalled at a proxy were not dialed again, though new connections worked, so their nodes took each other for down.
And after a cut of 7 s during a catch-up, and the loss of the third node, a group waited 11 s with the link up.

## Cause

Only TCP could end a link, and only that or 15 s without progress a transfer. A proxy goes on acknowledging, and TCP's pauses outlast a cut. The follower's next transfer waits for the last to end, even if it is urgent.

## Fix

When a neighbour has been down for 3 s, its links and the transfers to it are dropped. That repeats after twice as long, up to 24 s. The group then served after under 5 s, catch-up included.

## Cost

A node that is paused for over 3 s loses the messages that were queued for it, and its transfers resume or begin again. Nothing that is sent or stored has changed.
