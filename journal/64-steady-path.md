# Raft's steady path, and drafts in the turn

**Status:** in use (78f407dc, 833a7e9d).

## The problem

A calm write cost about 340 µs over its three replicas, and the calm alone took 10 or 11 cores. So [on 16 cores the wave collapsed](62-wave-on-16-cores.md).
Each write rebuilt raft-rs's state three times, and took 13 pieces of mail and six turns in the apply pool, on threads that had to be woken.

## Options

**A second replica for steady groups,** of one cache line, that falls back to `Member`. A prototype of it took 86 µs a write. It would have had its own copy of
every rule about deadlines, room, receipts, reads, sweeps and payments, and its own turning back into a `Member`. I did not build it.

**A second Raft under the one `Member`,** which I took. `consensus/steady.rs` knows propose, append at the end, acknowledge, notice, a sync, the rounds of reads, and a follower that is away.
A member wakes into it, and anything else rebuilds the library's state. Every rule above that is the same code on both paths, so the map, fences, credits and the planted mistakes hold on both.

That also makes the two paths comparable step by step. Rebuilding after a steady step must give what the library makes of the same event, in its messages and in its state.
The simulator demands that in 7 turns of 16, and forces a rebuild in one. The replica's tests always demand it.

## What each change gained

Instructions are the core's, for one posting over three replicas, from `scripts/count-instructions`. CPU is from `calm` on a crowded machine, in single runs.

| | Instructions | Mail | Pool turns | Rebuilds | CPU, µs |
|---|---|---|---|---|---|
| Before | 198,000 | 13 | 6 | 3 | 336 to 353, on a quiet machine |
| The steady path | 176,000 | 13 | 6 | 0 | Not timed |
| Drafts and stores in the turn, a poller's batch of 96, and presence kept in the view | 174,000 | 10 | 0 | 0 | 210 |
| With [the ledger on borrowed bytes](67-ledger-on-borrowed-bytes.md), [the buffer](69-whole-drafts.md), the filters and [the log](71-direct-log.md) | 109,000 | 10 | 0 | 0 | 169, and 149 and 164 on a quiet machine |

Fetching an awake member's memory ahead of its turn took the poller's turns from 47% of its time to 39 and 43% in the calm, and from 46 to 45% beside hot groups. That is within the noise.
The fetch of the head was not timed by itself.

Every follower's turn searched for its vote floor. After a restart that is three searches of 240,000 floors, which no benchmark of a new cluster shows. A follower that has just heard from its leader now skips it. That was not timed either.

## Wrong guesses

- **That raft-rs was most of the core's cost.** It was a ninth. The ledger was nearly half, and the rest of `Member` a third.
- **That cold cores explain what is left.** A poller that is pinned and never sleeps spends as long on its turns ([the runs](65-the-pollers-round.md)).

## What is left

The aims of 40,000 instructions and 120 µs are missed. About 65,000 instructions are in `Member` and the wiring, over seven turns, and no function there has more than 4,000.
That is the price of writing each rule once. Fewer turns would lower it: three of the seven only store, trim and park.

Three nodes served 119,000 writes a second of the 303,000 offered (ada1f83d, one run). Their workers took 7.9 cores, gateways 4.2, pollers 2.3, flushes and merges 2.3, and the generator 6.9.
So a turn costs no less at the peak than in the calm, and more threads alone will not reach 300,000 on 32 cores.
