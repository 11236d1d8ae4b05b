# 433. Go and TypeScript kept failing calls at a node with a stale map

**Status:** fixed. The test is `a_write_is_resent_if_its_node_holds_it_and_answers_others`, for all four clients.

**Found by:** an independent test of the clients, on 1925a8c0.

## How it showed

One of four named nodes lost its peer port, and then a node was added. About 1% of calls ended as not run after their whole 5 s, for as long as the test lasted.

## Cause

The stale node held calls for the new node's groups until their deadlines. It answered others, so both clients took it to be only slow, and sent no second copy.

## Fix

Only replies to *earlier* calls now show that a node is merely slow. A copy that later calls have overtaken is followed by one to another node, after a second
and then after twice as long each time. Rust and Python pass the test unchanged.

## Cost

A call to a group that is slow by itself now leaves a copy at up to three nodes in 5 s, where it left one. A call that a stale node holds takes a second longer.
That node is not shunned for it, since every node looks the same while a group elects a leader.
