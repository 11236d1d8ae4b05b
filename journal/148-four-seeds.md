# The seeds that 0.3.0 left failing

**Status:** three are settled. The fourth cannot be repeated, and its like is [bug 392](bugs/392-two-damaged-copies-agree-on-a-vote.md).

## 220009893: two histories after `recover`?

[It was reported](checks/simulator-for-0.3.md#seeds) on 14228ce9: a copy was no state of its group's committed log, and its members seemed to date from another map than the cluster's.

| Tried | Outcome |
|---|---|
| The seed on 803e8126, 5a9715a1, 4c5e4542, 6a8c500f, 14228ce9, 5b8bd9a6, 378f7400 and b7620627 | It passes on each, with three different traces among them. Four replays on 14228ce9 are the same to the byte. |
| On 14228ce9, its lot of 100, and the same offset in 21 other ranges | All pass. |
| On 14228ce9, its scenario with other draws, in nine lots of 200 | **Six lots ended with "a copy is wrong, though no fault has touched it".** |
| The same with the fix of bug 392 alone | Those nine lots pass, and ten more. |

For the last two, `Simulation::new` was patched to draw the scenario from 220009893, and all else from a seed of 100,000,000,000 or more. That scenario has payments, a disaster, and bad caches and filters as two faults in three.

In each of the six, two members had different wrong values for one balance. Three came after `recover`. In one of those, number 54, the copy's members dated from a map that had leapt. The other three came before any disaster.

So the reported failure was most likely bug 392, and no fork. That is an inference: its trace was not kept, and it does not explain why the running map was said not to have leapt.
That report's builds may not have been the commits that it names. Its last, 99ae4728, is not in the repository, and neither was the change to the oracle that it credits to it.

## 495001846: a sound copy's cut is not proved

The run ended with its metadata group stranded, and a group from 0.2 not adopted. That group's cut was whole, and exceeded its sums by exactly the surplus that the other groups' adoptions stated.
[The oracle was wrong](checks/changed-tests.md#seeds-that-the-simulator-got-wrong). `a_damaged_copy_of_an_unadopted_group_is_outvoted` backs up such a group on real nodes.

## 620004347: version 2, where 1 is due

It had been blamed on the oracle, which was right. On b7620627, a print shows that all three copies ran version 2 of group 5 by forgoing its history, on a short disk. That is [bug 280](bugs/280-full-disk-deletes-history.md).
No leader proposes such an entry any more, and the oracle is unchanged.

## 640000106: a node waits for its own other disk

A mount failed and was put right amid a chain of moves. The move's target was then a recalled replica on the first disk, which must hear from a former voter on the interim one. The map lists that until the move ends.
The group had three running voters, and a leader. This is the first of [the waits](../docs/guarantees.md#the-waits), and [the oracle](checks/changed-tests.md#seeds-that-the-simulator-got-wrong) did not let its operator end it.

| Option | Outcome |
|---|---|
| Promote the silent replica, as when it replaces an absent voter | Not built. The move would end, but a group that can bear a failure could meanwhile bear none. |
| **Let the move wait for an operator** | The seed passes. It has not been staged, or tried on real nodes. |
