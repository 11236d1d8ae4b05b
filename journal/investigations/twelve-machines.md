# The whole load on twelve machines

**The question,** written before any run. The design allows 60 nodes for 400,000 writes a second, and a write has since become cheaper. That load needs more than one machine's 32 cores.
Can twelve nodes carry it with one of them down? If not, what do they carry, and what limits it?

**The target.** Every answer is right, and the quiet p99 is within 2 ms of the limit's, which runs by turns on the same machines.
[The usual rule](../checks/disturbed-runs.md) says which pairs are disturbed, and those are reported too. No node is stressed more than another here, so the first stands for the stressed one, and the last is the one that is down.

**The least that can tell.** Twelve machines of 8 cores, and as few load machines as can send that much.

## The answer

**No. With one down they served 348,000 and 357,000 of the 400,000, and refused the rest.** They carried 300,000 if clients retried, at a p99 of 287 ms, and 200,000 at 20 ms. None of 75 million answers was wrong.
No rate came within 2 ms of the limit.

| Offered | Served: by twelve, in the failover, by eleven | p99 by eleven, ms: first node, all | Limit's p99: first node, median node | Time stolen, %: first node, its load machine, the worst | Disturbed |
|---|---|---|---|---|---|
| 400,000 | 90.0%, 81.6%, 86.9% | inf, inf | 9.7, 17 | 1, 1, 12 | No |
| 200,000 | 99.6%, 98.3%, 99.99% | 14.2, 20 | 9.6, 10.8 | 4, 0, 25 | No |
| 300,000 | 94.8%, 98.4%, 98.4% | 24, inf | 9.7, 11.5 | 2, 10, 17 | Yes |
| 400,000 | 93.6%, 87.5%, 89.2% | inf, inf | 26, 14.5 | 1, 10, 17 | Yes |
| 300,000, retried after `BUSY` for 2 s | 100%, 99.8%, 99.97% | 22, 287 | 11.1, 14.7 | 2, 1, 16 | Yes |

These are all the pairs, in order, of 02c6bb02 with thin link-time optimization. Each had a new cluster of 960,000 nearly empty groups, with default flags and no injected delay. Each leader had a load machine of 3 cores.
The load was `calm`'s, with a deadline of 1 s and no retry but in the last row. The windows were 12 s, the 8 s from the twelfth node's kill, and 20 s more.
The limit then ran on the eleven for 8 s at the same rate. With `--interval 500us` it gave the first node 8.8, 10.2, 8.3, 10.0 and 12.4 ms.

## What limits it

- **The cores, at about 137 µs a write over all nodes.** At 400,000 that is five of each survivor's eight, and the tunnels that carry its traffic took over one more. The machines were 65 to 78% busy.
- **What refuses is admission.** On the two nodes that were looked at, over 98% of refusals in the first run had the reason `heavy_connection`: the node's window of open requests was nearly full. A larger window was not tried.
- **Not the disk or the load machines.** On the first node a sync took 0.4 ms at the median and 2.5 at p99, of 10 and 32 for the whole write. The load left at most 1.5 ms late at p99.

By arithmetic, 22 running nodes of this kind would carry 400,000 as eleven carried 200,000. That was not run.
