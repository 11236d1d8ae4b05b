# 09. `recover` could not reach survivors that had moved twice

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Two survivors were started on new machines, and found each other. The command said that one was away, and advised declaring its disk destroyed.

## Cause

Once a node had moved, its client address came only from the map, which cannot be edited without the metadata group.

## Fix

`recover` and `destroyed` try every address that they were given, and every one in the map or the file of a node that answers. Each node says who it is, and those of another cluster are ignored. The advice now names `--address` first.

## Test

`survivors_are_found_at_addresses_that_no_map_has`.

## Cost

An address that hangs costs one more timeout. `Admin.Inspect` also gives the cluster's id, and the client addresses in the node's file.

## Review

Its reproduction held. The commands were also given the addresses of dead nodes and of empty replacements along with the survivors', and held. No other way of moving a survivor was tried.
