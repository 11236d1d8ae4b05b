# Waiting for events, and not for timers

**Status:** in use. It fixes bugs 313 to 315 and 360.

## The problem

A gate stayed shut for 100 ms, a vote had 500 ms, and a held request had a second. With slow disks or distant zones the event came later every time, so resending never helped.
But each timer had a purpose. A stopped shop must not hold a payer's money, and a read that can never be answered must not stop the payments to an account. So a node must tell slow from stopped, or not need to.

## The options

Only the chosen ones were built. The others lost by reasoning.

| For | Option | Verdict |
|---|---|---|
| Votes | Wait until the deadline | A stopped shop holds the payer's and the fee account's keys for up to a minute. |
| | Wait unless heartbeats say that the group is down | A node watches only its neighbours, and a group can stop on live nodes. It serves only to refuse sooner. |
| | **Give up the attempt, keep the request, and begin again when the vote comes** | The timer then costs an attempt, and never the request. |
| Gates | Double the shutting until it is enough | With syncs of 600 ms that takes 15 s, and an intent that cannot end brings ever longer stalls. |
| | **Stay shut while a coordinator is at work on the oldest intent** | A first coordinator says so to an inquiry, with no entry. Only a group whose oldest intent has none is *blocked*, and keeps the short limits. |
| Reads of several | Compare the values | Wrong, since a change may have been undone. |
| | **Ask the accounts' history** | It needs a new step, and so cluster version 10. |
| Windows | **Count a task against a group only while it awaits that group** | The slowest group still bounds its own queue. |

## What it costs payments to a hot account

These are the slowest payment in the simulator, over three runs in which all or two of five disks are slow, with about four payments to each commit. The tests in `staged/payments/progress.rs` print them.

| A slow sync, and each journey | With no read | Beside a `get` | Beside a read of ten accounts that are all being paid |
|---|---|---|---|
| 5 ms | 21 ms | 45 ms | 57 ms |
| 50 ms | 153 ms | 408 ms | 0.7 s |
| 600 ms | 3.9 s | 6.6 s | 20 s |
| 5 ms, and 30 ms | 165 ms | 495 ms | 0.9 s |

A gate stays open at least as long as it was shut, so strict reads may now take half of a hot account's time where they took a fifth.
An intent whose coordinator has died can keep a gate shut for about half a second, once, until two searches have found it.

## The constants of time in `core/transactions`

| Constant | Value | What follows when it passes |
|---|---|---|
| `LATE_AFTER` | 500 ms, plus eight of the home's commits or twice the last vote | The attempt is repeated. A read moves to the second allowance, and is refused if that is full. |
| `LONGEST_STEP` | 10 s | A step is sent again, or left to a search. Commits that are slower than this would still starve. |
| `STEP_TIMEOUT` | 1.2 s | Steps that nobody awaits end. So do votes and looks, but only while late tasks fill their quarter of the node's room. |
| `LAST_WORD` | 300 ms before the deadline | One that waits for a late group gets `BUSY`. |
| `BRIEFLY`, and the gate's `PATIENCE` | 100 ms and 1 s, or 6 and 18 commits | In a blocked group, the gate opens and the request gets `BUSY`. |
| `DEFERENCE` | 10 ms | The later deadline gets `BUSY`. Resent, it comes to be the earliest. |
| `FRESHNESS` | 200 ms | A Prepare behind 128 others is dropped. |
| The window's `INTERVAL` and `PATIENCE` | 200 and 800 ms | Payments beyond 64 for one node and group get `BUSY`. With very slow syncs that limits the rate. |
| `NOTICE`, `GRACE`, `LEASE` | 5 to 80, 240 and 300 ms | A reader needs another pass. |
| `SILENCE`, `AVOIDANCE`, `LONGEST_PAUSE`, `HINT_LIFE` | 150 ms, 2 s, 80 ms, 5 s | Another copy of a step takes another way. The first still counts. |
| `OVERDUE_AFTER`, `FORGET_AFTER` | 250 ms, 10 s | A search, or a Forget |
| `PROMPT`, `MEMORY` | 100 ms, 60 s | A group's pace is recorded, or forgotten. |
| `POLL`, `TICK`, the inspections | 10 to 100 ms | Something is looked at again. |

## Wrong guesses

- A group's last vote seemed enough to size a repeat. But other payments overwrite it with quick votes, so one that must wait at the gate starved. A repeat now carries its own figure.
- A reader's lease that grew with its age seemed to need no messages. Idle groups opened before the hot one had drained, and their payments then held each other up. With 30 ms between nodes a payment took up to 3.6 s. With renewals it takes 0.9.
- A Prepare that waited at a gate took the decisions to forget with it, so searches found and resolved them again and again. And searches that had 1.2 s all ran out with syncs of 600 ms. Both were changed at once, so their shares are not known.
