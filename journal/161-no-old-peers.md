# No old peers

**Status:** in use since 0.4.0.

## The problem

Version 0.3.1 could run beside 0.3.0, so it spoke cluster versions 9 and 10. About 20 places asked for the version, and several kept a second protocol
for the older one. For example, `Now` could wait for a silent node's lease or for its wall clock, and a backup could find what had expired by a binary search over the feed.
Version 0.4 rebuilds ledger time, payments and the write path. A rolling upgrade would have kept the old form of each beside the new.

## Options

Only the last was built. The figures for the others are estimates from reading the code.

| Option | Code | Cost to an operator |
|---|---|---|
| Keep versions 9 and 10, and add 11 | Every rebuilt protocol exists twice | None |
| Keep version 10, and add 11 | About 250 lines go, but every rebuilt protocol still exists twice | `cluster upgrade` must be run before the upgrade |
| **Run only version 11** | 660 lines of Rust went and 222 came, tests included | Every node is stopped once, and going back needs a backup |

## The design

A node's hello names only version 11, so no link to an older node opens, and the log says what to do. A map that names an earlier version is read as naming 11.
The stored number is left alone, since the map's checksum covers it. The mechanism of cluster versions and `cluster upgrade` remain for later releases.

What is stored keeps its meaning. In particular the ledger keeps its rules for unmarked entries, since a killed node's log may hold them.

## Three traps in raising the numbers

- A stored edit of the map may raise the version from 9 to 10. Checked against the version that the map is read as, that edit would be refused as a step back.
  So it is checked against the stored number.
- The store took every earlier format to be one of version 0.2, whose log must be copied and whose copies have no sums. Format 10 is neither.
- The identity file's modification time says when a directory left version 0.2, which bounds where history begins. The file of format 11 inherits that time.

## What was lost

Two planted bugs were caught only by simulations at version 9, since version 10 has a second rule behind each. `vote-without-time` now has a direct assertion on the vote.
`receipt-without-changes` is caught by the ledger's sample of entries, and no longer by the simulator.

Calls between nodes on the client port carry no version. So a node that was left on 0.3 can still relay requests to the new nodes, as any client can.
