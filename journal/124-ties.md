# Changes of equal time

**Status:** in every node.

## The problem

Transactions that do not conflict can commit at one time, since each takes the greatest vote of its own groups. An account's changes of one time share a page, and a statement may not end between them.
Five of the largest would make every statement of that account `INVALID` at that time. Four with 256 long keys would make a page that no write of a restore can carry.
It takes as many nodes that vote the same nanosecond. That is rare while clocks are right, but after one has been ahead, all counters rise by hearsay and stay close.

## Options

Only the last was built.

| Way | Verdict |
|---|---|
| A place within a time, in `Statement`, and pages in pieces | Programs that page by time, as the API says, would skip changes. |
| A node's number in the low digits of each time | It changes the clock of every write. |
| A bound on the bytes of all of an account's intents | A lock more for each leg, and a hot account has thousands pending. |
| **The same bound, of 64 KiB, only for legs of over 2 KiB** | A usual payment takes no further lock. A large one waits as it would for a key. |

Once a change has its time, every later vote in its group is greater. So those that tie were all pending together, but for one plain write.
That leaves two requests' worth in a statement and about 150 KiB in a page, and then small legs. Those tie only once for each node, so a page would take some fifty nodes that vote one nanosecond for one account. **That is not ruled out.**
A restore [now loads such a page in pieces](bugs/485-page-of-ties-cannot-be-restored.md). A statement of over 1 MiB of them is still refused.

A statement also gives up its last times, if they do not fit beside the values that it was asked for. If even one time does not, it says to ask for the values apart.

## What it costs

Legs of 64 KiB on one account now run one at a time, and those of 2 KiB 32 at a time. Their rate was not measured.
