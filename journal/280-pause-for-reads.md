# 280. Pausing standing prepares for a read

## The problem

A strict read of a busy account ended all its [standing prepares](210-standing-prepares.md). The holders heard of that with the answer to their next deposit, finished their payments, made a last deposit,
waited for the read, and opened new prepares. That held payments up for three commits and a read. In `bench payments`, ten reads a second put a payment's p99 at 31 to 46 ms, for a median of 6.
The reads took 117 to 150 ms at p99, since a gate that has been shut must then rest for four times as long.

## Why a read cannot simply name a time

Each holder's clock dates its own payments. So a payment can be answered, and a later one on another node can get an earlier time. A read as of a time between them sees the second without the first, which is not strictly serializable.
Some instant is needed at which no payment is under way. All those before it are then dated below a *mark*, and all later ones above.

| Design | Why not |
|---|---|
| Pause only until the payments under way have been *dated*, which takes under a millisecond | Wrong. A read of the payer does not wait for an entry that has not committed. It can follow a later payment in real time, and still miss this one. |
| Pause nobody, and check afterwards that no later payment had been answered | It needs two round trips to be faster than a commit, and a new leader may answer what the holder has not seen commit. |
| Have the holders report their sums, and answer at once | The reply's `version` would count credits that the group does not have yet, so a later plain write could report a lower one. |
| Put the read in the log, behind the holders' last deposits | Payments could resume only once the entry had its place, and no event says so. |
| Answer from history, as a statement does | It serves only `Get`, and reads pages from the store. |
| **Pause, and have the group sum the credits beyond the mark** | Built. It serves any plain read, scans and `GetAccount` included. |

These were all judged by reading.

## The decision

[The internals](../docs/internals/payments.md#standing-prepares) give the steps. Three things keep it small.

- **The ledger checks everything.** A holder deposits the mark only if it has stayed paused since its report, and the read needs that mark from every prepare of the account. So no timer, lost message or change of leader bears on the answer.
- **Other writes void the read.** The group's version, less its prepares' credits, must be what it was before the pause, and there must be no intent. That is coarser than needed, since a write to another account of the group counts too.
  After two such rounds the prepares are ended, as before.
- **A payment pauses late,** between its neighbour's answer and its proposal. So the pause waits for one commit, and not for an announcement too.

A deposit's span used to end before the time of the last answer, so that a statement could tell that a deposit was newer than itself. A marked deposit cannot obey that.
So a statement now asks the holders for their times. A debit that escrow does not cover waits a few commits for deposits, before it has the prepares ended.

## What it gained

These are single runs of one release build on 32 cores, with the pause switched off for the first row of each pair. The host disturbed all four, so only large differences count.

| Scenario | Pause | Limit's p99, ms; stolen, % | A payment's p50, p99 | The read's p50, p99 | A statement's p50, p99 | Quiet p99 | Payments a second |
|---|---|---|---|---|---|---|---|
| `payments` | Off | 6.5; 4.1 | 7.6, 46 | 45, 145 | 25, 60 | 13.9 | 20,000 |
| `payments` | On | 2.9; 2.2 | 6.0, 16.6 | 21, 46 | 23, 44 | 9.7 | 20,000 |
| `payments-peak` | Off | 2.8; 0.7 | 30, 89 | 156, 332 | 50, 92 | | 59,100 |
| `payments-peak` | On | 5.1; 1.8 | 29, 49 | 38, 152 | 55, 111 | | 69,200 |

The aims of 10 ms for a payment and 25 ms for a read are still missed. A pause lasts as long as the slowest payment under way, so at ten reads a second about one payment in twelve waits, for up to a commit and a half.

**A wrong guess:** the reads were thought to bound the peak. They cost it a seventh. [The rest was one lane](282-where-a-payment-goes.md).

## The checks

A review found that such a read reported a version which counted the credits that it had taken off. It now takes their number off too.
Staged tests place a payment and a write inside a pause, and let a pause lapse. Seeds with standing prepares now often read the busy account, and 800 fresh ones made 983 pauses.
Five mistakes are planted: a holder that reports too early, one that keeps nothing back, and a read that ignores the mark, the stamp, or the credits beyond the mark.
