# Reading the manual

Can someone who knows Raft and two-phase commit learn the design from the documents alone? This is a model's reading, and no person's.

The model had seen neither the code nor the journal. It read README.md, ARCHITECTURE.md, the 14 pages of docs/internals, the guarantees and the known issues once.
It wrote down an explanation of each page, with its guesses and the sentences that it found hard. Only then did it open the code, and mend the pages.

The check has these limits:

- The explanations were written after all pages had been read, and not after each page as planned. A later page may have helped with an earlier one.
- The comparison went to the places where the model had guessed or stumbled, and often rested on the code's comments. It is no audit of the pages, and nothing was run.
- The sections on late legs, on assertions, and on the guarantees after a forced recovery were added after the reading.
- The same model mended the pages, and no fresh reader has tried the result.

## The explanations, in short

| Page | What the model took from it |
|---|---|
| README, architecture | Multi-Raft with tiny groups, in which nothing may make a quiet write wait. A write is answered after a majority's sync and one matching hash. |
| Scheduling | Replicas are actors with bounded turns. A lane runs a quiet write to completion, and slow work leaves the lane. |
| Overload | A controller throttles heavy work by the quiet p99. The client, the gateway and the leader refuse on a standing delay, before the log, so a refusal has no effect. |
| Failover | Nodes exchange heartbeats and wake the groups concerned, those with waiting clients first. Timers bear only on availability. Neighbours vote a slow node out of leadership. |
| Storage | One shared log is all that a write waits for. A crash replays it from a checkpoint, and later headers tell a torn end from damage. Space is counted before an entry is logged. |
| Placement | A stateless driver edits a gossiped map by compare-and-set. Only a replica's own disk can confirm its removal, since no timer silences a paused process. |
| Restarts | Every promise was made to some member, so a restarted replica asks them all. A fence record stands in for an absent member, and incarnation numbers shut out clones. |
| Copies | Two replicas must compute the same result, and a content checksum lets any node verify a copy alone. Two outvote one. |
| Time | Order comes from a hybrid logical clock, dates from a median of clocks, and age from counted running time. A wrong clock spoils only dates. |
| Transactions | All votes together are the commit. A status query raises a watermark, so a late prepare cannot complete the votes of an aborted attempt. |
| Payments | A credit cannot fail, so a busy account votes in advance, with an expiry. If the holder dies, entries dated after the expiry collect the outboxes, and nothing can follow them. |
| History | History is an undo log. A time is final in an idle group once a majority's nodes have closed it. Expiry needs a permit, which learns of every protected timestamp. |
| Formats | Entries carry flags that name their rules, so every replica applies an old entry alike. |
| Recorder | Threads record only their stalls, which are matched with slow requests by time. This was the clearest page. |
| Testing | The simulator runs the core that ships, and each other check covers a blind spot. |
| Guarantees, known issues | Each promise comes with its limits. No open bug loses data. |

The comparison overturned none of these. The trouble lay in details, and mostly in reasons that had been cut down to a clause.

## What the model got wrong, or could not tell

| Its guess or question | The code | The page now |
|---|---|---|
| A quarantined replica still acknowledges entries, since it "keeps its log and its vote". | Wrong. It stops taking entries, so its group has one replica fewer for commits. | Says so, which also explains why quarantine waits. |
| A closed lane sleeps. | Wrong. It still runs the followers whose leaders send on its links. | Says so. |
| Every write gets a dry run on the apply threads, which contradicts the lane's path. | The page was wrong as written. Only a write that is on those threads already, replaces values and could abort gets one. | Gives the condition. |
| The verifier does not check payments, going by the guarantees. | It does. Only that part of its code is shared with `chaos`. | Says so. |
| Why does B wait for A to store a fence before it logs a fence record? | An older image of B could otherwise promise the fenced member more, before B returns to the image with the record. | Gives that case. |
| Why does a shutdown fence need a confirming peer? | Every later incarnation must have asked that peer. | Has a paragraph in place of a table's cell. |
| Why must a strict read pause the holders? | Their clocks can date two payments against their order in real time. | Has an example. |
| Why does a node wait for its timestamp bound after a restart? | A later write elsewhere could otherwise get an earlier time. | Says so. |

These guesses were right, but the pages had left them to the reader:

- When two coordinators race, the first decision in the primary's log counts. Once the primary has voted, a client hears of an abort only after the primary has carried it out.
- An abort watermark also turns away unrelated attempts that are older.
- The first candidate in line does not wait 20 s.
- A follower's turn prepares the acknowledgement that the log thread sends.
- The client library makes a payment happen only once, by a condition on `payment/KEY`.
- The 2 MiB of a group is an aim, and nothing enforces it.
- The directory's format and the cluster version are separate numbers.

Two seeming contradictions were none. A node reports an absence after 2 s, and the guarantees' "about 3 s" is until the fence stands. An expiry deletes no record, yet gives space back, because compaction does the deleting.

## What was changed

About 125 passages changed, in ARCHITECTURE.md, the guarantees and every page of docs/internals but that on testing. No promise, heading or command changed.

- The reasons and answers above were added.
- The glossary gained the apply pool, busy account, forced recovery, incarnation, placement driver, scrubber and the two kinds of snapshot.
- Tombstone, frame, floor, table, run, load, frozen copy and the numbers are defined on the pages that use them.
- Sentences with an unclear "it" or "those", or with several steps in one clause, were rewritten.

Several words still have two meanings, because the code uses them so: neighbour, permit, seal, mark, expiry and credit. Each page defines its own.
