# 310. Among five voters, a promise lasts only as long as its boot

**Status:** in use.

## The problem

The rule for restarts was modelled with three voters and one faulty disk. With five voters and two faulty disks it [loses an acknowledged write](bugs/830-forgotten-acknowledgement-among-five.md).
The metadata group has five voters, and [five replicas](../docs/guarantees.md) would be of little use if they survived only one faulty disk.

## Options

| Option | Why it lost, or won |
|---|---|
| A leader forgets a member's acknowledgements when it answers that member's next boot. | The leader may never be asked: a mark or `cluster destroyed` can stand for its answer. The news must come with the *second* acknowledgement (`NoRollsInFrames`). |
| Each message carries a vector of boots, as in the published protocol. | Every frame already waits for its sender's roll of boots, so the bytes would say nothing new. |
| A new boot brings a review of each group that it shares. | Reviews are paced, so the second acknowledgement could come first. Holding frames back until 240,000 reviews are done would stall every write. |
| The replica compares the boots in its view. | A view is published a moment after the frames are let in, and an old acknowledgement may still be in the mailbox. |
| **A promise comes with its boot, and the frame filter says whether that is superseded.** | The filter is what lets the second frame in, so it cannot lag. Groups of three get the plain message as before. |

A leader lowers what it believes of that member to the commit index, and not to nothing, so that no snapshot follows. A candidate gives up, since raft-rs cannot forget one vote.

## The model

[The model of recovery](checks/recovery-model.md#five-voters) now takes the number of voters and of faults as bounds. It drops old promises only when a new one arrives, as the node does.
The rule holds in 19 checks with five voters, of 84 million states in all, and their 23 controls fail. Seven of the searches have a move.

## Wrong guesses

- A whole move seemed small enough to search once its first change was done. It ran out of 9 GB.
- The first test of a forgotten vote passed without the fix. Its candidate won, and handed the lead back before the test looked.
