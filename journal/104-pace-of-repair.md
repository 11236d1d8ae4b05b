# The pace of repair

**Status:** in use, in `node/snapshots/pacer.rs` and `Map::is_under_repair`.

## The problem

One of 15 nodes in three zones died with 2.1 GB, and was rebuilt at 141 MB/s. Quiet p99 was 2.8 ms before and 2.1 meanwhile. A full node would take an hour, and the aim is half that: 280 MB/s.

The first guess was that a node's six peers are too few to send. But the four other nodes of its zone were the limit, at 48 MB/s each. Moves start at three tenths of their 160 MB/s, and rise only while they add hardly anything to p99.
With 100 requests a second on a node, a reading takes a second, and the rise takes minutes.

## Options

| Option | Outcome |
|---|---|
| Scatter copies over more peers | Not built. The senders were not the limit, and every pair of nodes would share groups. |
| Raise the least share of all moves | Not built. The storm's wave needs the slow start. |
| Give repair the share of backups, which falls only while quiet requests miss their target | 139 MB/s on a machine with three times as much work as cores. The governor all but pauses such work to measure the host, and that lasts 8 s at this rate of requests. |
| **The same, but never under half** | 210 and 205 MB/s, with p99 over the target even before, on a machine with two or three times as much work as cores. |

With so little load that the governor took nothing away, the last gave 199 and 414 MB/s, on a machine with three times as much work as cores. In the second each receiver took 130 MB/s, and a sixth of the data had left before the node died.
Those are single runs, with the data in memory. At half their share, four receivers take 320 MB/s by calculation. The aim has not been shown under load.

## Cost

A group with two copies is one failure from stopping, so repair may use up the room that quiet requests have under their target. That includes a node that is rebuilt on an empty disk.
It has not been measured on real disks. Repair has an allowance of its own, so an operator's moves at the same time come on top.
