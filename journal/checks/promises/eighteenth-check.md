# A record of clients' requests, checked against every promise (0.3.1, 68da49f6)

Of 156 promises, 29 held, 43 held in the part that was checked, 5 are broken, and 79 were not checked.
This check was short, and went mostly to transactions, ledger time, history, the feed and expiry. It staged no TLS, damage, lost disk or recovery of its own.
The record showed no lost write and no wrong value. Three of the README's open bugs were run, and count as broken. The others were not run, and are not counted.

## How

- **Record.** Six runs of 120 to 150 s on four to six real nodes and 3 to 2,000 groups, with 840,597 attempts. Two had ledger time a day ahead, two had bursts of 600 requests, and one had large values.
  The sixteenth check's checker made 7,495,742 judgements, and caught each of four falsifications. 1,158 judgements failed, all under three rules that assume right clocks, in the three runs whose clocks differed or whose ledger time was ahead.
  656 are in B7, 463 are the exception to H2, and 39 compare a deadline with a ledger time that was a day ahead.
- **Its 169 faults.** Cut links (45), kills and stops (34), pauses (32), slow syncs (24), swaps with 0.3.0 (14), wrong clocks (13) and drains (7). Backups and moves went on throughout, and expiry in four runs.
- **Recipes.** The guide's refunds and holds raced for 150 s beside the archive script, moves and expiry by age, through 29 faults.
- **Probes** are scripted requests and commands whose answers are known. Most ran once.
- **Bugs.** Four scripts of bugs that were open at the last check ran once each, and pass.

## New finds

1. A cluster is off for longer than `history keep`, starts with clocks that are far behind ledger time, and takes writes. When the clocks are set right, those writes' plain changes expire, after 51 s in place of a day.
   Such a step gets no probation, and expiry spares only the changes of a probation or a dispute. It showed in three runs of three, passed with its trigger left out, and shows in 0.3.0 too.

## The promises

