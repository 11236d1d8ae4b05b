# 255. A flood of refused commands kept sound ones out for an hour

**Status:** fixed. It came with the fix of [bug 225](225-refusal-leaves-no-trace.md), and is in no release.

**Found by:** a tester, in the review of that fix, on real nodes.

## How it showed

800 callers repeated a drain of a node that does not exist, and were refused 64,000 times in under 25 s. A sound `cluster drain` then ended with code 4, "too many moves and changes". Nothing was lost.

## Cause

The map has 65,536 places for the commands of an hour, and refusals could take them all.

## Fix

A refusal is kept only while the map holds fewer than 32,768 commands of any kind (`placement/refusals.rs`). So at least half of the places go to commands that are obeyed.
A refusal that is not kept is answered as `UNAVAILABLE`, as it was when the map was full, which leaves the outcome open. No format or protocol has changed.

## Test

`refusals_leave_room_for_sound_commands_and_are_final_only_if_they_are_kept`, in `placement/tests/planning/refusals.rs`, fails without the fix.
On four real nodes, the flood was refused 32,768 times and then got `UNAVAILABLE`, and a sound drain was recorded.

## Cost

After 32,768 commands in an hour, a wrong command fails with code 4 and is not told its reason. That used to take 65,536. After such a flood, sound commands have 32,768 places for the rest of the hour.

## Review

A tester who did not write the fix sent 70,400 drains of an unknown node to four real nodes. Exactly 32,768 were told the reason, and the rest got `UNAVAILABLE`.
A sound drain then succeeded. So did a resumption and a retirement, after all four nodes had been killed and restarted.
