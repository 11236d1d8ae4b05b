# 302. Sifting a sweep by heads

**Status:** in use, in `transactions/standing/sieve.rs`. [Failures at the peak](investigations/failures-at-the-peak.md) has the runs.

## The problem

If a node dies together with its neighbour, each of its [standing prepares](210-standing-prepares.md) is recovered by a sweep: one entry in every group in which it may have paid.
A power cut does that to all nodes. Five nodes with six busy accounts then need 30 sweeps of 80,000 groups, or 2.4 million entries, of which a few hundred find anything.
At about 200 µs each that is 480 core-seconds, by calculation, and reads of those accounts wait throughout.

## The options

| Option | Entries | Verdict |
|---|---|---|
| One sweep for all of a holder's prepares | 400,000 | Not built. The accounts have different leaders. |
| The holder reads its own log after the restart | Few | Rejected. Its disk may have gone back in time, and its appends race its own sync. |
| A majority of each group vouches, as for `Now` | Few | Not built. It is a second protocol of that kind, with moves and restarts to allow for. |
| One replica's stored head is enough | Few | Chosen |

A collection is safe because it is an entry that is dated after the expiry: no payment can commit behind it. Any stored entry with such a date shows the same, on whichever replica and however old that copy is.
The head has that date, the time of the last change, and a checksum. So a node answers for 256 groups at once from memory, with no turn, leader or majority.

| Change | Entries for that power cut, by calculation |
|---|---|
| Sifting alone | 2.4 million, since the sweeps of one holder keep step |
| And each sweep begins at a different place, so that one's entry clears a group for the rest | 400,000 |
| And the first leader after a restart adds a dated prune to its first append | Those of groups that have no leader yet. Most groups would have needed that prune a moment later. |
| And a sweep waits, for 10 s at most, while the node that it asks has elections queued | Those of groups that have changed |

A holder also prefers a neighbour in another zone, unless that is over 8 ms further away. So a zone's failure needs no sweep within one region.

That prune was at first dated by the present. A review found that an idle cluster which restarted with wrong clocks then followed them, as in [bug 751](bugs/751-a-mark-follows-a-jump.md).
It now has the node's ledger time, which the first client's write brings up to date. Groups that elect a leader before that are collected from.

Two mistakes are planted: a sieve that overlooks the expiry, and one that overlooks changes.
