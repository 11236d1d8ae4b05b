# 311. A witness node holds only the metadata group

**Status:** in use.

## The problem

On three nodes, one that restarts while another is down must wait for it, so every group stops. The wait cannot be shortened with three processes alone:
[bug 80](bugs/80-clean-stop-as-a-zone-fails.md) gives two histories that the survivors cannot tell apart. A fence ends it, but a fence needs a metadata group that does without the absent disk, and so a fourth node.

## Options

| Option | Why it lost, or won |
|---|---|
| A fourth full node | It works, and also gives repair somewhere to go. But it costs a third more, for a cluster whose data fits on three. |
| A log-only voter in every group, as Spanner's witnesses are | It would take every write, and the cross-check needs two copies that hold data. |
| An empty node, with the rebalancer paused | That was the trial on version 0.3.1: 20 of 20 accounts served within 6.2 s of a restart, against none after 30 s. But a repair fills it after `--repair-after`. |
| **A node that the planners never give data** | No protocol changes. The fence, the marks and their model are those of any cluster of four. |

## What was decided on the way

- **A founding witness has a seat.** The metadata group of four nodes has three voters. With the witness among them, the third data node can be fenced without a move. One that joins later waits until a seat falls vacant.
- **The role is fixed.** Turning a data node into a witness would be a retirement that leaves the node in, with its own states and refusals. A new id does the same with what exists.
- **It is stored in the tag of the node's zone,** so the records and sums of every earlier map keep their bytes.
- **Zone warnings leave it out.** It is meant to be alone in its zone, which would otherwise look like a misspelling.
