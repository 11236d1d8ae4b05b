# 557. `status` found no quorum behind slow links

**Status:** fixed. The test is `a_group_that_takes_writes_behind_slow_links_is_said_to_serve`.

**Found by:** the developer who fixed [bug 548](548-slow-links-give-no-lease.md), on real nodes.

## How it showed

With round trips of 2.2 s, `status` said that some groups could not serve, though they took writes.

## Cause

A leader counted on no follower that it had had to ask again over twice, and reported a stall after 2.5 s without progress. Neither limit allowed for the round trip.

## Fix

Both follow the round trip that heartbeats measure. A follower has at least half a second more than that to answer (`replica/member/laggard.rs`), and a leader's patience is at least six round trips (`replica/stalls.rs`). Below 500 ms nothing changes.

## Cost

Behind slow links, a group that really cannot serve is reported later, and its leader gives way later.
