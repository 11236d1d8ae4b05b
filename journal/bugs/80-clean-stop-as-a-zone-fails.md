# 80. A clean stop just after a zone has failed leaves without its marks

**Status:** open.

## How it showed

On 24 nodes, the zone with the metadata group's leader lost its power, and a node elsewhere got SIGTERM at once. After its restart 10 groups took no write for 57 s, until the zone came back. Nothing was lost. It showed in 1 round of 28, and with syncs of 200 ms it shows on 7c70588 too.

## Cause

The stop waits at most 7 s for the dead nodes to be fenced and marked. By reading, each request to the metadata group loses 500 ms at each dead member, even one that is known to be down.

## Fix

Not tried yet. Requests could skip members that are known to be down, and a node that leads nothing could wait a second longer.

## Test

`known-issues/large/clean_stop_as_a_zone_fails.py`, which is expected to fail.

## Cost

None yet.
