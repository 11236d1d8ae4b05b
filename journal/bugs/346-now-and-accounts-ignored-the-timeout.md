# 346. `now()` and `accounts()` neither retried nor kept to their timeout

**Status:** fixed. The test is `the_time_and_the_accounts_are_asked_for_until_the_timeout_and_no_longer`.

**Found by:** an independent test of the clients.

## How it showed

With a timeout of 20 s, both failed at once in an outage of a second, and took 80 s with four silent nodes.

## Cause

The Python and Rust clients went once round the addresses, and gave each the whole timeout.

## Fix

Both go round until the timeout is over. A node has a head start on the next of a quarter of the time left, and of half a second at most for `now`. Its call stays open meanwhile. Python also asks on the connections that it already has, so a slow lookup does not use the time up.

## Cost

Where a group has no majority, these calls now fail only at the end of their timeout. A page of accounts that takes over a quarter of the timeout is asked of a second node too.
