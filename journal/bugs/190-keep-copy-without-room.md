# 190. `keep-copy` stopped a group whose other nodes had no room for a second copy

**Status:** fixed.

**Found by** a tester of the operator's tools, on real processes.

## How it showed

A group of 100 MiB was served by three nodes, two of which had 120 MiB free, their reserves included. `keep-copy` condemned those two copies and did not return. The group took writes again only when the disks were enlarged.

## Cause

A condemned copy stays until its replacement is whole, and the group serves nothing until one has been replaced. Neither snapshot fitted. The command never asked whether they would.

## Fix

A node says how much room a snapshot of its copy would take, and how much it has for one (`store/room.rs`). Unless enough copies can be replaced to make a majority with the kept one, the command changes nothing,
and names the nodes and the room that is needed (`cli/cluster/second_copy.rs`). If the group would serve but some copy would have to wait, or if the copies without room are condemned already, it warns and goes on.

The old copies are not deleted to make room, since the kept one would then be the group's only copy.

## Test

`keep_copy_changes_nothing_until_the_other_nodes_have_room_for_a_second_copy`, `only_a_lack_of_room_that_would_stop_the_group_is_refused` and `the_room_for_a_second_copy_is_what_a_snapshot_gets_as_the_disk_fills`.
The first fails without the fix. On real processes the command now refuses within a second, and the group goes on serving. With room on one of the two nodes it warns, and the group serves.

## Cost

Such a dispute cannot be settled until there is room. Both figures are estimates, so it asks for a quarter more than the copy takes, and may refuse one that would have fitted. `Digest` has two more fields, and nodes of earlier releases are not checked.

The room is not set aside. If something else takes it after the check, the group still waits until there is more. With a margin of a sixteenth, one run gave no warning for a node whose copy was still condemned
60 s later. Its free space was changing by tens of MiB at the time. The margin was then raised, but that run could not be repeated.

## Review

On real nodes the free space of both others was raised by 8 MiB at a time, under a checked load, until the command went on. Each refusal left every copy in service. At the least room that it accepted, it ended within 8 s:
twice with 97 MiB of large values, and twice with 1.2 million small ones. No copy stayed condemned, so the author's one run was not repeated.

The room was also taken away just after the verdicts. The group then served nothing, as the cost says, and the command ended within 5 s of the room's return. No write was lost.
