# The feed, and closings

**Status:** a backlog is now [read in bulk](123-catching-up.md). The rest is in every node, for `Follow` and for cuts. The crate `feed` opens with the argument for safety.

## The problem

A watermark says that none of millions of groups will ever have another change up to some time. An entry in each would say so, and would wake them all, every second.

## Closings are asked for

A leader that has stored its whole log and one follower in its term are a majority. If both their nodes have passed a time for good, the group has. That is a fact about two *nodes*, so a stream only counts the groups that rest on each pair.

| Choice | Why | What lost |
|---|---|---|
| The consumer's node polls the holders of its share, five times a second | Nothing is sent or kept while nobody follows, and no other node gets a new peer | Closings in every heartbeat cost a cluster that has no consumer, and must still be gathered in one place. |
| A turn sets one bit, and a poll looks at the groups whose bits are set | A quiet write pays two loads while nobody follows. The counts' ceilings stand. | A list for each stream needs a lock on the poller. |
| A poll takes its time first, and then waits for any turn under way | No lock is needed to make "take a time" and "mark the group" one step | |
| Leaders keep recent changes in memory, as *news* | A consumer that keeps up reads nothing | |
| Gaps in the news are read account by account, in strides of time | A read costs one seek for each account of a group that has changed | An index by time costs every posting 14 to 35 bytes, estimated, and the budget has none. |
| A group that no closing covers gets an entry after 2 s | A dead node, a joint membership or a cut link only makes it slower | |

Three things carry a closed time forward: votes, changes of membership, and a *ceiling* that a polled node stores a second ahead. A node that loses its disk hears the time again in a vote floor, so each of the two must know the other's boot.

## Cuts

A node that is asked for a cut puts one question to each peer for each 1,024 groups (`feed/cut.rs`). A group that is closed, and whose copy here has the leader's last entry, needs no barrier. The others get one as before.
The same two answers show that the copy is still a member's, which took a read. An export of idle groups added one entry to each, and now adds none.

## Figures

One run each, on five nodes of one machine whose load average was above 100.

| Scenario | Target | Result |
|---|---|---|
| `storm-feed --scale 0.25` | A watermark passes a write within 2 s, at p99 | Met: 0.43 to 0.69 s. Quiet p99 was 30 ms even in the calm window, so what a consumer adds to that is not known. |
| `idle-feed`, with 240,000 replicas on each node | Under 2% more of a core, and no entries | Nodes took 2.0 to 2.4% *in all*, and one 3.5%. The lag was 0.22 s. A poll has since learned to pass 64 idle groups at a time. |
| `feed-behind --scale 0.25` | A minute is made up in 20 s | **Missed:** it had not been after 25 s. |

A minute of quiet writes leaves only five changes in each group, and each group takes a read. With 32 in flight, at about 10 ms each, a stream made some 3,000 a second.
A longer backlog has more changes for each read, and shares multiply the reads. Neither was measured. The cure would be one question for many groups, answered from frozen copies as a cut is.

At first every read left as a batch of its own. A consumer in `chaos` that reconnects every few hundred batches then never ended a stride. A batch now leaves when it is full, or 100 ms after the last.

## What the simulator found

Its consumers stall, reconnect and rewind through all the faults, while history expires behind them. The oracle compares each batch with the replay of the books.

| Seed | Mistake |
|---|---|
| 200000017 | A stream skipped to the time before which a head says that no page *ends*. A page can begin earlier, so a change was lost. |
| 200000011 | After a leap of the clocks, ledger time rises only by hearsay. Two nodes that had no dealings stayed a second apart for ever, and so did the watermark. A stream now spreads what it hears. |
| 200000002 | A read that the news had overtaken came back `TOO_OLD`, and ended a stream that had missed nothing. |

Eleven mistakes are planted in `lab/sim/planted/`. Staged tests catch five, and the first eleven seeds five more. The seeds missed a follower that vouches from another term, so a test of the crate `feed` stages that.
