# 155. `recover` reported success for a group that it had revived from a condemned copy

**Status:** fixed.

**Found by:** a tester of the operator's tools, as a suspect. A developer then reproduced it in the simulator.

## How it showed

A group lost two disks during a move. One survivor had a condemned copy and the last write. The other was a learner with a sound copy and a shorter log.
`recover` chose the first, and said that the group was revived. It never served again, in 16 seeds of 16.

## Cause

The choice is right: only the copy is condemned, and that log alone holds an acknowledged write. But a condemned leader serves nothing and gives nobody a vote, and the command said so only if no survivor had a sound copy.

## Fix

It now fails, and names the group and its remedies, unless a sound survivor has gone further than the condemned one (`revival/fate.rs`).

## What is left

The remedies are those for a last copy that is condemned: a backup, or `keep-copy --reinstate`. The sound copy is not used, though with the longer log it could sometimes give the exact data.
That would need a condemned leader to change its group's members, and was not tried.

## Test

`recover_names_a_condemned_survivor_though_a_sound_one_has_a_shorter_log` fails without the fix.

## Cost

None.

## Review

It was staged once on seven real nodes: a learner one write behind, a condemned follower, and the two other disks destroyed. `recover` failed, named the group and the node, and revived the two other groups.
After `keep-copy --reinstate` and a restart of that node, the group had three copies within 5 s, still had its last write, and took new ones.
