# 133. In a flood of `Execute`, calls got neither `BUSY` nor an answer in time

**Status:** open for floods faster than a node can refuse. Two fixes have raised that rate, and [its reproduction still fails](#refusing-calls-unread).

**Found by** a flood against real processes, after the review of 7c70588 had named the suspicion.

## How it showed

Three nodes had two cores each, on a crowded machine. Eight connections kept 1,000 calls each open against one of them for 8 s, with deadlines of 1 s. Beside them, a light caller made one call at a time.

| | Before, two runs | After, one run |
|---|---|---|
| Answers | 126,000 and 68,000 | 146,000 |
| Of those, over 0.1 s late | 7,000 and 18,700 | 0 |
| The slowest | 6.7 and 5.8 s | 0.9 s |
| Served | 2,900 and 1,000, over half of them late | 1,600 |
| The light caller's calls that were served | 4 of 6, and 9 of 10 | All 129 |
| Its slowest | 5.2 and 4.0 s | 0.26 s |

A flood of `Pipeline` had no such fault. Of a million requests none went unanswered, and the slowest answer took 1.2 s.

## Cause

Each call is a task, and a gateway's thread runs its tasks in turn. With thousands waiting to be refused, one round took about 0.4 s. A refusal needs one round, but a call that has been let in needs many, and so does its timeout.

## Fix

Only 16 of a connection's new calls join each round (`gateway/connection/backlog.rs`). So rounds stay short, and connections take turns. A call that has waited there for a quarter of its time gets `BUSY`.

## Test

`calls_that_come_faster_than_their_thread_works_are_busy_and_hold_up_no_other_caller` fails without that limit.
`every_call_of_a_flood_is_refused_and_no_connection_is_closed` fails without [the second fix](#refusing-calls-unread).

## Cost

A call takes a semaphore's permit, which was not timed. One that waits counts as 2 KiB of [the memory for open calls](68-reader-exhausts-memory.md). A caller that sends again at once after `BUSY` is refused nearly everything.

No node can answer calls faster than it can refuse them, which here was about 18,000 a second. With 24,000 open, most were told `EXPIRED`, up to 1.2 s late, while the light caller was still served in time.
With 64,000 open, the waiting calls outgrew the share of a node with 2 GiB, and 232 connections were closed, where 11 had been. Before, every answer to that flood was late.

## Review

A tester sent 135,000 writes, each to a key of its own, in bursts of 900 on four connections. Three of those went to a node with one core and 256 MiB, and nodes were paused seven times.
The writes had ids, deadlines of their own or only gRPC timeouts, from 0.1 to 3 s. The new refusal was given 33,542 times. No refused write had run, and every acknowledged one had run once. The node used 97 MiB.
The test passed 24 times, half of them with four copies on one core.

## Refusing calls unread

The first fix took 18,000 refusals a second for the rate at which a node reads. It was not: each refusal had a task, a place in the backlog, three layers of routing and a decoded request.
Now, while 4,096 calls wait on a node, a connection that has 16 waiting is answered `BUSY` by the loop that accepts its streams. That also bounds the memory of waiting calls, so no connection is closed for them.

128 connections sent 1,000 calls each at once to a node on one core, with a deadline of 1 s. The machine had four times as much work as cores, so the node did not have that core to itself.

| Answered in time, of 128,000 | First run | Second run |
|---|---|---|
| Before | 7,280 | 21,607 |
| After | 122,487 | 83,578 |

A later run had 65,481. `known-issues/plain/flood_beyond_refusing.py` demands all of them, and is the expected failure. It was removed for a while in favour of the second test above, which has no limit on time and so cannot show this bug.
A call whose body has not all come still takes the slow way, since an early answer would reset its stream.

## Refusing others

A third attempt changed only who is refused. It measured the processor time in which the node answered the same 128,000 calls, so that other work on the machine hardly counts. The reproduction allows 1.1 s.

| Refused unread | First run | Second run |
|---|---|---|
| As above | 1.35 s | 1.32 s |
| Also every later call of a connection that has been refused once | 1.28 s | 1.51 s |
| The same, from 256 waiting calls on | 1.44 s | 1.32 s |
| Every call, so that none is served | 1.22 s | 1.30 s |

The last row bounds every such rule, so none was kept. Only a cheaper refusal would pass, and then only until the flood is larger.
HTTP/2 can turn away all of a connection's calls at once, with GOAWAY, but that is no `BUSY`, and clients would send them again on a new connection.
