# 501. Two small ones in Python: the feed was slow to find a forwarded port, and an endless timeout could not connect

**Status:** fixed. The tests are `the_feed_soon_finds_the_one_port_that_is_forwarded` and `its_timeout_may_be_endless`.

**Found by:** two leads of an independent test of the clients.

## How it showed

With 15 silent addresses in the map and one forwarded port, the first batch took 3 to 36 s. `Client(timeout=math.inf)` ended as `NotRun`, with "Deadline Exceeded".

## Cause

The feed tried all addresses in a random order, for 3 s each. gRPC takes a timeout that it cannot represent for one that is over.

## Fix

Seeds that the map lacks come second, and the first batch took 3 s in five runs of five. A fetch of the map is given a day at most.

## Cost

If such a seed is the node that the feed has just left, it is tried again second, and not last.
