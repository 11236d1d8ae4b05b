# 84. A group waits for a fenced member that is running, behind one cut link

**Status:** fixed.

**Found by:** the simulator.

## How it showed

In seeds 23296, 123789 and 154232 of the simulator, a group elected nobody in the 30 s that were watched. Each time one of its members was running, fenced, and cut off from the metadata group's leader.

## Cause

Such a node cannot ask to be let in, so its fence is lifted only if it is [needed](41-fence-stops-a-majority.md). Need was judged by which nodes were missing, and that overlooked two ways to lack a majority while no other node is.

- **A floor** (23296 and 123789). A member had restarted, and the fenced one had set it a floor that no other log reached.
- **Another disk** (154232). The third member's node ran on another directory, so its vote was gone though nobody missed it.

## Fix

A node now reports the absent or fenced disks whose floors hold up an election, along with those whose answers it awaits. A disk that is so awaited by a neighbour that hears it is needed.
That neighbour also counts as one that others cannot rely on, as does a node whose earlier disk some group still lists. Lifting a fence is an ordinary edit, so the recovery rule is as it was.

## Test

`a_fenced_member_that_holds_the_last_entry_is_let_in_behind_a_cut` and `a_fenced_member_is_let_in_behind_a_cut_when_another_comes_back_on_an_empty_disk` fail without the fix.
Each cuts the fenced node off from the leader alone, from all but the group, or from all but one member. The three seeds passed with it.

## Cost

Need errs further towards needing. While a node is being rebuilt, or for 15 s after a floor has held up one of its elections, a neighbour that few can reach is neither fenced nor repaired. A dead one is, as before.

## Review

A second reader saw each test fail without its own clause. In 150 variations of the first, the fenced node, the restarted member, the third or the metadata group's leader restarted as the fence was to be lifted.
In 142 the group served, went on serving for 20 s, and the node was fenced again once it had died. In the other eight the fenced node itself restarted while it could reach only one member, and so rightly waited for the other's answer until the cut healed.
