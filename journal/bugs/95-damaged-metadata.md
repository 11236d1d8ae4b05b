# 95. A damaged record of the metadata group was adopted, or stopped its reader

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

With one bit flipped in the leader's copy, a node that read an edit from it panicked. Nothing would have kept it from adopting one that still decoded and applied. A copy that had lost its `version` passed for one that lags, and was written over.
The scrubber never looked at that group.

## Cause

The map's records had no checksum of their own, and those of disks and links do not cover a node's memory.

## Fix

Each record, and the version, ends with a checksum of its key and value (`codec::encode_checked`), in the metadata group and on each node's disk.
The placement driver takes nothing from a record that fails, and has its node condemn that copy, unless it is the last. Before it writes the map over a copy that seems to lag, it checks that the copy has no later edit.
The scrubber compares the group once in each pass, and `keep-copy` accepts it. Its copy is compared with another member's before it is sent ([bug 98](98-laggard-gets-a-damaged-copy.md)).

Records of an earlier release are still read. They get their checksums as edits rewrite them, and the version gets its own at once.

## Test

`a_damaged_record_is_not_adopted_and_its_copy_is_replaced`, `a_copy_that_has_lost_its_version_is_not_taken_for_one_that_lags`, `records_without_checksums_are_still_read_and_followed`,
`a_copy_of_the_metadata_group_that_differs_is_replaced`, `a_dispute_in_the_metadata_group_is_settled_like_any_other`. In the simulator, any such alarm fails the seed.

## Cost

Eight bytes for each record, in a new format with a sample. An earlier release cannot read them.
An edit that is damaged in every copy, and that no node's map has, stops all further edits. That takes bad memory before the entry is sent, and a crash before the edit is stored.
The map that a node holds in memory is still unchecked.

## Review

No fault was found. `a_record_of_the_map_that_fails_its_checksum_is_replaced_without_the_scrubber` now flips a bit in a real leader's `version`, through the new `garble_group` of `InjectFault`. That copy alone is replaced, and edits go on.
A damaged edit or page is still met only in the coordinator's own tests. The sample of an earlier release is now opened with the scrubber running, and its map is edited: nothing is condemned or disputed.
