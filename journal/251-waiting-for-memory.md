# Where a write's CPU goes, and waiting less for memory

**Status:** in use. **The targets of 70 µs at the peak and 135 in the calm are missed.**

## The account

This is a profile of three nodes that served 35,000 writes a second at 133 µs each, [built with a profile](250-profile-guided-optimisation.md) and before the changes below.
They shared 16 crowded cores, so the shares say more than the times. The limits are estimates.

| Part | µs a write | Its limit, and why |
|---|---|---|
| Lanes: waiting for memory, at prefetches and at the worst loads | About 23 | About 5. Three replicas each begin with some 40 lines from memory, at 11 ns each when many are fetched together. |
| Lanes: all else, in the core, gateway, links, store and kernel | About 73 | About 35. That is 70,000 instructions in the core at two a cycle, as many again around it, and the packets. |
| Flushes | 15 | About 5, for compressing 1.9 kB and building its filters |
| The log's threads | 11 | It falls with the rate, since a sync costs the same for any number of writes. |
| Checkpoints | 7 | About 1. This run held the first checkpoint, which writes a record for every group. |
| All other threads | 4 | |

Apart from those waits the profile is flat. Charged to source lines, the worst were the prefetches of a batch (9% of a lane), the first word of a mailbox's buffer (3%),
the filters and the cache of balances (3%), the vectors of an agreement (3%), and the next record of a pool (2%).

A small program showed what a prefetch can hide on these machines. It did 630 ns of work on each of many random places in 1 GiB.

| Added to each, ns, in two runs | 1 line | 4 lines | 18 lines, which is a replica |
|---|---|---|---|
| No prefetch | 212, 152 | 240, 223 | 266, 330 |
| Sixteen places at a time, as a batch did | 26, 8 | 61, 65 | 187, 217 |
| The next place, before each piece of work | 41, 15 | 63, 54 | 97, 134 |

## What changed

- **A batch is a software pipeline.** Before each turn it asks for the memory of the next four groups, one pointer further for each. It now also reaches the agreement's vectors and the entry.
- **Pools fetch their next records,** and keep 1,024 in place of 256. By arithmetic, the peak has about 500 members awake on each lane.
- **A mailbox holds its queue in place,** which saves a pointer and costs 24 bytes.
- **Counters that every write changes have lines of their own.** They lay beside fields that every turn reads. Metrics' counters are striped by thread, as histograms were.
- **The ledger's calls pass no router.** A router copies each of its four layers for every call, and tonic's codec took two buffers. The checks are now plain functions.
- **A machine with 30 cores or more has six lanes.** With four, the lanes were 87% busy while a fifth of the machine was idle.

## What it gained

These ran by turns on an otherwise idle virtual machine with 32 EPYC cores, with three nodes and the load on it. The peak offered 230,000 writes a second to 240,000 groups for 8 s.
The other loads had 100,000 groups, but for the small clients' 30,000, and are single runs. [The raw runs](data/cpu-of-a-write.md) have each one's limit and stolen time.

| | Before | The first five changes | With the compiler's profile | And six lanes (one run) |
|---|---|---|---|---|
| Peak, thousand writes a second | 134, 149, 148 | 154, 165, 165 | 196, 186, 191 | 221 |
| CPU for each, µs | 133, 130, 129 | 124, 118, 118 | 100, 100, 102 | 96 |
| Median, ms | 16.4, 13.1, 13.6 | 13.1, 11.8, 12.0 | 10.5, 11.0, 10.6 | 8.5 |
| 21,000 writes a second, µs; with TLS | 208; 192 | 203 | 165; 171 | |
| `Execute`, µs; with TLS | 171; 196 | 158 | 123; 125 | |
| Cores of the gateway, for 77,000 of those a second | 5.0 | 4.1 | 3.3 | |
| Reads, thousand a second; with TLS | 334; 312 | 361 | 427; 371 | |
| 333 clients with 999 connections, µs a write | 219 | | 170 | |
| One hot account after 5 s, thousand writes a second; with TLS | 26; 45 | 56 | 165; 161 | |

The five changes were not timed apart, except that the router's shows in the gateway's cores. The host stole 2.4 to 3.2% in the first column's peaks and under 1% in the second's, which flatters that step.
The hot account had just followed a saturating load, and its figures show how fast the governor of that time recovered. They are no capacity.

Whole nodes allocate 22 times for a write at 8,000 a second, by the counters of an instrumented build. That includes HTTP/2, and the aim was 10.

## Tried, or left

| Option | Result |
|---|---|
| A rest of up to 400 µs between the rounds of a busy gateway thread | It is in all but the first column above. With it the gateway took 13.2, 13.5 and 13.8 µs of a write, and without it 14.1 and 15.2. The peak was 202,000 and 192,000 without it. **Taken back,** in the commit "Take the gateway's rests back". |
| Deferred turns sixteen at a time, in place of four | 209,000 writes a second at 95 µs, in one run. Not taken yet, since it lengthens a lane's round and the storm was not timed with it. |
| Batches in stages, links without Tokio's tasks, requests that stay encoded | Not built. Tokio's tasks and decoding are each 1 to 3% of a lane. |
| A smaller replica | Not built. Its 18 lines are fetched for each of seven turns, so this is the largest wait that is left. |

## Wrong guesses

- **That the gateway's wake-ups were most of its cost at the peak.** A profile on crowded cores suggested so, but gathering them saved only a tenth of it.
- **That a prefetch waits for its page walk,** so that only a batch of them could overlap. The small program shows that it does not.
