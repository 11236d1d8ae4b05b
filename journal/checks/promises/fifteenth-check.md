# The promises, checked a fifteenth time

The check is by a model that wrote none of the code. [The list](promises.md#added-for-version-03) now has the promises of 0.3, of which N24 to N32 are new.
Chaos ran on ba79fd0a. All else ran on 8f6ae255, which adds the last tuning of the governor and of overlapping syncs. Builds had the profile `quick`, and the machine had 32 cores and a load of 5 to 270.

**No run showed a wrong answer, a lost write or books that did not balance.** Each was run once, on a new seed.

## What was run

| [The verifier](../../../crates/lab/verifier/README.md) | Episodes | Postings that ran | Payments acknowledged | Removals | Slowest group to serve | Cases broken |
|---|---|---|---|---|---|---|
| 1501 | 27 | 305,891 | 26,988 | 461 | 2.3 s | 0 |
| 1502 | The other 27 | 383,659 | 24,785 | 426 | 2.2 s | 0 |
| 1503: 2,000 payments a second | 7 | 196,996 | 94,962 | 88 | 1.0 s | 0 |

**`quillmark chaos --duration 30m --seed 1500` passed.** Its faults included 59 emulated power cuts, 29 of them of all nodes, and 91 of damage.

**The four clients** were recorded and judged by new scripts, which are not kept. They share only the conformance test's drivers with the project.
Six nodes in three zones met 16 kills and pauses: of one node, a zone, three nodes and all. Midway came a rolling upgrade, with one node rolled back, and then an expiry.
Clients with timeouts of 1 s and 8 s raced and repeated each other's transfers among 12 accounts. `quillmark changes` followed the feed, and was restarted 22 times.

| Client | Calls | Paid | Paid earlier | Declined | `KeyReused` | Unknown outcomes | Of those, ran |
|---|---|---|---|---|---|---|---|
| Go | 20,943 | 5,547 | 5,778 | 3,168 | 561 | 72 | 0 |
| TypeScript | 20,857 | 4,348 | 6,945 | 3,215 | 607 | 72 | 2 |
| Python | 20,943 | 5,917 | 5,380 | 3,150 | 606 | 45 | 3 |
| Rust | 21,129 | 8,850 | 2,483 | 3,233 | 659 | 47 | 3 |

Each write carried its call's number, so the feed shows which calls ran. No key paid twice, and no call ran that said it had not. Every read, past value, statement and decline agreed with the feed.
Six lies were planted in the record, and each was caught.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 to B3, B7 to B11, D1, D9, L1 to L5, L7, L8, L15, S1 | Held | The verifier and chaos |
| B4, M1 to M3 | Held | 975 removals. Votes were seen only as roles. |
| B6 | Held in part | Overload got `BUSY`, with no effect. How many attempts had no answer by their deadline was not counted. |
| N1 to N4, N14 to N18 | Held | The verifier and chaos |
| N19, N24 to N27 | Held | The clients' record |
| N20, N28 | Held in part | 667 reads of expired history got `TooOld`, and so did the feed. No cursor was tried after a restore. |
| N29, N30 | Held | With `--inject-next-version` as the new build. `cluster upgrade` rightly refused twice, and afterwards the old build exited 1. |

## What was found

**Of 664 transactions that read all 14 busy balances, 416 ended as `NotRun` or `Busy`.** Of 3,488 reads of one key, 19 did. So the faults alone do not explain it.
The answers that came were right. The manual advises `get_at` for busy balances, but does not say that such a read may mostly fail. The cause was not looked for.

## What was not checked

- B5, B13, B14, S9 and S11: latency, scale, needless elections and memory.
- The overload of [run 1403](fourteenth-check.md#what-was-found). Run 1503 had its rate of payments, but a fifth of its other load.
- TLS, bad blocks, full disks, `cluster recover` of a real loss, N31, N32, and any other id that has no verdict above.
