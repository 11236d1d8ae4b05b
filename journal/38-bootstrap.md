# Bootstrapping a cluster of many nodes

**Status:** in use. A cluster is created only by `quillmark init`, as the last part describes. The first part is how it was before.

**The problem.** 2,000 nodes, twenty on each of 100 one-core machines, had not bootstrapped a cluster after two
minutes (6095a07). The simulator had bootstrapped as many in 510 ms, but its network has no limits.

A node without a map asked the bootstrapping node for one four times a second, and was answered with a survey each time:
8,000 notes a second each way. The bootstrapping node also dialed all 2,000 at once. Its machine had no idle time and a
load average of 53, 1,810 of its dials timed out, and each was tried again at once. Meanwhile every
waiting node opened four connections a second to others, on the off chance that they had a map.

| Option | Why not |
|---|---|
| Survey through a tree | The bootstrapping node must hear every node's promise itself, or bootstrapping twice becomes possible |
| Back off from 250 ms | The first seconds are the worst, and stay as they were |
| Longer timeouts for a dial | The bootstrapping node would still get more notes than it can read |
| Ask less often the longer `cluster.toml` is | Chosen |

All nodes together now ask 125 times a second, each starting at a random moment, and the bootstrapping node itself calls on
only 32 at a time. The map then spreads with heartbeats, as edits do. Up to 31 nodes nothing changes.

**The price.** Bootstrapping 2,000 nodes takes about 16 s even on a perfect network. A node of such a cluster that
comes back to find all its neighbours gone also asks only every 16 s. The results are in [the entry on first runs at scale](investigations/first-runs-at-scale.md).

**Later: bootstrap only on `quillmark init`.** Nodes that all started on empty directories, as after a failed mount, bootstrapped a second,
empty ledger and took writes. No node can tell that from a new cluster, so only an operator may say which it is. Now
nobody asks the bootstrapping node anything. `init` waits until every node's client port says that it has no cluster, and then tells the lowest
node, which surveys the others 32 at a time and asks the next whenever one answers.

| Option | Why not |
|---|---|
| The command gathers the answers and hands the bootstrapping node a list | A second protocol, over the client port, that the simulator would not run |
| The bootstrapping node remembers the command on its disk | An abandoned `init` could bootstrap a cluster weeks later. Its word lasts 5 s instead, and is repeated |

The command draws the cluster's id, so it can tell its own bootstrap from any other, even if two run at once.
