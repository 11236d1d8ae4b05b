# 127. `recover` does not end, after two disks are destroyed while groups move

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 9000003165 of the simulator, two disks were destroyed while several groups were moving, the metadata group among them. For two minutes `recover` gave no order, and said that two groups were not revived. It did not claim success.

## Cause

Both groups were moving from node 7 to node 5, and had lost nodes 1 and 5. Their leader, node 4, committed the joint membership with node 7, found that it had no majority under it, and stood down.
Node 7 has that entry, but was not told that it is committed. By the membership that it goes by it could still be elected, so `recover` rightly holds the group to be `Unsettled`, and waits for that election.

It never comes, because node 7 goes on believing that node 4 leads. A voter that stops leading was trusted to tell the others by campaigning, but one that cannot win never campaigns.
So node 4 said `NotLeading` only once. It had sent a notice 2 ms earlier, and notices may wait 5 ms for company. One that arrives second restores the belief, and a word that is lost leaves it too.

No data is lost: both survivors hold the whole log. A request to node 7 would have ended the wait.

## Fix

A member that has led or stood, has followed nobody since, and cannot win, repeats `NotLeading` every 2 s to the members that are present (`Election::disclaim`).
That also covers a candidate that gives up, since those who voted for it believe in it too. The word now counts from a later term as well. `recover` is unchanged.

## Test

`recover_ends_though_its_groups_were_moving`, in `sim/staged/resignations.rs`, has the first word lost in half of its runs, and overtaking a notice in the rest. It fails without the fix.

## Cost

While a group has no majority but two or more of its members are up, its last leader sends each a message every 2 s. No format changed.

## Review

A tester ran five clusters of seven real nodes, in which two disks were destroyed while some of 700 groups moved. In four, links were then reset at random, and in two of those a survivor was paused.
`recover` ended each time, and every group then took a write. The stranded groups cost little processor time meanwhile. The bug itself has never shown on real nodes, so this shows only that the fix does no harm.
