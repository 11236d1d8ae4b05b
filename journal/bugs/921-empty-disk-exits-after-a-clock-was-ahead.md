# 921. A node that once started with its clock ahead exits at its first start on an empty disk

**Status:** open, and a known cost of [the design](../42-ordered-boots.md). The manual named too narrow a trigger, and has been corrected. Nothing is lost. It has no test of its own.

**Found by:** [the third run of the independent check of 0.4](../checks/independent-check-0.4.md#the-third-run-which-printed-broken), in two clusters.

## How it showed

| Cluster | The start with a wrong clock | Later starts with a right clock | The start on an empty disk |
|---|---|---|---|
| `witness`, node 3 | 400 days ahead | Two, which worked | 55 s after the wrong one |
| `five`, node 1 | An hour ahead | Three, which worked | 198 s after the wrong one |

Each time the node exited with 1, and said that another process had taken its place. Its message adds that a clock may have been wrong, and that it is then enough to start it again.
The check did so three minutes later, and that start worked. The systemd unit and the Helm chart restart a node by themselves.

## Cause

An incarnation number is the greater of the wall clock and the last number on the disk, plus a random step (`control/joining/incarnations.rs`). So one start with a clock that is ahead keeps all later numbers ahead.
An empty disk has only the clock to go by, and takes a number below the one that its neighbours know. The node cannot tell that from being the earlier of two clones. It stores the greater number and exits.

The manual said that this happens if the clock is behind the node's last start. Here the clock was right, and had been right at the last start too. Any earlier start counts.

## What could be tried

A process that has not yet been admitted by any neighbour could take a greater number without exiting. That changes the rule that fences off clones, so it needs the simulator first.

A simpler way is for such a process to start itself again, once. That is safe, since a supervisor may do the same. But it may also be an old process that has been cut off since its start,
and would then oust the one that serves. So it would need a limit on its age too. Neither was built, since the gain is one restart, which supervisors already make.