| Id | Verdict | Checked how |
|---|---|---|
| B1 | Held | Record: all 251,969 acknowledged writes are in the history. It had no power cut. |
| B2 | Held | Record: the same, through 169 faults. |
| B3 | Held | Record: no cycle among 415,461 requests, 104,401 versions follow real time, and no term had two leaders. |
| B4 | Held in part | Record: no removed replica had a role in 450,780 sightings. Votes are not seen. |
| B5 | Not checked | The machine was too crowded to judge 10 ms. The project admits misses. |
| B6 | Held in part | Record: what got `BUSY` had no effect, also in bursts. No node was flooded. |
| B7 | Held | Record: 656 of 252,870 writes were sent late, by 0.25 s at most, all in the run whose clocks differed. That is allowed. |
| B8 | Not checked | It needs many machines. |
| B9 | Not checked | Clients cannot see turns or workers. |
| B10 | Not checked | It was not staged. |
| B11 | Not checked | It was not staged. |
| D1 | Held in part | Record: 12 kills of all nodes. No power was cut. |
| D2 | Not checked | It was not staged. |
| D3 | Not checked | It was not staged. |
| D4 | Not checked | It was not staged. |
| D5 | Not checked | It was not staged. |
| D6 | Held | Record: 533,879 legs replayed, and 99,602 aborts with the right reason, operation and value. |
| D7 | Held in part | Record: no two writes share a version. Gaps were not judged. |
| D8 | Held | Record: no write ran twice, and 25,426 that were answered more than once had one outcome. |
| D9 | Held in part | Probe: another payment under a used id is `INVALID`. Reads were not tried. |
| D10 | **Broken** | **New find 1.** The record's 13 faults of clocks gave no wrong value. |
| D11 | Held in part | Record: no group was silent for 4 s beyond its faults, and every cluster settled. No fault lasted long. |
| D12 | Not checked | It was not staged. |
| D13 | Not checked | It was not staged. |
| D14 | Held in part | Record: no node exited by itself. No sync was failed. |
| D15 | Not checked | It was not staged. |
| C1 | Not checked | It was not staged. |
| C2 | Not checked | It was not staged. |
| C3 | Not checked | It was not staged. |
| C4 | Held in part | With scrubbing every 10 or 20 s beside expiry, no sound copy was logged as damaged. No damage was staged. |
| C5 | Held in part | Record: all exports and restores equal the replay. No copy was damaged. |
| C6 | Not checked | It was not staged. |
| C7 | Held in part | The script of bug 352 passes. Refusals were not tried. |
| C8 | Not checked | It was not staged. |
| C9 | Not checked | It was not staged. |
| R1 | Held in part | Record: as B4. No disk went back in time. |
| R2 | Held in part | The removal's script of bug 329 passes, though one of its moves ended `UNAVAILABLE` amid its cut links. |
| R3 | Not checked | It was not staged. |
| R4 | Held in part | Record: as B4. `enforced_map_version` is not judged. |
| R5 | Held | Record: 185 moves reported every group, and were repeated under their ids after a failure. |
| R6 | Not checked | It was not staged. |
| R7 | Held in part | The script of bug 357 passes. The three days were not awaited. |
| O1 | Held | Record: none of 129,487 writes that were only refused or aborted ran, and no tag was answered twice. No proxy was used. |
| O2 | Held in part | Record: none of 148,708 reads was `OUTCOME_UNKNOWN`. No call was cancelled. |
| O3 | Not checked | It was not staged. |
| O4 | Held in part | Probes: seven requests just beyond a limit are `INVALID`, and transactions of exactly 256 KiB run by way of every node. Compression was not tried. |
| O5 | Held in part | Record: every scan's `more`. No batch was too large. |
| O6 | Held in part | Record: `Execute` on any node, and `Pipeline` through refusals. Status codes were not judged. |
| O7 | Not checked | It was not staged. |
| O8 | Not checked | It was not staged. |
| O9 | Not checked | The project admits misses. |
| O10 | Not checked | It needs a quiet machine. |
| O11 | **Broken** | **Open bug 411:** with one full disk a plain delete runs, but a transaction of deletes gets `BUSY`. |
| T1 | Held | Record: 11,507 whole histories equal the replay. Probe: transactions that delete 16 MB. |
| T2 | Held | Record: the 99,602 aborts. |
| T3 | Held | Record: 11,229 answers were right. |
| T4 | Held | Probe: all seven kinds are `INVALID`, and change nothing. |
| T5 | Held | Record: no floor was passed, and 113 trial balances were right. Recipes: all 52 were zero. |
| T6 | Held in part | Recipes: racing repeats of a refund paid once. Probe: a repeat by the command. Other clients and a restore were not tried. |
| T7 | Held | Probe, by the command: a reused key, the balance, and a key that stays free. |
| T8 | Held in part | Recipes: a refund whose condition failed moved no money. `leg` was not judged. |
| T9 | Held in part | Probe: beside undecided credits, all 4,219 further ones to that account ran within 65 ms. With 14 conflicting callers too, all 3,086 ran within 0.27 s. Debits were not timed. |
| T10 | Held | Probe: a read got `BUSY` after 1.0 s. Transactions that had been undecided for over a minute ended once their groups returned, and the books balanced. |
| T11 | Held in part | Recipes: 2,653 races of refunds, and 2,126 of capture, void and expiry, all ended rightly. The other examples were not run. |
| T12 | Not checked | It needs a quiet machine. |
| H1 | Held | Record: all writes, and 86,681 legs of reads. |
| H2 | Held | Record: no cycle, and 121,310 conflicting pairs differ in time, also with ledger time a day ahead. |
| H3 | Held | Record: 533,184 changes. |
| H4 | Held | Record: 39,605 pages were final. |
| H5 | Held | Record: 19,528 statements and 3,168 answers of `Now` covered all earlier writes. Recipes: `kept_after` covered all 144 expired changes that it was compared with. |
| H6 | Held | Record: 39,605 pages. |
| H7 | Held in part | Record: all 13 `TOO_OLD` were behind an expiry. Probe: `BUSY` for the future. Swapped bounds were not tried. |
| H8 | **Broken** | **Open bug 422:** after all clocks are set right by an hour, a statement by date lacks a payment. |
| F1 | Held | Record: 928,074 changes were right. For dates and early expiry, see H8 and E2. |
| F2 | Held | Record: none of 14,780 watermarks fell, or passed a change. |
| F3 | Held in part | Record: sizes, shares, and 456 ends at `through`. Gaps between batches were not timed. |
| F4 | Held | Record: cursors on random nodes, through all faults and moves. |
| F5 | Held in part | Record: all 29 refusals were behind an expiry. Probe: malformed cursors and ranges. No cursor met a restore or a recovery. |
| F6 | Not checked | It was not staged. |
| F7 | Held | Record: exports and the feed equal one replay. |
| F8 | Not checked | It was not staged. |
| E1 | Held | Recipes: with `history keep 30s`, no sampled change of an account that had transacted expired. |
| E2 | **Broken** | **New find 1.** With `history keep 30s`, a change stayed 34 to 35 s in a calm cluster. Amid faults none went early, and one stayed 71 s. |
| E3 | Held in part | Record: 43 expiries changed no value. Probe: a future time is refused. Roles were not tried. |
| E4 | Not checked | It was not staged. |
| E5 | Held in part | Record: no backup or export failed for an expiry. No hold was timed. |
| E6 | Held | Recipes: 55 runs of the script amid faults archived 50,974 changes, with every write that was looked for, and all legs of each. None failed. |
| L1 | Held in part | Recipes: Python, through 29 faults. The other clients were not run. |
| L2 | Not checked | It was not staged. |
| L3 | Not checked | It was not staged. |
| L4 | Not checked | It was not staged. |
| L5 | Not checked | It was not staged. |
| L6 | Not checked | It was not staged. |
| L7 | Not checked | It was not staged. |
| L8 | Not checked | It was not staged. |
| X1 | Held in part | Probes: codes 0, 1 and 2. |
| X2 | Not checked | It was not staged. |
| X3 | Not checked | It was not staged. |
| X4 | Held in part | Probe: `1.5d`, `1M` and 20,000 years are refused. Addresses were not tried. |
| X5 | Not checked | It was not staged. |
| X6 | Not checked | It was not staged. |
| X7 | Held in part | One short run of `chaos` passed, and exited 0. `bench` was not run. |
| K1 | Held | Record: 146 exports equal the replay, and 183 cuts covered all that was acknowledged. |
| K2 | Held in part | Record: 66 backups amid faults. Every node could write. |
| K3 | Held in part | Record: later backups were whole, and six passed `--verify`. None was damaged, or `--full`. |
| K4 | Not checked | It was not staged. |
| K5 | Not checked | It was not staged. |
| K6 | Not checked | It was not staged. |
| K7 | Held | Record: five restores into another shape, and 9,585 histories, equal the replay. |
| K8 | Not checked | It was not staged. |
| K9 | Not checked | It was not staged. |
| K10 | Not checked | It was not staged. |
| K11 | Held in part | Record: restored clusters export the same keys, and what is no number gives exit 1. |
| K12 | **Broken** | **Open bug 461,** as to getting one: its script still fails. The record's 158 listings were whole. |
| K13 | Not checked | It was not staged. |
| U1 | Not checked | It was not staged. |
| U2 | Held in part | Record: 14 swaps between the real 0.3.0 and this build, under faults. The version was not raised. |
| U3 | Not checked | It was not staged. |
| U4 | Not checked | It was not staged. |
| U5 | Not checked | It was not staged. |
| U6 | Not checked | It was not staged. |
| U7 | Not checked | It was not staged. |
| U8 | Not checked | It was not staged. |
| U9 | Not checked | It was not staged. |
| M1 | Held in part | Probe: a second `init` is refused. |
| M2 | Not checked | It was not staged. |
| M3 | Held in part | Record: eight stops ended within 12 s. Clients' failures were not judged. |
| M4 | Held in part | Probe: one node may stop, and two may not. |
| M5 | Not checked | It was not staged. |
| M6 | Not checked | It was not staged. |
| M7 | Not checked | It was not staged. |
| M8 | Held in part | The script of bug 327 passes. |
| M9 | Not checked | It was not staged. |
| M10 | Not checked | It was not staged. |
| M11 | Not checked | It was not staged. |
| M12 | Not checked | It was not staged. |
| M13 | Not checked | It was not staged. |
| M14 | Held in part | Eight audits rightly found nothing. No lost leg was staged. |
| M15 | Held in part | Record: groups went on beside slow disks and wrong clocks. Hand-overs were not judged. |
| M16 | Not checked | Neither systemd nor Kubernetes was used. |
| S1 | Not checked | It was not staged. |
| S2 | Not checked | It was not staged. |
| S3 | Not checked | It was not staged. |
| S4 | Not checked | It was not staged. |
| S5 | Not checked | It was not staged. |
| S6 | Not checked | It was not staged. |
| S7 | Not checked | It was not staged. |
| S8 | Not checked | It was not staged. |
| N1 | Held in part | Probe: with two nodes of five dead, `status` says unavailable. |
| N2 | Not checked | It was not staged. |
| N3 | Not checked | It was not staged. |
| N4 | Held in part | Probe: it names a group with an undecided transaction. The other causes were not judged. |
| N5 | Not checked | It was not staged. |
| N6 | Not checked | It was not staged. |
| N7 | Not checked | It was not staged. |
| N8 | Not checked | It was not staged. |
