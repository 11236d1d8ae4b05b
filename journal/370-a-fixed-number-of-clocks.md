# 370. A fixed number of clocks

**Status:** in use. [Time](../docs/internals/time.md#the-voters) has the rule.

## The problem

The cluster clock followed the metadata group's members. That group shrinks to three when two of five nodes are absent, so [two wrong clocks became most](bugs/922-two-wrong-clocks-become-the-majority.md).
After a forced recovery the survivors stood in for it, so [one wrong clock became all](bugs/955-old-map-trusts-the-survivors-clock.md).

A consensus group may shrink safely, since its members do not lie. A vote of clocks is there to outvote those that do, and loses that margin with each voter that it drops.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Fill the voters up only from nodes that are still in the cluster. | A node that is absent for long is declared dead, so bug 922 would only come later. It leaves bug 955. |
| Let every node vote. | Each reader would have to hear half of up to 1,000 nodes. |
| A sole survivor dates by its stored ledger time and the time that it has counted. | Dates would be early by the length of the outage, which is a wrong answer too. |
| `cluster recover` supplies a second clock. | It is often run on the survivor's own machine, and so has the same clock. |
| Five voters, or three in a smaller cluster. Absent and lost nodes are silent voters. | Chosen. It replaces the rule about stand-ins, and changes no format or message. |

## The price

- When all running nodes have just started, three clocks must agree in any cluster of five or more nodes. Two did once the metadata group had shrunk. The remedy is to set the wrong clock, or to start another node, even on an empty disk.
- While only three of five run and one of their clocks is wrong, the reading spans both times. The cluster clock then runs on as it was.
- A sole survivor that has restarted has no cluster clock, so its ledger time stands still. It took no writes before either. Reads, statements, exports and backups work.
  But a statement through a date after its ledger time gets `BUSY` until a second node runs, which was the complaint of [bug 381](bugs/381-sole-survivor-has-no-present.md).
  To answer it, the node would have to promise that no later write is dated before then, on the word of one clock. The same statement without the date has the same lines.

## Checks

Five real nodes were staged as in bug 922, once for each row. The clocks of nodes 2 and 4 stepped, and nodes 3 and 5 were killed. The members became 1, 2 and 4 each time.

| Build | Step | Result |
|---|---|---|
| 99744f9a | 20 s back | 7 of the 9 writes that were 3 s late ran. |
| With the fix | 20 s back | None of 9 ran. |
| With the fix | An hour ahead | The time of day did not follow in 80 s, and the writes after that had the true date. |

All of 2,400 seeds passed, 400 each from 0, 170, 250, 260, 9,000 and 9,400 million. Their oracles no longer excuse a sole survivor's clock.
Among some 7,000 later seeds, three met the first price, and the oracle of service [had to learn it](checks/changed-tests.md#service-by-two-restarted-nodes-of-five).
Four tests that demanded the old rule [were replaced](checks/changed-tests.md#the-sole-survivors-clock).

## Wrong guesses

- That retiring a dead node would be the remedy for two nodes of five without a clock. With three nodes down, the retirement did not come about.
- That `status` would newly call a survivor without a clock unable to serve. It never counted a group with one copy as serving.
