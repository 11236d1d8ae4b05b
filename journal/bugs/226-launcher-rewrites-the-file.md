# 226. The launcher could empty `cluster.toml` just as a node read it

**Status:** fixed.

**Found by:** a run of the tests.

## How it showed

`survivors_are_found_at_addresses_that_no_map_has` failed once. It gives two nodes new addresses in a row, and the first exited as it started, with "missing field `groups`".

## Cause

The launcher of local clusters rewrote the file in place, so for a moment it was empty. That is the twin of [bug 193](193-add-truncates-the-file.md).

## Fix

It writes a draft, and renames that (`launcher/cluster.rs`). The test that failed is unchanged.

## Test

`the_launcher_does_not_change_a_file_that_a_starting_node_has_open`.

## Cost

None was found.

## Review

A developer who did not write the fix read it, and ran its test, which passes with it and fails without: the open file then has the new addresses.
Every file of a cluster that the launcher writes goes this way, and each has a draft of its own name. The draft is not synced, but neither was the file before.
No twin was found. `cluster add` renames too, and the verifier writes its files before it starts the nodes that read them.
