# 1018. A run of `quillmark chaos` failed, probably because it repeated a move that had been called off

**Status:** open. The run counts as failed. It was not repeated, and no code or limit was changed.

**Found by:** `quillmark chaos --duration 30m`, seed 2949545275, on the quick build of 98425559. It reported "moves or rebuilds left stuck" at 1,798 s of its 1,800. Every count of safety was 0.

## What the timeline shows

| Second | Event |
|---|---|
| 1,704.9 | The cluster has four nodes. A move of nine groups from node 6 to node 4 is asked for. Node 4 is then down while the other three restart. |
| 1,734.0 | Node 4 starts. It has been away for about 29 s, and the run gives a node up after 15. |
| 1,735.5 | The run waits for its moves to end. It holds new ones back. |
| 1,797.5 | That wait times out. The nine groups have had no report and no refusal. A new move of 18 groups begins, and the first round sees exactly those 18 moving. |

## The likely cause

So the nine were no longer moving. A move whose target is given up, with no other node to go to, [ends as `ABORTED`](../../docs/operating/change.md), and the manual says to leave those groups out of a repeat.
The run's mover accepts that answer only with five replicas (`is_cramped` in `chaos/src/mover.rs`). Otherwise it asks again for ever, and the wait never gets its lock.

The mover does not log that error, so **this is inferred.** A move that the product had silently dropped would leave the same timeline.

## What would settle it

The mover should log the error, and accept `ABORTED` exactly when its target was away for longer than the run's limit and no other node could take the groups. That changes a fault test, so it needs [a second reading](../checks/changed-tests.md), and then a new run.
