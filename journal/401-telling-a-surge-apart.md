# 401. Telling a surge from the usual payments

**Status:** in use, in `gateway/admission/payment_flows.rs` and `transactions/standing/pacing.rs`. It fixes [bug 991](bugs/991-a-surge-takes-the-usual-payments-with-it.md).

## The problem

In the market's sale, 74% of the ordinary payments were served. [Pacing](283-pacing-a-surge.md) and admission treated all payments to busy accounts alike. The six connections then got about equal shares of what the nodes served, and that was less than the two ordinary ones needed.

The sale's own 11,300 a second are not a fault. Quiet requests were slow throughout, so the pace stayed near its least, which is 16,000 a second over five nodes. `payments-peak` has no quiet requests to protect, and no wave of moves.

## The options

| Option | Verdict |
|---|---|
| A fair share for each connection | It is what happened already. An ordinary connection may need more than the sale's are given. |
| A fair share for each merchant | The sale's merchant also gets 18% of the ordinary payments. |
| Heat, by merchant | Clients slow down when they are refused, so a node never sees what the sale offers. |
| Fair queueing in the holder, by merchant and then by connection | The gateway refuses before the holder's queue is full, so it would need the same rule again. |
| **Two classes, by what a payment's payees and its connection hold in the node** | Chosen. The gateway decides, and the holder follows. |

This is FQ-CoDel's preference for sparse flows. A payment is part of a surge if its payees hold at least 32 places, and nearly as many as the payees of an average place, and if its connection is not far lighter than their others.
Other payments do not count the surge's places against the limit. The node stays bounded, because the surge counts theirs. In the holder they may take their turns 4 ms early, so they seldom queue at all.

## What it gained

Three nodes took 2,000 quiet writes, 2,500 ordinary payments and a sale of 30,000 a second, on 8 cores of a machine whose load average was about 140. Old and new ran by turns.

| | Before | After |
|---|---|---|
| Ordinary payments served, % | 38, 47 | 93, 73 |
| The sale's, a second | 6,350, 5,910 | 4,660, 4,740 |
| Quiet p99, ms | 164, 90 | 195, 176 |

A further run counted one gateway's verdicts. It refused 2.3% of the ordinary payments that reached it, mostly those to the sale's merchant, and served 69%. The client held back the rest, because that starved machine took 200 ms for each.
In the first run at a seventh of the market's scale no ordinary payment was refused, before or after. Their rate there was too low to meet the client's least limit.

**The whole market has not confirmed it.** One run of each build lacked the compiler's profile, and so was short of cores even before the sale. Both had a wave of moves.

| In the sale | Taken by the host, % | Ordinary payments served, % | Their median, ms | The sale's, a second | Quiet p99, ms |
|---|---|---|---|---|---|
| Before | 3.9 | 71 | 299 | 5,560 | 96 |
| After | 8.2 | 59 | 352 | 4,380 | 95 |

Those nodes carried less than the least pace, so nothing made the sale queue behind the others, and clients held back both for their delay. That is inferred from the rates.
A cure would let the surge's pace fall further. It needs each payee's usual rate, since in a stall the usual payments to a few merchants look like a surge too.

**It cannot help where one client carries both.** That client's own limit for a node holds back all its calls alike.
