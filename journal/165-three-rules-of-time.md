# 165. Three rules of time

**Status:** in use. It replaces [entry 149](149-one-interval.md). [The manual](../docs/internals/time.md) has the rules and their proofs.

## The problem

In 0.3.1 every node formed its own opinion of the time, and ledger time took the greatest of those for good. So one misled node moved the whole cluster, and each way of misleading one had got a rule:
roll calls, excuses, ties, samples, probation notes, doubtful dates and leases. Four bugs were still open ([382](bugs/382-now-passes-over-a-slow-leader.md), [554](bugs/554-a-short-jump-after-a-staggered-start.md),
[556](bugs/556-an-excuse-passes-within-one-turn.md) and [558](bugs/558-seeds-with-wrong-clocks.md)). In the last, one wrong clock moved ledger time by 289 days.
And a cluster that started with its clocks ahead [expired fresh history](bugs/610-clocks-ahead-at-a-start-expire-history.md).

## The options

| Question | Option | Result |
|---|---|---|
| Order | Leases | They rest on the monotonic clock, which a frozen machine stops. They also cost each write a check. |
| | Followers refuse early entries | The stale leader can win the next election, and cannot then tell such an entry from one that an absent follower acknowledged. An exhaustive model found that in 11 steps. |
| | **`Now` waits for failover** | The model holds in 6.7 million states, and seven controls fail. Writes pay nothing. |
| Dates | Take the guess out of the old rules | Two lines pass the eight seeds of bug 558, but leave the other bugs and all the rules. |
| | One clock, kept by the metadata group's leader | A model of it holds in 5,000 seeds. It was not built: no write could be dated until that group had elected a leader, and each election would begin the 60 readings anew. |
| | **One clock, kept by every node that hears most members of that group** | Every reading covers the members' median, so two readers never pull against each other, and the proof is the same. It needs only heartbeats. |
| Age | The clocks' time less a change's date | Clocks that are ahead at a start expire everything, and nothing inside can tell. |
| | **Marks that age by running time** | Wall clocks can only delay expiry. |

## What each rule gained

| Rule | It ends | It removed |
|---|---|---|
| Order | Bug 382 | Leases, and their check in each leader's turn |
| Dates | Bugs 554, 556 and 558 | Roll calls, excuses, ties, samples and probation notes. The crate `liveness` no longer knows of wall clocks. |
| Age | Bug 610, and the loss in bug 422 | Doubtful dates, and their stored value |

In all, the source of the core and the server lost 1,644 lines and gained 1,198.

## What it costs

- The first `Now` after a failure waits for that node's groups to fail over. A group that has lost a node and cannot elect a leader fails `Now`.
- After a cold start, writes wait for a majority of the metadata group whose clocks agree. Two nodes no longer guess.
- Most of that group's clocks decide, and not most of the cluster's.
- Every lasting step takes a minute to reach dates. In 0.3.1 a step back, or one up to ledger time from far behind it, was followed at once.
- Plain history expires in eight rounds for each `history keep`, and not in four, so that it still outstays its time by a quarter at most.
- Downtime does not count towards `history keep`. After an upgrade, a restore or a recovery, old history stays for one period more. No new mark is made while `Now` fails.

## What the model had left out

- **Deadlines.** With the cluster clock alone, nodes that were cut off while all clocks returned from a jump would refuse every request as late, and a node that started without the metadata group would have only its own clock.
  So a node that gets no new serial number moves its time of day by the clocks that it hears. That is the same reading over other voters, and it never touches a date.
- **Slow links.** The model took a first clock only from a round trip of under a second, since a slower one may have waited out a pause. A node behind slower links would never get one. Now a second slow round trip counts.
- **A lost metadata group.** Once most of its disks are declared destroyed, the first five nodes that are left are the voters. The first try took each node's own neighbours, so a survivor that had lost them all could have spread its one clock.
- **Cut links.** At first only the members took readings. In seed 900000566 one was dead and the link between the other two was cut, so after a restart a group with a connected majority had no clock. The node between them now reads both.
- **Drift and changes of membership** needed no rule. Half of the simulator's seeds with wrong clocks have monotonic clocks that drift by 500 parts in a million, and a staged test has 1%. Another replaces every member during a jump.

## Checks

The eight seeds of bug 558 pass, and so did 576 new seeds with wrong clocks, from 177,000,000 on. Eleven planted bugs break these rules, and a staged test catches each.
The first `Now` after a failure has not been timed on a large cluster.
