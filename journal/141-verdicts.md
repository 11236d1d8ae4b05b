# 141. Verdicts when the nodes see different clusters

**Status:** in use.

## The problem

Six bugs had one cause: a tool took one node's view for the truth. It was the leader's in [311](bugs/311-stop-beside-a-cut-link.md) and
[366](bugs/366-stop-beside-a-slow-disk.md), the adviser's in [368](bugs/368-advice-that-costs-a-majority.md), the quickest node's in
[369](bugs/369-status-goes-by-a-stale-map.md), the lowest's in [370](bugs/370-every-node-repeats-one-verdict.md), and the worst placed in
[324](bugs/324-alert-from-a-cut-off-node.md).

## The choice

A node reports what it knows, and the survey decides. A survey counts a group as sound only on its members' word, so a fault of the one who asks can
only make it look worse. Of several surveys the best is therefore the truest. The new facts are fields of the census, and need no cluster version.

## The options

They were compared by reasoning. None that lost was built or measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Do the voters that stay hear each other? | Each census names the peers that it does not hear. | The leader could tell from heartbeats, but at second hand, and with work for each of 80,000 groups. |
| Which disk is too slow to count? | One that is `slow` beside its peers and takes over 500 ms. | Any `slow` node: that begins at 8 ms and lasts 20 s, so one older disk would block every restart. Any disk over 500 ms: a cluster of such disks could never be restarted, though a stop makes nothing worse there. |
| May a disk be declared destroyed? | Advice names the disks that it presumes, and the survey checks them. | Taking every node that is no peer for absent would end the advice in any large cluster, where the metadata group's members are seldom all peers. |
| Whose survey do the probes take? | The lowest node's if healthy, else the best of three. | Each node's own costs n surveys of n censuses, just when the cluster is in trouble. |
| What does a node that is cut off export? | Its own count, and the rule takes the least. | Exporting nothing without a majority would silence the alert when most nodes are dead, which looks the same from there. |
| Where is a zone's spelling settled? | Where it is read from the map. | Settling it in the file would make an upgraded node edit the map, and edit it back if the upgrade is undone. |

## Wrong guesses

- That a node should distrust a survey only if it is itself listed as not answering. With one cut link the lowest node misses a third node, and all the
  others would still repeat its outage.
- That any cut link between voters is an obstacle. The metadata group has five, and can spare one.
