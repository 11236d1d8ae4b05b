# A copy that nothing can replace borrows records

**Status:** in use.

## The problem

With [proved snapshots](49-copies.md) no damaged copy is passed on. So a group can be stuck where it used to go on with the damage: its leader is damaged, the sound member lags and needs a snapshot, and the third is away or gone.
The same holds if all three are damaged in different places. The right records exist, but in no one copy that has all the writes.

## The choice

The damaged copy is compared with each other one, key by key. Each difference would change its sums by a known amount, and the search is for those that come to its surplus exactly (`copies/mend.rs`).
A wrong choice would pass once in 2^64, so the lenders need be neither sound nor at the same index. The records are written beneath the ledger, and the copy is proved again.

The search starts from a guess: no difference, all that two lenders agree on, or all of one lender. It then adds or drops up to three, or two if there are over 1,000. It keeps 32 MiB of differences, and beyond that only one that mends the copy alone.

| Option | Outcome |
|---|---|
| Only on an operator's command | The first plan. But six of the old stagings have a damaged leader beside a laggard, with the third member away. Each would then wait for a person or for that member. |
| **By itself, and on command** | Chosen. The sums prove the result, so there is nothing for a person to decide. It reads each copy once, and again only when another copy appears, or after an hour. |
| A new copy with the borrowed records, installed as a snapshot | It needs room for a second copy. In place, borrowing also mends a copy on a disk that has none. |

## Accepting a copy

`cluster mend --accept` makes one copy's sums the group's. It is the only step that can make a wrong value right, so the node borrows first, and refuses while a voter's disk is unheard, or a sound copy can catch up.
Nothing tells a node whether a laggard can catch up. It counts as able if its log reaches far enough, or if it has advanced in three seconds.

The metadata group's only voter accepts its own copy, once every record passes its own checksum. The coordinator writes the map over a damaged record, but that leaves the damage in the sums, and no newcomer would take the copy.
