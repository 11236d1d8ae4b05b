# 922. When two of five nodes die, two wrong clocks can become the metadata group's majority

**Status:** fixed. Requests ran after their deadlines, and dates could go wrong for good. Balances, order and cuts stayed right.

**Found by:** [the third run of the independent check of 0.4](../checks/independent-check-0.4.md#the-third-run-which-printed-broken), in the cluster `clocks`.

## How it showed

The clocks of nodes 2 and 4 of five were set 20 s back. Nodes 3 and 5, whose clocks were right, were then killed 0.9 s apart.
About 2.7 s after the first death the survivors began to take late requests for timely ones. Node 1 did so too, although its own clock was right. That ended about 2 s later, once the two nodes were back.

Three transactions that had been sent 3 s after their deadlines ran. Dozens of other late requests got past the deadline's check, and were refused only for other reasons.
The 3.000 s is how late the load sends them. It is no bound, and the nodes would have accepted up to 20 s.

## Cause

After 2 s of absence the metadata group drops a missing member, so that its disk can be fenced. With fewer than five candidates it shrinks to three (`placement/commands/metadata.rs`).
The cluster clock followed whichever members the map named (`clock_voters` in `control/control_plane/clock.rs`). So two wrong clocks of five became two of three, although no clock had changed.
With the five voters, the reading would have spanned both times, and the cluster clock would have stayed where it was.

The guarantees excluded the case that most of that group's clocks are wrong, so their letter held. But the cluster made that majority itself, from faults that it survives one at a time, and they did not say that it could.

## Reproducing it

The record does not hold the group's members, so this was staged on five idle nodes of the same build. The clocks of nodes 2 and 4 were stepped, and two nodes were killed about 5 s later.
Node 1 was then sent a late and a timely write every two seconds or so, and `status` gave the members.

| Step | Killed | Members afterwards | Result |
|---|---|---|---|
| 20 s back | 3 and 5 | 1, 2, 4 | From 2.5 s on, all 8 writes that were 3 s late ran. |
| 20 s back | 3 and 4 | 1, 2, 5 | Every late write was refused. |
| 20 s back | 3 | 1, 2, 5 | The same. |
| 20 s back | 4 | 1, 3, 5 | The same. |
| An hour ahead | 3 and 5 | 1, 2, 4 | The time of day followed within 4 s. After 66 s writes were dated an hour ahead, and they stayed so once all nodes ran with right clocks. |

An earlier try of the first row showed the same members. It showed no late write, because its one late write after the change went unanswered. The script then learnt to try several accounts.

Larger clusters were not tried. They keep five members while they have five candidates, and the choice prefers nodes that are willing to lead.

## Fix

[The number of voters no longer depends on who is there](../370-a-fixed-number-of-clocks.md). That entry has the cost, and the same staging after the fix.

## Tests

`two_wrong_clocks_of_five_stay_outvoted_when_two_other_nodes_die` and its neighbours in `staged/clock_voters.rs`. The planted bug is `clock-voters-shrink`.
