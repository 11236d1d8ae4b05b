# 435. A proxy that repeats calls can make a write that ran look refused

**Status:** open. The expected failure is [repeating_proxy.py](../../known-issues/plain/repeating_proxy.py).

**Found by:** reading, during the fix of [296](296-go-not-run-but-ran.md).

## How it showed

A scripted HTTP/2 proxy passed a write on, which ran. Two of three nodes died, and the proxy repeated the call at the third. That refused it as `NOT_LEADER`, and
Go said "not run", in 3 runs of 3. TypeScript and plain callers of `Execute` judge a refusal alike, and so do Rust and Python when they have a node relay.

## Cause

A refusal speaks for one copy. Neither the client nor the node that refuses can see that the proxy made another.

## Fix

There is none yet. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Never say "not run" of a write that was sent | It is sound, but takes `Busy` and `NotRun` from every user, with or without a proxy. |
| Ask the group whether the id has run | The group is down in just this case. |
| The node sends its headers before it runs the write, after which no proxy repeats | They may be lost with the node. It narrows the gap, and leaves it. |
| The client sends the write only once it has those headers | It is sound. But it takes a new streaming method that forwards, a round trip more or a lasting stream in each client, and a way to go on with nodes of 0.3.0. |

The last is the one to try.

## Cost

None so far.
