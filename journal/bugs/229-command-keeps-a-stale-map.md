# 229. `keep-copy` failed after two nodes had swapped addresses

**Status:** fixed.

**Found by:** a tester, on real processes. It was first listed among [the suspects](../checks/suspects.md).

## How it showed

Two nodes swapped their client addresses after `keep-copy` had fetched the map. It retried for 10 s, and failed with "its address now belongs to node 3". No wrong copy was read or condemned, and a second run succeeded.

## Cause

A client fetches the map again after a setback of a request that it routes, and otherwise every 30 s. A failed call to one chosen node was no such setback.

## Fix

Such a failure now prompts the same look for a newer map (`Target::ask`). By reading, `move` and the readers of whole groups had the same gap, `export --node` among them, and they now do the same.

## Test

`keep_copy_follows_two_nodes_that_swap_addresses_while_it_runs`. It fails without the fix. The other commands have no test of their own.

## Cost

While its calls fail, a command asks a node for the map's version up to four times a second. A command that makes only one attempt still fails, and must be run again. No format changed.

## Review

A tester swapped two of four real nodes' client addresses while `export` waited on a full pipe, and again while a `move` of 250 groups was paused. The export was the same, byte for byte, as one made before, and the move ended well. `export --node` was not tried.
