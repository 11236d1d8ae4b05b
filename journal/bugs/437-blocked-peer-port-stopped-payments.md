# 437. A peer port that was blocked one way stopped payments, while every check said healthy

**Status:** fixed. The test is `payments_take_the_main_links_until_step_links_can_be_dialed`, with `payments_take_the_main_links_when_step_links_stall`.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

A firewall dropped connections to one node's peer port, or those that one node made. For two minutes no payment reached or left that node's groups.
Plain writes succeeded, `status` said healthy, and no leader moved. Step links that stalled at a proxy stopped payments too.

## Cause

Two nodes share one main link, which one of them dialed long ago. It outlives whatever stops new connections, and leaders are judged by it alone.
Hot links and append links fall back to it. Steps went only over a link that their sender dialed, and a relay needed such links too.

## Fix

Steps fall back to the main link as well, if a dial fails or takes over 100 ms. The node goes on dialing meanwhile.

- They travel as notes, in the lane of the large ones, so they cannot crowd out a heartbeat.
- Each note has a nonce of the asking process. Tags begin again at a restart, and a reply to the earlier process could otherwise pass for another step's.
- A retired node keeps its main link, so steps to and from it are dropped.
- A failure of the main link loses the steps that took it, as that of a step link does.

A step link is probed with an empty frame before its first step, and whenever it has been written and stays silent. After 1.5 s of that it is dropped for 10 s.

| Other way | Why not |
|---|---|
| Ask the peer to dial back | A rule against all new connections stops that too. |
| Drop the main link when a step link cannot be dialed, so that leaders move | It needs no new version, but such a rule would then stop plain writes as well. |
| Take a step without a reply for a stall | With slow disks, links would be dropped before any reply came. |

The simulator has no step links, so the tests run on real nodes.

## Cost

It waits for cluster version 10, since 0.3.0 neither reads steps on the main link nor answers probes. At version 9 the fault remains.
The first step on a new link waits for one more round trip. While steps take the main link, the poller carries them beside quiet writes. That was not measured.
