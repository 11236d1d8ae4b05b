# 557. `status` finds no quorum behind slow links

**Status:** open. The expected failure is `a_group_that_takes_writes_behind_slow_links_is_said_to_serve`.

**Found by:** the developer who fixed [bug 548](548-slow-links-give-no-lease.md), on real nodes.

## How it showed

With round trips of 2.2 s, `status` said that some groups could not serve, though they took writes.

## Cause

By reading, a leader counts on no follower that it has had to ask again over twice, or whose answer is a second overdue (`replica/member/laggard.rs`). Neither limit allows for the round trip.

## Fix

None was tried. Higher limits would hide for longer a group that really cannot serve, so they would have to follow the measured round trip.
