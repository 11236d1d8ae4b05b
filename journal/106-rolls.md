# What grows with the cluster

**Status:** in use. A note brings only the boots that its receiver has not acknowledged. The map has at most five million spans. A thousand nodes need 19,048 open files.

## Rolls of boots

Every note carried [the latest boot of every node](42-ordered-boots.md). An idle node sent 30 kB/s among 15, 81 among 100 and 250 to 330 among 300.

| Option | Verdict |
|---|---|
| Only neighbours' boots | Unsafe. A member that is made a voter later must have heard of the clone. |
| The stamp alone, and the receiver asks for a roll that it lacks | Not built. Frames wait for the roll, so each restart anywhere would hold them for another round trip. |
| The whole roll until it is acknowledged, and then nothing | Not built. A zone's return makes an edition for each of its nodes: 333 times 11 kB to each of six neighbours, among 1,000. |
| **What is newer than the acknowledged edition** | Built (`coordinator/joining/rolls.rs`). |

The rule for safety is as before: a note counts only once its sender's whole roll has been learnt. The receiver judges that by what it has read in this boot, so a wrong guess by the sender is only a lost note.
The model of recovery already loses notes, and did not change. The planted bug `read-part-of-a-roll` leaves the check out, and a staged test catches it.

| Bytes of notes that an idle node sends in a second | 15 nodes | 1,000 nodes |
|---|---|---|
| Coordinators in virtual time | 10,213 | 10,912 |

Most of the difference is the poll for a newer map, which goes to another node every 10 s with the whole roll. That run takes four minutes, so the test extrapolates from 120 nodes.
Real nodes sent 22 kB/s among 15, with TCP's headers. Among 100 they sent 13, but those were starved of CPU and beat late, so that shows only that nothing grew much.

**A wrong guess.** At first a receiver kept only what it had read of a node's latest boot. A staged test, in which a boot's last report arrives after the next boot's heartbeats, then lost that report. It now keeps two.

**What still grows.** Each boot anywhere costs every node a sync of its whole roll, and a round of heartbeats. When a zone of 100 returned among 300 simulated coordinators, each other node made 100 editions and sent 725 notes, of 135 kB in all. They settled 0.5 s after the last start.
That took about 40 ms of CPU a node, which is nothing on separate machines, and 11 s if all share one core. Syncs could be batched, but frames wait for them. Forming took 143 editions and 430 kB a node.

## The map's memory

A node set 128 bytes aside for each of the cluster's groups, since [moves can make each a span](25-map-in-pages.md). For 80 million groups that was 9.5 GiB, though a new map has a few thousand spans.

| Option | Verdict |
|---|---|
| Set aside what the map takes at the start | Not built. The caches are sized once, so a map that grew would pass `--memory`. |
| Each node holds only its own spans | Not built. Any node must redirect, and the map is every replica's tombstone. |
| **Refuse an operator's move beyond five million spans** | Built. No cluster of up to five million groups can meet the limit. A larger one does after 2.5 million scattered moves. |

Repair and rebalancing are never refused, and could pass the limit by the few spans that each step cuts.

## Open files and sockets

A node demanded 64 open files for every node, which is 64,000 for a thousand. A distant node costs it six at most: two links, two connections for steps, and one each way between client ports.
Only the metadata group's leader and the node that surveys come near that: among 100 nodes the median had 73 files open, and the most 292.

Both ports listened with a backlog of 128, so a crowd that dialed one node would have waited a second or more for retransmissions. They now take the kernel's limit. The gain was not measured by itself.
A command that was given `cluster.toml` fetched a page of the map from every node in it. It now asks 32.
