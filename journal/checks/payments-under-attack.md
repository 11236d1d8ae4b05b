# Payments under attack

Standing prepares, account rules and holds had been tested only by their authors. This check was made by someone who wrote none of them, with [a load and a checker of its own](attack/run.py), on real processes.

**Without `cluster recover`, no payment was lost, made twice or made in part, no rule was broken, and no answer was wrong.** With it, the check found [one missing credit](../bugs/840-warm-merchant-gets-no-late-credit.md) and [one promise that said too much](../bugs/841-payment-not-lost-whole.md).

## The promises

Two client processes record each call with its start, its end and its answer, and a third follows the feed. Each call has a memo of its own. Afterwards [the checker](attack/check.py) compares that record with every account's statement.

| Promise | How it is checked |
|---|---|
| An acknowledged payment is in all its accounts once, at the time in its reply | By its memo |
| A refused or declined one is in none, and one with an unknown outcome is in all or none | Likewise. Every line must also belong to some call. |
| A key pays once | Some calls race with one key, and most that fail are repeated. |
| A read sees all that was answered before it, and nothing that was sent after it | Bounds on each `get`, newest statement line and `InsufficientFunds` |
| No read sees half a payment, or goes back | Two busy accounts are only ever credited together, and equally. |
| A time from `Now` is past, and a cut is final and sums to zero | `now`, `sum` and `get_at` during the faults, and `trial-balance --check` and `audit` after them |
| The feed, `payment` and a backup agree with the statements | Line by line. The backup is made with a node down, and restored into a new cluster. |
| No floor, freeze or currency is broken | Each account is replayed. A busy shop is frozen, held and emptied amid its credits, and some payments name the wrong currency. |
| No hold is captured beyond its amount, or after it has ended | Five captures or voids race for each hold, some at its very expiry. |

[The checker can fail](attack/corrupt.py). Each of 24 corruptions of a good record breaks the promise that it should. One was missed at first, since it froze an account that another call opened at once. That corruption was rewritten.

## The faults

[Each fault](attack/faults.py) waits until the metrics show payments under standing prepares. It is then aimed at the node that makes the most, at its neighbour, at a busy account's leader, or at two of those.
The neighbour is taken to be the next node, which it is while that link is good. A power cut shuts an ext4 file system down without flushing it, and each one lost its unsynced canary.

```sh
unshare -m .venv/bin/python journal/checks/attack/run.py target/quick/quillmark /dev/shm/run --seed 12 --nodes 5 --faults kill,pause,power,cut,old_disk,back_up
```

## The runs

All shared six cores of a crowded machine, with a build that is not the release's. So many calls ran out of time, which suits the check. The counts from metrics are lower bounds, since a killed node takes its last ones along.

| Seed | Cluster | Faults | Writes acknowledged | Unknown | Under standing prepares | Recoveries of prepares | Result |
|---|---|---|---|---|---|---|---|
| 10 | 4 nodes | 11 | 38,137 | 10,759 | 22,981 | 61 | The record held. The run failed, as told below. |
| 11 | 4 nodes, behind proxies | 21 | 43,890 | 6,031 | 21,350 | 59 | Held |
| 12 | 5 nodes, 5 replicas | 14 | 48,429 | 2,514 | 26,258 | 25 | Held |
| 13 | 3 nodes and a witness | 16 | 55,638 | 1,208 | 39,903 | 54 | Held |
| 14 | 4 nodes, 200 groups, overloaded | 16 | 12,719 | 38,560 | 11,119 | 26 | Held |
| 15 | 4 nodes, 6 groups, behind proxies | 16 | 38,767 | 11,943 | 22,009 | 43 | Held |
| 40 | 5 nodes, behind proxies, with the fix | 19 | 50,111 | 13,303 | 29,375 | 54 | Held |

Those 113 faults were 14 pauses, 19 kills of one or two nodes, 9 clean stops, 9 drains, 9 backups beside a dead node, 8 old disks, 5 emptied ones, 7 power cuts, 19 cut or slow networks, 3 rounds of moves, and 11 kills or power cuts of all nodes.
Leaderships were handed over 2,000 times. Two shorter runs on an earlier build served to try the tools, and held too.

In run 10 a node was emptied while another restarted, and `cluster wait` did not end in 90 s. That is [a documented wait](../../docs/guarantees.md#the-waits), and it ended with `cluster destroyed`. The later runs give that command first.

`quillmark chaos` passed with the seeds 8401 and 8402, and with 8403 on five replicas.

## Revivals

Sixteen runs on five nodes ended with `--recover`. In all but the first, the paying node was cut off from the two other replicas of some of its groups. Those two disks were then destroyed, and the groups were revived.
Here the checker allows a revived group to lose writes. It still demands that no leg is made twice, that no other group lacks a leg of a payment whose payer has its own, and that `audit` lists every payment that is not whole.

| Seeds | Build | Result |
|---|---|---|
| 20, 21, 23, 26 | Before the fix | Held |
| 22, 24, 25 | Before the fix | **Failed.** Nine payments had their debit and their fee, but not their merchant's credit, which is bug 840. One had only its merchant's credit, which is bug 841. The checker now allows that. |
| 24 to 26, 51 to 55 | With the fix | Held. In run 55 two warm merchants got late credits. |
| 22 | With the fix | **Failed.** One payment has only its debit, and `audit` lists it. |

That last one was not among the payments that `recover` listed. So it seems to have taken the ordinary steps, with its home asked last. Only the revival committed that decision, and the other groups had undone their intents.
[That gap](../260-late-credits.md#what-remains) is older than standing prepares, and is not closed. The simulator's check of legs does not excuse it, so a new seed could fail there.

A revival from a node that was cut off for a second or two also loses what the other two had acknowledged meanwhile. `audit` listed up to 1,611 payments in a run. A key that was repeated in that time can so credit its payee twice.

## Also seen

A Python program that calls `asyncio.run` several times, with a new client each time, sometimes logs `Event loop is closed` from gRPC's completion queue. No call failed, and this was not traced.

## Not tried

Wrong clocks, full or damaged disks, expiry of history, TLS, zones, more than 200 groups, and more than about 1,000 payments a second.
