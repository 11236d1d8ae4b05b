# 142. Judging a leader by its progress

**Status:** in use.

## The problem

A leader gave way only for a list of known reasons, and each test found one that the list lacked: a disk that hangs on reads
([310](bugs/310-hung-reads-keep-the-lead.md)), a wrong MTU or a stalled side link ([317](bugs/317-heartbeats-but-no-entries.md)), and followers that
would rather not lead ([373](bugs/373-no-willing-successor.md)). Its groups stopped for as long as the fault lasted, 330 s in the longest run.

## The options

Only the last was built. The others were rejected by reading, and have no measurements.

| Option | Why not |
|---|---|
| A detector for each reason, such as large heartbeats on every link | The next reason is missed again. |
| Followers time the leader, as in plain Raft | They cannot know that it has work, and 240,000 groups cannot tick. |
| A new kind of fitness in heartbeats, "unable" | It would protect nobody before `cluster upgrade`. |
| A fixed timeout on each request | An overload would depose leaders whose work is merely late. |
| The leader times whether its work gets any further | Chosen. |

## The choice

The timing begins when requests have waited long enough to be inspected, or are turned away. A quiet write never gets there.

Progress is any step, however late: an entry is agreed, a follower comes nearer to the next one, or a part of a snapshot leaves for a voter.
For reads it is a result from this copy and from another, and a quorum. Reads and writes are timed apart, since small reads may pass where entries do not.

Four things keep slowness from counting as a stall. Patience is at least ten syncs of the slowest member. It is at least four times the longest wait that
lately ended by itself on that node. It is 30 s while 32 waits have ended there in the last 10 s. And at most a second counts between two turns. A load that stops a group dead for 5 s, with no shorter wait
before it, still deposes its leader. Patience then doubles, so work that is slow under every leader ends.

The leader sends its best follower `TimeoutNow`, and resigns. It stays if the others are no majority. Its node then says that it is slow, so that its
other groups leave by handover and need not each wait 5 s. The leader cannot tell whose fault it is, so a sound node may stand back for 20 s.

Reads of the store are timed besides. A follower has no clients, and `safe-to-stop` must not count on its copy.

## Wrong guesses

- That the longest recent wait would be enough to tell an overload. In `overload-5x`, with 3 nodes and 3,000 groups on 6 cores of a crowded machine,
  leaders gave way: 9 elections, where 0.3.0 beside it had none. An earlier run had 2,505, nearly all handovers, whose cause was not recorded.
  A few groups wait far longer than the rest, so the number of waits counts too. With that, four runs of four had no election and no report of a stall.
  Of two runs without it beside them, one reported stalls, and the other had 73 elections and no such report, so those may have another cause.
- That marking the node as slow would keep the lead away from it. The simulator handed it back in 3 ms, 90 ms before the next heartbeat.
  A member now declines the lead for a second after giving way.
- That giving way would do for stalled side links. With the third member dead there is nobody to give way to, so they are dialed afresh first.

## What is left

- An idle group is not judged, so `status` learns of a wrong MTU only once a client has waited.
- A follower does not doubt the hot link that carries its acknowledgements.
- Hung reads are a fault of the staged tests, and not of the random seeds.
