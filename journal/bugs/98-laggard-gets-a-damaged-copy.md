# 98. Copies that cannot be compared are replaced by a damaged one

**Status:** open. It is narrower than it was.

## How it showed

The leader's copy differed. A follower that came back beyond the spool got that copy, and so did the successor of a lost disk. After two such snapshots all three copies agree, and the scrubber finds them sound.

## Cause

[Bug 16's fix](16-two-moves.md) compares the leader's copy with the one that leaves. One that lags, is lost or is condemned cannot be read at any index that the leader still has.

## Fix

The leader then compares its copy with that of a voter that stays, the *reference* (`scrub/spread.rs`). If they differ, the snapshot waits and a dispute is raised. The metadata group does the same at each of its moves.
`keep-copy` no longer needs an answer from a voter that the cluster has written off, or that dispute could never be settled.

A group's first move is checked in the same way. Remembering that the new copy is unchecked would not do: once the last independent copy lags, it is too late to compare.
That move prefers the reference, which spares a node that is being drained, and falls back on the copy that leaves. All three copies are still independent, so a leader that differs is outvoted and repaired, and the move goes on.

## What is left

A snapshot goes unchecked if no other copy can be read, as when it is urgent. The third member is away, so there is nothing to compare with, and waiting would stop a group that has a majority.
If that member's copy is lost or replaced before the next pass, its only reference has inherited the damage. When it returns beyond the spool, no state of its copy shares an index with the leader's.

Two ways out were considered, and neither was built:

- **Hold back the second snapshot.** Nothing could then release it but an operator, who has nothing to compare either. Two ordinary absences in a day would leave a sound group a copy short.
- **Keep the checksum of the urgent snapshot.** The absent member helped to commit what that holds, so its own log should reach the same index. It would have to be told to apply exactly so far, and the checksum
  would have to outlive restarts and changes of leader. That changes the protocol, and its stale copy could only raise an alarm, since it lacks the later writes.

## Test

`a_laggard_gets_no_copy_that_differs_from_the_third_members`, `a_lost_copy_is_not_replaced_by_one_that_differs_from_the_third_members`, `a_first_move_passes_on_no_copy_that_differs`.
`known-issues/plain/laggard_after_an_urgent_snapshot.py` shows what is left.

## Cost

Before a snapshot for a laggard, a repair or a lost disk, two copies are read in full, at the pace of a backup. So rebuilding a node reads three times as much, and a large group waits about twice as long for its third copy.
A reference whose store stands still delays the snapshot by five seconds. During a dispute the group has only two current copies, until an operator acts. `Digest` has a new field.

Every move of a follower now reads three copies where it read one, and waits for a reference that lags. Three pairs of `quillmark bench storm --scale 0.1 --short` ran side by side, under a load of about 200 on 32 cores.
Their 200 removals took 4.1, 6.1 and 8.6 s before, and 7.4, 9.3 and 12.0 s after. Two pairs at `--scale 0.3` ran in turn, under a load of about 30. Their 600 removals took 2.0 s both times before, and **6.5 and 5.3 s** after.
The stressed node's quiet p99 in the wave was 7.5 and 9.5 ms before, and 9.7 and 18.9 after. The builds also differed by other fixes, and the machine was shared.
At full size, on a machine of its own, [the 2,000 removals took 6.2 to 6.7 s](../checks/cost-of-the-fixes.md), and quiet p99 in the wave was 10.6 ms in the only undisturbed run, against about 8 before. Where the time goes is not known. A comparison holds one of the three streams to its target while it waits, which is the first place to look.
