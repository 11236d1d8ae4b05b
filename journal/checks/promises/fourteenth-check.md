# The promises, checked a fourteenth time

The check is by a model that wrote none of the node. Ids are those of [the list](promises.md), and of the [twelfth](twelfth-check.md#what-is-newly-promised) and [thirteenth](thirteenth-check.md#what-is-newly-promised) checks.
It follows payments, history, the feed, cuts, limping nodes and the second poller. It ran on b4f300b7, in part on 3ae9792b, and again on 74508b11, which has the last change to the node.

Every node was a process of its own, built with the profile `quick`. The verifier's cuts dropped real packets. The machine had 32 cores, and a load of 40 to 610.

**No run showed a wrong answer, a lost write or books that did not balance. [Two runs failed on time](#what-was-found),** both at a load of about 600.

## What is newly promised

P is quillmark.proto, G docs/guarantees.md, O docs/operations.md, K docs/backup.md, F docs/feed.md and A docs/applications.md. N11 has lapsed.

- **N14** A transaction changes all its accounts or none, durably and at most once. A refusal or an abort changes none, and contention never aborts it. (P Transact; A.) *Except:* after `cluster recover`.
- **N15** A replay of the writes by their times explains every answer. Writes that conflict have different times, and conflicts and real time make no cycle, whatever the clocks show. (P "Ledger time".)
- **N16** A statement shows just that replay, and is final. Statements through one time show a cut. (P Statement.)
- **N17** The feed gives every change at least once, each account's in order, and no watermark passes one that was not sent. A cursor is good at any node, and shares divide the accounts. (F.)
- **N18** A backup, an export and a trial balance are cuts, which cover all that was acknowledged before they began. A restore keeps their history. (K.)
- **N19** A payer pays once for each idempotency key. (A.)
- **N20** Expiry changes no value, and gives an error and never a gap. Payments' history stays until an operator expires it. (F.)
- **N21** `cluster safe-to-stop` succeeds only if every group keeps a majority that has caught up. A dead node is no obstacle to its own zone. (O "A rolling restart".)
- **N22** If its word is true, `cluster trust-disks` ends the first wait and loses nothing, even if the absent disk returns as an old copy. (G "The waits".)
- **N23** A node that is late or flaps is named by `status`, hands its groups over, and goes on voting. (O "A limping node".)

## What was run

| [The verifier](../../../crates/lab/verifier/README.md) | Commit | Episodes | Postings that ran | Payments acknowledged | Removals | Slowest group to serve | Cases broken |
|---|---|---|---|---|---|---|---|
| 1401 | b4f300b7 | All 54 | 444,724 | 56,825 | 846 | 2.3 s | 0 |
| 1402: TLS | b4f300b7, altered | The 6 below, and 10 more | 311,091 | 22,648 | 304 | 1.5 s | 0 |
| 1403: TLS, overload | The same | 7 | 176,155 | 54,668 | 580 | Over 15 s | **4** |
| 1404: that load, with no fault | The same | 1 | 163,083 | 26,828 | 320 | 5.6 s | 0 |
| Zones | 3ae9792b | 3 | 68,661 | 8,666 | 260 | 1.1 s | 0 |
| 1410 | 74508b11 | 16 | 285,802 | 15,222 | 236 | 1.3 s | 0 |
| 1411: TLS, 5,000 requests a second | 74508b11 | The 6 below, and 2 more | 920,134 | 77,024 | 296 | 5.4 s | 0 |

| `quillmark chaos --duration 30m --seed 1400` | b4f300b7 |
|---|---|
| Seconds | 890, and then it **failed** |
| Writes, payments and removals acknowledged | 725,638, 90,877 and 1,607 |
| Faults, and power cuts among them | 104, 27 |
| Changes in the feed, and statements, compared | 305,610 and 19,425 |
| Trial balances, and restored backups | 444, 10 |
| Findings | One, of "moves or rebuilds left stuck" |

**TLS.** The verifier was given a client's TLS settings by a patch of a dozen lines, which is not kept.

**The second poller** gets no work while a node is short of cores, so these runs would seldom have used it. The altered build ignores that rule, and uses append links for 400 ms of every 500.
So it also keeps changing links. In 1403 the second poller used about half as much CPU as the first. How much the unaltered builds used it was not measured.

**Six new episodes** were given as steps. Two kill all nodes, start four and give `trust-disks`, and in one of them the fifth returns as an old copy. Two kill, stop or pause a node as soon as `safe-to-stop` allows,
just after another has returned, once on an old disk. Two make a node limp, by flapping or by pausing it for 80 ms of every 110, and then kill another, so that its vote is needed.

**Zones.** Six nodes in three zones ran under `record`. In each zone in turn one node was killed, and then the other on the word of `safe-to-stop --zone`.
Afterwards `audit` found nothing, and 12 spans of the feed, each read in three shares, equalled the same 51,053 changes of the whole feed.

## The checker of the books

Reading it found no wrong rule, and four gaps.

| It does not judge | What stood in |
|---|---|
| Payments that are sent late | A script of its own read the records. None of 1,885 late writes to those accounts ran. |
| Each stream of the feed alone. A resumed stream may leave out what an earlier one had sent beyond its cursor. | Only the 12 spans, which met no fault |
| Why a trial balance failed. The verifier does not even count them. | The six that failed in chaos had reached no node. |
| Which refusal a payment got | Nothing |

That script shares no code with it. It also compared 319,919 writes, leg by leg, with the running balances of the closing statements, and those with the feed. All agreed, and no balance was below zero.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1, B2, B11, D1, D9 | Held | Every acknowledged write was read back, after kills, failed syncs and emulated power cuts. |
| B3, B8, B10, L1 to L5, L7, L8, L15 | Held | Both checkers found an order that real time allows. The verifier found all copies equal. |
| B4, M1 to M3 | Held | No removed replica answered or had a role. Votes were seen only as roles. |
| B5 | Not checked | The machine was too crowded to judge latency. |
| B6 | **Held only in part** | Overload got `BUSY`, with no effect. But 6% of the attempts at payments in 1403, and 1.3% in 1404, had no answer a second after their deadline. The recorder lacked cores too. |
| B7 | Held | No late posting or payment ran. |
| B9, S1 | **Missed in 1403** | They held in the verifier's other runs. |
| S2, S4, S6, S10, D2, D3, D5 to D7, N1 to N4 | Held | As far as the episodes and faults stage them. |
| N14 to N18 | Held | With wrong clocks, clones, old disks and damage. Only chaos restored backups. |
| N19 | Held in part | Repeats and refunds raced on one key. The clients' own `transfer` was not used. |
| N21, N22 | Held | Every group served after each word, and `safe-to-stop` refused whenever it had to. |
| N23 | Held in part | `status` gave both causes, and all groups served with another node dead. The handover was not measured. |

## What was found

**Chaos gave a proof too little time.** Nothing was stuck: the moves had ended 10 s into a wait of 62. Chaos then proves each copy that it has ever damaged and that is still there, and all must pass four times in a row.
It gave each call 2 s. But a hot group grows by 40 kB a second, and a proof shares the pace of backups, one of which was running.

Started again from its disks, that cluster was whole in seconds. Its hot groups held 35 to 39 MB, and their copies were sound. With no clients, each took 0.6 to 1.5 s to prove.
[Seed 9607](../../97-payments-under-faults.md#runs) had ended in the same way. The other two early ends there are not explained by this.

A proof may now last until the wait's own end, which is unchanged. Another reader found that as strict. The same seed then ran on 32e7b0de, at a load of 40 to 350. Proofs of hot groups took up to 6.8 s there.
It passed its whole half hour and the restore, with nothing stuck, no wrong answer, and the books always balanced.

**In 1403, four of 600 groups each took no write for 15 s,** after `cluster wait` had succeeded. That run offered 15,000 requests a second, 9,000 more to hot groups, and 2,000 payments.
In the span of three of those, a third of all attempts went unanswered, on every node alike, and the logs have no line. Each of the four groups answered some request meanwhile.
The likely cause is want of cores: in 1404, at a third of that load, the nodes' threads waited 13 times as long as they ran, and the recorder's 6 times. That is not proved, nothing was changed, and the run was not repeated.

**A last `safe-to-stop --wait --zone` was still refusing after 90 s,** where the script had expected a yes. The refusal was right. The verifier had moved two groups off a zone that was down, which put each twice in another.
The rebalancer did not part them, probably since it undoes no operator's move.

## What was not checked

- B5, B13, B14, S9 and S11: latency, scale, needless elections and memory. No cluster here served over about 8,000 requests a second.
- N20, `cluster recover` of a real loss, bad blocks, full disks, and upgrades.
- The second poller on idle cores, and TLS with power cuts.
- The simulator, and `doctor` on these records.
- Any other id that has no verdict above.
