# Payments in the simulator

**Status:** in use. Seeds from 400,000,000 make payments, and the tests run the first 500.

## The problem

The model of [transactions](79-transactions.md) shares no code with them. It also left out moves, deadlines, scans, overflow, two legs in one group, full disks and damaged copies.

## What a seed does

It has two to eight accounts, one of them hot. Clients pay against floors, set money aside and capture it, write on conditions, and post near the ends of the range. They read, scan, read several
accounts, ask for statements and cuts, and resend. Seven seeds in twelve add the faults of another range: damage, full disks, surrenders, bad copies, disasters or large clusters.
Steps are also lost and repeated late, their timeouts are stretched tenfold, and nodes' ledger times leap apart.

The oracle replays all writes by their times, with accounts of its own, and compares every answer and statement. It then looks for a cycle among conflicts and real time. In the end each account and its history must be those
of the replay, money must sum to zero, no intent, lock or decision may be left, and every manager must be empty.

## Choices

- **The logs say only when an unanswered write ran.** Statements could, but not while a group is stranded.
- **Three seeds in twelve are mild.** A storm leaves most groups without a leader for most of its length, and a payment needs several. Even so, only a third of all requests are answered.
- **After `cluster recover` has lost committed entries, only the end of every intent is demanded.** All else is checked just before the disaster.
- **In these seeds the older deposits only show that a group serves.** Their model counts versions, which payments raise too.

## How much it has run

| Commit | Seeds | Failures |
|---|---|---|
| 1cb3d308 | 5,000, from 400,001,000, with 377,000 writes done and 82,000 statements | No wrong answer. 400003888 found the copies that a bad cache stops for good. In 400004356 [the simulator's own client](checks/changed-tests.md) did not back off. In 400001046 **a full node with a stale map surrendered its copy,** beside one that had just been voted out. That has nothing of payments in it. Only the newest copy's voters count now. |
| c067a2e9, with the changes of others up to then | 2,000, from 400,010,000 | None |

The books of 4,859 and 1,955 of those were balanced in the end. The rest had lost entries, or kept a stranded group.

## Planted mistakes

All 29 are caught. They ran on three commits, and not again on the last.

| Patches | Caught by |
|---|---|
| `inquire-without-bar`, `home-ignores-bar`, `successor-gives-up`, `answer-after-giving-up`, `resolve-before-decided`, `resolve-ignores-vote`, `forget-unfollowed`, `leg-times-out`, `resend-ignores-intent` | The replay, or two outcomes, within 40 seeds |
| `read-ignores-intents`, `scan-ignores-posts`, `pass-ignores-intents`, `escrow-counts-credits`, `escrow-keeps-own-floor`, `escrow-ignores-overflow`, `escrow-aborts` | The replay, within 10 |
| `read-in-one-pass` | A cycle |
| `statement-skips-intents`, `cut-ignores-intents`, `settle-on-arrival`, `commit-leaves-time` | A statement, within 40 |
| `inherit-no-intents` | An intent that never ends |
| `bar-only-if-absent`, `abort-before-decided`, `end-only-with-room`, `floors-carry-no-time`, `cut-asks-a-minority`, `receipt-without-changes` | A staged test. Each passed 120 seeds. |
| `resume-trusting-caches` | A staged test |

Six of the model's 29 have no patch. Four concern followers' promises about time, which are not built. Two would be other designs of reads, and not slips in this one: waiting only for earlier intents, and a snapshot in place of two passes.
`answer-after-giving-up` and `pass-ignores-intents` are blunter than the model's.

## Limits

- Seeds [restore their backups](94-cuts.md#in-the-simulator) into ledgers, and not into whole clusters.
- The nodes answer for a cut at one instant, and not over the network.
- Full disks are only declared, so the room that a step is counted at is not exercised. The bounds of a group and of a node have only tests in their crates.
