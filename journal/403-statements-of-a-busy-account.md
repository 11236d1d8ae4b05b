# 403. Statements of a busy account

**Status:** in use, in `transactions/standing/held_prepare.rs` and `transactions/tasks/statement.rs`.

## The problem

A statement of the fee account took 30 ms at p99 beside 20,000 payments a second, for an aim of 25. It must wait for the payments that are under way, and then for a deposit from each holder. It also did three things in vain.

- A holder deposited as soon as it was asked, before those payments had ended. It sends one deposit at a time, so the useful one waited for that.
- The statement waited for an entry that raised the group's time, and then tried once, before it began to wait for deposits. Those raise the time too.
- It rested between tries for an eighth of the time that it had waited, as a write does.

## The options

These are from one simulated cluster of five calm nodes, with 3,000 payments, 100 statements and 20 strict reads a second for 3 s. A payment took 2.5 ms. There were 283 statements, so the p99 is rough.

| | Median, ms | p90 | p99 | Deposits |
|---|---|---|---|---|
| Before | 11.2 | 14.4 | 20.1 | 3,609 |
| A. Deposit once the earlier payments have ended | 10.8 | 14.6 | 20.6 | 3,182 |
| B. The same, for those of half a millisecond later too | 10.2 | 14.7 | 20.6 | 2,985 |
| B, and put the regular deposit off meanwhile | 9.9 | 13.5 | 18.7 | 2,907 |
| B, and no rest | 10.2 | 13.8 | 18.6 | 2,992 |
| B, and no try after the entry | 10.4 | 12.6 | 20.1 | 3,247 |
| B, and no entry | 10.3 | 12.8 | 18.3 | 3,454 |
| B, no rest and no entry | 9.8 | 12.0 | 16.6 | 3,424 |
| The same, and put the regular deposit off | 10.0 | 12.0 | 17.3 | 3,386 |
| **B, no rest, and an entry that is not waited for** | 9.9 | 12.0 | 17.9 | 3,408 |

The half millisecond is there because a statement waits for the latest time that any holder has told it. The entry is kept because the last prepare may have ended just then, and nothing else would raise the time.
All of this is scheduling. The ledger alone decides when a statement is final.

**A wrong guess:** the early deposit was expected to be most of the loss. By itself its cure gained under a millisecond, and nothing in the tail.

## Strict reads

They took 10 ms at the median in every row, which is four commits, and were not changed. Their p99 of 42 to 57 ms on real nodes probably comes from second rounds: a read that arrives during a round, or that a payout disturbs, waits for another.
That was worked out from the rates, and not traced.
