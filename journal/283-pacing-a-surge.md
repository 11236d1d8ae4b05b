# 283. Pacing a surge of payments

## The problem

In the market's sale, quiet writes took 100 ms at p99 and 17 at the median, with the cores 87% busy. Heavy work is meant to give way to them, but nothing held a sale back.
The governor paces hot groups, and a sale's work is in its payers' groups, which are quiet. Admission had shrunk to its least window, which still lets over 300 payments into each node.

## The options

| Design | Why not |
|---|---|
| Charge payments to the hot groups' bandwidth | That falls as soon as quiet p99 passes 6 ms, which it does at any usual load of payments. It would refuse those. |
| A smaller least window | What is enough depends on the commit's time. Slow disks or a failover would then cost usual payments. |
| A fixed least rate | One that carries `payments` through a failover already fills the cores in `market`. |
| **A pace that begins at 1.6 times the node's usual rate** | Built. |

## The decision

Once 256 payments are in a node while quiet requests are slow, its holder paces all payments to busy accounts. The pace then rises by a twentieth with each good reading, and falls by a fifth with each bad one.
Slow means over 8 ms at p99, and a seventh above what was usual. The pace never falls below 1.6 times the usual rate, which covers the share of a failed node, or below 2,000 a second.
A payment waits its turn unbegun, and is refused as `BUSY` if that is over 200 ms away. A node with no quiet requests paces nothing.

It cannot tell a sale's payments from the usual ones, so both wait alike.

## What it gained

**That has not been measured.** Four runs on a machine with no idle core could not tell it from none, since the sale there never reached the least pace. Only its unit tests and a staged test show that it acts as described.
