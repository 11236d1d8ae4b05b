# Payments under faults

**Status:** in use.

## The problem

The simulator checks payments, but not the store, the sockets, the threads or the commands. `chaos` and the verifier run those, and knew only requests to one account.
Both order a group's answers by its version, which a `Transact` does not report.

## The checker

| Option | Verdict |
|---|---|
| Replay in the order of ledger times, and look for a cycle among conflicts and real time | Chosen. These are the API's own rules, and need no search. |
| Search for a serial order, as `chaos` does for one account | Not built. Payments join all accounts into one history, and it already gives up on 51 of 2,000 single accounts. |
| Only add up the balances | Not enough. Three planted bugs broke 207 checks, and no sum. |
| One checker in each tool | Not built. It lives in the verifier, which uses no other crate, and `chaos` calls it. |

The closing statements say which writes ran, and when. That takes the system's word, but not alone: an acknowledged payment must be there at its time, a refused one must not,
and every read, sum, abort, export and earlier statement must follow from just those.

An edge for each pair in real time would be quadratic. A chain with one junction for each answer gives the same cycles, with three edges a request.

## The load

- **The accounts share groups with the older load,** and the fee account is in a hot one. Groups of their own would have left the check of versions alone, but would be damaged and moved far less.
- **Each leg changes two currencies.** History keeps `balance` in one way and other keys in another. The older load's balances add up to nothing in particular, so `trial-balance` sums the second.
- **Deposits come from outside all the time.** Books that must add up to zero would pass if a cut held nothing.

## Does it catch anything?

Three of the simulator's planted bugs were built into real nodes at once, for one run of 60 s with kills, pauses and cuts. The right column is by what each report says, and not by separate runs.

| Bug | Reported |
|---|---|
| `escrow-counts-credits` | 166 wrong values. The three that were printed are debits below their floors. |
| `read-in-one-pass` | 40 cycles. The three that were printed hold a read of several accounts. |
| `statement-skips-intents` | One wrong statement |

Its tests also plant 32 lies in a record that is written out in full, and 18 of those in a real one.

## Runs

**[A later run](checks/promises/fourteenth-check.md) passed half an hour.** Three had been begun before it, and each ended early, since the cluster was not seen whole within a minute. No answer, statement, cut or sum was wrong in any run.

The machine had 32 cores and a load average of 60 to 200. All runs but the last were at the lowest priority. A probe at that priority, beside 9606 and 9607, got a third of a core at the median, and under 5% a tenth of the time.
That is the likely cause, and is not proved. The builds differ from run to run.

| Seed | Groups | Seconds of faults | Payments acknowledged | Trial balances by the command | Result |
|---|---|---|---|---|---|
| 9601 | 1,000 | 244 | 19,829 | | Failed only for want of cuts, which that build did not have |
| 9602 | 24 | 320 | 22,897 | | The same |
| 9604 | 300 | 94 | 10,065 | 20 | Passed |
| 9605 | 1,000 | 613 of 1,800 | 46,230 | 73 | **Failed.** A minute after a node joined, another gave no status within 2 s. The last trial balance then timed out. |
| 9606 | 1,000 | 242 of 1,800 | 10,459 | 11 | **Failed.** 635 groups were still moving after a minute, with quiet p99 over 100 ms. And the feed never caught up. |
| 9607 | 200, at half the rate | 720 of 1,800 | 30,789 | 123 | **Failed.** A minute into a wait, a copy's proof was not answered within 2 s. It had reached every fault. |
| 9606, at ordinary priority | 1,000 | 172 | 17,990 | 20 | Passed, with the feed mended. The same wait for moves took 9 s. |

The feed's fault was real. While it caught up, each group's changes left as a batch of their own, so one step of the watermark took about a thousand batches.
The consumer here reconnects after at most 400, and had reached second 43 when the run was at 340. The feed now fills its batches, and the consumer is unchanged.

## Wrong guesses

- A trial balance by statements gave up at the first refusal among 48 accounts. Five minutes of faults then had three. It now asks until it is answered.
- Counting each payment as a write that nobody saw kept the count of versions exact. But it would have silently excused every wrong abort beside it, since any such gap did.
