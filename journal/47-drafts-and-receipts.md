# Drafts and receipts

**Status:** in use (21e48fb5, 38aa2422). It replaces corroboration. Small drafts have since [moved back into the turn](64-steady-path.md). What happens on a proof is in the entries that follow this one.

## The problem

With one copy changed as bad memory would do it, 79fb89a9 gave 101 for a balance of 100 and exited 0. Writes were compared, but only after they had been
stored, and by a second round trip. So a wrong result could be inherited by a snapshot, and eight open bugs came of deciding afterwards which copy to believe.
Each cure had added a mechanism, and one had caused the next bug.

## The rule

Nothing is stored or told until a second copy has worked out the same. Every stored head has then been agreed on by two copies, so a copy that adds up
to its head's sums is right, whatever its ancestry, and no decision to replace a copy needs to be right.

- Every member *drafts* an entry as it appends it. The draft's *receipt* is a hash of the head, with its sums, and of a link to the previous receipt, the entry and its replies.
- Every message carries its sender's latest receipt, and every entry its proposer's last agreed one. One match covers all earlier entries.
- A draft is stored and answered once it is committed and matched.
- A read runs on the followers too, as of one committed entry, and each read has its own checksum. So one that touches damage holds up no other.

## Choices

**The replica decides, and the applier only evaluates.** The other way round, the applier would have held the tickets, and the replica would have needed
to hear from it what may be trimmed and what to send. As it is, every reply leaves from a turn that has just obeyed the map, the applier has six outcomes
in place of nine, and its tasks have no type parameter.

**The sums and the receipt are inside the summary.** The store's records and the log's keep their layout, so the migration rewrites nothing.

**A snapshot carries no entries.** The model sends the unstored entries with it, and has the receiver evaluate them before it installs. Here the leader keeps
those entries in memory, and a condemned follower keeps its own log beyond the snapshot. It then drafts them like any others, so there is one way to apply.
The price is that a snapshot may not be older than what its receiver has stored. The simulator found the one case in which that stalls: a follower with a bad head
that had stored more than its leader, while the third member was away. Such a follower now offers what it can salvage of its receipt.

**Reads have messages of their own,** beside `ReadIndex`. That is 8 messages in place of 4, though in the same frames. The acknowledgement of leadership then never waits
for a cold read. Both followers are asked, since with one a slow follower would decide the tail.

**A copy that changes its mind stays in service.** The model replaces it. But a slip that a careful draft corrects leaves nothing wrong behind, and a wrong cache costs only another careful draft.

**The metadata group has no exception.** Its leader could have gone on alone while no other copy is in service, but its snapshots are small, and no staged test or seed needed it.

**A damaged entry in a node's own memory ends the process.** No follower would take it, and no snapshot would get past it. A restart reads it from the log again.

## Where a draft is made

Two designs were built. In the first (21e48fb5) a small draft is made in the replica's own turn, after a rehearsal has shown that it needs only memory, and is stored there too.
In the second every draft goes to the apply pool, and is made while the disks sync. The follower's acknowledgement takes the receipt from the applier when its sync ends, so no turn is added.
af2f8bb2 has both behind switches.

`storm --short --scale 1` on a quiet 32-core machine. Each cell has all its runs, in ms. The first two rows took turns, with link-time optimisation, and the second had the old comparison before moves switched off.
The other three took turns on another machine of the same kind, without link-time optimisation, so their CPU is not comparable with the first two. The limit's p99 was 2.6 to 3.1, but once 28.

| | Calm | Wave | Hot writes/s, thousands | CPU a write, µs | 16 cores: calm | 16 cores: wave |
|---|---|---|---|---|---|---|
| 7c70588, which compares nothing | 5.8, 5.4, 4.7 | 8.3, 5.9, 6.0 | 33, 62, 62 | 283, 248, 260 | 5.5, 4.9, 5.0 | 11.8, 10.1, 10.4 |
| Drafts and stores in the turn | 7.7, 6.0, 6.2 | 10.2, 9.5, 9.9 | 37, 31, 43 | 293, 273, 274 | 6.7, 6.3, 6.3 | 76, 40, 28 |
| Drafts in the pool, stores in the turn | 4.9 | 7.7 | 61 | 344 | 7.2, 6.7, 6.5 | 75, 58, 36 |
| **Both in the pool** | 4.3 | 7.7 | 62 | 345 | 6.1, 5.7, 6.1 | 28, 40, 78 |
| The same, with no beat | 4.5 | 7.9 | 62 | 364 | 6.2, 5.7, 8.3 | 24, 35, 50 |

I chose the turn first, since it takes the fewest turns and pieces of mail, and expected the counts to decide. They did not: all three drafts of a write then ran on pollers, where
7c70588 had run one, and the poller was already the bottleneck. In the pool a write takes 13 pieces of mail in place of 10, and six turns there in place of none. But it is no longer rehearsed,
which took its allocations from 127 to 97, and there is one way to apply.

I also expected the pool to cure the wave on 16 cores, and it did not. There the cores run out, so the wave goes by the CPU of a write, and the pool's wake-ups add to that.

## What went wrong on the way

- A draft that was made in the replica's turn could overtake one whose result was still in the mailbox. Three tests failed on the assumption that results come in order.
- A read was answered as of an entry that Raft had committed, but that the leader had not taken up, since a membership before it was not yet durable there. The value was right. Seed 288 noticed, and it now waits.
- The first mark of a typed entry, 0x83, was one bit away from the start of an older membership. The test that flips every bit found that.
- A leader asked for receipts, and drafted again, on timers of the same length. So it never had a receipt of its own when it asked, and the follower never learned that they differed.
  That was hidden for as long as the append itself carried the receipt.
- A second reader found eight more, none of them a wrong answer but for a sole voter's learner, which stored on its own word. Large reads got `BUSY` where they had been served, and now go 1 MiB at a time.

## What it does not cover

- The same damage on two copies, or a bug in all.
- Two copies that both pass their proofs and still differ, which takes a lasting fault of a processor, store nothing until the third answers. If the third is destroyed, no newcomer can decide,
  since its snapshot waits for a stored membership that names it. `cluster mend --accept` is the way out.
- A request that is damaged before its entry is built, or a reply after it has been compared.
- Damage on a follower that only reads touch. The other follower answers, and the scrubber finds it.
