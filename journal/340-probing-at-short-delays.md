# 340. The concurrency limit is probed at short delays too

**Status:** in use. It extends [entry 292](292-probing-the-window.md).

## The problem

On [separate machines](investigations/separate-machines-0.4.md) the median write spends 8 to 30 ms in its node, much of it in waits for followers and for the host. The gateway then keeps its concurrency limit at 448.
Two nodes of twelve were at 448 and 493 with a mean delay of 8 and 10 ms, while the other ten had no load of their own. Every request that they shed had the reason `heavy_connection`.

## Options

| Option | Verdict |
|---|---|
| A higher target than 8 ms, or a larger least limit | Every flood would wait that much longer. One run with a least limit of 2,688 was lost to a fault of the script. |
| Compare the delay with that of an empty node, as TCP Vegas does | Not built. By estimate the ratio is about 3 on these machines, and 5 in a true flood on a quick one. That is too close. |
| Entry 292's doublings, at any delay | Not built. Each trial would double a flood's wait, which a test rightly forbids. Its rule also keeps a few milliseconds by refusing writes. |
| **Steps of a half, judged by the answers alone** | Built. A step stays if it serves half of what was refused, or a fifth more. Beyond 50 ms the old rule applies. |

## What it gains

These are single runs of one build with a switch, on the same twelve machines of 8 cores. One node was killed after 12 s. Refused writes were not retried.

| Offered a second | Rule | Served, %: by twelve, in the failover, by eleven | Late or of unknown outcome | Stolen from the median and the worst node, %, with eleven |
|---|---|---|---|---|
| 400,000 | Old | 76, 51, 67 | 89,000 | 6, 38 |
| | New | 88, 65, 73 | **322,000** | 3, 41 |
| 300,000 | Old | 91, 76, 76 | 400 | 10, 52 |
| | New | 98, 98, 95 | **147,000** | 6, 34 |

The hosts took less during the new rule's runs, so part of the gain is theirs. The first window is the fairest: the median node lost 10 and 8% in the first pair, and 12 and 13% in the second.

## What it costs

**More writes were let in and then not answered in time,** where the old rule had refused them. That fell on nodes whose hosts took over a third of their time, and [entry 390](390-admission-on-a-starved-node.md) traces it. Every such outcome was settled afterwards, and none was wrong.

In a true flood one trial in about 2.5 s raises the wait by half for 150 ms. In the tests' model the median wait of such a flood stays under 13 ms, for 11 at the least limit.
