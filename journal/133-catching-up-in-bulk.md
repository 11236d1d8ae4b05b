# Catching up in bulk

**Status:** in use. **The targets for [a second failure](102-second-failures.md) and for [restarts](103-rolling-restarts.md) are still missed.**

## The problem

A node that was away for 15 s lacks an entry or two of about 150,000 groups, and some 700 MB of the hot ones', both by calculation. It took 30 to 60 s to lead again, and a second failure meanwhile cost thousands of deadlines.

| Cause | Change |
|---|---|
| Each group took two transfers, each with a round trip and a hand-off of threads | One transfer carries up to 128 groups |
| Hot groups could fill all three streams to a peer | Probes and short transfers have streams and room of their own |
| Senders used the pace of moves, which starts at 48 MB/s | They use the urgent one. The receiver sets the pace anyway. |
| The receiver took 28 MB/s, about what the hot groups write | A node that leads next to nothing takes ten times that |

None was timed by itself. Keeping a short absence's entries in memory was not built: it would leave long absences as they were.

## Runs

Single runs at full size on 32 virtual cores, with no wrong answer. The old code was never timed on a quiet machine, so there is no ratio.

| | `node-failures` | `node-failures` | `zone-failures` |
|---|---|---|---|
| The receiver's pace, MB/s | 140 | 280 | 280 |
| Waiting for the host's cores, s | 9 | 617 | 488 |
| Quiet p99 before, ms | 6.2 | 20.7 | 17.4 |
| From 10 s after each of the four events | 8.1, **10.9**, 7.9, **13.2** | Missed | Missed |
| Quiet writes missed, of over 2 million | **7** | 63,328 | 222,185 |
| Hot writes neither served nor busy | **3,245** | 410 | 25,821 |

In the first, every miss was at the second kill. The node had needed 6.8 s to start, which left it 6 s to catch up.

`rolling-restart` took 9.4, 10.6 and 10.9 s a node on the quiet host, with no write missed and a p99 of 8.7 ms.

## A wrong guess, and a stall

In the first run the node then led nothing for 20 s more. I took that for syncs that looked slow, and excused those. The second run showed it *limping* instead, and in both later runs its log wrote nothing for 2 to 7 s after the first 195 MB.
The log waits once the checkpointer's backlog is full. The first checkpoint after an absence saves most groups, and the faster pace would fill that backlog meanwhile. A stalled node counts as absent, and twice absent as flapping.
That chain is inferred from the code. The excuse is gone, and hot groups' entries now wait while the backlog is half full. **That was not timed on a quiet machine.** At a load average of 100 a full run missed a sixth of its quiet writes before any fault, served almost none once the first node was back, and was stopped.

## What is left

- The start: 4 to 6 s to open the store and replay its log on the disturbed host, and 3.5 s to load the replicas.
- Catching up and handing back each raise p99 above 10 ms while they last, and they end over 10 s after the start.
- With too few cores, a second failure still stops the groups that lag for seconds.
- Repair's pace, and a node that crashes every 8 s, were not worked on.
