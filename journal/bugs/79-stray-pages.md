# 79. A new node that crashed while it stored its first map could never start again

**Status:** fixed.

**Found by:** the simulator.

## How it showed

In the simulator's seed 1206, a new node stored some pages of a map and crashed. It then got the bootstrap map, from a node on an old disk. Its next start failed with "a piece of the map is missing".

## Cause

The bootstrap map is stored as a head alone. So the earlier pages stayed, and were read as part of it.

## Fix

A node that starts with pages but no head deletes them in the first write of its next map.

## Test

`pages_that_a_crash_left_without_a_head_do_not_spoil_the_bootstrap_map` fails without the fix. The seed passes.

## Cost

None.
