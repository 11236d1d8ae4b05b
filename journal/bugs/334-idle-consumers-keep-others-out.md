# 334. Consumers that read nothing kept all others from the feed

**Status:** fixed. The tests are `a_certificate_that_has_every_place_in_the_feed_gives_one_up` and `equals_give_way_once_they_have_had_their_turn_but_not_to_one_that_holds_as_much`.

**Found by:** independent tests of the guards and of reports.

## How it showed

One read-only certificate, or 18 programs that hung, had every node refuse all other consumers.

## Cause

Places went to whoever came first, as in bug 75. The limit of a minute began only once a window was full, and empty batches hardly fill one.

## Fix

The memory for streams is one of the gateway's pools, so the heaviest caller gives way at once. A stream that has run for a minute also gives way to a caller that holds less, the oldest first. See [143](../143-every-consumer-gets-there.md).

## Cost

On a full node a sound consumer can lose its stream once a minute, and goes on from its cursor. If every node is full, consumers take turns.
