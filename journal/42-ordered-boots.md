# Two processes on copies of one disk

**Status:** in use. A node's boots are ordered. Its peers store the latest that they have heard, and never hear an earlier one again. The earlier process exits.

## The problem

A machine or a volume is cloned, and the clone is started while the original runs or is paused. Each is a disk that may have gone back in time, and each
gets its [vote floors](04-recovery-rule.md). A peer admitted whichever boot had last answered its challenge, and forgot that when it restarted. So one member
could form a majority with the original, and another with the clone. In a test that split one group of 60, which then stayed down for good.

## The options

Only the last was built.

| Option | What goes wrong |
|---|---|
| Each peer stores the boots that it has replaced, and refuses those | Two peers can meet the two processes in opposite orders. Each has then answered both, and they keep different ones. |
| The map records each node's boot | Recovery must work without the metadata group, so this could only be a second mechanism. Every restart would be an edit. |
| A counter on the disk | An old copy, and an empty disk, would be refused at every first start. |
| The wall clock | A clock that is set back would keep a sound node out until it had caught up. |
| **The greater of the two, and a random step** | An old or empty disk whose clock is also behind the node's last start exits once. |

## How it works

`coordinator/src/joining/boots.rs`, `coordinator/heartbeats.rs` and `liveness/src/gate.rs` are the whole of it.

1. A boot is later than the wall clock, and than any boot of this node that its disk knows of.
2. A node stores a neighbour's boot before it admits or answers it. That adds one sync to the handshake.
3. A restarted replica is silent until every other member has answered. By then each has shut out every earlier boot, across its own restarts too.
   To the group, the original has crashed and its disk has gone back in time, which the recovery rule already covers.
4. Every note brings its sender's *roll* of boots, and every frame names that roll by a *stamp*. Neither a map nor a frame takes effect until the roll is stored.
   So a member that was fenced, or is made a voter later, learns of the clone from whatever lets it count. At first only heartbeats told of boots, which [lost writes](bugs/03-clone-forms-a-majority.md).
5. A process that hears of a later boot of its own node stores that, and exits with code 1. Its next start then comes later than both.

The clock decides which process stays, and never whether both do. If a supervisor restarts the loser, the two oust each other in turn. Each turn is a rollback of the same disk.

## What is left

Each process enforces removals for itself. The one may still send as a replica whose removal the other has confirmed, though no member listens, and so it can serve no request.

## Evidence

The simulator's fault `Clone` starts a second process on the disk as it is, or on a backup. The two take turns at one address for a millisecond to seconds, so each
gets traffic that was meant for the other, and the loser is restarted. [The release's checks](checks/release-checks.md) have the runs. The planted bug `forget-boots`
leaves out the storing, and a staged test catches it. `a_clone_of_a_running_node_takes_its_place_and_the_original_exits` uses real processes.
[The exhaustive model](checks/recovery-model.md#two-processes-for-one-disk) has a second process too.
