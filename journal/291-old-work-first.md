# 291. An overloaded node finishes old work before it reads new

**Status:** in use.

## The problem

At ten times its capacity, `flood-writes` served 65% of it on an idle machine (8ab7dc04), against 92 and 93% at two and five times. Refusals were not the cost: the gateways took 0.24 of three cores.
But the Raft library's state was rebuilt 1.4 times for each write, where a calm write never needs it, and that went on for seconds after the flood. Leaders were resending entries that were late, and not lost.
This is congestion collapse: a resend costs both nodes several times what the write did, and makes the next answer later still.

## Three causes

1. **Priority inversion.** Mail that can wait, and the lanes' overflow, go to workers that get a sixth as much of a shared core. A group in their queue ignores later, urgent mail. On one node that queue's mean wait was 207 ms, while the lane went on reading new requests.
2. **A link read at most 256 KiB in each of its lane's rounds.** Rounds grow with the load, so the link's rate fell just when it was needed. Senders were limited by the receiver's window for 19 to 31% of the time, and messages waited 0.3 to 1 s to leave.
3. **The timeout was 250 ms whatever the link's delay.**

## The changes

The first lane now takes over any group that has waited 10 ms for those workers, which is aging. A link's turn grows with the time for which it has waited, up to 4 MiB.
A leader spares its first resends while four of the latest heartbeats' round trips explain the wait, up to 2 s. A review, as after a link's reset, still resends at once.

The Rust client also turns its line round as soon as it has grown steadily for 0.4 s. It used to wait until calls ran out of time, which at twice the capacity is 3 s, with waits of up to 1.5 s meanwhile.

These are single runs on 16 cores that builds and other loads shared, at ten times the capacity of `flood-writes`.

| Nodes | Served, of capacity | Rebuilds for a write | Mean wait in the worst link, ms |
|---|---|---|---|
| 8ab7dc04, two runs | 51, 61% | 1.3, 1.6 | 74 |
| The same, with the workers' priority raised by hand | 82% | 0 | Not read |
| Aging | 88% | 1.5 | 254 |
| Aging, the links' turns and the timeout, on cores that were far more crowded | 38% | 0.15 | 7.6 |

**Aging alone made payments worse.** It lengthens the lane's rounds, and so starved the links: `flood-payments` fell to 15% of its capacity, and a third of its quiet writes were still missed after the flood.
The last two changes were not timed apart.

## What was not built

- **An even share of the cores for all workers.** Hot groups would then take it from quiet writes (entry 44).
- **Refusing by a follower's lag.** One sick node would slow all its neighbours' groups. A node that keeps up with its peers slows only its own clients, since their requests join the same queues.
- **A timeout learned from acknowledgements.** An answer that follows a resend cannot be timed, as Karn observed, and every failover would have taught a long one.

[The runs on an idle machine](investigations/full-groups-and-floods.md) have the sum of these changes.
