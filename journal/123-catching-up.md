# A consumer that is behind

**Status:** in every node.

## The problem

A consumer should gain three seconds in each. In [the first feed](99-feed.md), `feed-behind --scale 0.25` had not made up a minute after 25 s.

At full size that scenario has 33,333 writes a second, so a consumer must take 133,000 changes a second. A minute leaves about five in each group, which makes 18,000 groups a second.
An hour is read in strides of about 32 changes a group, which makes 4,200.

| Limit | Groups a second |
|---|---|
| 32 reads in flight, each a round through the leader of about 10 ms | 3,200. About 3,000 were seen. |
| Two scans and ten lookups, estimated at 100 µs, on two copies, with four threads on each of five nodes | 100,000 |
| The same from a disk: an estimated 40 blocks for 32 changes, at 100 µs each | 2,500 |

So the round was the limit, and not the store. It also woke three replicas, held the group's writes up, and sought each long value's preimage by itself. And groups were taken in order, so the few nodes of one span did all the work.

## Options

| Way | Verdict |
|---|---|
| More reads in flight | Not built. It would give the pollers 18,000 more rounds a second. |
| Frozen copies, as a cut has | Not built. Freezing copies the group's part of the write buffer, and a frozen copy can only be scanned, so each long value would cost a block of every run. |
| One copy's word | Not built. Part of a section cannot be proved against the sums. |
| **128 groups in a question, read from two live copies, of which one sends only hashes** | Built. A group on which they differ is asked of its leader, as before. |

Reading beside a group's own writes had three traps. All were found by reading the store, and `a_bulk_read_finds_a_value_whenever_that_is_replaced_and_fills_no_cache` holds the ledger to them.

- A replaced value goes from its key to a standing, and then to a preimage. It must be sought in that order, which is the reverse of a statement's.
- A scan notes *gaps*, and a put that overlapped it would be hidden from all later scans. `Data::scan_aside` notes none.
- A lookup among numbers fills their cache, perhaps with a stale one. A long value is never a number, so none is looked up.

## Figures

One run each, on five nodes of one machine with a load average of 50 to 70 from other work. The changes were not timed apart, and the figure for the first feed is from a busier machine.

| Run | Result |
|---|---|
| `feed-behind --scale 0.25` | A minute was made up in 10.5 s. Quiet p99 was 33 ms, and 25 ms before the consumer came. |
| The same with 10,000 groups, 1 GiB a node, and 150 s to make up | 13.8 s |
| `feed-kill --scale 0.25` | The watermark lagged by 1.7 s at most. |
| `feed-kill --scale 1 --rate 8000` | 6.2 s after the kill, and 3.6 s after the restart |
| The first feed, with 400,000 groups that were never written, and a node killed | 6.6 s |
| `idle-feed --scale 1` | The busiest node took 3.7% of a core without a consumer, 8.0% in the first 15 s with one, and 3.2% in the next. The feed asked the sampled node for no entry. The baseline was above the 2% that `idle` aims for, so this does not show the difference. |

**The manual said that a dead node stalls the watermark for minutes, and it does not.** That came from the feed's own pace of 500 entries a second. But each survivor elects 4,000 idle groups a second unasked, and closings then cover them.
In the last of those kills the feed asked for 856 entries, for 80,000 groups. So nothing was changed. The slow pace remains for a node that goes on leading while its client port is out of the consumer's node's reach.

These two ran once each at 3349c71a, at full size, on 32 cores that did nothing else.

| Run | Result |
|---|---|
| `feed-behind` | A minute was made up in 19.7 s, of 20 allowed, so there is no margin. Quiet p99 went from 5.2 to 6.9 ms. It was not profiled. |
| `storm-feed` | The stressed node's quiet p99 was 4.2, 8.7, 7.2 and 7.1 ms in the four windows, and 21.8 in the worst second. The watermark's p99 was 0.59 s at most. |

The storm's cleanup had had 12.7 ms. A consumer that keeps up reads no history, so that gain is probably not from this change.

## What is left

An hour has not been run, and the backlogs above were read mostly from memory. By the first table, five nodes would miss the target for a backlog on the disk whose entries have random keys. Each further node adds four readers.
