# 263. Calls that waited for stopped groups made a node refuse to forward for sound ones

**Status:** fixed, in two steps: for calls that only wait, and then for [a caller that goes on sending](#shares-by-group-and-by-holders).

**Found by:** a tester of the clients. It is the gateway's twin of [bug 105](105-stranded-entries.md).

## How it showed

Two of five nodes with 8 GiB each were killed. Callers left about 4,000 small `Execute` writes open on node 1, for groups without a majority.
Node 1 then answered `BUSY` to 20 of 20 writes for sound groups that another node led, though they came on a connection of their own. So it went in three runs of three. No answer was wrong.

## Cause

A call that looks for a leader holds no credits, so it takes room of another kind, 64 MiB in all. It kept that until its deadline, and the room went to whoever came first.
A call that found none was served only if this very node led its group.

## Fix

The room is shared out in two ways (`gateway/src/requests/search_room.rs`).

- Its last quarter is only for callers that hold much less than another: by certificate, then host, then connection. So a light caller can still wait for an election.
- A call that finds no room to wait makes up to six attempts, and then gets `BUSY`. Such calls have room of their own, a quarter as large and shared out alike.
  So a sound group is served even on a connection that carries the waiting calls, or if each of those has a connection to itself.

Both limits are strict. No call is evicted, since its write may be under way. A share for each group would not do, since two dead nodes can stop thousands of groups.

## Test

The three tests in `gateway/tests/port/waiting.rs` fail without the fix. They also check that the room is bounded.
The case above was run again on real nodes, once: 20 of 20 writes were done, while 3,038 calls waited.

## Cost

Up to 16 MiB more of such calls may be open. They count against the memory for open calls too, whose limit is the same. One caller alone can have about 3,000 small calls waiting, not 4,000, and 750 more on a brief search.
Each `Execute` call takes a lock three times, where it took a semaphore. That was not measured. A brief search for a write with an id can end as `OUTCOME_UNKNOWN` before its deadline, if an attempt went unanswered. No format changed.

The limits of overload remain. A brief search lasts as long as its attempts, so enough calls to nodes that are silent can fill that room too. A connection whose calls hold as much memory as they may is refused for every group.

## Review

A tester who did not write the fix ran the first case again on five real nodes. 8e6a2685 answered `BUSY` to 20 of 20 writes. With the fix all 20 were done, and so they were with the two nodes paused instead. That is one run of each.

**A caller that goes on sending fills the room for brief searches too.** Six connections opened 3,000 small writes for stopped groups, and then sent up to 500 more a second. About 3,700 calls or more stayed open, which is both rooms.
On one of those connections, 39 or 40 of 40 writes for sound groups got `BUSY`, in three runs of three with paused nodes. With killed nodes 28 and 38 did, so the nodes need not be silent.
The leader served all 40 each time. With as many calls a second, but deadlines of a second, all were done, in one run. No answer was seen to be wrong.

A caller on a connection of its own got no `BUSY` in those five runs, but between 1 and 23 of its 40 writes had no answer within 10 s.
The machine had over five times as much work as cores, which slows every attempt. On an idle one it may take many more calls a second, which was not tried. Streams of larger writes brought few such refusals or none.

## Shares by group and by holders

Thousands of groups may stop, but they stop by their sets of nodes, of which there are few. So both a group and its set of holders have a share (`gateway/src/requests/fates.rs`).

- In the room for brief searches, a set may hold no more than is still free, and a group half as much. With k sets stopped, about one part in k + 1 stays free, and no node need know which they are.
- After its sixth attempt a call takes turns: 16 at once for a group, and 64 for a set. Before, 3,000 waiting calls each tried every 50 ms, over one connection of 1,024 streams to each node, which is the likely cause of other callers' timeouts.

With the case above, 19 and 4 of 40 writes got `BUSY` before, with the nodes paused and killed. None did afterwards. That is one run of each. The last two tests in `gateway/tests/port/waiting.rs` fail without the shares.

A sound group is still refused if many other groups on the very same nodes have stopped and fill their share, as while those nodes wait for a disk that only some of the groups list.
Forwarding over the peer links would remove both rooms, and was not built. It would have a plain gRPC caller retry through a long election by itself, which today it need not.
