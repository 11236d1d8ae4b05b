# 345. While lookups were slow, Python's `follow` never connected

**Status:** fixed. The test is `the_python_client_follows_the_feed`.

**Found by:** an independent test of the clients.

## How it showed

With lookups of 4 s, `follow` raised `NotRun` each time, while other calls worked.

## Cause

The 3 s for a batch covered the lookup, as in bug 146.

## Fix

Opening a stream has `lookup_seconds` more, as other calls do. The wait for a batch begins once the node has answered.

## Cost

A silent node that is known by name is left after 18 s, when a stream is being opened there.
