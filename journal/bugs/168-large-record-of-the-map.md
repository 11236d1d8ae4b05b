# 168. A large record of the map could be neither sent nor read

**Status:** fixed.

**Found by** a developer, by reading. It was then reproduced on real processes.

## How it showed

Nine nodes went through `cluster recover`, which makes versions long, and then took 65,531 commands in three minutes. The map's head was then just over 2 MiB. A member of the metadata group was killed.
Its replacement was never sent its snapshot in the 40 s that it was watched, and the group stayed short of a copy. Only a debug line said why: `the frame is too large`. With the fix, the same steps ended with the member replaced.

## Cause

The metadata group's writes pass no gateway, so nothing holds them to a request's 256 KiB. The map's head has up to 65,536 recent commands of 27 to 32 bytes, and a move of 100,000 groups
that are all placed differently is one delta of 3 MB or more. A link takes 20 MiB, so such a write commits. But two other limits were lower.

- **A bulk frame held 2 MiB,** and neither an entry nor a value is ever split. So the spool could not send that entry, and no snapshot could be sent for as long as the record was stored, which is 65 edits or more.
- **A read could return 1 MiB.** A leader of the metadata group reads the edits that no node has stored, as after a write of unknown outcome. Had one been larger, the map could never have been edited again. This was found by reading.

## Fix

A bulk frame holds as much as an item on a link. The limit on results does not apply to the metadata group, whose replies go to no client.

The other messages whose size a user or an operator controls were read too.

| Message | At most | Limit |
|---|---|---|
| An entry of another group | 64 KiB and one request of 256 KiB | 20 MiB |
| A value in its snapshot | A stored reply, of 1 MiB | 20 MiB |
| A move and its verdict, as notes | 100,000 groups, under 2 MB | 20 MiB |
| A delta, in an entry, a value or a note | 100,000 placements, about 8 MB | 20 MiB |
| The head, likewise | 2 MiB of commands, and a record for each node that there has ever been | 20 MiB |

So what would still pass the limit is a map of over 10,000 nodes whose addresses and zones are all as long as they may be, or of 65,536 with 150 bytes each.

## Test

`a_frame_holds_the_largest_edit_of_the_map` and `a_record_of_the_map_can_be_read_whatever_its_size`. Both fail without the fix.

## Cost

A peer can make an incoming bulk stream hold 20 MiB, where it was 2. No sound one does but for such a record. A node of an earlier build still refuses the frame.

## Review

The reproduction was run again on nine real nodes, and the member of the metadata group was replaced. No write to that group reads a value, so the lifted limit on results cannot make its replicas differ between builds.
The limit on reads, and a delta of several MB, were not staged on real nodes.
