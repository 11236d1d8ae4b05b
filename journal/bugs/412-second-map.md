# 412. `--memory` has no share for a second map

**Status:** open. The expected failure is `they_do_so_while_a_whole_map_is_fetched_that_differs_everywhere`.

**Found by:** [a check of suspects](../checks/suspects.md).

## How it showed

Only by calculation. No node was driven past its limit.

## Cause

A map that is fetched whole shares memory with the old one wherever they agree. If the old one is condemned, or they differ everywhere, the node holds two until the fetch ends.
That passes the limit only if moves have cut the map into very many spans, and nearly all other shares are full too.

## Fix

None was built. Two were costed, for 4.8 million groups. Counting the map twice keeps nodes from starting that start today, since it needs 586 MiB more.
Taking that from the caches costs a node of 8 GiB a seventh of them for good, and still fails on a small one. The caches should shrink only during such a fetch, which the store cannot do yet.
