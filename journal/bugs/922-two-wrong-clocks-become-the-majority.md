# 922. When two of five nodes die, two wrong clocks can become the metadata group's majority

**Status:** open. Requests run after their deadlines, and dates can go wrong for good. Balances, order and cuts stayed right. It has no test of its own.

**Found by:** [the third run of the independent check of 0.4](../checks/independent-check-0.4.md#the-third-run-which-printed-broken), in the cluster `clocks`.

## How it showed

The clocks of nodes 2 and 4 of five were set 20 s back. Nodes 3 and 5, whose clocks were right, were then killed 0.9 s apart.
About 2.7 s after the first death the survivors began to take late requests for timely ones. Node 1 did so too, although its own clock was right. That ended about 2 s later, once the two nodes were back.

Three transactions that had been sent 3 s after their deadlines ran. Dozens of other late requests got past the deadline's check, and were refused only for other reasons.
The 3.000 s is how late the load sends them. It is no bound, and the nodes would have accepted up to 20 s.

## Cause

After 2 s of absence the metadata group drops a missing member, so that its disk can be fenced. With fewer than five candidates it shrinks to three (`placement/commands/metadata.rs`).
The cluster clock follows whichever members the map names now (`clock_voters` in `control/control_plane/clock.rs`). So two wrong clocks of five became two of three, although no clock had changed.
With the five voters, the reading would have spanned both times, and the cluster clock would have stayed where it was.

[The guarantees](../../docs/guarantees.md#dates) exclude the case that most of that group's clocks are wrong, so their letter holds. But the cluster made that majority itself, from faults that it survives one at a time, and they do not say that it can.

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

## What could be tried

When the group has shrunk, `clock_voters` could fill its list up to five with the other nodes that are still in the cluster, whether they run or not. Absent nodes would then count as silent voters, as they do before the group shrinks.
This is untested, and it has a price. A cold start would need three agreeing clocks where two do now, so a cluster that can commit could be left without a clock.
